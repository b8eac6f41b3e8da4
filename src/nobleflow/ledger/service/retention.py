"""Counts the ledger's running time, merges old partitions, and exports and deletes those past the retention period.

A partition is exported only when it cannot change any more: it lies before `Totals.expired_before`, so it gets no new
receipt and no refund, and it has no open reservation.
"""

import asyncio
import contextlib
import logging
import time
from collections.abc import AsyncIterator
from dataclasses import dataclass
from datetime import UTC, datetime
from operator import attrgetter
from pathlib import Path

import msgspec

from nobleflow.ledger.log.archive import clear_partition, count_page_receipts
from nobleflow.ledger.log.reports import list_receipt_pages, scan_records
from nobleflow.ledger.log.storage import get_log
from nobleflow.ledger.service.export_files import write_export
from nobleflow.ledger.service.scans import describe_receipts
from nobleflow.ledger.state import (
    PARTITION_SECONDS,
    LedgerState,
    ReceiptRecord,
    StateKeys,
    get_partition_range,
)
from nobleflow.ledger.storage.interface import (
    RECEIPT_COLUMNS,
    ConstraintError,
    LedgerStorage,
    Query,
    StorageUnavailableError,
)
from nobleflow.ledger.wallets.expiry_rules import RUNNING_TIME_STEP_SECONDS, advance_expiry

CHECK_INTERVAL_SECONDS = 600
MIN_MERGE_RETRY_SECONDS = 0.25
MAX_MERGE_RETRY_SECONDS = 60.0
EXPORT_PAGE_ROWS = 500
EXPORT_INTERVAL_SECONDS = 0.005
"""Between pages, so that the export leaves the event loop to the writer most of the time."""

logger = logging.getLogger(__name__)


@dataclass(frozen=True, slots=True)
class RetentionPolicy:
    retention_seconds: int
    export_directory: Path


async def count_running_time(storage: LedgerStorage, write_lock: asyncio.Lock) -> None:
    """Run until cancelled. Each step starts from the stored value, so several services count a second only once."""
    running_seconds = 0

    def raise_running_time(state: LedgerState) -> int:
        state.totals.running_seconds = max(state.totals.running_seconds, running_seconds)
        return state.totals.running_seconds

    while True:
        with contextlib.suppress(StorageUnavailableError):  # The service's next batch reports it.
            async with write_lock:
                stored_seconds = await storage.run_transaction(StateKeys(), raise_running_time)
            running_seconds = stored_seconds + RUNNING_TIME_STEP_SECONDS
        await asyncio.sleep(RUNNING_TIME_STEP_SECONDS)


async def enforce_retention(storage: LedgerStorage, policy: RetentionPolicy, write_lock: asyncio.Lock) -> None:
    """Run until cancelled. `write_lock` is held by whoever calls `storage.run_transaction`."""
    while True:
        try:
            await expire_partitions(storage, policy.retention_seconds, write_lock)
            await delete_expired_partitions(storage, policy.export_directory)
        except (StorageUnavailableError, OSError) as error:
            logger.warning("retention pass failed", extra={"reason": str(error)})
        await asyncio.sleep(CHECK_INTERVAL_SECONDS)


async def merge_old_partitions(storage: LedgerStorage) -> None:
    """Run until cancelled. An audit or a backup makes a pass fail, and each such pass delays the writer briefly."""
    retry_seconds = MIN_MERGE_RETRY_SECONDS
    while True:
        try:
            await storage.merge_partitions()
        except (StorageUnavailableError, ConstraintError) as error:
            logger.warning("partitions not merged", extra={"reason": str(error)})
            await asyncio.sleep(retry_seconds)
            retry_seconds = min(2 * retry_seconds, MAX_MERGE_RETRY_SECONDS)
        else:
            retry_seconds = MIN_MERGE_RETRY_SECONDS
            await asyncio.sleep(CHECK_INTERVAL_SECONDS)


async def expire_partitions(storage: LedgerStorage, retention_seconds: int, write_lock: asyncio.Lock) -> None:
    (rows,) = await storage.read_snapshot(Query("SELECT partition_time, written_at FROM partitions"))

    def expire_idle_partitions(state: LedgerState) -> None:
        partitions = {row[0]: row[1] for row in rows} | state.partitions  # The latter has the writes since the read.
        advance_expiry(state.totals, partitions.items(), retention_seconds, time.time())

    async with write_lock:
        await storage.run_transaction(StateKeys(), expire_idle_partitions)


async def delete_expired_partitions(storage: LedgerStorage, export_directory: Path) -> None:
    sql = f"""SELECT partition_time FROM partitions
              WHERE partition_time + {PARTITION_SECONDS} <= (SELECT max(expired_before) FROM totals)
              ORDER BY partition_time"""
    (partitions,) = await storage.read_snapshot(Query(sql))
    for (partition_time,) in partitions:
        await _delete_partition(storage, partition_time, export_directory)


async def _delete_partition(storage: LedgerStorage, partition_time: int, export_directory: Path) -> None:
    partition_rows, ((open_count, settled_count),) = await storage.read_snapshot(
        Query("SELECT is_exported FROM partitions WHERE partition_time = $1", (partition_time,)),
        Query(
            """SELECT count(*) FILTER (WHERE state = 'reserved'), count(*) FILTER (WHERE state = 'settled')
               FROM all_receipts WHERE receipt >= $1 AND receipt < $2""",
            get_partition_range(partition_time),
        ),
    )
    if not partition_rows:
        return  # Another service deleted it.
    ((is_exported,),) = partition_rows
    if log := get_log(storage):
        counts, has_cleared_page = await count_page_receipts(log, partition_time)
        open_count, settled_count = open_count + counts["reserved"], settled_count + counts["settled"]
        is_exported = is_exported or has_cleared_page
    hour = f"{datetime.fromtimestamp(partition_time, UTC):%Y-%m-%dT%H}"
    if open_count:
        logger.warning("expired partition has open reservations", extra={"hour": hour, "open_count": open_count})
        return
    if settled_count and not is_exported:
        pages = _encode_settled_receipts(storage, partition_time, settled_count)
        await write_export(export_directory / f"receipts-{hour}.jsonl.gz", pages)
    if log:
        await clear_partition(log, partition_time)
    await storage.delete_partition(partition_time)
    logger.info("partition exported and deleted", extra={"hour": hour, "receipt_count": settled_count})


async def _encode_settled_receipts(storage: LedgerStorage, partition_time: int, row_count: int) -> AsyncIterator[bytes]:
    """Yield pages of JSON lines that hold exactly `row_count` receipts."""
    encoder = msgspec.json.Encoder()
    async for records in _read_settled_receipts(storage, partition_time):
        rows = list(map(msgspec.structs.asdict, await describe_receipts(storage, records)))
        for row in rows:
            del row["diagnosis"]  # An export is a record of the money.
        yield encoder.encode_lines(rows)
        row_count -= len(records)
        await asyncio.sleep(EXPORT_INTERVAL_SECONDS)
    if row_count:
        raise StorageUnavailableError(f"{partition_time=} was deleted with {row_count=} still to export")


async def _read_settled_receipts(storage: LedgerStorage, partition_time: int) -> AsyncIterator[list[ReceiptRecord]]:
    after, end = get_partition_range(partition_time)
    sql = f"""SELECT {RECEIPT_COLUMNS} FROM all_receipts WHERE receipt > $1 AND receipt < $2 AND state = 'settled'
              ORDER BY receipt LIMIT {EXPORT_PAGE_ROWS}"""
    while rows := (await storage.read_snapshot(Query(sql, (after, end))))[0]:
        yield [ReceiptRecord(*row) for row in rows]
        after = rows[-1][0]
    if log := get_log(storage):
        records: list[ReceiptRecord] = []
        async for page_records in scan_records(log, await list_receipt_pages(log, partition_time)):
            records += sorted((row for row in page_records if row.state == "settled"), key=attrgetter("receipt"))
            if len(records) >= EXPORT_PAGE_ROWS:
                yield records
                records = []
        yield records
