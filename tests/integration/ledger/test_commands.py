"""The operator's commands, and the backup procedures of docs/ledger.md."""

import asyncio
import json
import os
import subprocess
import sys

import pytest

from nobleflow.ledger.client import LEDGER_SERVICE
from nobleflow.ledger.node.binaries import find_postgres_directory
from nobleflow.ledger.service.server import serve_ledger
from nobleflow.ledger.storage.sqlite import DATABASE_FILE_NAME
from nobleflow.ledger.wallets.transfer_rules import create_wallets
from nobleflow.network.link import LinkOptions
from nobleflow.network.secrets_file import write_secrets
from nobleflow.network.tls import create_client_context, create_server_context
from nobleflow.protocol.credentials import verify_api_key, verify_worker_credential
from nobleflow.protocol.ledger import Audit, ListRevocations, Settle
from tests.integration.ledger.support import (
    LINK_OPTIONS,
    Client,
    Database,
    build_reserve,
    create_segment_id,
    run_ledger,
)
from tests.support.certificates import create_certificates


@pytest.fixture
async def tls_ledger(tmp_path, allocate_port):
    """Yields a client and a function that runs a command. Both reach an SQLite ledger over TLS."""
    secrets, address, certificates = LINK_OPTIONS.secrets, f"127.0.0.1:{allocate_port()}", create_certificates(tmp_path)
    write_secrets(tmp_path / "secrets.json", secrets)
    environment = os.environ | {
        "NOBLEFLOW_SECRETS_FILE": str(tmp_path / "secrets.json"),
        "NOBLEFLOW_LEDGER_ADDRESSES": address,
        "NOBLEFLOW_TLS_CA_FILE": str(certificates.ca_file),
    }

    async def run_command(arguments, exit_code=0):
        command = [sys.executable, "-m", "nobleflow", *arguments.split()]
        result = await asyncio.to_thread(
            subprocess.run, command, env=environment, stdin=subprocess.DEVNULL, capture_output=True, text=True
        )
        assert result.returncode == exit_code, result.stderr
        assert "Traceback" not in result.stderr
        return json.loads(result.stdout) if "--json" in arguments else result.stdout + result.stderr

    server_context = create_server_context(certificates.cert_file, certificates.key_file)
    storage = Database(tmp_path).create_storage()
    task = asyncio.create_task(serve_ledger(storage, address, LinkOptions(LEDGER_SERVICE, secrets, server_context)))
    client_options = LinkOptions(LEDGER_SERVICE, secrets, create_client_context(certificates.ca_file))
    async with Client([address], client_options) as client:
        yield client, run_command
    task.cancel()
    await asyncio.wait([task])


async def test_commands_cover_the_life_of_a_wallet_a_key_and_a_volunteer(tls_ledger):
    client, run_command = tls_ledger
    assert (await run_command("wallet create alice --balance 100 --json"))["balance"] == 100
    for _ in range(2):
        assert (await run_command("wallet deposit alice 50 --deposit-id payment-1 --json"))["balance"] == 150
    assert (await run_command("wallet limit alice 3 --json"))["concurrency_limit"] == 3
    key = await run_command("key create alice --json")
    assert verify_api_key(LINK_OPTIONS.secrets, key["api_key"])[:2] == ("alice", key["key_id"])
    volunteer = await run_command("volunteer enroll laptop --json")
    assert verify_worker_credential(LINK_OPTIONS.secrets, volunteer["credential"]).worker_id == "laptop"

    reserve = build_reserve(40, key_id=key["key_id"])
    await client.execute(reserve)
    assert (await run_command("wallet show alice --json"))["available"] == 110
    assert reserve.receipt in await run_command("receipt list --open")
    await client.execute(Settle(reserve.receipt, 30, "laptop", 20))
    assert [row["charged"] for row in await run_command("receipt list --wallet-id alice --json")] == [30]
    assert (await run_command("volunteer earnings laptop --json"))["earnings"] == 20

    assert [row["receipt"] for row in await run_command("receipt list --worker-id laptop --hours 1 --json")] == [
        reserve.receipt
    ]
    assert (await run_command("volunteer payout laptop 15 --payout-id wire:1 --json"))["balance"] == 5
    assert "exceeds the balance=5" in await run_command("volunteer clawback laptop 6 --clawback-id case-1", 1)
    assert (await run_command("volunteer clawback laptop 5 --clawback-id case-1 --json"))["clawed_back"] == 5
    assert (await run_command(f"receipt refund {reserve.receipt} --json"))["balance"] == 150
    assert (await run_command("wallet refund alice 50 --refund-id re_1 --json"))["balance"] == 100
    transfers = await run_command("transfer list --account-id alice --kind deposit --json")
    assert [(row["transfer_id"], row["amount"]) for row in transfers] == [("payment-1", 50), ("(initial)", 100)]

    await client.execute(reserve := build_reserve())
    assert (await run_command(f"ledger release {reserve.receipt} --force --json"))["released_count"] == 1

    for command in (f"key revoke alice {key['key_id']} --force", "volunteer revoke laptop --force"):
        assert "recorded the revocation, but no router has confirmed it: give --router" in await run_command(command, 2)
    revocations = await client.execute(ListRevocations())
    assert (revocations.keys, revocations.worker_ids) == ([("alice", key["key_id"])], ["laptop"])
    report = await run_command("ledger audit --json")
    assert (report["is_balanced"], report["operator_revenue"]) == (True, 10 + 5 - 30)


async def test_release_frees_one_receipt_of_a_segment_and_the_refund_that_it_blocked(tls_ledger):
    client, run_command = tls_ledger
    await client.create_wallets(["alice"], 100)
    segment_id = create_segment_id()
    ended, running = build_reserve(60, segment_id=segment_id), build_reserve(10, segment_id=segment_id)
    await asyncio.gather(client.execute(ended), client.execute(running))
    await run_command("wallet refund alice 80 --refund-id re_1", 1)

    await run_command(f"ledger release {ended.receipt} --force")

    assert (await run_command("wallet refund alice 80 --refund-id re_1 --json"))["balance"] == 20
    assert (await client.execute(Settle(running.receipt, 10, "worker", 10))).status == "settled"


async def test_new_wallet_is_not_reported_as_existing_after_a_lost_response(tls_ledger, monkeypatch):
    _, run_command = tls_ledger

    def create_wallets_twice(state, operation):
        create_wallets(state, operation)
        return create_wallets(state, operation)

    monkeypatch.setattr("nobleflow.ledger.rules.create_wallets", create_wallets_twice)
    assert "already exists" not in await run_command("wallet create alice --balance 500")
    assert "already exists" in await run_command("wallet create alice --balance 500")


async def test_commands_report_errors_with_their_exit_codes(tls_ledger, tmp_path, allocate_port):
    client, run_command = tls_ledger
    await client.create_wallets(["alice"], 100)
    assert "does not exist" in await run_command("key create bob", 1)
    assert "must match" in await run_command("wallet show a.b", 2)
    assert "sum of all deposits" in await run_command(f"wallet deposit alice {10**18} --deposit-id x", 2)
    assert "exactly one of" in await run_command("ledger serve", 2)
    assert "needs TLS" in await run_command(f"ledger serve --data-dir {tmp_path} --host 0.0.0.0", 2)
    assert "invalid dsn" in await run_command(f"ledger serve --dsn mysql://x --port {allocate_port()}", 2)
    await run_command("volunteer revoke laptop", 1)
    assert (await client.execute(ListRevocations())).worker_ids == []

    await Database(tmp_path).change_rows("UPDATE wallets SET balance = 99")
    assert "balance differs by -1" in await run_command("ledger audit", 4)


async def test_restored_backup_balances_and_remembers_its_receipts(ledger, database, tmp_path, allocate_port):
    settled, unsettled = build_reserve(idempotency_key="k"), build_reserve(age_seconds=7200)
    await asyncio.gather(ledger.execute(settled), ledger.execute(unsettled))
    await ledger.execute(Settle(settled.receipt, 5, "worker", 3))
    expected = await ledger.execute(Audit())

    if database.dsn:
        binaries, dump_path = find_postgres_directory(), tmp_path / "ledger.dump"
        await database.run_sql("CREATE DATABASE " + (name := database.dsn.rpartition("/")[2] + "_restored"))
        restored = Database(tmp_path, f"{database.dsn.rpartition('/')[0]}/{name}")
        for command in (
            [binaries / "pg_dump", "--format=custom", f"--file={dump_path}", database.dsn],
            [binaries / "pg_restore", "--no-owner", "--single-transaction", f"--dbname={restored.dsn}", dump_path],
        ):
            await asyncio.to_thread(subprocess.run, command, check=True)
    else:
        restored = Database(tmp_path / "restored")
        restored.directory.mkdir()
        await database.run_sql(f"VACUUM INTO '{restored.directory / DATABASE_FILE_NAME}'")

    restored.has_log = database.has_log
    async with run_ledger(restored.create_storage(), allocate_port()) as client:
        assert await client.execute(Audit()) == expected
        assert (await client.execute(build_reserve(idempotency_key="k"))).earlier_receipt == settled.receipt
        assert (await client.execute(Settle(unsettled.receipt, 1, None, 0))).status == "settled"
        assert (await client.execute(build_reserve(age_seconds=86400))).status == "reserved"
