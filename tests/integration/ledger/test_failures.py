"""Services that die, pause or lose their database, and commits that no standby has."""

import asyncio
import contextlib
import math
import signal
import socket
import subprocess
import sys
from dataclasses import replace
from types import SimpleNamespace

import asyncpg
import msgspec
import psutil
import pytest

from benchmarks.page_faults.workload import create_ledger
from nobleflow.ledger.client import LedgerUnavailableError
from nobleflow.ledger.log.storage import LOG_CLUSTER_VERSION
from nobleflow.ledger.service import writer_process
from nobleflow.ledger.service.batch_writer import BatchWriter
from nobleflow.ledger.service.writer_process import WRITER_PROCESS_COUNT
from nobleflow.ledger.state import StateKeys
from nobleflow.ledger.storage.interface import Query, StorageUnavailableError
from nobleflow.localcluster.process_tree import has_exited
from nobleflow.network.link import LinkOptions, serve_links
from nobleflow.network.secrets_file import write_secrets
from nobleflow.protocol.credentials import generate_secrets
from nobleflow.protocol.identifiers import parse_receipt
from nobleflow.protocol.ledger import (
    Audit,
    CreateWallets,
    Deposit,
    FindDeletions,
    GetWallets,
    LedgerResponse,
    ListReceipts,
    OperationError,
    RecordDeletion,
    Refund,
    RefundReceipt,
    RevokeKey,
    RevokeWorker,
    SetConcurrencyLimit,
    Settle,
    WithdrawEarnings,
)
from nobleflow.protocol.versions import ClusterVersion
from tests.integration.ledger.standalone_postgres import run_standalone_postgres
from tests.integration.ledger.support import (
    LINK_OPTIONS,
    SMALL_SERVER,
    Client,
    Database,
    build_reserve,
    create_segment_id,
    run_ledger,
    run_service,
)
from tests.support.waiting import wait_until

WAITING_FOR_STANDBY = "FROM pg_stat_activity WHERE wait_event = 'SyncRep'"


@pytest.fixture
def start_service(database, tmp_path):
    write_secrets(tmp_path / "secrets.json", LINK_OPTIONS.secrets)
    with contextlib.ExitStack() as stack:

        def start(port, dsn=database.dsn):
            storage_option = f"--dsn={dsn}" if dsn else f"--data-dir={database.directory}"
            options = [storage_option, f"--port={port}", f"--secrets-file={tmp_path / 'secrets.json'}"]
            options.append("--switch-to-log" if database.has_log else "--no-switch-to-log")
            process = stack.enter_context(
                subprocess.Popen([sys.executable, "-m", "nobleflow", "ledger", "serve", *options])
            )
            stack.callback(process.kill)
            return process

        yield start


class Traffic:
    """Keeps 400 streams going through the callback interface, which makes batches large enough to be sharded."""

    def __init__(self, client):
        self._client = client
        self._is_running = True
        self.started_count = self.settled_count = 0
        self.statuses = set()

    async def start(self):
        wallet_ids = [f"wallet-{index}" for index in range(20)]
        await self._client.create_wallets(wallet_ids, 10**9)
        for wallet_id in wallet_ids * 20:
            self._start_stream(wallet_id)

    async def wait_for_progress(self):
        expected_count = self.settled_count + 1000
        await wait_until(lambda: self.settled_count >= expected_count)

    async def stop_and_audit(self):
        self._is_running = False
        await wait_until(lambda: self.settled_count >= self.started_count)
        report = await self._client.execute(Audit())
        assert self.statuses == {"reserved", "settled"}
        assert (report.violations, report.reserved) == ([], 0)
        assert report.settled_receipt_count == self.started_count == self.settled_count
        assert (report.worker_earnings, report.operator_revenue) == (2 * self.settled_count, self.settled_count)

    def _start_stream(self, wallet_id):
        def handle_reserve(result):
            self.statuses.add(result.status)
            self._client.settle(Settle(reserve.receipt, 3, "worker", 2, wallet_id), handle_settle)

        def handle_settle(result):
            self.statuses.add(result.status)
            self.settled_count += 1
            if self._is_running:
                self._start_stream(wallet_id)

        self.started_count += 1
        reserve = build_reserve(wallet_id=wallet_id)
        self._client.reserve(reserve, handle_reserve)


async def test_killed_service_loses_and_doubles_nothing(start_service, allocate_port):
    port = allocate_port()
    service = start_service(port)
    async with Client([f"127.0.0.1:{port}"], LINK_OPTIONS) as client:
        traffic = Traffic(client)
        await traffic.start()
        for _ in range(3):
            await traffic.wait_for_progress()
            service.kill()
            service.wait()
            await wait_until(lambda: client.get_outage_seconds() > 0)
            service = start_service(port)
        await traffic.stop_and_audit()
        await wait_until(lambda: client.get_outage_seconds() == 0)


@pytest.mark.parametrize("database", ["postgres", "postgres-log"], indirect=True)
async def test_client_leaves_a_paused_service_whose_late_commits_change_nothing(start_service, allocate_port):
    ports = [allocate_port(), allocate_port()]
    services = [start_service(port) for port in ports]
    async with Client([f"127.0.0.1:{port}" for port in ports], LINK_OPTIONS) as client:
        traffic = Traffic(client)
        await traffic.start()
        await traffic.wait_for_progress()
        for service in services * 2:
            service.send_signal(signal.SIGSTOP)
            await traffic.wait_for_progress()
            service.send_signal(signal.SIGCONT)
            await traffic.wait_for_progress()
        await traffic.stop_and_audit()


@pytest.mark.parametrize("database", ["sqlite-log", "postgres-log"], indirect=True)
async def test_switch_to_the_log_under_load_loses_and_doubles_nothing(database, start_service, allocate_port):
    with contextlib.closing(database.create_storage()) as storage:
        await storage.open()  # A service would start a new ledger at the newest cluster version.
    ports, options = [allocate_port(), allocate_port()], replace(LINK_OPTIONS, cluster_version=ClusterVersion())
    for port in ports:
        start_service(port)
    async with Client([f"127.0.0.1:{port}" for port in ports], options) as client:
        traffic = Traffic(client)
        await traffic.start()
        await traffic.wait_for_progress()
        options.cluster_version.raise_to(LOG_CLUSTER_VERSION)
        for _ in range(3):
            await traffic.wait_for_progress()
        await traffic.stop_and_audit()
    [(table_receipt_count,)] = await database.run_sql("SELECT count(*) FROM receipts")
    assert 1000 <= table_receipt_count <= traffic.settled_count - 1000


@pytest.mark.parametrize("database", ["postgres", "postgres-log"], indirect=True)
async def test_operations_in_a_paused_service_do_not_overturn_the_answers_of_another(start_service, allocate_port):
    first_port, second_port = allocate_port(), allocate_port()
    first_service = start_service(first_port)
    async with Client([f"127.0.0.1:{first_port}", f"127.0.0.1:{second_port}"], LINK_OPTIONS) as client:
        await client.create_wallets(["alice"], 100)
        await client.execute(reserve := build_reserve(60))
        start_service(second_port)
        refused_operations = [
            Refund("alice", "refund", 50),
            WithdrawEarnings("payout", "worker", "payout", 10),
            RefundReceipt("alice", reserve.receipt),
            Deposit("bob", "deposit", 5),
        ]

        first_service.send_signal(signal.SIGSTOP)
        calls = map(client.execute, [SetConcurrencyLimit("alice", 1), *refused_operations])
        _, *errors = await asyncio.gather(*calls, return_exceptions=True)
        assert [error.code for error in errors] == ["insufficient_balance"] * 2 + ["conflict", "not_found"]
        await client.execute(Settle(reserve.receipt, 10, "worker", 10))
        await client.execute(SetConcurrencyLimit("alice", 2))
        await client.create_wallets(["bob"], 0)
        first_service.send_signal(signal.SIGCONT)
        async with Client([f"127.0.0.1:{first_port}"], LINK_OPTIONS) as first_client:
            alice, bob = await first_client.get_wallets(["alice", "bob"])

        assert (alice.balance, alice.concurrency_limit, bob.balance) == (90, 2, 0)
        assert (await client.execute(Audit())).payouts == 0
        assert (await client.execute(Deposit("bob", "deposit", 5))).balance == 5


@pytest.mark.parametrize("database", ["postgres"], indirect=True)
@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGTERM], ids=lambda item: item.name)
async def test_writer_processes_exit_with_the_service(start_service, allocate_port, signal_number):
    port = allocate_port()
    service = start_service(port)
    async with Client([f"127.0.0.1:{port}"], LINK_OPTIONS) as client:
        await client.get_wallets(["alice"])
    writers = psutil.Process(service.pid).children()
    assert len(writers) == WRITER_PROCESS_COUNT
    service.send_signal(signal_number)
    await wait_until(lambda: service.poll() is not None and all(map(has_exited, writers)))


@pytest.mark.parametrize("database", ["postgres"], indirect=True)
async def test_killed_writer_process_stops_the_service_and_loses_nothing(start_service, allocate_port):
    port = allocate_port()
    service = start_service(port)
    async with Client([f"127.0.0.1:{port}"], LINK_OPTIONS) as client:
        traffic = Traffic(client)
        await traffic.start()
        await traffic.wait_for_progress()
        for writer in psutil.Process(service.pid).children():
            writer.kill()
        wallet_ids = [f"wallet-{index}" for index in range(20)]
        large_batch = asyncio.gather(*(client.execute(GetWallets([wallet_id])) for wallet_id in wallet_ids * 20))
        await wait_until(lambda: service.poll() is not None)
        assert service.returncode == 1
        start_service(port)
        await large_batch
        await traffic.stop_and_audit()


@pytest.mark.parametrize("database", ["postgres"], indirect=True)
async def test_idle_service_exits_when_a_writer_process_dies(start_service, allocate_port):
    port = allocate_port()
    service = start_service(port)
    async with Client([f"127.0.0.1:{port}"], LINK_OPTIONS) as client:
        await client.get_wallets(["alice"])
    psutil.Process(service.pid).children()[-1].kill()
    assert await wait_until(service.poll) == 1


async def test_writer_process_that_does_not_respond_is_a_fatal_error(monkeypatch):
    monkeypatch.setattr(writer_process, "_RESPONSE_TIMEOUT_SECONDS", 0.01)
    channel, child_channel = socket.socketpair()
    with channel, child_channel:
        channel.setblocking(False)
        with pytest.raises(ChildProcessError, match="did not respond"):
            await writer_process.WriterProcess(channel).commit_transaction([], [0])


@pytest.mark.parametrize("database", ["postgres", "postgres-log"], indirect=True)
async def test_competing_services_commit_sharded_batches_serializably(start_service, allocate_port):
    ports = [allocate_port(), allocate_port()]
    for port in ports:
        start_service(port)
    wallet_ids = [f"wallet-{index}" for index in range(8)]

    async def reserve_credits(client):
        operations = [build_reserve(1, wallet_id=wallet_id) for wallet_id in wallet_ids * 100]
        operations += [Deposit(wallet_id, "payment", 20) for wallet_id in wallet_ids]
        return await asyncio.gather(*map(client.execute, operations))

    async with (
        Client([f"127.0.0.1:{ports[0]}"], LINK_OPTIONS) as first,
        Client([f"127.0.0.1:{ports[1]}"], LINK_OPTIONS) as second,
    ):
        await first.create_wallets(wallet_ids, 500)
        await second.get_wallets(wallet_ids)
        for _ in range(3):
            await asyncio.gather(reserve_credits(first), reserve_credits(second))
        report = await first.execute(Audit())
    assert report.violations == []
    assert report.deposits == report.reserved == report.open_receipt_count == 8 * 520


@pytest.mark.parametrize("database", ["postgres", "postgres-log"], indirect=True)
async def test_terminated_database_connections_lose_and_double_nothing(database, start_service, allocate_port):
    port = allocate_port()
    start_service(port)
    async with Client([f"127.0.0.1:{port}"], LINK_OPTIONS) as client:
        traffic = Traffic(client)
        await traffic.start()
        for connection_index in (0, 1, 0, 2):
            await traffic.wait_for_progress()
            await database.run_sql(
                f"""SELECT pg_terminate_backend(pid) FROM (
                       SELECT pid FROM pg_stat_activity WHERE usename = user AND pid <> pg_backend_pid()
                       ORDER BY backend_start LIMIT 1 OFFSET {connection_index}
                   ) AS writer"""
            )
        await traffic.stop_and_audit()


@pytest.mark.parametrize("database", ["postgres"], indirect=True)
async def test_service_repairs_a_row_that_only_a_writer_process_reads(database, start_service, allocate_port):
    port, wallet_ids = allocate_port(), [f"wallet-{index}" for index in range(100)]
    start_service(port)
    async with Client([f"127.0.0.1:{port}"], LINK_OPTIONS) as client:
        await client.create_wallets(["hot", *wallet_ids], 10_000)
        await database.run_sql("DELETE FROM wallets WHERE wallet_id = 'hot'")
        # A child commits the shard with the most operations.
        reserves = [build_reserve(wallet_id=wallet_id) for wallet_id in wallet_ids + ["hot"] * 300]

        assert {result.status for result in await asyncio.gather(*map(client.execute, reserves))} == {"reserved"}


async def test_settlement_that_the_database_refuses_is_repeated_after_the_repair(ledger, database, monkeypatch, caplog):
    monkeypatch.setattr("nobleflow.ledger.client.REFUSAL_RETRY_SECONDS", 0.05)
    await ledger.execute(reserve := build_reserve(10))
    await database.change_rows("UPDATE wallets SET reserved = 0")
    results = []
    ledger.settle(Settle(reserve.receipt, 5, None, 0), results.append)
    await wait_until(lambda: "ledger refused an operation" in caplog.text)
    await database.change_rows("UPDATE wallets SET reserved = 10")
    assert [result.status for result in await wait_until(lambda: results)] == ["settled"]


async def test_refused_deletion_is_repeated_and_a_refused_lookup_rules_nothing_out(ledger, monkeypatch):
    monkeypatch.setattr("nobleflow.ledger.client.REFUSAL_RETRY_SECONDS", 0.05)
    receipt, recordings, lookups = build_reserve(10).receipt, [], []
    with monkeypatch.context() as patches:
        patches.setattr(ledger, "_submit", lambda _queue, _operation, callback: callback(OperationError("invalid", "")))
        ledger.record_deletion(RecordDeletion(*parse_receipt(receipt)), recordings.append)
        ledger.find_deletions(FindDeletions([receipt]), lookups.append)
    assert lookups == [None]
    assert [result.count for result in await wait_until(lambda: recordings)] == [1]
    assert (await ledger.execute(FindDeletions([receipt]))).receipts == [receipt]


async def test_idle_client_notices_an_outage_and_learns_every_revocation(database, allocate_port):
    port, keys, worker_ids = allocate_port(), [], []

    def record_revocations(revocations):
        keys.extend(revocations.keys)
        worker_ids.extend(revocations.worker_ids)

    async with run_ledger(database.create_storage(), port) as operator:
        await operator.create_wallets(["alice"], 0)
        await operator.execute(RevokeWorker("earlier"))
    addresses = [f"127.0.0.1:{allocate_port()}", f"127.0.0.1:{port}"]
    async with Client(addresses, LINK_OPTIONS, record_revocations) as router:
        async with run_ledger(database.create_storage(), port) as operator:
            await wait_until(lambda: worker_ids and router.get_outage_seconds() == 0)
            for operation in (RevokeWorker("later"), RevokeWorker("later"), RevokeKey("alice", "key")):
                await operator.execute(operation)
            await wait_until(lambda: keys)
        await wait_until(lambda: router.get_outage_seconds() > 0.5)
    assert (keys, worker_ids) == ([("alice", "key")], ["earlier", "later"])


@pytest.mark.parametrize("answer_count", [0, 1], ids=["probe", "batch"])
async def test_client_replaces_a_link_that_is_open_but_silent(allocate_port, monkeypatch, answer_count):
    monkeypatch.setattr("nobleflow.ledger.client.LINK_TIMEOUT_SECONDS", 0.5)
    port, links = allocate_port(), []

    def create_handler(link):
        links.append(link)
        responses = [msgspec.msgpack.encode(LedgerResponse(0, []))] * answer_count
        return SimpleNamespace(
            receive_frame=lambda _: responses and link.send_frame(responses.pop()), handle_close=lambda: None
        )

    with contextlib.closing(await serve_links("127.0.0.1", port, LINK_OPTIONS, create_handler)):
        async with Client([f"127.0.0.1:{port}"], LINK_OPTIONS):
            await wait_until(lambda: len(links) > 1)


async def test_failing_scans_disturb_neither_transactions_nor_revocations(database, allocate_port, caplog):
    storage, worker_ids = database.create_storage(), []

    async def fail_scan(*_):
        raise StorageUnavailableError("too many connections")

    storage.read_snapshot = fail_scan
    async with (
        run_service(storage, allocate_port()) as address,
        Client([address], LINK_OPTIONS, lambda revocations: worker_ids.extend(revocations.worker_ids)) as client,
    ):
        await client.execute(RevokeWorker("worker"))
        audit = asyncio.create_task(client.execute(Audit()))
        await wait_until(lambda: caplog.text.count("scan failed") >= 2 and worker_ids)
        del storage.read_snapshot
        assert (await audit).violations == []
        assert "ledger service lost" not in caplog.text


async def test_probe_does_not_conflict_with_a_transaction_of_another_service(postgres_database):
    with contextlib.closing(postgres_database.create_storage()) as storage:
        await storage.open()
        await BatchWriter(storage).commit_batch([])
    assert await postgres_database.run_sql("SELECT max(version) FROM totals") == [(0,)]


def test_client_leaves_a_silent_service_only_for_one_that_is_clearly_faster(monkeypatch):
    client = Client(["first:1", "second:1"], LINK_OPTIONS)
    first, second = client._endpoints
    monkeypatch.setattr(client, "_flush_calls", lambda **_: None)
    monkeypatch.setattr(client, "get_outage_seconds", lambda: 1.2)
    client.handle_probe_success(first, 0.65)
    client.handle_probe_success(second, 0.65)
    assert client._active_endpoint is first
    client.handle_probe_success(second, 0.01)
    assert client._active_endpoint is second


def test_clients_select_the_same_service_whichever_answers_first(monkeypatch):
    for addresses in (["first:1", "second:1"], ["second:1", "first:1"]):
        client = Client(addresses, LINK_OPTIONS)
        monkeypatch.setattr(client, "_flush_calls", lambda **_: None)
        for endpoint in client._endpoints:
            client.handle_probe_success(endpoint, 0.65)
        assert client._active_endpoint.address == "first:1"


def test_client_does_not_return_to_a_preferred_service_that_is_clearly_slower(monkeypatch):
    client = Client(["first:1", "second:1"], LINK_OPTIONS)
    first, second = client._endpoints
    monkeypatch.setattr(client, "_flush_calls", lambda **_: None)
    monkeypatch.setattr(client, "get_outage_seconds", lambda: 0.9)
    client.handle_probe_success(second, 0.5)
    client.handle_probe_success(first, 2.5)
    assert client._active_endpoint is second


async def test_client_without_the_cluster_secret_gets_no_answer(tmp_path, allocate_port):
    async with (
        run_service(Database(tmp_path).create_storage(), allocate_port()) as address,
        Client([address], LinkOptions(LINK_OPTIONS.service, generate_secrets())) as client,
    ):
        with pytest.raises(LedgerUnavailableError, match=address):
            await client.execute(GetWallets([]), 1)


@pytest.fixture
def private_database(tmp_path, allocate_port):
    with run_standalone_postgres(tmp_path / "postgres", allocate_port(), SMALL_SERVER) as dsn:
        yield Database(tmp_path, dsn)


async def set_standby_names(database, names):
    await database.run_sql(f"ALTER SYSTEM SET synchronous_standby_names = '{names}'")
    await database.run_sql("SELECT pg_reload_conf()")

    async def is_in_effect():
        # The checkpointer publishes the setting, and a checkpoint makes it reload first.
        await database.run_sql("CHECKPOINT")
        return await database.run_sql("SHOW synchronous_standby_names") == [(names,)]

    await wait_until(is_in_effect)


@pytest.mark.parametrize("kind", ["transaction", "snapshot"])
async def test_even_a_read_waits_for_the_standbys_and_a_cancelled_wait_is_a_failure(private_database, kind):
    storage = private_database.create_storage()
    await storage.open()
    await set_standby_names(private_database, "missing")
    if kind == "transaction":
        task = asyncio.create_task(storage.run_transaction(StateKeys(), lambda state: None))
    else:
        task = asyncio.create_task(storage.read_snapshot(Query("SELECT 1")))
    await wait_until(lambda: private_database.run_sql(f"SELECT pg_cancel_backend(pid) {WAITING_FOR_STANDBY}"))
    with pytest.raises(StorageUnavailableError, match="may not be replicated"):
        await task
    storage.close()


@pytest.mark.parametrize("has_log", [False, True], ids=["tables", "log"])
async def test_no_answer_reveals_a_commit_that_no_standby_has(private_database, allocate_port, has_log):
    private_database.has_log = has_log
    await create_ledger(private_database)
    storage, deposit = private_database.create_storage(), Deposit("alice", "payment", 1)
    await storage.open()
    await set_standby_names(private_database, "missing")
    commit = asyncio.create_task(BatchWriter(storage).commit_batch([CreateWallets(["alice"], 100), deposit]))
    await wait_until(lambda: private_database.run_sql(f"SELECT pg_cancel_backend(pid) {WAITING_FOR_STANDBY}"))
    with pytest.raises(StorageUnavailableError):
        await commit
    assert await private_database.run_sql("SELECT sum(amount) FROM transfers") == [(101,)]

    async with run_ledger(storage, allocate_port()) as client:
        operations = (deposit, GetWallets(["alice"]), ListReceipts(), Audit())
        tasks = [asyncio.create_task(client.execute(operation)) for operation in operations]
        await wait_until(lambda: private_database.run_sql(f"SELECT pid {WAITING_FOR_STANDBY}"))
        answered, _ = await asyncio.wait(tasks, timeout=2)
        assert not answered

        await set_standby_names(private_database, "")
        repeat, wallets, _, report = await asyncio.gather(*tasks)
        assert repeat.balance == wallets.wallets[0].balance == report.balances == 101


@pytest.mark.parametrize("database", ["sqlite"], indirect=True)
async def test_no_answer_reveals_a_sharded_batch_that_no_standby_has(
    private_database, start_service, allocate_port, monkeypatch
):
    # A heartbeat commits too. If its wait is cancelled, the service refuses the batch that is queued behind it, and
    # the client repeats that batch only after a replicated probe, which this test prevents.
    monkeypatch.setattr("nobleflow.ledger.client.HEARTBEAT_INTERVAL_SECONDS", math.inf)
    port, wallet_ids = allocate_port(), [f"wallet-{index}" for index in range(20)]
    start_service(port, private_database.dsn)
    async with Client([f"127.0.0.1:{port}"], LINK_OPTIONS) as client:
        await client.create_wallets(wallet_ids, 1000)
        segment_id = create_segment_id()
        await client.execute(build_reserve(wallet_id="missing", segment_id=segment_id))  # Creates the partition.
        await set_standby_names(private_database, "missing")
        operations = [build_reserve(wallet_id=wallet_id, segment_id=segment_id) for wallet_id in wallet_ids * 20]
        tasks = [asyncio.create_task(client.execute(operation)) for operation in operations]

        async def cancel_waits():
            await private_database.run_sql(f"SELECT pg_cancel_backend(pid) {WAITING_FOR_STANDBY}")
            return await private_database.run_sql("SELECT sum(open_count) FROM wallets") == [(len(operations),)]

        await wait_until(cancel_waits)
        answered, _ = await asyncio.wait(tasks, timeout=2)
        assert not answered

        await set_standby_names(private_database, "")
        assert {result.status for result in await asyncio.gather(*tasks)} == {"reserved"}
        report = await client.execute(Audit())
    assert (report.violations, report.reserved) == ([], 10 * len(operations))


async def test_service_beside_a_standby_becomes_active_at_the_promotion(tmp_path, allocate_port):
    directory, database_port = tmp_path / "postgres", allocate_port()
    with run_standalone_postgres(directory, database_port, SMALL_SERVER) as dsn:
        database = Database(tmp_path, dsn)
    (directory / "data/standby.signal").touch()

    async with run_ledger(database.create_storage(), allocate_port()) as client:
        with run_standalone_postgres(directory, database_port, SMALL_SERVER):

            async def is_refused():
                with pytest.raises(LedgerUnavailableError) as error:
                    await client.execute(GetWallets([]), 0.5)
                return "not active" in str(error.value)

            await wait_until(is_refused)
            await database.run_sql("SELECT pg_promote()")
            await client.create_wallets(["alice"], 1)


async def test_service_leaves_a_standby_when_its_dsn_leads_to_a_primary(
    postgres_database, tmp_path, allocate_port, monkeypatch, caplog
):
    directory, standby_port = tmp_path / "standby", allocate_port()
    with run_standalone_postgres(directory, standby_port, SMALL_SERVER):
        pass
    (directory / "data/standby.signal").touch()
    with run_standalone_postgres(directory, standby_port, SMALL_SERVER) as standby_dsn:
        storage = Database(tmp_path, standby_dsn).create_storage()
        async with run_ledger(storage, allocate_port()) as client:
            await wait_until(lambda: any("standby" in getattr(record, "reason", "") for record in caplog.records))
            monkeypatch.setattr(storage, "_dsn", postgres_database.dsn)
            assert (await client.execute(CreateWallets(["alice"], 1), 30)).count == 1


async def test_backup_in_progress_does_not_block_a_new_partition(postgres_database, allocate_port):
    async with run_ledger(postgres_database.create_storage(), allocate_port()) as client:
        await client.create_wallets(["alice"], 100)
        await client.execute(build_reserve(age_seconds=7200))
        backup = await asyncpg.connect(postgres_database.dsn)
        await backup.execute("BEGIN; SELECT FROM receipts, wallets, partitions, totals WHERE receipt > ''")
        assert (await client.execute(build_reserve())).status == "reserved"
        await backup.close()
