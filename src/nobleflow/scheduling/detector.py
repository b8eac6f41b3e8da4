"""Failure detection for one worker connection.

Silence of tokens alone is a poor signal, because another stream's prefill blocks decoding. So reports and
generator steps have separate deadlines, both derived from what was measured on this worker.
"""

from math import inf

from nobleflow.protocol.worker import REPORT_INTERVAL_SECONDS
from nobleflow.scheduling.config import SchedulingConfig
from nobleflow.scheduling.estimates import WorkerEstimates

_STEP_TOLERANCE = 1.1


class FailureDetector:
    __slots__ = (
        "_config",
        "_estimates",
        "heard_at",
        "is_overdue",
        "is_silent",
        "report_deadline",
        "step_deadline",
    )

    def __init__(self, config: SchedulingConfig, estimates: WorkerEstimates, now: float) -> None:
        self._config = config
        self._estimates = estimates
        self.heard_at = now
        self.report_deadline = self.step_deadline = inf
        self.is_silent = self.is_overdue = False

    def expect_report(self, interval_seconds: float) -> None:
        """Set the deadline of the frame that follows the one received at `heard_at`."""
        if self._config.speculative_standby:
            self.report_deadline = self.heard_at + interval_seconds + self._estimates.margin_seconds
        else:
            self.report_deadline = self.heard_at + max(self._config.silence_timeout_seconds, 2 * interval_seconds)

    def expect_reply(self, now: float) -> None:
        """A frame was sent at `now` that the worker answers at once."""
        if self._config.speculative_standby and not self.is_silent:
            deadline = now + self._estimates.round_trip_seconds + self._estimates.margin_seconds
            self.report_deadline = min(self.report_deadline, deadline)

    def expect_step(self, step_seconds: float, now: float) -> None:
        """The end of a step of `step_seconds` is reported with the next report at the latest."""
        if self._config.speculative_standby:
            self.step_deadline = (
                now + step_seconds * _STEP_TOLERANCE + REPORT_INTERVAL_SECONDS + self._estimates.margin_seconds
            )

    def postpone_deadlines(self, earliest_deadline: float) -> None:
        self.report_deadline = max(self.report_deadline, earliest_deadline)
        self.step_deadline = max(self.step_deadline, earliest_deadline)

    def clear_suspicion(self, *, has_stepped: bool) -> bool:
        """Note that a suspected worker sent a frame, and return whether that changed its condition."""
        if not self.is_silent and not has_stepped:
            return False
        self._estimates.record_false_alarm()
        self.is_silent = False
        self.is_overdue = self.is_overdue and not has_stepped
        return True
