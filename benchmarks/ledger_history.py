"""Times a ledger's start, audit and reports on PostgreSQL while one kind of history doubles.

Usage: python -m benchmarks.ledger_history DIRECTORY (refunds | batches) COUNT [WALLET_COUNT]
`refunds` adds refunded receipts, 300 hours of them in all. `batches` adds batches of one receipt each.
"""

import asyncio
import contextlib
import json
import sys
import time
from pathlib import Path
from random import Random

from nobleflow.ledger.storage.interface import StorageUnavailableError
from nobleflow.localcluster import PortAllocator
from nobleflow.protocol import ledger as protocol
from tests.integration.ledger.services import Service, start_log
from tests.integration.ledger.standalone_postgres import run_standalone_postgres
from tests.integration.ledger.support import Database, build_reserve, create_segment_id

HISTORY_SECONDS = 300 * 3600
REFUNDS_PER_BATCH = 1000
SCANS = {
    "audit": protocol.Audit(),
    "usage": protocol.GetUsage(0),
    "self_dealing": protocol.ListSelfDealing(0, 5000),
    "receipts_without_a_match": protocol.ListReceipts(worker_id="absent"),
    "transfers": protocol.ListTransfers(kind="payout"),
}


async def add_receipts(service, random, wallet_count, count, age_seconds, *, is_refunded):
    segment_id = create_segment_id(age_seconds)
    wallet_ids = [f"wallet-{random.randrange(wallet_count)}" for _ in range(count)]
    reserves = [build_reserve(wallet_id=wallet_id, segment_id=segment_id) for wallet_id in wallet_ids]
    settlements = [
        protocol.Settle(item.receipt, 5, f"worker-{random.randrange(30_000)}", 5, is_undelivered=is_refunded)
        for item in reserves
    ]
    await service.commit(*reserves, *settlements)


async def measure_call(coroutine):
    """Return the seconds, this process's CPU seconds, and the longest CPU time for which the writer could not run."""
    start_time, start_cpu_time, stall_seconds = time.monotonic(), time.process_time(), 0.0
    task = asyncio.create_task(coroutine)
    while not task.done():
        cpu_time = time.thread_time()
        await asyncio.wait([task], timeout=0.01)
        stall_seconds = max(stall_seconds, time.thread_time() - cpu_time)
    try:
        assert not getattr(task.result(), "violations", None), task.result()
    except StorageUnavailableError as error:
        return str(error)
    return [
        round(value, 2)
        for value in (time.monotonic() - start_time, time.process_time() - start_cpu_time, stall_seconds)
    ]


async def run_benchmark(database, kind, total_count, wallet_count):
    random, count = Random(1), 0
    with contextlib.ExitStack() as stack:

        def start_service(database):
            stack.close()
            return Service(stack.enter_context(contextlib.closing(database.create_storage())))

        service = await start_log(start_service, database)
        for start in range(0, wallet_count, protocol.MAX_BULK_ITEMS):
            indexes = range(start, min(start + protocol.MAX_BULK_ITEMS, wallet_count))
            await service.commit(protocol.CreateWallets([f"wallet-{index}" for index in indexes], 10**6))
        step = REFUNDS_PER_BATCH if kind == "refunds" else 1
        for target_count in (total_count // 4, total_count // 2, total_count):
            while count < target_count:
                age_seconds = HISTORY_SECONDS * (1 - count / total_count) if kind == "refunds" else 0
                await add_receipts(service, random, wallet_count, step, age_seconds, is_refunded=kind == "refunds")
                count += step
            service = start_service(database)
            results = {"start": await measure_call(service.commit(protocol.GetWallets(["wallet-0"])))}
            for name, scan in SCANS.items() if kind == "refunds" else ():
                results[name] = await measure_call(service.scan(scan))
            print(json.dumps({kind: count} | results), flush=True)


if __name__ == "__main__":
    directory, kind, count, *wallet_count = sys.argv[1:]
    with (
        contextlib.closing(PortAllocator()) as ports,
        run_standalone_postgres(Path(directory), ports.allocate_ports(1)) as dsn,
    ):
        database = Database(Path(directory), dsn, has_log=True)
        asyncio.run(run_benchmark(database, kind, int(count), int(*wallet_count or [100_000])))
