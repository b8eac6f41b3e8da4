"""Steps that the tests of real ledgers share."""

import contextlib
import gzip
import json
import os
import ssl
import tarfile
import tempfile
import typing
from pathlib import Path
from unittest.mock import patch

import aiohttp
import asyncpg

from benchmarks.ledger_load import TIMEOUT_SECONDS, fetch_node_statuses, wait_until_fully_replicated
from nobleflow.ledger.node.binaries import find_postgres_directory
from nobleflow.ledger.node.certificates import TlsFiles
from nobleflow.ledger.node.config import Member
from nobleflow.ledger.node.recovery import Role
from nobleflow.ledger.node.status import HEARTBEAT_PATH
from nobleflow.ledger.storage.sqlite import DATABASE_FILE_NAME
from nobleflow.localcluster import LocalCluster
from nobleflow.localcluster.node import LedgerNode
from nobleflow.localcluster.system import run_program
from nobleflow.protocol.identifiers import get_segment_time
from nobleflow.protocol.ledger import (
    CloseIdempotencyKey,
    CreateWallets,
    Deposit,
    FindIdempotencyKey,
    GetReceipts,
    GetWallets,
    GetWorkerAccounts,
    Refund,
    RefundReceipt,
    ReissueCredential,
    ReleaseSegment,
    RevokeKey,
    RevokeWorker,
    SetConcurrencyLimit,
    Settle,
    WithdrawEarnings,
)
from tests.conftest import ClusterFactory
from tests.integration.ledger.support import Database, build_reserve, create_segment_id
from tests.support.waiting import wait_until


async def copy_database(database):
    """Copy it while its service runs."""
    if database.dsn is None:
        (directory := database.directory / "backup").mkdir()
        await database.run_sql(f"VACUUM INTO '{directory / DATABASE_FILE_NAME}'")
        return Database(directory)
    await database.run_sql(f"CREATE DATABASE {database.dsn.rpartition('/')[2]}_backup")
    dsn, dump_file = f"{database.dsn}_backup", database.directory / "ledger.dump"
    await run_program(find_postgres_directory() / "pg_dump", "--format=custom", f"--file={dump_file}", database.dsn)
    await run_program(find_postgres_directory() / "pg_restore", f"--dbname={dsn}", dump_file)
    return Database(database.directory, dsn)


DAY_SECONDS = 86400
PREVIOUS_SOURCE_ARCHIVE = Path(__file__).parents[2] / "integration/upgrade/0.5.0-source.tar.xz"


def generate_operations(random, operation_count, revoked_worker_ids=("x", "y")):
    wallet_ids, worker_ids = ["a", "b", "c", "d"], ["x", "y"]
    segment_ids = [create_segment_id(age_seconds=random.randrange(3600)) for _ in range(40)]
    reserves, operations = [build_reserve()], [CreateWallets(wallet_ids[:3], 500)]
    while len(operations) < operation_count:
        wallet_id, receipt = random.choice(wallet_ids), random.choice(reserves[-20:]).receipt
        reserve = build_reserve(
            random.randint(1, 40),
            wallet_id=wallet_id,
            segment_id=random.choice(segment_ids),
            key_id=f"key-{random.randrange(20)}",
            allows_partial=random.random() < 0.3,
            idempotency_key=random.choice([None, None, "k1", "k2"]),
            request_hash=random.choice([b"1", b"1", b"2"]),
            replaces_idempotency_key=random.random() < 0.5,
        )
        earlier = random.choice(reserves)
        weighted_operations = [
            (60, reserve),
            (90, Settle(receipt, random.randint(0, 12), random.choice(worker_ids), random.randint(0, 3))),
            (30, random.choice(operations)),
            (10, FindIdempotencyKey(wallet_id, "k1", b"1")),
            (1, CloseIdempotencyKey(wallet_id, "k2", get_segment_time(random.choice(segment_ids)))),
            (5, Deposit(wallet_id, f"payment-{random.randrange(30)}", random.randint(60, 61))),
            (2, Refund(wallet_id, f"refund-{random.randrange(30)}", random.choice([20, 21, 900]))),
            (5, RefundReceipt(earlier.wallet_id, earlier.receipt)),
            (
                5,
                WithdrawEarnings(
                    random.choice(["payout", "clawback"]), "x", str(random.randrange(30)), random.randint(4, 5)
                ),
            ),
            (1, ReissueCredential(random.choice(worker_ids), f"credential-{random.randrange(5)}")),
            (10, Settle(receipt, 2, "x", 1, None, "cancelled", ("y", "z", "y"))),
            (5, GetWallets(wallet_ids)),
            (5, GetReceipts([receipt])),
            (5, GetWorkerAccounts([*worker_ids, "z"])),
            (2, SetConcurrencyLimit(wallet_id, random.choice([None, 5]))),
            (1, RevokeKey(wallet_id, reserve.key_id)),
            (1, RevokeWorker(random.choice(revoked_worker_ids))),
            (1, ReleaseSegment(random.choice(segment_ids))),
        ]
        weights, choices = zip(*weighted_operations, strict=True)
        operations += random.choices(choices, weights)
        if operations[-1] is reserve:
            reserves.append(reserve)
    return operations


def read_exported_receipts(directory):
    return [json.loads(line) for path in sorted(directory.iterdir()) for line in gzip.open(path)]


async def start_nodes(start_cluster: ClusterFactory, cluster_version: int = 2, **fields: object) -> LocalCluster:
    """For version 1, at which Patroni runs, release 0.5.0 creates the ledger and this release restarts it."""
    if cluster_version > 1:
        return await start_cluster(ledger="postgres", router_count=0, **fields)
    with tempfile.TemporaryDirectory() as source, tarfile.open(PREVIOUS_SOURCE_ARCHIVE) as archive:
        Path(source).chmod(0o755)  # Patroni runs as another user.
        archive.extractall(source, filter="data")
        with patch.dict(os.environ, PYTHONPATH=source):
            cluster = await start_cluster(ledger="postgres", router_count=0, **fields)
        await cluster.kill(cluster.ledger_nodes)
    for node in cluster.ledger_nodes:
        await cluster.restart(node)
    await wait_until_fully_replicated(cluster)
    assert not any(status.has_left_patroni for status in (await fetch_node_statuses(cluster)).values())
    return cluster


async def start_ledger(
    start_cluster: ClusterFactory, *parameters: str, cluster_version: int = 2, **fields: object
) -> tuple[LocalCluster, list[LedgerNode]]:
    options = {"postgres_parameter": list(parameters)}
    cluster = await start_nodes(start_cluster, cluster_version, ledger_options=options, **fields)
    await cluster.create_wallet(100, "alice")
    return cluster, await wait_until_fully_replicated(cluster)


async def deposit_credits(cluster: LocalCluster, amount: int) -> None:
    await cluster.ledger_client.execute(Deposit("alice", f"deposit-{amount}", amount), TIMEOUT_SECONDS)


async def assert_balance(cluster: LocalCluster, expected_balance: int) -> None:
    await wait_until_fully_replicated(cluster)
    await deposit_credits(cluster, 1)
    [wallet] = await cluster.ledger_client.get_wallets(["alice"])
    assert wallet.balance == expected_balance + 1


def has_status_text(status, text: str) -> bool:
    """A waiting reason may mention a role."""
    return status.role == text if text in typing.get_args(Role) else text in (status.waiting_reason or "")


async def wait_for_status(cluster: LocalCluster, nodes: list[LedgerNode], expected_text: str) -> LedgerNode:
    """Return the first of `nodes` whose role is `expected_text`, or whose waiting reason contains it."""

    async def find_node() -> LedgerNode | None:
        statuses = await fetch_node_statuses(cluster)
        for node in nodes:
            if (status := statuses.get(node.node_id)) and has_status_text(status, expected_text):
                return node
        return None

    return await wait_until(find_node, TIMEOUT_SECONDS, 0.2)


async def connect_database(node: LedgerNode, user: str = "postgres") -> asyncpg.Connection:
    context = TlsFiles(node.data_directory / "servers/tls").create_context(ssl.Purpose.SERVER_AUTH)
    return await asyncpg.connect(f"postgresql://{user}@{node.host}:{node.port + 1}/{user}", ssl=context)


async def fetch_value(node: LedgerNode, query: str, user: str = "postgres") -> object:
    connection = await connect_database(node, user)
    try:
        return await connection.fetchval(query)
    finally:
        await connection.close()


async def list_accepting_servers(member: Member, context: ssl.SSLContext) -> list[str]:
    """Patroni and etcd run only at cluster version 1."""
    urls = {
        "patroni": f"https://{member.patroni_address}/patroni",
        "etcd client": f"{member.build_url(member.etcd_client_port)}/version",
        "etcd peer": f"{member.build_url(member.etcd_peer_port)}/version",
        "status": f"{member.build_url(member.status_port)}/status",
    }
    servers = []
    async with aiohttp.ClientSession(raise_for_status=True) as session:
        for server, url in urls.items():
            with contextlib.suppress(aiohttp.ClientError):
                await (await session.get(url, ssl=context)).read()
                servers.append(server)
        with contextlib.suppress(aiohttp.ClientError):
            url, timeout = member.build_url(member.status_port) + HEARTBEAT_PATH, aiohttp.ClientWSTimeout(ws_close=0.01)
            async with session.ws_connect(url, ssl=context, timeout=timeout):
                servers.append("heartbeats")
    with contextlib.suppress(OSError, asyncpg.PostgresError):
        await (await asyncpg.connect(host=member.host, port=member.postgres_port, user="postgres", ssl=context)).close()
        servers.append("postgres")
    return servers
