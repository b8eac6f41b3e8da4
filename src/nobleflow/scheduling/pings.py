"""The pings of one worker connection. They measure its round trip and set how often the worker reports."""

from nobleflow.protocol.worker import PING_INTERVAL_SECONDS, REPORT_INTERVAL_SECONDS, Ping, Report
from nobleflow.scheduling.estimates import WorkerEstimates

_MAX_PENDING_PINGS = 8


class PingTracker:
    __slots__ = ("_estimates", "_ping", "_sent_at", "idle_interval_seconds")

    def __init__(self, estimates: WorkerEstimates) -> None:
        self._estimates = estimates
        self._ping = Ping(0, 0.0, PING_INTERVAL_SECONDS)
        self._sent_at: dict[int, float] = {}
        self.idle_interval_seconds = PING_INTERVAL_SECONDS
        """The longest time between the reports of an idle worker. A shorter one applies once its ping is echoed."""

    def create_ping(self, token_hold_seconds: float, now: float, *, is_in_reserve: bool) -> Ping:
        # A reserve worker is often idle when a storm needs it, so its silence must be noticed just as quickly.
        idle_interval_seconds = REPORT_INTERVAL_SECONDS if is_in_reserve else PING_INTERVAL_SECONDS
        self.idle_interval_seconds = max(self.idle_interval_seconds, idle_interval_seconds)
        self._ping = Ping(self._ping.sequence + 1, token_hold_seconds, idle_interval_seconds)
        self._sent_at[self._ping.sequence] = now
        self._sent_at.pop(self._ping.sequence - _MAX_PENDING_PINGS, None)
        return self._ping

    def record_echo(self, report: Report, now: float) -> None:
        sent_at = self._sent_at.pop(report.ping_sequence, None)
        if sent_at is None:
            return
        if report.ping_sequence == self._ping.sequence:
            self.idle_interval_seconds = self._ping.idle_report_interval_seconds
        self._estimates.record_round_trip(max(now - sent_at - report.ping_delay_seconds, 0.0))

    def discard_pending(self) -> None:
        self._sent_at.clear()
