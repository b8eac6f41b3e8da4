"""Replaces the pages of an exported partition by their sums in the wallets, the keys and the earnings."""

from collections import Counter
from collections.abc import Sequence
from functools import partial

from nobleflow.ledger.log import layout
from nobleflow.ledger.log.reports import list_receipt_pages, scan_records
from nobleflow.ledger.log.storage import LogStorage
from nobleflow.ledger.log.transaction import LogTransaction
from nobleflow.ledger.state import KeyName, Steps
from nobleflow.ledger.storage.interface import list_hourly_page_ranges

ARCHIVE_PAGE_COUNT = 8
"""For each transaction. The service's batches run between them."""


async def count_page_receipts(log: LogStorage, partition_time: int) -> tuple[Counter[str], bool]:
    """Return the number of receipts in each state, and whether the deletion has begun, which follows the export."""
    counts: Counter[str] = Counter()
    has_cleared_page = False
    async with log.verify_reads():
        async for records in scan_records(log, await list_receipt_pages(log, partition_time)):
            counts.update(record.state for record in records)
            has_cleared_page |= not records
    return counts, has_cleared_page


async def clear_partition(log: LogStorage, partition_time: int) -> None:
    """Each page is replaced by an empty one, so that a repair prefers it to a stale one. A repeat changes nothing."""
    async with log.retention_lock, log.verify_reads():
        for bounds in list_hourly_page_ranges(partition_time):
            names = await log.list_page_names(*bounds)
            for index in range(0, len(names), ARCHIVE_PAGE_COUNT):
                await log.run_steps(partial(_clear_pages, names[index : index + ARCHIVE_PAGE_COUNT]))


def _clear_pages(names: Sequence[bytes], transaction: LogTransaction) -> Steps[None]:
    charges: Counter[str] = Counter()
    payments: Counter[str] = Counter()
    key_charges: Counter[KeyName] = Counter()
    for record in (yield from transaction.read_records([name for name in names if name[:1] == layout.RECEIPT_PREFIX])):
        charges[record.wallet_id] += record.charged
        payments[record.worker_id or ""] += record.paid
        if record.is_key_limited:
            key_charges[record.wallet_id, record.key_id or ""] += record.charged
    yield from transaction.load_api_keys(+key_charges)
    for name, key in transaction.state.keys.items():
        key.archived_charge += key_charges[name]
    transaction.store_api_keys(transaction.state.keys.values())
    values = yield from transaction.read_values(layout.locate_wallets(+charges))
    wallets = [layout.decode_wallet(value or b"") for value in values]
    for wallet in wallets:
        wallet.archived_charge += charges[wallet.wallet_id]
    transaction.store_wallets(wallets)
    earnings = yield from transaction.load_earnings(+payments)
    for worker_id, row in earnings.items():
        row.archived_payment += payments[worker_id]
    transaction.store_earnings(earnings)
    transaction.batch.cleared_names += names
