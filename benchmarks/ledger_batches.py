"""Measures the SQLite ledger's time for each operation, with tables and with the log, without clients or a service.

    python -m benchmarks.ledger_batches DIRECTORY --batch-sizes 10 400 --workloads keys keyless retries

Each request is a reservation and a later settlement. With `retries`, all are identical and every second is a retry.
With `limited`, which needs the log, each also has a price and a `user`, and its API key has all limits.
"""

import argparse
import asyncio
import contextlib
import itertools
import shutil
import time
from collections import deque
from collections.abc import Iterator
from pathlib import Path
from random import Random

from benchmarks.page_faults.workload import create_ledger
from nobleflow.ledger.service.transactions import LocalWriter
from nobleflow.ledger.storage.interface import ALL_SHARDS
from nobleflow.protocol.identifiers import build_receipt, build_segment_id
from nobleflow.protocol.keys import KeyLimits
from nobleflow.protocol.ledger import MAX_BULK_ITEMS, CreateKey, CreateWallets, KeylessAttempt, Reserve, Settle
from nobleflow.protocol.prices import StreamPrice
from tests.integration.ledger.support import Database

OPEN_RECEIPT_COUNT = 500
MODEL, KEY_ID = "llama-3.1-8b-instruct", "key-0123456789abcdef"
LIMITS = KeyLimits(10**9, 10**12, 10**11, (MODEL,))


def generate_operations(workload: str, wallet_count: int) -> Iterator[Reserve | Settle]:
    random, open_reserves = Random(), deque[Reserve]()
    segment_ids = [build_segment_id((1, 2, 3), time.time(), random) for _ in range(8)]
    for index in itertools.count():
        is_retries, now = workload == "retries", int(time.time())
        wallet_id = f"wallet-{0 if is_retries or random.random() < 0.2 else random.randrange(wallet_count)}"
        receipt = build_receipt(segment_ids[index % 8], index // 8, wallet_id)
        key = receipt if workload in ("keys", "limited") else None
        reserve = Reserve(receipt, wallet_id, KEY_ID, 2000, False, key, random.randbytes(16), False)
        reserve.model, reserve.created_at = MODEL, now
        reserve.prompt_token_count = random.randrange(2000)
        if workload == "limited":
            reserve.price, reserve.user = StreamPrice(4, reserve.prompt_token_count, 70), f"user-{index % 1000}"
        if key is None:
            call_digest = bytes(16) if is_retries else random.randbytes(16)
            reserve.keyless_attempt = KeylessAttempt(call_digest, index % 2 * is_retries, f"attempt-{index}", now)
        open_reserves.append(reserve)
        yield reserve
        if len(open_reserves) > OPEN_RECEIPT_COUNT:
            reserve, charge = open_reserves.popleft(), random.randrange(1, 1200)
            yield Settle(
                reserve.receipt, charge, f"worker-{random.randrange(30_000)}", charge, reserve.wallet_id, "stop"
            )


async def measure_run(database: Database, workload: str, batch_size: int, arguments: argparse.Namespace) -> str:
    await create_ledger(database)
    with contextlib.closing(database.create_storage()) as storage:
        await (writer := LocalWriter(storage)).open()
        if database.has_log:
            await storage.import_tables()
        for start in range(0, arguments.wallets, MAX_BULK_ITEMS):
            wallet_ids = [f"wallet-{index}" for index in range(start, min(start + MAX_BULK_ITEMS, arguments.wallets))]
            await writer.commit_transaction([CreateWallets(wallet_ids, 10**11)], ALL_SHARDS)
            if workload == "limited":
                await writer.commit_transaction([CreateKey(id_, KEY_ID, LIMITS) for id_ in wallet_ids], ALL_SHARDS)
        operations = generate_operations(workload, arguments.wallets)
        batch_count = arguments.operations // batch_size
        batches = [list(itertools.islice(operations, batch_size)) for _ in range(batch_count)]
        cpu_seconds, seconds = time.process_time(), time.monotonic()
        for batch in batches:
            results = (await writer.commit_transaction(batch, ALL_SHARDS)).results
            assert {result.status for result in results} <= {"reserved", "settled"}, results
        cpu_seconds, seconds = time.process_time() - cpu_seconds, time.monotonic() - seconds
    operation_count = batch_count * batch_size
    return f"{1e6 * cpu_seconds / operation_count:.0f} us of CPU, {operation_count / seconds:,.0f} operations/s"


async def run_benchmark(arguments: argparse.Namespace) -> None:
    for workload, batch_size, _ in itertools.product(arguments.workloads, arguments.batch_sizes, range(arguments.runs)):
        for name in ("log",) if workload == "limited" else ("tables", "log"):
            database = Database(arguments.directory / name, has_log=name == "log")
            try:
                result = await measure_run(database, workload, batch_size, arguments)
            finally:
                shutil.rmtree(database.directory)
            print(f"{workload}, batches of {batch_size}, {name}: {result}", flush=True)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("directory", type=Path)
    parser.add_argument("--workloads", nargs="+", choices=["keys", "keyless", "retries", "limited"], default=["keys"])
    parser.add_argument("--batch-sizes", type=int, nargs="+", default=[10, 400])
    parser.add_argument("--wallets", type=int, default=20_000)
    parser.add_argument("--operations", type=int, default=20_000, help="in each run")
    parser.add_argument("--runs", type=int, default=3)
    asyncio.run(run_benchmark(parser.parse_args()))
