"""An ended stream's diagnosis. It follows from the committed records alone, so any leader builds the same."""

from nobleflow.protocol.diagnosis import MIN_STALL_SECONDS, StoredDiagnosis, convert_to_milliseconds, encode_diagnosis
from nobleflow.streams.records import Accept, End, Unread
from nobleflow.streams.state import StreamState


def build_diagnosis(state: StreamState) -> bytes:
    """Return nothing if a leader of an earlier release has ended the stream."""
    acceptance, end = state.history[0][1], state.history[-1][1]
    assert type(acceptance) is Accept and type(end) is End, f"receipt={state.opening.receipt} has not ended"
    if not (acceptance.accepted_at and end.ended_at):
        return b""
    log = state.token_log.row
    first_token_at = log.first_token_at or end.ended_at
    stored = StoredDiagnosis(
        state.prompt_token_count,
        *acceptance.phases_ms,
        convert_to_milliseconds(first_token_at - acceptance.accepted_at),
        convert_to_milliseconds(end.ended_at - first_token_at),
        has_lost_reader=any(type(record) is Unread for _, record in state.history),
    )
    if log.stall_seconds >= MIN_STALL_SECONDS and (stall := state.describe_longest_stall()):
        stored.longest_stall = convert_to_milliseconds(stall.seconds), stall.offset, stall.cause
    if state.epoch > 1:
        stored.handoffs = tuple(
            (convert_to_milliseconds(entry.assigned_at - acceptance.accepted_at), entry.start_offset, entry.cause)
            for entry in state.assignments[1:]
        )
    return encode_diagnosis(stored)
