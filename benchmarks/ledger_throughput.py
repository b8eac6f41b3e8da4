"""Measures reservations and settlements per second through the real client, TLS, service and PostgreSQL.

    python -m benchmarks.ledger_throughput DIRECTORY --rates 8000 16000 40000 --standbys 2

Arrivals are open-loop, and latency counts from the scheduled time. Every reservation carries a new idempotency key
and is settled 10 to 20 s later. The run ends with an audit. DIRECTORY keeps the preloaded database for later runs.
With --log, the ledger switches to the log first, and each receipt has a price, a user and a diagnosis.
Each standby has its own service, as a replicated node does.
"""

import argparse
import asyncio
import contextlib
import heapq
import itertools
import multiprocessing
import os
import shutil
import signal
import subprocess
import sys
import time
from array import array
from collections.abc import Awaitable, Callable, Iterator, Sequence
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass
from functools import partial
from pathlib import Path
from random import Random

import asyncpg
import numpy
import psutil

from nobleflow.ledger.client import LEDGER_SERVICE, LedgerClient
from nobleflow.ledger.node.binaries import find_postgres_directory
from nobleflow.ledger.node.postgres_settings import REPLICATION_PARAMETERS
from nobleflow.ledger.state import PARTITION_SECONDS
from nobleflow.ledger.storage.postgres_mirror import repeat_in_mirror
from nobleflow.localcluster import PortAllocator
from nobleflow.localcluster.certificates import CertificateAuthority
from nobleflow.network.event_loop import configure_server_process, run_event_loop
from nobleflow.network.link import LinkOptions
from nobleflow.network.secrets_file import write_secrets
from nobleflow.network.tls import create_client_context
from nobleflow.protocol.credentials import Secrets, generate_secrets
from nobleflow.protocol.diagnosis import StoredDiagnosis, encode_diagnosis
from nobleflow.protocol.identifiers import build_receipt, build_segment_id
from nobleflow.protocol.ledger import (
    Audit,
    GetUsage,
    GetWallets,
    ListReceipts,
    ListSelfDealing,
    ListWorkerAccounts,
    Reserve,
    Settle,
)
from nobleflow.protocol.prices import StreamPrice
from tests.integration.ledger.standalone_postgres import run_standalone_postgres

HOT_WALLET_SHARE = 0.2
WORKER_COUNT = 30_000
INITIAL_BALANCE = 10**11
MAX_TOKENS, CHARGED_TOKENS = 2000, 600
MIN_STREAM_SECONDS, MAX_STREAM_SECONDS = 10, 20
WARM_UP_SECONDS = MAX_STREAM_SECONDS
SEGMENT_SECONDS = 30
PEAK_RECEIPTS_PER_SECOND = 4000
LOAD_PROCESS_COUNT = 4
MODEL, KEY_ID = "llama-3.1-8b-instruct", "key-0123456789abcdef"
HANDOFF_SHARE = 0.05
STANDBY_TIMEOUT_SECONDS = 120
PRIMARY_PARAMETERS = {"wal_keep_size": REPLICATION_PARAMETERS["wal_keep_size"]}
"""Otherwise the checkpoint of a standby's base backup can remove WAL that the previous standby has not received."""

PRELOAD_RECEIPTS = f"""
    INSERT INTO receipts
    SELECT int4send(($3 + number / {PEAK_RECEIPTS_PER_SECOND})::int4) || int8send(number) || substr(digest, 1, 23),
           'wallet-' || CASE WHEN random() < {HOT_WALLET_SHARE} THEN 0 ELSE floor(random() * $4::int8)::int8 END,
           'settled', {MAX_TOKENS}, {CHARGED_TOKENS}, 'worker-' || number % {WORKER_COUNT}, {CHARGED_TOKENS},
           NULL, substr(digest, 17), substr(digest, 1, 16), 0, $3, '{MODEL}', '{KEY_ID}', 'stop'
    FROM generate_series($1::int8, $2::int8 - 1) AS number, sha256(int8send(number)) AS digest"""
APPLY_PRELOADED_RECEIPTS = """
    UPDATE wallets SET balance = balance - charged
    FROM (SELECT wallet_id, sum(charged) AS charged FROM receipts GROUP BY 1) AS sums
    WHERE sums.wallet_id = wallets.wallet_id;
    INSERT INTO earnings SELECT worker_id, 0, sum(paid) FROM receipts WHERE paid > 0 GROUP BY 1"""


@dataclass(frozen=True)
class Step:
    addresses: list[str]
    secrets: Secrets
    ca_file: Path
    client_count: int
    wallet_count: int
    operations_per_second: float
    start_time: float
    measured_seconds: float
    starts_checkpoint: bool
    has_prices: bool
    load_cores: list[int] | None
    later_rates: Sequence[float] = ()
    """Each replaces `operations_per_second` after another `measured_seconds`."""


@dataclass
class StepResult:
    latencies: "array[float]"
    """Of the operations that were scheduled in the measured interval."""
    scheduled_times: "array[float]"
    """Of the same operations, in `time.monotonic()`."""
    completed_count: int = 0
    """Of the operations that were answered in it."""
    charged: int = 0


async def offer_load(step: Step) -> StepResult:
    random = Random()
    result = StepResult(array("f"), array("d"))
    window_start = step.start_time + WARM_UP_SECONDS
    rates = [step.operations_per_second, *step.later_rates]
    window_end = window_start + step.measured_seconds * len(rates)
    due_settlements: list[tuple[float, str, str, int, int]] = []
    open_count = 0
    link_options = LinkOptions(LEDGER_SERVICE, step.secrets, create_client_context(step.ca_file))
    diagnoses = [
        encode_diagnosis(StoredDiagnosis(*map(random.randrange, (4000, 5, 1, 100, 100, 3000, 20_000))))
        for _ in range(100_000)
    ]

    def record_latency(scheduled_time: float) -> None:
        now = time.monotonic()
        result.completed_count += window_start <= now < window_end
        if window_start <= scheduled_time < window_end:
            result.latencies.append(now - scheduled_time)
            result.scheduled_times.append(scheduled_time)

    def handle_reserve(scheduled_time, reserve, client_index, answer) -> None:
        assert answer.status == "reserved", answer
        record_latency(scheduled_time)
        due_time = time.monotonic() + random.uniform(MIN_STREAM_SECONDS, MAX_STREAM_SECONDS)
        charge = (reserve.price or StreamPrice()).compute_charge(CHARGED_TOKENS)
        heapq.heappush(due_settlements, (due_time, reserve.receipt, reserve.wallet_id, client_index, charge))

    def handle_settle(scheduled_time, charge, answer) -> None:
        nonlocal open_count
        assert answer.status == "settled", answer
        record_latency(scheduled_time)
        result.charged += charge
        open_count -= 1

    async with contextlib.AsyncExitStack() as stack:
        clients = [
            await stack.enter_async_context(LedgerClient(step.addresses, link_options))
            for _ in range(step.client_count)
        ]
        segments = [(0.0, b"", itertools.count())] * len(clients)
        arrival_time = step.start_time
        while arrival_time < window_end or open_count:
            now = time.monotonic()
            while arrival_time <= now and arrival_time < window_end:
                client_index = random.randrange(len(clients))
                if now - segments[client_index][0] > SEGMENT_SECONDS:
                    segments[client_index] = now, build_segment_id((1, 2, 3), time.time(), random), itertools.count()
                wallet_id = f"wallet-{0 if random.random() < HOT_WALLET_SHARE else random.randrange(step.wallet_count)}"
                _, segment_id, stream_indexes = segments[client_index]
                receipt = build_receipt(segment_id, next(stream_indexes), wallet_id)
                reserve = Reserve(receipt, wallet_id, KEY_ID, MAX_TOKENS, False, receipt, random.randbytes(16), False)
                reserve.model, reserve.created_at = MODEL, int(time.time())
                if step.has_prices:
                    reserve.prompt_token_count = random.randrange(4000)
                    reserve.price = StreamPrice(2, reserve.prompt_token_count // 10, 70)
                    reserve.user = f"user-{random.randrange(10**6)}"
                clients[client_index].reserve(reserve, partial(handle_reserve, arrival_time, reserve, client_index))
                rate_index = int(max(arrival_time - window_start, 0) / step.measured_seconds)
                arrival_time += random.expovariate(rates[rate_index] / 2)
                open_count += 1
            # After the measured interval, the remaining streams end within a quarter of their time.
            while due_settlements and due_settlements[0][0] <= now + 3 * max(now - window_end - 1, 0):
                due_time, receipt, wallet_id, client_index, charge = heapq.heappop(due_settlements)
                worker_id = f"worker-{random.randrange(WORKER_COUNT)}"
                settle = Settle(receipt, CHARGED_TOKENS, worker_id, CHARGED_TOKENS, wallet_id, "stop")
                if random.random() < HANDOFF_SHARE:
                    settle.replaced_worker_ids = (f"worker-{random.randrange(WORKER_COUNT)}",)
                settle.diagnosis = random.choice(diagnoses)
                clients[client_index].settle(settle, partial(handle_settle, due_time, charge))
            await asyncio.sleep(0.002)
    return result


def run_load_process(step: Step) -> StepResult:
    if step.load_cores:
        os.sched_setaffinity(0, step.load_cores)
    configure_server_process()
    return run_event_loop(offer_load(step))


async def preload_database(client: LedgerClient, dsn: str, wallet_count: int, receipt_count: int) -> None:
    """Store the receipts as if the peak had lasted until now, so the current partition has a realistic size."""
    start = time.monotonic()
    await client.create_wallets([f"wallet-{index}" for index in range(wallet_count)], INITIAL_BALANCE)
    print(f"created {wallet_count:,} wallets in {time.monotonic() - start:.1f} s")
    if not receipt_count:
        return
    now = int(time.time())
    first_time = now - receipt_count // PEAK_RECEIPTS_PER_SECOND
    # One stored refusal makes the service create a partition. There are as many as a week of retention has.
    for unix_time in range(now, now - 7 * 86400, -PARTITION_SECONDS):
        receipt = build_receipt(build_segment_id((1, 2, 3), unix_time, Random()), 0, "missing")
        await client.execute(Reserve(receipt, "missing", "key", 1, False, None, b"", False))
    async with asyncpg.create_pool(dsn, min_size=1, max_size=8, server_settings={"work_mem": "256MB"}) as pool:
        await asyncio.gather(
            *(
                pool.execute(PRELOAD_RECEIPTS, first, min(first + 500_000, receipt_count), first_time, wallet_count)
                for first in range(0, receipt_count, 500_000)
            )
        )
        age_partitions = f"UPDATE partitions SET written_at = least(0, partition_time + {PARTITION_SECONDS - now})"
        await pool.execute("INSERT INTO mirror.receipts SELECT * FROM receipts WHERE state = 'settled'")
        for sql in (*map(repeat_in_mirror, (APPLY_PRELOADED_RECEIPTS, age_partitions)), "VACUUM ANALYZE", "CHECKPOINT"):
            await pool.execute(sql)
        byte_count = await pool.fetchval("SELECT sum(pg_total_relation_size(relid)) FROM pg_partition_tree('receipts')")
    print(f"stored {receipt_count:,} receipts, {byte_count / receipt_count:.0f} bytes each")


@contextlib.contextmanager
def run_standby(directory: Path, primary_directory: Path, primary_dsn: str, port: int) -> Iterator[str]:
    directory.mkdir()
    try:
        options = ["--write-recovery-conf", "--checkpoint=fast", f"--pgdata={directory / 'data'}"]
        subprocess.run([find_postgres_directory() / "pg_basebackup", f"--dbname={primary_dsn}", *options], check=True)
        shutil.copy(primary_directory / "password", directory)
        with run_standalone_postgres(directory, port) as dsn:
            yield dsn
    finally:
        shutil.rmtree(directory)


async def require_standbys(dsn: str, standby_count: int) -> None:
    connection = await asyncpg.connect(dsn)
    await connection.execute("SET synchronous_commit = local")
    names = f"FIRST {standby_count} (*)" if standby_count else ""
    await connection.execute(f"ALTER SYSTEM SET synchronous_standby_names = '{names}'")
    await connection.execute("SELECT pg_reload_conf()")
    deadline = time.monotonic() + STANDBY_TIMEOUT_SECONDS
    sql = "SELECT count(*) FROM pg_stat_replication WHERE sync_state = 'sync'"
    while (synchronous_count := await connection.fetchval(sql)) < standby_count:
        if time.monotonic() > deadline:
            raise TimeoutError(f"{synchronous_count=} is below {standby_count=} after {STANDBY_TIMEOUT_SECONDS} s")
        await asyncio.sleep(0.1)
    await connection.close()


def read_cpu_seconds(process: psutil.Process) -> float:
    """Return the CPU time of `process` and of its children, also those that have exited."""
    cpu_seconds = 0.0
    for member in (process, *process.children(recursive=True)):
        with contextlib.suppress(psutil.NoSuchProcess):
            cpu_seconds += sum(member.cpu_times()[:4])
    return cpu_seconds


def find_postmaster(directory: Path) -> psutil.Process:
    return psutil.Process(int((directory / "data/postmaster.pid").read_text().split()[0]))


async def measure_step(
    step: Step,
    servers: dict[str, psutil.Process],
    dsn: str,
    run_scans: Callable[[], Awaitable[None]],
    end_measurement: Callable[[], Awaitable[None]],
) -> int:
    """Print the figures of one rate, and return the credits that the clients saw charged."""
    connection = await asyncpg.connect(dsn)
    with ProcessPoolExecutor(LOAD_PROCESS_COUNT, multiprocessing.get_context("spawn")) as pool:
        futures = [asyncio.wrap_future(pool.submit(run_load_process, step)) for _ in range(LOAD_PROCESS_COUNT)]
        await asyncio.sleep(step.start_time + WARM_UP_SECONDS - time.monotonic())
        scan_task = asyncio.ensure_future(run_scans())
        cpu_before = {name: read_cpu_seconds(process) for name, process in servers.items()}
        wal_position = await connection.fetchval("SELECT pg_current_wal_lsn()")
        # Unlike CHECKPOINT, a backup starts one that is spread over time, as a timed checkpoint is.
        # Its query holds a snapshot, which keeps the vacuum from removing rows, so none runs for longer than that.
        end_time = time.monotonic() + step.measured_seconds
        if step.starts_checkpoint:
            with contextlib.suppress(TimeoutError):
                await connection.execute("SELECT pg_backup_start('benchmark')", timeout=step.measured_seconds)
        await asyncio.sleep(end_time - time.monotonic())
        wal_byte_count = await connection.fetchval("SELECT pg_current_wal_lsn()") - wal_position
        await connection.close()
        cores = {
            name: (read_cpu_seconds(servers[name]) - cpu) / step.measured_seconds for name, cpu in cpu_before.items()
        }
        memory_bytes = servers["service"].memory_info().rss
        await end_measurement()
        results = await asyncio.gather(*futures)
    await scan_task
    p50, p99, worst = 1000 * numpy.quantile(numpy.concatenate([row.latencies for row in results]), [0.5, 0.99, 1])
    print(
        f"offered {step.operations_per_second * LOAD_PROCESS_COUNT:,.0f}/s,"
        f" completed {sum(row.completed_count for row in results) / step.measured_seconds:,.0f}/s,"
        f" p50/p99/max {p50:.0f}/{p99:.0f}/{worst:.0f} ms,"
        f" cores: {', '.join(f'{name} {value:.2f}' for name, value in cores.items())},"
        f" WAL {wal_byte_count / step.measured_seconds / 1e6:.1f} MB/s,"
        f" service {memory_bytes / 1e9:.2f} GB, load average {os.getloadavg()[0]:.0f}"
    )
    return sum(row.charged for row in results)


async def run_scans(client: LedgerClient, arguments: argparse.Namespace) -> None:
    lists = [
        *(ListReceipts(wallet_id) for wallet_id in (None, "wallet-0", "wallet-1")),
        ListReceipts(worker_id="worker-1"),
        ListWorkerAccounts(),
        ListSelfDealing(0, 5000),
    ]
    if arguments.log:
        lists += [GetUsage(0, wallet_id="wallet-1"), GetUsage(0, group_by=("hour", "model")), GetUsage(0, limit=20_000)]
    for operation in lists * arguments.lists_under_load + [Audit()] * arguments.audit_under_load:
        start = time.monotonic()
        result = await client.execute(operation, None)
        assert not getattr(result, "violations", None), result
        print(f"{operation} took {time.monotonic() - start:.2f} s")


async def time_first_answer(client: LedgerClient, wallet_count: int) -> float:
    """The operation needs as many wallets as a batch does."""
    start = time.monotonic()
    await client.execute(GetWallets([f"wallet-{Random().randrange(wallet_count)}" for _ in range(1000)]), None)
    return time.monotonic() - start


async def promote_standby(primary: psutil.Process, standby_dsn: str, client: LedgerClient, wallet_count: int) -> None:
    connection = await asyncpg.connect(standby_dsn)
    primary.send_signal(signal.SIGQUIT)
    await connection.execute("SELECT pg_promote(wait => false)")
    while await connection.fetchval("SELECT pg_is_in_recovery()"):
        await asyncio.sleep(0.005)
    await connection.close()
    print(f"the standby's service answered {await time_first_answer(client, wallet_count):.2f} s after the promotion")


async def print_disk_usage(dsn: str, receipt_count: int) -> None:
    """The pages of receipts that are only in the log so far are not stored yet, so a short run shows too little."""
    sql = """SELECT chr(get_byte(name, 0)), count(*), sum(length(payload)) FROM pages GROUP BY 1
             UNION ALL SELECT 'log', count(*), sum(length(payload)) FROM batches
             UNION ALL SELECT 'files', 0, sum(pg_total_relation_size(relid))::int8 + pg_total_relation_size('batches')
             FROM pg_partition_tree('pages')"""
    async with asyncpg.create_pool(dsn, min_size=1) as pool:
        sizes = [f"{kind}: {count:,} rows of {size / 1e6:,.1f} MB" for kind, count, size in await pool.fetch(sql)]
    print(f"one copy, with {receipt_count:,} receipts; {'; '.join(sizes)}")


async def run_benchmark(arguments: argparse.Namespace, stack: contextlib.ExitStack) -> None:
    directory = arguments.directory.resolve()
    ports = stack.enter_context(contextlib.closing(PortAllocator(arguments.base_port)))
    dsn = stack.enter_context(
        run_standalone_postgres(directory / "primary", ports.allocate_ports(1), PRIMARY_PARAMETERS)
    )
    await require_standbys(dsn, 0)
    certificates = CertificateAuthority(directory / "tls").issue_certificate("ledger", "IP:127.0.0.1")
    link_options = LinkOptions(LEDGER_SERVICE, generate_secrets(), create_client_context(certificates.ca_file))
    write_secrets(secrets_file := directory / "secrets.json", link_options.secrets)
    service_ports = [ports.allocate_ports(1) for _ in range(1 + arguments.standbys)]
    addresses = [f"127.0.0.1:{port}" for port in service_ports]

    def start_service(service_dsn: str, port: int) -> psutil.Popen:
        options = [
            f"--port={port}",
            f"--secrets-file={secrets_file}",
            f"--tls-cert-file={certificates.cert_file}",
            f"--tls-key-file={certificates.key_file}",
            "--switch-to-log" if arguments.log else "--no-switch-to-log",
        ]
        command = [sys.executable, "-m", "nobleflow", "ledger", "serve", *options]
        service = stack.enter_context(psutil.Popen(command, env=os.environ | {"NOBLEFLOW_DSN": service_dsn}))
        stack.callback(service.terminate)
        return service

    servers = {"service": start_service(dsn, service_ports[0]), "primary": find_postmaster(directory / "primary")}
    async with LedgerClient(addresses, link_options) as client:
        print(f"the service answered {await time_first_answer(client, arguments.wallets):.1f} s after its start")
        if await client.get_wallets(["wallet-0"]) == [None]:
            await preload_database(client, dsn, arguments.wallets, 0 if arguments.log else arguments.receipts)
        dsns = []
        for index, port in enumerate(service_ports[1:]):
            standby_directory = directory / f"standby-{index}"
            standby = run_standby(standby_directory, directory / "primary", dsn, ports.allocate_ports(1))
            dsns.append(stack.enter_context(standby))
            servers[standby_directory.name] = find_postmaster(standby_directory)
            servers[f"service-{index}"] = start_service(dsns[-1], port)
        await require_standbys(dsn, arguments.standbys)

        if not arguments.no_audit:
            start = time.monotonic()
            before = await client.execute(Audit(), None)
            print(f"audited {before.settled_receipt_count:,} receipts in {time.monotonic() - start:.1f} s")
        charged = 0
        for index, rate in enumerate(arguments.rates, 1):
            client_count, process_rate = arguments.clients // LOAD_PROCESS_COUNT, rate / LOAD_PROCESS_COUNT
            load = client_count, arguments.wallets, process_rate
            step = Step(
                addresses,
                link_options.secrets,
                certificates.ca_file,
                *load,
                time.monotonic() + 3,
                arguments.seconds,
                arguments.checkpoint,
                arguments.log,
                arguments.load_cores,
            )
            end_measurement: Callable[[], Awaitable[None]] = partial(asyncio.sleep, 0)
            if arguments.failover and index == len(arguments.rates):
                end_measurement = partial(promote_standby, servers["primary"], dsns[0], client, arguments.wallets)
            charged += await measure_step(step, servers, dsn, partial(run_scans, client, arguments), end_measurement)
        if arguments.no_audit:
            return
        after = await client.execute(Audit(), None)
        assert not after.violations, after
        assert (before.balances - after.balances, before.reserved) == (charged, after.reserved), (
            before,
            after,
            charged,
        )
        print(f"the audit balances, and the wallets lost exactly the {charged:,} credits that the clients settled")
        if arguments.log:
            await print_disk_usage(dsns[0] if arguments.failover else dsn, after.settled_receipt_count)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("directory", type=Path)
    parser.add_argument("--rates", type=int, nargs="+", default=[16_000], help="operations per second")
    parser.add_argument("--seconds", type=float, default=30, help="the measured time at each rate")
    parser.add_argument("--clients", type=int, default=64)
    parser.add_argument("--load-cores", type=int, nargs="+", help="for the clients; by default, those of the servers")
    parser.add_argument("--base-port", type=int, help="the first port; by default, free ones are selected")
    parser.add_argument("--wallets", type=int, default=1_000_000)
    parser.add_argument("--receipts", type=int, default=20_000_000)
    parser.add_argument("--standbys", type=int, default=0, help="synchronous standbys")
    parser.add_argument("--audit-under-load", action="store_true", help="start an audit in each measured interval")
    parser.add_argument("--lists-under-load", action="store_true", help="run each list and report in each interval")
    parser.add_argument("--log", action="store_true", help="switch to the log")
    parser.add_argument("--failover", action="store_true", help="promote a standby after the last measured interval")
    parser.add_argument("--no-audit", action="store_true", help="skip the audits, which compare the balances")
    parser.add_argument("--checkpoint", action="store_true", help="start a checkpoint in each measured interval")
    arguments = parser.parse_args()
    if arguments.clients < LOAD_PROCESS_COUNT:
        parser.error(f"clients={arguments.clients} must be at least {LOAD_PROCESS_COUNT}, one for each load process")
    sys.stdout.reconfigure(line_buffering=True)
    with contextlib.ExitStack() as stack:
        run_event_loop(run_benchmark(arguments, stack))


if __name__ == "__main__":
    main()
