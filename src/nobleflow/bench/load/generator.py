"""The simulated generator with one timer for each frame, instead of one for each step."""

import math
from collections.abc import Callable

from nobleflow.worker.job import Job
from nobleflow.worker.simulated import SimulatedGenerator


class MergingGenerator(SimulatedGenerator):
    """Merges the decode steps whose tokens the agent would hold back into the step that sends them.

    The frames and their times are those of SimulatedGenerator. The gain is in cache misses, which are most of a
    load process's time: see journal/load-generator.md.
    """

    hold_tokens: Callable[[float], float]
    """Given the time of the next token, returns the time by which it must be sent."""
    _merged_step_count = 0
    _step_seconds = 0.0

    def prepare_job(self, job: Job) -> None:
        self.split_steps()
        super().prepare_job(job)

    def update_job(self, job: Job) -> None:
        self.split_steps()
        super().update_job(job)

    def remove_job(self, job: Job) -> None:
        self.split_steps()
        super().remove_job(job)

    def split_steps(self) -> None:
        """Complete the merged steps that have elapsed, and unmerge the others. Call it before any change of state."""
        if self._merged_step_count:
            assert self._due_time is not None
            pending_count = math.floor((self._due_time - self._clock.monotonic()) / self._step_seconds)
            pending_count = min(max(pending_count, 0), self._merged_step_count)
            self._merged_step_count -= pending_count
            self._move_step_end(-pending_count)
            self._complete_merged_steps()

    def _complete_step(self) -> None:
        if self._merged_step_count:
            self._complete_merged_steps()
        super()._complete_step()
        if self._decoding and not self._prefilling and self.slowdown_factor == 1:
            self._step_seconds = self._decode_seconds_per_job * len(self._decoding)
            count = math.ceil((self.hold_tokens(self.step_end_time) - self.step_end_time) / self._step_seconds) - 1
            for state in self._decoding:
                count = min(count, len(state.remaining_token_ids) - 1)
            if count > 0:
                self._merged_step_count = count
                self._move_step_end(count)

    def _move_step_end(self, step_count: int) -> None:
        assert self._due_time is not None
        self._cancel_timer()
        self._due_time += step_count * self._step_seconds
        self._timer = self._timers.call_later(max(0.0, self._due_time - self._clock.monotonic()), self._complete_step)

    def _complete_merged_steps(self) -> None:
        assert self._due_time is not None
        count, self._merged_step_count = self._merged_step_count, 0
        self.step_count += 2 * count
        self.step_end_time = self._due_time
        times = [self._due_time - index * self._step_seconds for index in range(count, 0, -1)]
        for state in self._decoding if count else ():
            state.job.token_ids += state.remaining_token_ids[: -count - 1 : -1]
            del state.remaining_token_ids[-count:]
            state.emit_times.fromlist(times)
            state.decode_seconds += count * self._decode_seconds_per_job
