"""The latest configuration of each segment, which restarted members ask for. See journal/ledger-confirmation.md.

Each recorded generation is a row of `fences`, whose subject ends in the configuration. Generation 0 has no row, because
the segment id names its members.
"""

from nobleflow.ledger.metadata.revocation_rules import format_segment_subject
from nobleflow.ledger.state import LedgerState, ReceiptRecord, StateKeys
from nobleflow.protocol.identifiers import get_segment_time
from nobleflow.protocol.ledger import RecordGeneration, SegmentRecord


def format_generation_subject(segment_id: bytes) -> str:
    """Return the prefix of the segment's subjects, which sort like their ids. Alone, it is a row of schema 5."""
    return f"generation:{segment_id.hex()}"


def collect_generation_keys(keys: StateKeys, operation: RecordGeneration) -> None:
    keys.fence_ranges.add(_get_generation_range(operation.segment_id))
    keys.revocation_subjects.add(format_segment_subject(operation.segment_id))
    if operation.counts_reservations:
        keys.segment_ids.add(operation.segment_id)


def record_generation(state: LedgerState, operation: RecordGeneration) -> SegmentRecord:
    """The first configuration of a generation is final. It completes a row that has only the number."""
    segment_id = operation.segment_id
    low, high = _get_generation_range(segment_id)
    rows = ((generation, subject) for subject, generation in state.fences.items() if low <= subject <= high)
    generation, subject = max(rows, default=(0, low))
    configuration = bytes.fromhex(subject[len(low) + 1 :].partition(":")[2])
    if operation.generation and (operation.generation, bool(operation.configuration)) > (
        generation,
        bool(configuration),
    ):
        generation, configuration = operation.generation, operation.configuration
        subject = f"{low}:{generation}:{configuration.hex()}"
        state.fences[subject] = state.changes.fences[subject] = generation
    return SegmentRecord(
        generation,
        configuration,
        is_revoked=format_segment_subject(segment_id) in state.revocation_subjects,
        is_expired=get_segment_time(segment_id) < state.totals.expired_before,
        open_count=len(list_open_receipts(state, segment_id)) if operation.counts_reservations else None,
    )


def list_open_receipts(state: LedgerState, segment_id: bytes) -> list[ReceiptRecord]:
    return [row for row in state.receipts.values() if row.state == "reserved" and row.receipt.startswith(segment_id)]


def _get_generation_range(segment_id: bytes) -> tuple[str, str]:
    subject = format_generation_subject(segment_id)
    return subject, f"{subject};"
