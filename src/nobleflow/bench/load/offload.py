"""Lends a worker's steady state to native code: equal decode steps, heartbeats and ping echoes.

The product's agent, generator and reporter still handle every event. Before each, the Offloader recalls the state, and
after each it lends it again. The frames and their times do not change; journal/load-generator.md has the gain.
"""

from array import array
from collections.abc import Callable, MutableSequence
from typing import Any, cast

from bench_fastpath import (
    ReporterState,
    ReportPolicy,
    SteadyJob,
    SteadyWorker,
    StepPlan,
    TimerGroup,
    WebSocket,
    draw_token_ids,
)

from nobleflow.bench.load.constraints import insert_delimiters
from nobleflow.bench.load.stale_agent import StaleWorkerAgent
from nobleflow.protocol.simulated_model import WORD_TOKEN_COUNT
from nobleflow.protocol.worker import MAX_RUN_TOKENS, REPORT_INTERVAL_SECONDS, ClaimResult, Ping, RouterFrame, Welcome
from nobleflow.worker.interface import TIMER_RESOLUTION_SECONDS
from nobleflow.worker.job import Job
from nobleflow.worker.reports import MAX_REPORT_RUNS, Reporter
from nobleflow.worker.simulated import BATCH_COST_RATIO, SimulatedGenerator, SimulatedJob

MAX_LENT_STEPS = 1024
"""Bounds the tokens that are copied in vain when an event comes early."""

Destination = WebSocket | Callable[[bytes], None]


class LendingGenerator(SimulatedGenerator):
    """Its tokens are in arrays. Copying a list would touch an object for each token."""

    offloader: "Offloader"
    _lent_step_count = 0
    _step_seconds = 0.0

    def update_job(self, job: Job) -> None:
        if not job.token_ids:
            job.token_ids = cast(list[int], array("I"))
        super().update_job(job)

    def lend_steps(self) -> tuple[StepPlan, dict[Job, MutableSequence[int]]]:
        """Give up the coming steps in which no job starts or finishes. Return them with each job's tokens."""
        step_count = self._lent_step_count = self._count_steady_steps()
        token_ids = {}
        if step_count:
            self._step_seconds = (
                1 + BATCH_COST_RATIO * (len(self._decoding) - 1)
            ) / self.profile.decode_tokens_per_second
            self._move_timer(self.step_end_time + step_count * self._step_seconds)
            token_ids = {state.job: state.remaining_token_ids[: -step_count - 1 : -1] for state in self._decoding}
        return StepPlan(self.step_count, self.step_end_time, self._step_seconds, step_count), token_ids

    def recall_steps(self, steady_worker: SteadyWorker) -> None:
        """Apply the lent steps that are complete, and take back the others."""
        if step_count := steady_worker.completed_step_count:
            emit_times = steady_worker.get_emit_times()
            seconds_per_job = self._step_seconds / len(self._decoding)
            for state in self._decoding:
                state.job.token_ids += state.remaining_token_ids[: -step_count - 1 : -1]
                del state.remaining_token_ids[-step_count:]
                state.emit_times.frombytes(emit_times)
                state.decode_seconds += self._decode_seconds_per_job + (step_count - 1) * seconds_per_job
            self._decode_seconds_per_job = seconds_per_job
            self.step_count += 2 * step_count
            self._due_time = self.step_end_time = steady_worker.step_end_time
        if step_count < self._lent_step_count:
            self._move_timer(self.step_end_time)

    def _generate_tokens(self, state: SimulatedJob, token_count: int) -> MutableSequence[int]:
        token_ids = array("I", draw_token_ids(state.nonce, token_count, WORD_TOKEN_COUNT))
        if state.job.request.grammar and not state.job.request.tools:
            insert_delimiters(token_ids, len(state.job.prefix_token_ids))
        return token_ids

    def _needs_sampler(self, job: Job) -> bool:
        return False

    def _count_steady_steps(self) -> int:
        is_on_time = self.slowdown_factor == 1 and self._due_time == self.step_end_time and not self._is_suspended
        if self._prefilling or not self._decoding or not is_on_time:
            return 0
        step_count = MAX_LENT_STEPS
        if self._has_extra_standby():
            step_count = max(0, min(step_count, self._count_unused_tokens() // len(self._decoding)))
        for state in self._decoding:
            step_count = min(step_count, len(state.remaining_token_ids) - 1 if _is_streaming(state.job) else 0)
        return step_count

    def _move_timer(self, due_time: float) -> None:
        self._cancel_timer()
        self._timer = self._timers.call_later(due_time - self._clock.monotonic(), self._complete_step)

    def _complete_step(self) -> None:
        with self.offloader:
            self._cancel_timer()
            super()._complete_step()


class LendingReporter(Reporter):
    def pass_ping(self, ping: Ping, steady_worker: SteadyWorker) -> bool:
        """Return False if `ping` changes a setting that `steady_worker` cannot."""
        idle_interval_seconds = max(REPORT_INTERVAL_SECONDS, ping.idle_report_interval_seconds)
        if ping.hold_seconds != self._hold_seconds or idle_interval_seconds != self._idle_interval_seconds:
            return False
        self._set_window(ping.send_window, self._clock.monotonic())
        window = self._window
        steady_worker.handle_ping(
            ping.sequence, window.period_seconds, self._window_start_time, window.duration_seconds
        )
        return True

    def lend_state(self) -> tuple[ReporterState, ReportPolicy]:
        state = ReporterState(
            self._reported_at, self._flush_deadline, self._timer_due_time, self._ping_sequence, self._ping_received_at
        )
        heartbeat_interval_seconds = self._get_heartbeat_time() - self._reported_at
        self.close()
        return state, ReportPolicy(
            self._hold_seconds,
            REPORT_INTERVAL_SECONDS,
            heartbeat_interval_seconds,
            TIMER_RESOLUTION_SECONDS,
            self._window.period_seconds,
            self._window_start_time,
            self._window.duration_seconds,
        )

    def recall_state(self, state: ReporterState) -> None:
        self._reported_at, self._flush_deadline = state.reported_at, state.flush_deadline
        self._ping_sequence, self._ping_received_at = state.ping_sequence, state.ping_received_at
        self._schedule_heartbeat(state.timer_due_time)


class Offloader:
    """A reentrant context manager. The agent, its generator and its jobs are current only inside it."""

    def __init__(
        self,
        jobs: dict[str, Job],
        generator: LendingGenerator,
        reporter: LendingReporter,
        timers: TimerGroup,
        get_destination: Callable[[], Destination | None],
    ) -> None:
        """`get_destination` returns where reports go, or None if nothing may be lent now."""
        self._jobs = jobs
        self._generator = generator
        self._reporter = reporter
        self._timers = timers
        self._get_destination = get_destination
        self._depth = 0
        self._steady_worker: SteadyWorker | None = None
        self._lent_jobs: list[Job] = []

    def __enter__(self) -> None:
        self._depth += 1
        if (steady_worker := self._steady_worker) is not None:
            self._steady_worker = None
            steady_worker.stop()
            self._generator.recall_steps(steady_worker)
            self._reporter.recall_state(steady_worker.reporter_state)
            for index, job in enumerate(self._lent_jobs):
                job.sent_count += steady_worker.get_sent_count(index)

    def __exit__(self, *exception_info: object) -> None:
        self._depth -= 1
        if self._depth == 0 and (destination := self._get_destination()) is not None and self._is_steady():
            self._lend_state(destination)

    def echo_ping(self, ping: Ping) -> bool:
        """Return False if the agent must handle `ping`."""
        return self._steady_worker is not None and self._reporter.pass_ping(ping, self._steady_worker)

    def _is_steady(self) -> bool:
        """Return whether the next report can hold only a few runs of each streaming job."""
        for job in self._jobs.values():
            unsent_count = len(job.token_ids) - job.sent_count
            if job.prefill_position != job.reported_prefill_position or unsent_count > MAX_RUN_TOKENS:
                return False
            has_unsent_output = unsent_count or (job.finish_reason and not job.is_finish_sent)
            if has_unsent_output and job.is_attached and not _is_streaming(job):
                return False
        return len(self._jobs) <= MAX_REPORT_RUNS

    def _lend_state(self, destination: Destination) -> None:
        steps, future_token_ids = self._generator.lend_steps()
        self._lent_jobs = [job for job in self._jobs.values() if _is_streaming(job)]
        jobs = [
            SteadyJob(
                job.handle,
                job.epoch,
                len(job.prefix_token_ids) + job.sent_count,
                bytes(job.token_ids[job.sent_count :]) + bytes(future_token_ids.get(job, b"")),
            )
            for job in self._lent_jobs
        ]
        self._steady_worker = SteadyWorker(self._timers, destination, *self._reporter.lend_state(), steps, jobs)


class OffloadingAgent(StaleWorkerAgent):
    """Any use of the agent or its generator from outside, except through the link, must be inside `offloader`."""

    def __init__(
        self,
        generator: LendingGenerator,
        *,
        get_destination: Callable[[], Destination | None],
        timers: TimerGroup,
        **options: Any,
    ) -> None:
        super().__init__(generator, timers=timers, **options)
        self._reporter = LendingReporter(self.jobs, generator, self._link, clock=options["clock"], timers=timers)
        self.offloader = generator.offloader = Offloader(
            self.jobs, generator, self._reporter, timers, lambda: get_destination() if self.is_connected else None
        )

    def handle_connected(self, url: str, welcome: Welcome) -> None:
        with self.offloader:
            super().handle_connected(url, welcome)

    def handle_disconnected(self, reason: str) -> None:
        with self.offloader:
            super().handle_disconnected(reason)

    def handle_frame(self, frame: RouterFrame) -> None:
        if type(frame) is ClaimResult:
            super().handle_frame(frame)
        elif type(frame) is not Ping or not self.offloader.echo_ping(frame):
            with self.offloader:
                self.handle_recalled_frame(frame)

    def handle_recalled_frame(self, frame: RouterFrame) -> None:
        super().handle_frame(frame)

    def close(self) -> None:
        with self.offloader:
            super().close()


def _is_streaming(job: Job) -> bool:
    return job.is_attached and job.epoch > 0 and job.finish_reason is None
