"""What a stream's leader knows about its caller: whether it has the receipt, and whether it will return.

A caller that got neither text nor a receipt pays nothing. See journal/billing-undelivered-answers.md.
"""

from nobleflow.protocol.streams import DoneReason
from nobleflow.streams.state import StreamState

CANCELLATION_DELAY_SECONDS = 2.0
"""How long a caller that closed its request has to resume it."""
REATTACHMENT_SECONDS = 3.0
"""Longer than a reader searches, so a caller that is still connected can reach a new leader."""


class Caller:
    __slots__ = ("_is_close_recorded", "_lacks_receipt", "_lends_slot", "_request", "has_closed", "is_acknowledged")

    def __init__(self, state: StreamState) -> None:
        request = self._request = state.opening.request
        self.is_acknowledged = not state.awaits_acknowledgement
        """Includes an ACKNOWLEDGE that is only proposed."""
        self._lacks_receipt = request.is_buffered and not self.is_acknowledged
        """False whenever the receipt may have been sent, because such a caller has the whole resume window."""
        self.has_closed = self._is_close_recorded = state.is_closed_by_caller
        self._lends_slot = False

    @property
    def consumes_without_reader(self) -> bool:
        return self._request.is_background and self.is_acknowledged

    @property
    def awaits_whole_answer(self) -> bool:
        return self._request.is_buffered and not self.is_acknowledged

    def handle_missed_receipt(self) -> None:
        self._lacks_receipt = True

    def handle_reader(self, *, is_buffered: bool) -> None:
        self.has_closed = False
        self._lacks_receipt &= is_buffered and self.awaits_whole_answer

    def handle_cancelling_close(self) -> None:
        self.has_closed = True

    def record_absence(self, *, lends_slot: bool) -> bool:
        """Return whether a later leader needs an UNREAD to know the same."""
        is_news = (lends_slot and not self._lends_slot) or self.has_closed != self._is_close_recorded
        self._lends_slot, self._is_close_recorded = lends_slot, self.has_closed
        return is_news

    def choose_end(self, unread_seconds: float, resume_window_seconds: float) -> DoneReason | None:
        """Return how the stream must end after `unread_seconds` without a reader, or None while it may be resumed."""
        request = self._request
        if self.has_closed:
            can_return = not self._lacks_receipt or request.idempotency_key is not None
            if not can_return or unread_seconds > CANCELLATION_DELAY_SECONDS:
                return "cancelled"
        has_own_key = request.idempotency_key is not None and not request.cancels_on_close
        if self._lacks_receipt and not has_own_key and unread_seconds > REATTACHMENT_SECONDS:
            return "cancelled"
        return "abandoned" if unread_seconds > resume_window_seconds else None
