"""Measures for how long each fault of a ledger node stops admission. Needs root, for namespaces and loop devices.

Usage: python -m benchmarks.ledger_failover [--trials 5] [--operations-per-second 8000] [FAULT ...]

Each fault gets a fresh cluster. A trial injects the fault under load, undoes it after 6 s or more, and waits until the
node is a synchronous standby again. It reports the longest gap between acknowledged reservations that began during the
fault (outage), and the longest that ended after it. The latter includes stalls of the disk that the three nodes share.
"""

import argparse
import asyncio
import contextlib
import dataclasses
import json
import os
import random
import signal
import ssl
import subprocess
import sys
import tempfile
import time
from collections.abc import AsyncIterator
from functools import partial
from pathlib import Path

import asyncpg

from benchmarks.ledger_faults import delay_links, get_log_sizes, slow_down_standby, wait_for_promotion
from benchmarks.ledger_load import TIMEOUT_SECONDS, LedgerLoad, wait_until_fully_replicated
from nobleflow.ledger.log.storage import LogStorage
from nobleflow.ledger.node.certificates import TlsFiles
from nobleflow.ledger.node.config import Member
from nobleflow.ledger.node.server_config import LEDGER_USER, build_dsn
from nobleflow.ledger.state import LedgerState, ReceiptRecord, StateKeys
from nobleflow.ledger.storage.interface import StorageUnavailableError
from nobleflow.ledger.storage.postgres import PostgresStorage
from nobleflow.ledger.wallets.expiry_rules import add_receipt
from nobleflow.localcluster import ClusterConfig, LocalCluster
from nobleflow.localcluster.node import LedgerNode
from nobleflow.network.event_loop import run_event_loop
from nobleflow.protocol.identifiers import build_segment_id

ACTIONS = ("kill", "pause", "short_pause", "partition", "power_loss", "stop", "empty_disk", "old_disk")
FAULTS = [f"{action}:{role}" for action in ACTIONS for role in ("primary", "standby")]
FAULTS += ["slow_disk:standby", "slow_links:standby", "slow_links:primary", "kill:all", "none:all", "starve:all"]
FAULTS += ["pause_successor:primary", "slow_successor:primary", "slow_pair:primary"]
FAULT_SECONDS = 6.0
SLOW_ROUND_TRIP_SECONDS = 0.6
BUSY_PROCESSES_PER_CORE = 15
STORED_WALLET_COUNT, STORED_SEGMENT_SIZE = 100_000, 2560
SMALL_WAL = ["wal_keep_size=512MB", "max_wal_size=512MB"]


@contextlib.asynccontextmanager
async def inject_fault(cluster: LocalCluster, action: str, nodes: list[LedgerNode]) -> AsyncIterator[None]:
    others = [node for node in cluster.ledger_nodes if node not in nodes]
    log_sizes = get_log_sizes(others)
    if action in ("none", "starve"):  # Shows how often the standbys replace a healthy primary.
        process_count = BUSY_PROCESSES_PER_CORE * len(os.sched_getaffinity(0)) * (action == "starve")
        command = ["setpriv", "--pdeathsig=KILL", "sh", "-c", "while :; do :; done"]
        processes = [subprocess.Popen(command, start_new_session=True) for _ in range(process_count)]
        await asyncio.sleep(60)
        for process in processes:
            process.kill()
        for process in processes:
            process.wait()
        yield
    elif action == "slow_disk":
        async with slow_down_standby(nodes[0], 0.9):
            yield
    elif action == "slow_links":
        async with delay_links(cluster.ledger_nodes) as delays:
            delays.set_round_trip(nodes[0], others, SLOW_ROUND_TRIP_SECONDS)
            yield
            await asyncio.sleep(FAULT_SECONDS)
    elif action == "pause_successor":  # It is paused at its promotion, and the first primary resumes.
        nodes[0].pause()
        successor = await wait_for_promotion(others, log_sizes)
        successor.pause()
        nodes[0].resume()
        yield
        await asyncio.sleep(FAULT_SECONDS)
        successor.resume()
    elif action == "slow_successor":  # Its links slow down at its promotion, and the first primary restarts.
        async with delay_links(cluster.ledger_nodes) as delays:
            await cluster.kill(nodes)
            successor = await wait_for_promotion(others, log_sizes)
            delays.set_round_trip(successor, cluster.ledger_nodes, SLOW_ROUND_TRIP_SECONDS)
            await cluster.restart(nodes[0])
            yield
            await asyncio.sleep(3 * FAULT_SECONDS)
    elif action == "slow_pair":  # The same, but the first primary stays dead, so commits need the slow link.
        async with delay_links(cluster.ledger_nodes) as delays:
            await cluster.kill(nodes)
            delays.set_round_trip(await wait_for_promotion(others, log_sizes), others, SLOW_ROUND_TRIP_SECONDS)
            yield
            await asyncio.sleep(4 * FAULT_SECONDS)
        await cluster.restart(nodes[0])
    elif action == "short_pause":  # The node resumes while the others are replacing it.
        nodes[0].pause()
        await asyncio.sleep(random.uniform(0.3, 0.8))
        nodes[0].resume()
        yield
    elif action == "pause":
        nodes[0].pause()
        yield
        nodes[0].resume()
    elif action == "partition":
        partition = await cluster.partition(nodes, "peers")
        yield
        await partition.heal()
    else:
        if action == "stop":
            nodes[0].send_signal(signal.SIGTERM)
            await nodes[0].wait_for_exit()
        await cluster.kill(nodes, power_loss=action == "power_loss")
        yield
        for node in nodes:
            await cluster.restart(node, disk={"empty_disk": "empty", "old_disk": "snapshot"}.get(action, "intact"))


def add_settled_receipts(segment_id: bytes, wallet_ids: list[str], state: LedgerState) -> None:
    """Store one receipt for each item, as its reservation and settlement would, in a third of their time."""
    now = int(time.time())
    for index, wallet_id in enumerate(wallet_ids):
        wallet = state.changes.wallets[wallet_id] = state.wallets[wallet_id]
        data, charge = random.randbytes(52), random.getrandbits(10)
        worker_id = f"worker-{random.getrandbits(15)}"
        wallet.balance -= charge
        wallet.reservation_count += 1
        state.changes.payments[worker_id] = state.changes.payments.get(worker_id, 0) + charge
        receipt = segment_id + index.to_bytes(3) + data[:5]
        fields = 2000, charge, worker_id, charge, None, data[5:21], data[21:37], wallet.reservation_count, now
        add_receipt(
            state, ReceiptRecord(receipt, wallet_id, "settled", *fields, "model", "key", "stop", diagnosis=data[37:])
        )


async def store_receipts(cluster: LocalCluster, receipt_count: int) -> int:
    """Write them to the log as a second service, so that a clone takes long. Return the databases' size in bytes."""
    wallet_ids = [f"stored-{index}" for index in range(STORED_WALLET_COUNT)]
    await cluster.ledger_client.create_wallets(wallet_ids, 10**11)
    primary, *_ = await wait_until_fully_replicated(cluster)
    tls = TlsFiles(primary.data_directory / "servers/tls")
    members = [Member(node.host, node.port) for node in cluster.ledger_nodes]
    dsn = build_dsn(members, tls, LEDGER_USER, target_session_attrs="primary")
    with contextlib.closing(LogStorage(PostgresStorage(dsn))) as storage:
        stored_count = 0
        while stored_count < receipt_count:
            try:
                await storage.open()
                while stored_count < receipt_count:
                    owner_ids = random.choices(wallet_ids, k=STORED_SEGMENT_SIZE)
                    segment_id = build_segment_id((1, 2, 3), time.time(), random.Random())
                    page_receipts = {segment_id + index.to_bytes(3) for index in range(0, STORED_SEGMENT_SIZE, 256)}
                    keys = StateKeys(wallet_ids=set(owner_ids), receipts=page_receipts)  # That loads their pages.
                    await storage.run_transaction(keys, partial(add_settled_receipts, segment_id, owner_ids))
                    stored_count += STORED_SEGMENT_SIZE
                    if stored_count % 10**6 < STORED_SEGMENT_SIZE:
                        print(f"{time.strftime('%X')} stored {stored_count:,} receipts", file=sys.stderr, flush=True)
            except StorageUnavailableError as error:  # A busy machine can cause a failover.
                print(f"{error=}", file=sys.stderr, flush=True)
                await wait_until_fully_replicated(cluster)

    primary, *_ = await wait_until_fully_replicated(cluster)
    context = tls.create_context(ssl.Purpose.SERVER_AUTH)
    connection = await asyncpg.connect(host=primary.host, port=primary.port + 1, user="postgres", ssl=context)
    try:
        return int(await connection.fetchval("SELECT sum(pg_database_size(oid)) FROM pg_database"))
    finally:
        connection.terminate()


async def measure_fault(
    fault: str, directory: Path, trial_count: int, operations_per_second: int, receipt_count: int
) -> bool:
    """Print one JSON line, and return whether the ledger holds exactly what it acknowledged."""
    action, role = fault.split(":")
    config = ClusterConfig(
        directory=directory, ledger="postgres", router_count=0, network_faults=True, disk_faults=action == "power_loss"
    )
    if receipt_count:
        config = dataclasses.replace(config, ledger_options={"postgres_parameter": SMALL_WAL})
    outages, rejoin_gaps, rejoin_durations = [], [], []
    async with LocalCluster(config) as cluster:
        if receipt_count:
            print(f"database_bytes={await store_receipts(cluster, receipt_count)}", flush=True)
        if action == "old_disk":
            for node in cluster.ledger_nodes:
                await wait_until_fully_replicated(cluster)
                await cluster.save_snapshot(node)
                await asyncio.sleep(3)
        load = LedgerLoad(cluster, operations_per_second)
        async with load.run():
            for trial_index in range(trial_count):
                nodes = await wait_until_fully_replicated(cluster)
                await load.wait_for_progress(2 + random.random())  # Varies the phase of the heartbeats.
                targets = {"primary": nodes[:1], "standby": [nodes[1 + trial_index % 2]], "all": nodes}[role]
                start_time = time.monotonic()
                async with inject_fault(cluster, action, targets):
                    await asyncio.sleep(0 if role == "all" else FAULT_SECONDS)
                return_time = time.monotonic()
                await asyncio.sleep(1.5)  # A resumed node reports its earlier role at first.
                await wait_until_fully_replicated(cluster)
                rejoin_durations.append(round(time.monotonic() - return_time, 1))
                await load.wait_for_progress()
                end_time = time.monotonic()
                outages.append(round(load.get_longest_outage(start_time, return_time), 2))
                rejoin_gaps.append(round(load.get_longest_outage(return_time, end_time), 2))
                print(
                    f"{trial_index=}: {outages[-1]} s, {rejoin_gaps[-1]} s in the rejoin", file=sys.stderr, flush=True
                )
        violations = await load.find_violations(audit_timeout_seconds=TIMEOUT_SECONDS + receipt_count / 20_000)
        failover_count = sum(node.log_file.read_bytes().count(b"server promoted") for node in cluster.ledger_nodes) - 1
        clone_count = sum(node.log_file.read_bytes().count(b"cloning it again") for node in cluster.ledger_nodes)
    result = {
        "fault": fault,
        "outage_seconds": outages,
        "gap_during_rejoin_seconds": rejoin_gaps,
        "rejoin_seconds": rejoin_durations,
        "failover_count": failover_count,
        "clone_count": clone_count,
        "reservation_count": len(load.reservation_times),
        "load_average": round(os.getloadavg()[0]),
        "violations": violations[:5],
    }
    print(json.dumps(result), flush=True)
    return not violations


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("faults", nargs="*", default=FAULTS, metavar="FAULT", help=", ".join(FAULTS))
    parser.add_argument("--trials", type=int, default=5)
    parser.add_argument("--operations-per-second", type=int, default=8000)
    parser.add_argument("--stored-receipts", type=int, default=0, help="20,000,000 need about 20 GB of disk.")
    parser.add_argument("--keep", type=Path, help="Keep each cluster's logs and data under this directory.")
    arguments = parser.parse_args()
    if unknown := set(arguments.faults) - set(FAULTS):
        parser.error(f"unknown faults={sorted(unknown)}")
    results = []
    for fault in arguments.faults:
        with tempfile.TemporaryDirectory() as temporary_directory:
            directory = (arguments.keep or Path(temporary_directory)) / fault.replace(":", "-")
            results.append(
                run_event_loop(
                    measure_fault(
                        fault, directory, arguments.trials, arguments.operations_per_second, arguments.stored_receipts
                    )
                )
            )
    sys.exit(0 if all(results) else 1)


if __name__ == "__main__":
    main()
