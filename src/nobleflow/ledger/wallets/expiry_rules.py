"""When idempotency keys and receipts expire. See journal/ledger-clocks.md.

A receipt's time only selects its partition. A partition ages by the ledger's running time, which services count on
their monotonic clocks, so no wrong Unix clock makes anything expire early.
"""

from collections.abc import Collection, Iterable

from nobleflow.ledger.state import (
    PARTITION_SECONDS,
    LedgerState,
    ReceiptRecord,
    Totals,
    decode_receipt,
    get_partition_time,
    get_time_bound,
)
from nobleflow.protocol.identifiers import get_segment_time
from nobleflow.protocol.ledger import IDEMPOTENCY_KEY_LIFETIME_SECONDS

DEFAULT_RETENTION_DAYS = 7
RUNNING_TIME_STEP_SECONDS = 60
KEY_RETENTION_SECONDS = IDEMPOTENCY_KEY_LIFETIME_SECONDS + RUNNING_TIME_STEP_SECONDS
"""A partition is recent for this much running time after its last new receipt."""


def add_receipt(state: LedgerState, record: ReceiptRecord) -> None:
    """Store a new row, which keeps its partition recent."""
    receipt = record.receipt
    state.receipts[receipt] = state.changes.new_receipts[receipt] = record
    partition_time, running_seconds = get_partition_time(get_segment_time(receipt)), state.totals.running_seconds
    if state.partitions.get(partition_time) != running_seconds:
        state.partitions[partition_time] = state.changes.partitions[partition_time] = running_seconds


def is_receipt_expired(state: LedgerState, record: ReceiptRecord) -> bool:
    """Such a settled receipt may be exported already, so it counts as deleted and gets no further refund."""
    return record.state == "settled" and get_segment_time(record.receipt) < state.totals.expired_before


def find_unexpired_receipt(state: LedgerState, receipt: str) -> ReceiptRecord | None:
    record = state.receipts.get(decode_receipt(receipt))
    return None if record is None or is_receipt_expired(state, record) else record


def get_key_range(recent_partition_times: Collection[int]) -> tuple[bytes, bytes]:
    """Return the bounds of the receipts whose idempotency keys are remembered."""
    if not recent_partition_times:
        return b"", b""
    return get_time_bound(min(recent_partition_times)), get_time_bound(max(recent_partition_times) + PARTITION_SECONDS)


def advance_expiry(
    totals: Totals, partitions: Iterable[tuple[int, int]], retention_seconds: int, unix_time: float
) -> None:
    """Expire the first partitions that are old by both clocks. `partitions` has each one's time and `written_at`."""
    for partition_time, written_at in sorted(partitions):
        end_time = partition_time + PARTITION_SECONDS
        idle_seconds = totals.running_seconds - written_at - RUNNING_TIME_STEP_SECONDS
        if min(idle_seconds, unix_time - end_time) < retention_seconds:
            return
        totals.expired_before = max(totals.expired_before, end_time)


def compute_receipt_time(totals: Totals, unix_time: float) -> float:
    """Return the time that routers give to new receipts. It is never in an expired partition."""
    return max(unix_time, totals.expired_before)
