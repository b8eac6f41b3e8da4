"""Failure detection for one worker connection.

Silence of tokens alone is a poor signal, because another stream's prefill blocks decoding. So reports and generator
steps have separate deadlines, both derived from what was measured on this worker. The data plane moves them with each
report; this class decides what a missed one means.
"""

from math import inf

from nobleflow.dataplane.liveness import MAX_MARGIN_SECONDS, WorkerRow, update_margin
from nobleflow.dataplane.tables import RowField
from nobleflow.protocol.worker import PING_INTERVAL_SECONDS
from nobleflow.scheduling.config import SchedulingConfig

_INITIAL_ROUND_TRIP_SECONDS = 0.1


class FailureDetector:
    __slots__ = ("is_overdue", "row", "suspected_at")

    is_silent = RowField[bool]()

    def __init__(self, config: SchedulingConfig, row: WorkerRow, now: float) -> None:
        self.row = row
        self.is_overdue, self.suspected_at = False, -inf
        row.silence_timeout_seconds = 0.0 if config.speculative_standby else config.silence_timeout_seconds
        row.round_trip_seconds = row.deviation_seconds = _INITIAL_ROUND_TRIP_SECONDS
        update_margin(row)
        row.heard_at = row.reviewed_at = now
        row.idle_interval_seconds = row.requested_idle_interval_seconds = PING_INTERVAL_SECONDS
        row.report_deadline = now + 2 * PING_INTERVAL_SECONDS + max(row.margin_seconds, row.silence_timeout_seconds)
        row.step_deadline, row.step_count = inf, -1

    def expect_reply(self, now: float) -> None:
        """A frame was sent at `now` that the worker answers at once."""
        row = self.row
        if not (row.silence_timeout_seconds or row.is_silent):
            row.report_deadline = min(row.report_deadline, now + row.round_trip_seconds + row.margin_seconds)

    def postpone_deadlines(self, earliest_deadline: float) -> None:
        self.row.report_deadline = max(self.row.report_deadline, earliest_deadline)
        self.row.step_deadline = max(self.row.step_deadline, earliest_deadline)

    def raise_suspicion(self, read_at: float, *, needs_steps: bool) -> bool:
        """A deadline passed before `read_at`. Return whether that changed the worker's condition."""
        row = self.row
        row.step_deadline = inf
        if read_at > row.report_deadline:
            row.report_deadline, row.is_silent = inf, True
        elif needs_steps:
            self.is_overdue = True
        else:
            return False
        row.is_watched, self.suspected_at = True, read_at
        return True

    def clear_suspicion(self, *, has_stepped: bool) -> bool:
        """Note a report, and return whether it changed the worker's condition. A false alarm widens the margin."""
        row = self.row
        is_false_alarm = row.is_silent or (self.is_overdue and has_stepped)
        row.is_silent = False
        row.is_watched = self.is_overdue = self.is_overdue and not has_stepped
        if is_false_alarm:
            # The increase has a half-life of about a minute.
            row.false_alarm_seconds = min(2 * row.false_alarm_seconds + 0.04, MAX_MARGIN_SECONDS)
            update_margin(row)
        return is_false_alarm
