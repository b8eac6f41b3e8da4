"""Limits one kind of work in each pass of the event loop, so that ticks run on time. See journal/bounded-passes.md."""

from collections.abc import Callable

from nobleflow.protocol.clock import Clock
from nobleflow.router.core.ticks import Timers

PASS_BUDGET_SECONDS = 0.01


class PassBudget:
    def __init__(self, clock: Clock, timers: Timers, continue_work: Callable[[], None]) -> None:
        """`continue_work` is called in the next pass if `has_time` has returned False."""
        self._clock = clock
        self._timers = timers
        self._continue_work = continue_work
        self._deadline: float | None = None
        self._is_exhausted = False

    def has_time(self) -> bool:
        """Call it before each step. The first one of a pass always runs."""
        if self._deadline is None:
            self._deadline = self._clock.monotonic() + PASS_BUDGET_SECONDS
            self._timers.call_later(0, self._end_pass)
        elif self._clock.monotonic() > self._deadline:
            self._is_exhausted = True
        return not self._is_exhausted

    def _end_pass(self) -> None:
        was_exhausted, self._is_exhausted, self._deadline = self._is_exhausted, False, None
        if was_exhausted:
            self._continue_work()
