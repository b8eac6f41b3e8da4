"""A stream's time to first token and its longest stall. See journal/instruments.md.

Both follow from the times in its committed records, so every member has the same values, also after a takeover.
The token store measures the waits as it appends tokens.
"""

from collections.abc import Sequence

from nobleflow.dataplane.token_store import LogRow, StallCause, end_wait
from nobleflow.protocol.streams import Assignment, Stall
from nobleflow.streams.records import Unread

_CAUSE_NAMES = {cause.value: cause.name.lower() for cause in StallCause}


def record_reader_departure(log: LogRow, record: Unread) -> None:
    """A client that leaves stops waiting. One that a fault cuts off has received nothing since `left_at`."""
    if record.is_reader_lost:
        log.waiting_since = min(log.waiting_since, record.left_at)
        log.wait_cause = max(log.wait_cause, StallCause.READER_ROUTER_FAULT)
    else:
        end_wait(log, record.left_at)


def measure_first_token(log: LogRow, accepted_at: float) -> float | None:
    return max(0.0, log.first_token_at - accepted_at) if accepted_at and log.first_token_at else None


def describe_longest_stall(
    log: LogRow, assignments: Sequence[Assignment], credit_wait_offsets: Sequence[int]
) -> Stall | None:
    if not log.stall_seconds:
        return None
    stall = Stall(log.stall_seconds, log.stall_started_at, log.stall_offset, _CAUSE_NAMES[log.stall_cause])
    if log.stall_cause <= StallCause.LEADER_STALL:
        causes = (f"handoff_{item.cause}" for item in assignments[1:] if item.start_offset == stall.offset)
        stall.cause = next(causes, stall.cause)
    if stall.offset in credit_wait_offsets:  # No worker or router could have ended the stall earlier.
        stall.cause = "credit_wait"
    return stall
