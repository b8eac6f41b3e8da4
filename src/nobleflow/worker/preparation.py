"""Tells the router that a job's acceptance takes time, and gives up a prompt that takes too long to tokenize."""

from collections.abc import Callable
from math import inf

from nobleflow.protocol.clock import Clock
from nobleflow.protocol.worker import PREPARING_INTERVAL_SECONDS, Preparing, WorkerFrame, compute_tokenization_timeout
from nobleflow.worker.interface import Timer, Timers
from nobleflow.worker.job import Job


class PreparationTracker:
    def __init__(
        self,
        send: Callable[[WorkerFrame], bool],
        is_preparing_job: Callable[[Job], bool],
        handle_timeout: Callable[[Job], None],
        clock: Clock,
        timers: Timers,
    ) -> None:
        self._send = send
        self._is_preparing_job = is_preparing_job
        self._handle_timeout = handle_timeout
        self._clock = clock
        self._timers = timers
        self._deadlines: dict[Job, float] = {}
        self._timer: Timer | None = None
        self._sent_at = -inf
        self.router_reads_preparing = False

    def add_job(self, job: Job, request_bytes: int) -> None:
        """The generator has `job`, and has neither accepted nor failed it."""
        self._deadlines[job] = self._clock.monotonic() + compute_tokenization_timeout(request_bytes)
        self._schedule_review()

    def remove_job(self, job: Job) -> None:
        self._deadlines.pop(job, None)

    def report_progress(self) -> None:
        now = self._clock.monotonic()
        if self.router_reads_preparing and now >= self._sent_at + PREPARING_INTERVAL_SECONDS / 2:
            self._sent_at = now
            self._send(Preparing())

    def _schedule_review(self) -> None:
        if self._timer is None:
            self._timer = self._timers.call_later(PREPARING_INTERVAL_SECONDS, self._check_jobs)

    def _check_jobs(self) -> None:
        """Nothing is sent for an unresponsive back end, so the router tries other workers and records a timeout."""
        self._timer, now = None, self._clock.monotonic()
        for job in list(filter(self._is_preparing_job, self._deadlines)):
            if now > self._deadlines[job]:
                self._handle_timeout(job)
            else:
                self.report_progress()
        if self._deadlines:
            self._schedule_review()
