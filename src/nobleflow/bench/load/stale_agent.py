"""A worker that breaks the protocol as a woken laptop might, for load tests and simulations."""

from functools import cached_property

from nobleflow.protocol.worker import RouterFrame, Stop
from nobleflow.worker.agent import WorkerAgent
from nobleflow.worker.job import Job


class StaleWorkerAgent(WorkerAgent):
    """Behaves like WorkerAgent until `ignore_stops` is called."""

    @cached_property
    def _stale_jobs(self) -> dict[Job, bool]:
        """Whether Stop has arrived, for each job that ignores it."""
        return {}

    def ignore_stops(self) -> None:
        """Make the assigned jobs send all their remaining tokens despite Stop, and only then claim payment."""
        for job in self.jobs.values():
            if job.epoch:
                self._stale_jobs.setdefault(job, False)

    def handle_frame(self, frame: RouterFrame) -> None:
        if isinstance(frame, Stop) and (job := self.jobs.get(frame.receipt)) and job in self._stale_jobs:
            self._stale_jobs[job] = True
            self._send_stale_tokens()
        else:
            super().handle_frame(frame)

    def handle_step(self, has_tokens: bool, is_urgent: bool) -> None:
        super().handle_step(has_tokens, is_urgent)
        if is_urgent and self._stale_jobs:
            self._send_stale_tokens()

    def _send_stale_tokens(self) -> None:
        for job in [job for job, is_stopped in self._stale_jobs.items() if is_stopped]:
            job.is_attached = True
            if job.finish_reason is not None and self.is_connected:
                self._reporter.send_report()
                self._remove_job(job)

    def _remove_job(self, job: Job) -> None:
        self._stale_jobs.pop(job, None)
        super()._remove_job(job)
