"""What a stream's leader knows about its caller: whether it has the receipt, and whether it will return.

A caller that got neither text nor a receipt pays nothing. See journal/billing-undelivered-answers.md.
"""

from nobleflow.protocol.streams import DoneReason
from nobleflow.streams.state import StreamState

CANCELLATION_DELAY_SECONDS = 2.0
"""How long a caller that closed its request has to resume it."""
REATTACHMENT_SECONDS = 3.0
"""Longer than a reader searches, so a caller that is still connected can reach a new leader."""
UNREAD_INTERVAL_SECONDS = 5.0
_MAX_UNREAD_RECORDS = 60
MIN_INHERITED_WINDOW_SECONDS = 5.0
"""A client that tried to return while the stream had no leader needs time for its next attempt."""


def compute_unread_interval(resume_window_seconds: float) -> float:
    """Return the seconds between two UNREAD records. A change of leader lengthens the resume window by up to that."""
    return max(UNREAD_INTERVAL_SECONDS, resume_window_seconds / _MAX_UNREAD_RECORDS)


class Caller:
    __slots__ = (
        "_closed_at",
        "_has_verified_consumer",
        "_inherited_unread_seconds",
        "_is_absence_recorded",
        "_is_close_recorded",
        "_lacks_receipt",
        "_lends_slot_at",
        "_recorded_at",
        "_request",
        "_sole_reader_id",
        "_unbilled_since",
        "_uncommitted_return_count",
        "_unread_interval_seconds",
        "_unread_since",
        "expects_reader",
        "has_closed",
        "has_reported_close",
        "is_acknowledged",
        "is_acknowledgement_committed",
        "is_buffered",
        "is_consuming",
        "lends_slot",
    )

    def __init__(self, state: StreamState, resume_window_seconds: float, now: float) -> None:
        self._unread_interval_seconds = compute_unread_interval(resume_window_seconds)
        self._request = state.opening.request
        self.is_buffered = state.is_buffered
        """Includes a BUFFER that is only proposed."""
        self.is_acknowledged = not state.awaits_acknowledgement
        """Includes an ACKNOWLEDGE that is only proposed."""
        self.is_acknowledgement_committed = self.is_acknowledged
        self._lacks_receipt = not self.is_acknowledged
        """False whenever the receipt may have been sent, because such a caller has the whole resume window."""
        self._sole_reader_id: int | None = None
        """The reader that created the stream, until one of another HTTP request attaches."""
        self.expects_reader = False
        """The last reader was detached by its router, and not by its client."""
        self.has_closed = self._is_close_recorded = state.is_closed_by_caller
        self.is_consuming = self.lends_slot = self.has_reported_close = self._has_verified_consumer = False
        self._unread_since = self._recorded_at = self._closed_at = now
        self._unbilled_since: float | None = now
        self._inherited_unread_seconds = state.elapsed_window_seconds
        self._is_absence_recorded = self._inherited_unread_seconds > 0
        """The last UNREAD, which may be uncommitted, would shorten the resume window at a later leader."""
        self._uncommitted_return_count = 0
        self._lends_slot_at = now + REATTACHMENT_SECONDS if state.info else now
        """The readers of an inherited stream are still reconnecting."""

    @property
    def consumes_without_reader(self) -> bool:
        return self._request.is_background and self.is_acknowledged

    @property
    def pays_without_reader(self) -> bool:
        return self.consumes_without_reader and self.is_acknowledgement_committed

    @property
    def awaits_whole_answer(self) -> bool:
        return self.is_buffered and not self.is_acknowledged

    @property
    def can_withdraw(self) -> bool:
        """A background or buffered stream instead waits for a repeat of its request."""
        return self._lacks_receipt and not (self._request.is_background or self.is_buffered)

    @property
    def awaits_cancellation(self) -> bool:
        return self.has_closed and not self._has_verified_consumer

    @property
    def awaits_return_record(self) -> bool:
        return self._is_absence_recorded or self._uncommitted_return_count > 0

    def set_sole_reader(self, reader_id: int) -> None:
        self._sole_reader_id = reader_id

    def is_sole_reader(self, reader_id: int) -> bool:
        return reader_id == self._sole_reader_id

    def start_buffering(self) -> None:
        self.is_buffered = self._lacks_receipt = True
        self.is_acknowledged = self.is_acknowledgement_committed = False

    def acknowledge_receipt(self) -> bool:
        """Return whether that needs an ACKNOWLEDGE."""
        was_acknowledged, self.is_acknowledged = self.is_acknowledged, True
        return not was_acknowledged

    def handle_committed_acknowledgement(self) -> None:
        self.is_acknowledgement_committed, self._lacks_receipt = True, False

    def handle_missed_receipt(self) -> bool:
        """Return whether an UNREAD must revoke the ACKNOWLEDGE of a background stream."""
        self._lacks_receipt, is_revoked = True, self.consumes_without_reader
        if is_revoked:
            self.is_acknowledged = self.is_acknowledgement_committed = False
        return is_revoked

    def handle_reader(self, first_reader_id: int, verified_since: float | None, *, is_buffered: bool) -> None:
        """`verified_since` is a time after which the client has acknowledged data. A delayed request has none."""
        if first_reader_id != self._sole_reader_id:
            self._sole_reader_id = None
        if verified_since is not None and verified_since >= self._closed_at:
            self.has_closed = False
        if self.is_acknowledgement_committed and not is_buffered:  # A buffered reader sends no receipt before END.
            self._lacks_receipt = False

    def handle_detached_reader(self, *, has_successor: bool) -> None:
        self.expects_reader = has_successor

    def record_reported_close(self) -> None:
        self.has_reported_close = True

    def handle_cancelling_close(self, now: float) -> None:
        if not self.consumes_without_reader:
            self.has_closed, self._closed_at = True, now

    def update_presence(self, now: float, *, has_reader: bool, has_verified_reader: bool, is_billable: bool) -> bool:
        """Return whether a later leader needs an UNREAD to know the same."""
        if self._has_verified_consumer and now > self._closed_at + CANCELLATION_DELAY_SECONDS:
            self.has_closed = False  # Another verified reader has outlasted the close.
        self._has_verified_consumer = has_verified_reader or self.consumes_without_reader
        is_consuming = has_reader or self.consumes_without_reader
        if is_consuming != self.is_consuming:
            self.is_consuming, self._unread_since = is_consuming, now
            self._inherited_unread_seconds = 0.0
        lends_slot = self._must_lend_slot(now, is_billable=is_consuming and is_billable)
        is_news = (lends_slot and not self.lends_slot) or self.awaits_cancellation != self._is_close_recorded
        self.lends_slot, self._is_close_recorded = lends_slot, self.awaits_cancellation
        if not is_news and not (lends_slot and now >= self._recorded_at + self._unread_interval_seconds):
            return False
        self._recorded_at = now
        self._is_absence_recorded |= self.get_unread_seconds(now) > 0
        return True

    def record_return(self) -> bool:
        """Return whether a later leader needs a RESUME to allow the whole resume window."""
        if not (self.is_consuming and self._is_absence_recorded):
            return False
        self._is_absence_recorded = False
        self._uncommitted_return_count += 1
        return True

    def handle_committed_return(self) -> None:
        self._uncommitted_return_count -= 1

    def _must_lend_slot(self, now: float, *, is_billable: bool) -> bool:
        """A reader whose client acknowledges nothing is not billed, so it holds the slot only for its verification."""
        if is_billable:
            self._unbilled_since, self.expects_reader = None, False
            return False
        if self._unbilled_since is None:
            self._unbilled_since = now
        if self.consumes_without_reader:  # Its ACKNOWLEDGE is uncommitted, and an UNREAD would revoke it.
            return False
        if self.is_consuming or self.expects_reader:
            return self.lends_slot or now >= self._unbilled_since + REATTACHMENT_SECONDS
        return now >= self._lends_slot_at

    def get_unread_seconds(self, now: float) -> float:
        return 0.0 if self.is_consuming else self._inherited_unread_seconds + now - self._unread_since

    def stop_lending_slot(self) -> bool:
        """The stream or the leadership has ended. Return the previous `lends_slot`."""
        had_lent_slot, self.lends_slot = self.lends_slot, False
        return had_lent_slot

    def choose_end(self, now: float, resume_window_seconds: float) -> DoneReason | None:
        """Return how the stream must end for lack of a reader, or None while it has one or may be resumed."""
        if self.is_consuming:
            return None
        request, unread_seconds = self._request, now - self._unread_since
        if self.has_closed:
            can_return = not self._lacks_receipt or request.idempotency_key is not None
            if not can_return or unread_seconds > CANCELLATION_DELAY_SECONDS:
                return "cancelled"
        is_key_derived = request.is_key_derived or (request.cancels_on_close and request.transport_attempt is None)
        has_own_key = request.idempotency_key is not None and not is_key_derived
        if self._lacks_receipt and (self.can_withdraw or not has_own_key) and unread_seconds > REATTACHMENT_SECONDS:
            return "cancelled"
        is_expired = self.get_unread_seconds(now) > resume_window_seconds
        has_waited = unread_seconds > min(resume_window_seconds, MIN_INHERITED_WINDOW_SECONDS)
        return "abandoned" if is_expired and has_waited else None
