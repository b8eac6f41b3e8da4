"""Stops the copies of a segment that has ended elsewhere, on the ledger's evidence. See journal/ledger-fences.md."""

from collections.abc import Container
from math import inf

from nobleflow.journal.health import MIN_ABSENCE_SECONDS, RunningClock
from nobleflow.protocol.clock import Clock
from nobleflow.protocol.identifiers import SegmentId

CONFIRMATION_LIFETIME_SECONDS = 1.0
LEDGER_TIMEOUT_SECONDS = 1.5
"""The longest wait for the ledger while all members answer, because streams must advance during its outage."""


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

    def get_required_confirmation_time(self) -> float:
        """Return the lowest `confirmed_at` that covers an absence that ends now."""
        return self._clock.monotonic() - CONFIRMATION_LIFETIME_SECONDS


class AbsenceTracker:
    """Tracks one copy's restart, stalls and times without a quorum, each long enough for a `force-close`.

    An absence is cleared by the ledger's list, or by all members in one term: a forced copy has a higher term.
    """

    def __init__(self, fences: SegmentFences, clock: RunningClock, *, has_restarted: bool) -> None:
        self._fences = fences
        self._clock = clock
        self._contact_time = self._ended_at = clock.now
        self._reviewed_stall_time = clock.stall_ended_at
        self._required_confirmation_time = fences.get_required_confirmation_time() if has_restarted else -inf

    def may_hide_forced_close(self) -> bool:
        return self._fences.confirmed_at < self._required_confirmation_time

    def record_contact(self, contact_time: float, *, has_all_members: bool) -> None:
        """`contact_time` is when this member last heard a quorum or its leader, on the running clock.

        Just after an absence, `has_all_members` may come from messages that were buffered before it, and is ignored.
        """
        now, stall_time = self._clock.now, self._clock.stall_ended_at
        self._contact_time = max(self._contact_time, contact_time)
        if stall_time != self._reviewed_stall_time or now - self._contact_time >= MIN_ABSENCE_SECONDS:
            self._reviewed_stall_time, self._ended_at = stall_time, now
            self._required_confirmation_time = self._fences.get_required_confirmation_time()
        elif has_all_members and now >= self._ended_at + LEDGER_TIMEOUT_SECONDS:
            self._required_confirmation_time = -inf
