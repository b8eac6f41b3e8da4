"""Stops the running members of a segment that `force-close` has revoked. See journal/ledger-fences.md."""

from collections.abc import Container
from math import inf

from nobleflow.protocol.clock import Clock
from nobleflow.protocol.identifiers import SegmentId
from nobleflow.protocol.pauses import RunningClock

CONFIRMATION_LIFETIME_SECONDS = 1.0
LEDGER_TIMEOUT_SECONDS = 1.5
"""A leader that was paused or without a quorum waits no longer for the ledger: streams advance in its outage."""


class SegmentFences:
    def __init__(self, clock: Clock, running_clock: RunningClock) -> None:
        self.released_ids: Container[SegmentId] = ()
        """The segments that `force-close` has recorded in the ledger."""
        self.confirmed_at = inf
        """The monotonic time as of which `released_ids` is complete. Infinite in a journal without a ledger."""
        self._clock = clock
        self._running_clock = running_clock

    def awaits_ledger(self, absence_ended_at: float) -> bool:
        """Return whether a leader must not commit yet, after a stall or a time without a quorum.

        `absence_ended_at` is the end of the latter, on the running clock.
        """
        deadline = max(absence_ended_at, self._running_clock.stall_ended_at) + LEDGER_TIMEOUT_SECONDS
        if self._running_clock.now >= deadline:
            return False
        return self._clock.monotonic() > self.confirmed_at + CONFIRMATION_LIFETIME_SECONDS
