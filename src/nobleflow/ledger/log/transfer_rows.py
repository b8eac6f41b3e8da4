"""Repeats in pages the rows that keep money from moving twice, because a table cannot show that it has lost a row.

Release 0.6.0 writes only the tables, so a page may lack a row or have a smaller amount.
"""

from collections.abc import Collection

from nobleflow.ledger.log import layout
from nobleflow.ledger.log.cache import Batch, PageCache
from nobleflow.ledger.state import LedgerState, StateKeys, Steps, TransferKey, Withdrawals


def load_transfer_rows(cache: PageCache, state: LedgerState, keys: StateKeys) -> Steps[None]:
    values = yield from cache.read_values(layout.locate_transfers(keys.transfers))
    for key, value in zip(keys.transfers, values, strict=True):
        if value:
            state.transfers.setdefault(key, layout.decode_amounts(value)[0])
    values = yield from cache.read_values(layout.locate_withdrawals(keys.worker_ids))
    for worker_id, value in zip(keys.worker_ids, values, strict=True):
        if value:
            paid_out, clawed_back = layout.decode_amounts(value)
            row = state.withdrawals.setdefault(worker_id, Withdrawals(worker_id))
            row.paid_out, row.clawed_back = max(row.paid_out, paid_out), max(row.clawed_back, clawed_back)


def store_transfer_rows(batch: Batch, state: LedgerState, loaded_keys: Collection[TransferKey]) -> None:
    """An operation can repeat only a transfer that it has loaded, so the others need no row."""
    transfers = [row for row in state.changes.transfers if row[:3] in loaded_keys]
    batch.puts.add_rows(
        layout.locate_transfers(row[:3] for row in transfers), [layout.encode_row(row[3:]) for row in transfers]
    )
    withdrawals = state.changes.withdrawals
    batch.puts.add_rows(
        layout.locate_withdrawals(withdrawals),
        [layout.encode_row((row.paid_out, row.clawed_back)) for row in withdrawals.values()],
    )
