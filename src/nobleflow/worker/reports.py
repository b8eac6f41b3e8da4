"""Decides when a worker sends a Report, and builds it."""

import math

from nobleflow.protocol.clock import Clock
from nobleflow.protocol.worker import (
    ITEM_HEADER,
    MAX_JOBS,
    MAX_RUN_TOKENS,
    MAX_WORKER_FRAME_BYTES,
    REPORT_INTERVAL_SECONDS,
    ROUTER_TIMEOUT_SECONDS,
    JobRun,
    Ping,
    PrefillProgress,
    Report,
    SendWindow,
)
from nobleflow.worker.interface import TIMER_RESOLUTION_SECONDS, Generator, Timer, Timers
from nobleflow.worker.job import Job
from nobleflow.worker.link import RouterLink

MAX_REPORTED_SECONDS = 3600.0
MAX_REPORT_RUNS = 32
_WINDOW_HISTORY_WEIGHT = 0.75
_UNLIMITED_WINDOW = SendWindow(period_seconds=1.0, delay_seconds=0.0, duration_seconds=1.0)

assert MAX_REPORT_RUNS * 4 * MAX_RUN_TOKENS + 2 * MAX_JOBS * ITEM_HEADER.size < MAX_WORKER_FRAME_BYTES


class Reporter:
    """Tokens are flushed from the generator's step callback, so the only timer is the heartbeat's."""

    def __init__(
        self, jobs: dict[str, Job], generator: Generator, link: RouterLink, *, clock: Clock, timers: Timers
    ) -> None:
        self._jobs = jobs
        self._generator = generator
        self._link = link
        self._clock = clock
        self._timers = timers
        self._hold_seconds = 0.0
        self._window = _UNLIMITED_WINDOW
        self._window_start_time = 0.0
        self._idle_interval_seconds = REPORT_INTERVAL_SECONDS
        self._ping_sequence = 0
        self._ping_received_at = 0.0
        self._reported_at = 0.0
        self._job_expected_until = 0.0
        self._flush_deadline = math.inf
        self._timer: Timer | None = None
        self._timer_due_time = math.inf

    def start_connection(self) -> None:
        for job in self._jobs.values():
            job.is_attached = False
            job.reported_prefill_position = 0
        self._ping_sequence, self._window = 0, _UNLIMITED_WINDOW
        self.send_report()
        self.advance_heartbeat()

    def handle_ping(self, ping: Ping) -> None:
        self._ping_sequence = ping.sequence
        self._ping_received_at = self._clock.monotonic()
        self._hold_seconds = ping.hold_seconds
        self._set_window(ping.send_window, self._ping_received_at)
        idle_interval_seconds = max(REPORT_INTERVAL_SECONDS, ping.idle_report_interval_seconds)
        if idle_interval_seconds != self._idle_interval_seconds:
            self._idle_interval_seconds = idle_interval_seconds
            self.advance_heartbeat()

    def expect_job(self) -> None:
        """A long frame is arriving. If it is a `Prepare`, the router already awaits the reports of a busy worker."""
        now = self._clock.monotonic()
        was_expected, self._job_expected_until = now < self._job_expected_until, now + ROUTER_TIMEOUT_SECONDS
        if not was_expected:
            self.send_report()
            self.advance_heartbeat()

    def handle_step(self, has_tokens: bool, is_urgent: bool) -> None:
        """Send now if the next step is predicted to end after a token's hold time or the next heartbeat."""
        now = self._clock.monotonic()
        if has_tokens:
            self.hold_tokens(now)
        if is_urgent or now >= self._flush_deadline or self._generator.step_end_time >= self._flush_deadline:
            self.send_report()

    def hold_tokens(self, token_time: float) -> float:
        """Return the time by which the unsent tokens, one of them generated at `token_time`, must be sent."""
        if self._flush_deadline == math.inf:
            period_seconds = self._window.period_seconds
            phase_seconds = (token_time - self._window_start_time) % period_seconds
            wait_seconds = 0.0 if phase_seconds <= self._window.duration_seconds else period_seconds - phase_seconds
            self._flush_deadline = min(
                token_time + max(self._hold_seconds, wait_seconds), self._reported_at + REPORT_INTERVAL_SECONDS
            )
        return self._flush_deadline

    def send_report(self) -> None:
        """Send all unsent tokens and progress, in one frame unless they exceed MAX_REPORT_RUNS."""
        self._reported_at = self._clock.monotonic()
        self._flush_deadline = math.inf
        if not self._link.is_connected:
            return
        runs: list[JobRun] = []
        prefills: list[PrefillProgress] = []
        for job in self._jobs.values():
            if job.prefill_position != job.reported_prefill_position:
                job.reported_prefill_position = job.prefill_position
                prefills.append(PrefillProgress(job.handle, job.prefill_position))
            while job.is_attached and (run := job.take_run()):
                if len(runs) == MAX_REPORT_RUNS:
                    self._send_frame(runs, [])
                    runs = []
                runs.append(run)
        self._send_frame(runs, prefills)

    def advance_heartbeat(self) -> None:
        """Move the timer forward if the report interval became shorter."""
        due_time = self._get_heartbeat_time()
        if due_time < self._timer_due_time:
            self.close()
            self._schedule_heartbeat(due_time)

    def close(self) -> None:
        if self._timer is not None:
            self._timer.cancel()
        self._timer, self._timer_due_time = None, math.inf

    def _set_window(self, window: SendWindow | None, received_at: float) -> None:
        """The start is a moving average, because each ping arrives with its own jitter."""
        previous_window, self._window = self._window, window or _UNLIMITED_WINDOW
        start_time, period_seconds = received_at + self._window.delay_seconds, self._window.period_seconds
        if period_seconds == previous_window.period_seconds:
            start_time += _WINDOW_HISTORY_WEIGHT * math.remainder(self._window_start_time - start_time, period_seconds)
        self._window_start_time = start_time

    def _send_frame(self, runs: list[JobRun], prefills: list[PrefillProgress]) -> None:
        now = self._reported_at
        step_seconds = min(max(self._generator.step_end_time - now, 0.0), MAX_REPORTED_SECONDS)
        report = Report(runs, self._generator.step_count, step_seconds, prefills)
        if self._ping_sequence:
            report.ping_sequence, self._ping_sequence = self._ping_sequence, 0
            report.ping_delay_seconds = min(now - self._ping_received_at, MAX_REPORTED_SECONDS)
        self._link.send(report)

    def _get_heartbeat_time(self) -> float:
        for job in self._jobs.values():
            # The router counts a job as unfinished until it has the last run.
            if not job.is_finish_sent or not job.epoch:
                return self._reported_at + REPORT_INTERVAL_SECONDS
        expects_job = self._reported_at < self._job_expected_until
        return self._reported_at + (REPORT_INTERVAL_SECONDS if expects_job else self._idle_interval_seconds)

    def _schedule_heartbeat(self, due_time: float) -> None:
        self._timer_due_time = due_time
        self._timer = self._timers.call_later(max(0.0, due_time - self._clock.monotonic()), self._check_heartbeat)

    def _check_heartbeat(self) -> None:
        # Reports do not reset the timer; that would cost two timer operations per frame.
        if not self._link.is_connected:
            self.close()
            return
        due_time = self._get_heartbeat_time()
        if due_time - self._clock.monotonic() <= TIMER_RESOLUTION_SECONDS:
            self.send_report()
            due_time = self._get_heartbeat_time()
        self._schedule_heartbeat(due_time)
