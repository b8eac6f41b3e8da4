"""The lists and reports of a ledger that has switched to the log."""

import heapq
import tempfile
from collections import defaultdict
from collections.abc import AsyncIterator, Iterable, Sequence
from functools import partial

import msgspec

from nobleflow.ledger.log import layout
from nobleflow.ledger.log.cache import UndoLog
from nobleflow.ledger.log.partitioned_rows import PartitionedRows
from nobleflow.ledger.log.storage import SCAN_PAGE_COUNT, LogStorage
from nobleflow.ledger.log.usage_sums import get_list_time
from nobleflow.ledger.rules import apply_operation, collect_keys
from nobleflow.ledger.state import PARTITION_SECONDS, ReceiptRecord, get_partition_range, get_time_bound
from nobleflow.ledger.storage.interface import MAX_LIST_DELAY_SECONDS, RECEIPT_COLUMNS, Query
from nobleflow.ledger.wallets.self_dealing import CANCELLED_END_REASONS, select_suspicious_pairs
from nobleflow.protocol.ledger import (
    GetWorkerAccounts,
    ListReceipts,
    ListSelfDealing,
    ListWorkerAccounts,
    Result,
    SelfDealingPair,
    SelfDealingReport,
)

MAX_PAGES_PER_PASS = 8192
"""To bound its memory, the self-dealing report sums a longer period in passes, each for a part of the wallets."""

ListEntry = tuple[int, bytes, ReceiptRecord]
"""The time and the receipt, by which a list is sorted, and the record."""
_Payment = tuple[str, str | None, int, int, int, bool]
"""The wallet, the worker, `paid`, the worker's share in percent, `charged`, and whether the stream was cancelled."""
_decode_payments = msgspec.msgpack.Decoder(list[_Payment]).decode


async def list_partition_times(log: LogStorage, since: int = 0) -> list[int]:
    """Return those that may have a receipt with a list time of `since` or later, in order."""
    first_time = since - MAX_LIST_DELAY_SECONDS - PARTITION_SECONDS
    (rows,) = await log.read_snapshot(Query("SELECT partition_time FROM partitions"))
    return sorted(partition_time for (partition_time,) in rows if partition_time > first_time)


async def list_receipt_pages(log: LogStorage, partition_time: int) -> list[bytes]:
    return await log.list_page_names(*(layout.RECEIPT_PREFIX + bound for bound in get_partition_range(partition_time)))


async def scan_records(
    log: LogStorage, names: Iterable[bytes], undo_log: UndoLog | None = None
) -> AsyncIterator[list[ReceiptRecord]]:
    async for _, rows in log.scan_pages(names, undo_log):
        yield list(map(layout.decode_record, rows.values()))


async def scan_table_records(
    log: LogStorage, since: int = 0, wallet_id: str | None = None
) -> AsyncIterator[list[ReceiptRecord]]:
    """Yield the receipts from before the switch to the log."""
    selection = f"SELECT {RECEIPT_COLUMNS} FROM all_receipts WHERE true"
    async for rows in log.scan_rows(
        selection, get_time_bound(since - MAX_LIST_DELAY_SECONDS), {"wallet_id =": wallet_id}
    ):
        yield [ReceiptRecord(*row) for row in rows]


async def list_page_receipts(
    log: LogStorage, operation: ListReceipts, before: tuple[int, bytes] | None
) -> list[ListEntry]:
    """Return the first `operation.limit` entries of the list among the receipts in pages, in any order."""
    states = ("reserved",) if operation.only_open else ("reserved", "settled")
    # A row that passes the filters contains this, so the others need no decoding.
    substring = (operation.worker_id or operation.wallet_id or ("reserved" if operation.only_open else "")).encode()
    entries: list[ListEntry] = []
    async for names in scan_candidate_pages(log, operation.wallet_id, operation.since, before[0] if before else 2**32):
        async for name, rows in log.scan_pages(names):
            first_time = entries[0][0] if len(entries) == operation.limit else operation.since
            if layout.get_page_time(name) + MAX_LIST_DELAY_SECONDS < first_time:
                return entries
            for record in (layout.decode_record(value) for value in rows.values() if substring in value):
                entry = get_list_time(record), record.receipt, record
                if (
                    record.state in states
                    and operation.wallet_id in (None, record.wallet_id)
                    and operation.worker_id in (None, record.worker_id)
                    and operation.key_id in (None, record.key_id)
                    and record.audit_sequence >= operation.min_audit_sequence
                    and entry[0] >= operation.since
                    and (before is None or entry[:2] < before)
                ):
                    (heapq.heappush if len(entries) < operation.limit else heapq.heappushpop)(entries, entry)
    return entries


async def scan_candidate_pages(
    log: LogStorage, wallet_id: str | None, since: int, last_time: int
) -> AsyncIterator[list[bytes]]:
    """Yield the names of the pages that may have a receipt of the period, the newest first."""
    times = [time for time in reversed(await list_partition_times(log, since)) if time <= last_time]
    step = SCAN_PAGE_COUNT if wallet_id else 1
    for index in range(0, len(times), step):
        names: Iterable[bytes]
        if wallet_id:
            chunk = times[index : index + step]
            fingerprints = layout.hash_wallets([wallet_id] * len(chunk))
            values = await log.read_values(layout.locate_lists(fingerprints, chunk))
            names = layout.find_list_entries(b"".join(filter(None, values)), fingerprints[0].tobytes())
        else:
            names = await list_receipt_pages(log, times[index])
        first_time = since - MAX_LIST_DELAY_SECONDS
        yield sorted((name for name in names if first_time <= layout.get_page_time(name) <= last_time), reverse=True)


async def list_worker_accounts(log: LogStorage, operation: ListWorkerAccounts, table_ids: Sequence[str]) -> Result:
    """`table_ids` are the first workers of the list among those that the table `earnings` has."""
    worker_ids, after = list(table_ids), (operation.after or "").encode()
    async for _, rows in log.scan_prefix(layout.EARNINGS_PREFIX):
        worker_ids = heapq.nsmallest(operation.limit, {*worker_ids, *(key.decode() for key in rows if key > after)})
    query = GetWorkerAccounts(worker_ids)
    return await log.run_transaction(collect_keys([query]), partial(apply_operation, operation=query))


async def list_self_dealing(log: LogStorage, operation: ListSelfDealing) -> SelfDealingReport:
    times = await list_partition_times(log, operation.since)
    names = [name for time in times for name in await list_receipt_pages(log, time)]
    names = [name for name in names if layout.get_page_time(name) + MAX_LIST_DELAY_SECONDS >= operation.since]
    sql = "SELECT count(*) FROM all_receipts WHERE receipt >= $1"
    (((table_count,),),) = await log.read_snapshot(
        Query(sql, (get_time_bound(operation.since - MAX_LIST_DELAY_SECONDS),))
    )
    pass_count = (len(names) + table_count // layout.RECEIPTS_PER_PAGE) // MAX_PAGES_PER_PASS + 1
    pairs: list[SelfDealingPair] = []
    # Many small dictionaries, because resizing or freeing a large one would delay the writer.
    groups: list[defaultdict[tuple[str, str | None], int]] = [defaultdict(int) for _ in range(4096)]

    def add_payment(payment: _Payment) -> None:
        groups[hash(payment[0]) // pass_count % len(groups)][payment[:2]] += _pack_sums(payment)

    with tempfile.TemporaryFile() as file:
        deferred_payments = PartitionedRows(file, pass_count, _decode_payments)
        for source in (scan_table_records(log, operation.since), scan_records(log, names)):
            async for records in source:
                for record in records:
                    if record.state != "settled" or get_list_time(record) < operation.since:
                        continue
                    if pass_index := hash(record.wallet_id) % pass_count:
                        deferred_payments.add_row(pass_index, _get_payment(record))
                    else:
                        add_payment(_get_payment(record))
                await deferred_payments.write_full_blocks()
        for pass_index in range(pass_count):
            async for payments in deferred_payments.read_partition(pass_index):
                for payment in payments:
                    add_payment(payment)
                await log.yield_to_writer()
            for group in filter(None, groups):
                sums = [(*pair, *_unpack_sums(packed)) for pair, packed in group.items()]
                group.clear()
                pairs += select_suspicious_pairs(sums, operation.min_paid)
                pairs = heapq.nsmallest(operation.limit, pairs, lambda row: (-row.paid, row.wallet_id, row.worker_id))
                await log.yield_to_writer()
    return SelfDealingReport(pairs)


def _get_payment(record: ReceiptRecord) -> _Payment:
    share = record.price.worker_share_percent if record.price else 100
    is_cancelled = record.end_reason in CANCELLED_END_REASONS
    return record.wallet_id, record.worker_id, record.paid, share, record.charged, is_cancelled


def _pack_sums(payment: _Payment) -> int:
    """One integer takes a fifth of the memory of five."""
    _, _, paid, share, charged, is_cancelled = payment
    payments = paid << 64 | (paid * 100 // share if share else 0)
    return payments << 192 | charged << 128 | 1 << 64 | is_cancelled


def _unpack_sums(packed: int) -> tuple[int, int, int, int, int]:
    return packed >> 256, (packed >> 192) % 2**64, (packed >> 128) % 2**64, (packed >> 64) % 2**64, packed % 2**64
