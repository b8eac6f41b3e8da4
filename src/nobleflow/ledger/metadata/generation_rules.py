"""The latest configuration of each segment, which restarted members ask for. See journal/ledger-confirmation.md.

Each recorded generation is a row of `fences`, whose subject ends in the configuration. Generation 0 has no row, because
the segment id names its members. Further rows in the same range have each member's lowest and highest incarnation, by
which the ledger decides a generation itself (journal/ledger-arbitration.md).
"""

from nobleflow.ledger.metadata.fence_rules import set_fence
from nobleflow.ledger.metadata.revocation_rules import format_segment_subject
from nobleflow.ledger.metadata.version_rules import VERSION_SUBJECT
from nobleflow.ledger.state import LedgerState, ReceiptRecord, StateKeys
from nobleflow.protocol.identifiers import get_segment_time
from nobleflow.protocol.ledger import RecordGeneration, SegmentRecord
from nobleflow.protocol.versions import ARBITRATION_VERSION, FIRST_VERSION

_INCARNATION_INFIX = ":incarnation:"
_MEMBER_COUNT = 3


def format_generation_subject(segment_id: bytes) -> str:
    """Return the prefix of the segment's subjects, which sort like their ids. Alone, it is a row of schema 5."""
    return f"generation:{segment_id.hex()}"


def collect_generation_keys(keys: StateKeys, operation: RecordGeneration) -> None:
    keys.fence_ranges.add(_get_generation_range(operation.segment_id))
    keys.fence_subjects.add(VERSION_SUBJECT)
    keys.revocation_subjects.add(format_segment_subject(operation.segment_id))
    if operation.counts_reservations:
        keys.segment_ids.add(operation.segment_id)


def record_generation(state: LedgerState, operation: RecordGeneration) -> SegmentRecord:
    """The first configuration of a generation is final. It completes a row that has only the number."""
    segment_id = operation.segment_id
    low, high = _get_generation_range(segment_id)
    rows = (
        (generation, subject)
        for subject, generation in state.fences.items()
        if low <= subject <= high and _INCARNATION_INFIX not in subject
    )
    generation, subject = max(rows, default=(0, low))
    configuration = bytes.fromhex(subject[len(low) + 1 :].partition(":")[2])
    if operation.generation and (operation.generation, bool(operation.configuration)) > (
        generation,
        bool(configuration),
    ):
        generation, configuration = operation.generation, operation.configuration
        _store_configuration(state, segment_id, generation, configuration)
    lowest_incarnation = incarnation = 0
    # An earlier service would take the rows of incarnations for generations.
    if operation.generation == generation and state.fences.get(VERSION_SUBJECT, FIRST_VERSION) >= ARBITRATION_VERSION:
        lowest_incarnation, incarnation = _record_incarnation(state, operation)
        if operation.requested_configuration and operation.incarnation == incarnation:
            generation, configuration = generation + 1, operation.requested_configuration
            _store_configuration(state, segment_id, generation, configuration)
            lowest_incarnation = incarnation = 0
    return SegmentRecord(
        generation,
        configuration,
        is_revoked=format_segment_subject(segment_id) in state.revocation_subjects,
        is_expired=get_segment_time(segment_id) < state.totals.expired_before,
        open_count=len(list_open_receipts(state, segment_id)) if operation.counts_reservations else None,
        incarnation=incarnation,
        is_first_incarnation=0 < operation.incarnation == lowest_incarnation == incarnation,
        peer_incarnations={
            index: highest
            for index in range(_MEMBER_COUNT)
            if index != operation.member_index
            and (highest := state.fences.get(_format_incarnation_subject(segment_id, generation, index, "highest")))
        },
    )


def _format_incarnation_subject(segment_id: bytes, generation: int, member_index: int, name: str) -> str:
    return f"{format_generation_subject(segment_id)}{_INCARNATION_INFIX}{generation}:{member_index}:{name}"


def _store_configuration(state: LedgerState, segment_id: bytes, generation: int, configuration: bytes) -> None:
    set_fence(state, f"{format_generation_subject(segment_id)}:{generation}:{configuration.hex()}", generation)


def _record_incarnation(state: LedgerState, operation: RecordGeneration) -> tuple[int, int]:
    """Return the member's lowest and highest incarnation in the generation, or 0 for both."""
    member = operation.segment_id, operation.generation, operation.member_index
    subjects = [_format_incarnation_subject(*member, name) for name in ("lowest", "highest")]
    for subject, select in zip(subjects, (min, max), strict=True) if operation.incarnation else ():
        incarnation = select(state.fences.get(subject, operation.incarnation), operation.incarnation)
        if incarnation != state.fences.get(subject):
            set_fence(state, subject, incarnation)
    return state.fences.get(subjects[0], 0), state.fences.get(subjects[1], 0)


def list_open_receipts(state: LedgerState, segment_id: bytes) -> list[ReceiptRecord]:
    return [row for row in state.receipts.values() if row.state == "reserved" and row.receipt.startswith(segment_id)]


def _get_generation_range(segment_id: bytes) -> tuple[str, str]:
    subject = format_generation_subject(segment_id)
    return subject, f"{subject};"
