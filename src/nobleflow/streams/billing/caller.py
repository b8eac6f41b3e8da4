"""Decides whether a stream's caller pays, and whether it will return. caller_states.py has the transitions.

A caller that got neither text nor a receipt pays nothing. See journal/billing-undelivered-answers.md.
"""

from collections.abc import Callable

from nobleflow.protocol.streams import DoneReason, KeyPolicy
from nobleflow.protocol.timeouts import CANCELLATION_DELAY_SECONDS, REATTACHMENT_SECONDS
from nobleflow.streams.billing.caller_states import (
    CLOSE_TRANSITIONS,
    RECEIPT_TRANSITIONS,
    SLOT_TRANSITIONS,
    CloseEvent,
    CloseState,
    ReaderPresence,
    ReceiptEvent,
    ReceiptState,
    SlotEvent,
    SlotState,
)
from nobleflow.streams.records import Record, Resume, Unread
from nobleflow.streams.state import StreamState

UNREAD_INTERVAL_SECONDS = 5.0
_MAX_UNREAD_RECORDS = 60
MIN_INHERITED_WINDOW_SECONDS = 5.0
"""A client that tried to return while the stream had no leader needs time for its next attempt."""

_STREAMING_STATES = frozenset({ReceiptState.STREAMING_SENT, ReceiptState.STREAMING_MISSED})
_SENT_STATES = frozenset({ReceiptState.STREAMING_SENT, ReceiptState.BUFFERED_SENT, ReceiptState.BACKGROUND_SENT})
_UNACKNOWLEDGED_STATES = frozenset({ReceiptState.BUFFERED_WITHHELD, ReceiptState.BACKGROUND_WITHHELD})
_WITHHELD_STATES = _UNACKNOWLEDGED_STATES | {ReceiptState.BUFFERED_ACKNOWLEDGING, ReceiptState.BACKGROUND_ACKNOWLEDGING}
_RUNNING_BACKGROUND_STATES = frozenset({ReceiptState.BACKGROUND_ACKNOWLEDGING, ReceiptState.BACKGROUND_SENT})
_CLOSED_STATES = frozenset(CloseState) - {CloseState.OPEN, CloseState.REVOKED}


def compute_unread_interval(resume_window_seconds: float) -> float:
    """Return the seconds between two UNREAD records. A change of leader lengthens the resume window by up to that."""
    return max(UNREAD_INTERVAL_SECONDS, resume_window_seconds / _MAX_UNREAD_RECORDS)


def _restore_receipt_state(state: StreamState) -> ReceiptState:
    """The journal does not say whether a receipt was missed, so a new leader assumes that it was sent."""
    if state.opening.request.is_background:
        return ReceiptState.BACKGROUND_WITHHELD if state.awaits_acknowledgement else ReceiptState.BACKGROUND_SENT
    if state.is_non_streaming:
        return ReceiptState.BUFFERED_WITHHELD if state.awaits_acknowledgement else ReceiptState.BUFFERED_SENT
    return ReceiptState.STREAMING_SENT


def _restore_close_state(state: StreamState) -> CloseState:
    if not state.is_closed_by_caller:
        return CloseState.OPEN
    return CloseState.CANCELLING_WITHOUT_RECEIPT if state.lacks_receipt else CloseState.CANCELLING


class Caller:
    """Its states include the records that are only proposed. The leader must propose those that a method returns."""

    __slots__ = (
        "_closed_at",
        "_convert_to_unix_time",
        "_has_unbilled_return",
        "_inherited_unread_seconds",
        "_reattachment_deadline",
        "_recorded_at",
        "_recorded_unread_seconds",
        "_resume_window_seconds",
        "_state",
        "_unbilled_since",
        "_uncommitted_return_count",
        "_unread_since",
        "close_state",
        "has_ended_call",
        "presence",
        "receipt_state",
        "slot_state",
        "sole_reader_id",
    )

    def __init__(
        self,
        state: StreamState,
        resume_window_seconds: float,
        convert_to_unix_time: Callable[[float], float],
        now: float,
    ) -> None:
        self._state = state
        self._resume_window_seconds = resume_window_seconds
        self._convert_to_unix_time = convert_to_unix_time
        self.receipt_state = _restore_receipt_state(state)
        self.close_state = _restore_close_state(state)
        self.slot_state = SlotState.HELD
        self.presence = ReaderPresence.ABSENT
        """A background stream counts as its own verified reader from its ACKNOWLEDGE on."""
        self.sole_reader_id: int | None = None
        """The reader that created the stream, until one of another HTTP request attaches."""
        self.has_ended_call = False
        """A transport has reported the end of the call that created the stream, so its attempts are refused."""
        self._unread_since = self._unbilled_since = self._recorded_at = self._closed_at = now
        self._inherited_unread_seconds = state.elapsed_window_seconds
        self._recorded_unread_seconds = self._inherited_unread_seconds
        """By how much an UNREAD since the last RESUME would shorten the resume window at a later leader."""
        self._uncommitted_return_count = 0
        self._has_unbilled_return = False
        self._reattachment_deadline = now + REATTACHMENT_SECONDS if state.info else now
        """Until then, the readers of an inherited stream are still reconnecting."""

    @property
    def is_receipt_withheld(self) -> bool:
        """Until ACKNOWLEDGE commits, an END may discard buffered tokens, and a background stream may never run."""
        return self.receipt_state in _WITHHELD_STATES

    @property
    def needs_acknowledgement(self) -> bool:
        return self.receipt_state in _UNACKNOWLEDGED_STATES

    @property
    def can_start_buffering(self) -> bool:
        return self.receipt_state in _STREAMING_STATES

    @property
    def has_closed(self) -> bool:
        return self.close_state in _CLOSED_STATES

    @property
    def awaits_cancellation(self) -> bool:
        return self.close_state in _CLOSED_STATES and self.presence is not ReaderPresence.VERIFIED

    @property
    def has_uncommitted_close(self) -> bool:
        """Whether a later leader would not yet know the close that is about to cancel the stream."""
        state = self._state
        return self.awaits_cancellation and not state.end and _restore_close_state(state) is not self.close_state

    @property
    def is_undelivered(self) -> bool:
        return self.close_state is CloseState.CANCELLING_WITHOUT_RECEIPT

    @property
    def awaits_return_record(self) -> bool:
        """Until RESUME commits, a later leader would not allow a returning reader a whole resume window."""
        return self._recorded_unread_seconds > 0 or self._uncommitted_return_count > 0

    # The tables.

    def apply_receipt_event(self, event: ReceiptEvent) -> Record | None:
        if (transition := RECEIPT_TRANSITIONS[self.receipt_state].get(event)) is None:
            return None
        self.receipt_state, record_type = transition
        return None if record_type is None else record_type(self._state.opening.stream_index)

    def _apply_close_event(self, event: CloseEvent) -> bool:
        """Return whether the transition needs an UNREAD."""
        self.close_state, record_type = CLOSE_TRANSITIONS[self.close_state].get(event, (self.close_state, None))
        return record_type is Unread

    def _apply_slot_event(self, event: SlotEvent, now: float) -> bool:
        """Return whether the transition needs an UNREAD."""
        if self.slot_state is SlotState.BILLED:
            self._unbilled_since, self._has_unbilled_return = now, False
        self.slot_state, record_type = SLOT_TRANSITIONS[self.slot_state].get(event, (self.slot_state, None))
        return record_type is Unread

    # Events whose record follows from the next `update_presence`.

    def set_sole_reader(self, reader_id: int) -> None:
        self.sole_reader_id = reader_id

    def end_call(self) -> None:
        self.has_ended_call = True

    def handle_reader(self, first_reader_id: int, verified_since: float | None, *, is_non_streaming: bool) -> None:
        """`verified_since` is a time after which the client has acknowledged data. A delayed request has none."""
        if first_reader_id != self.sole_reader_id:
            self.sole_reader_id = None
        if self.close_state in _CLOSED_STATES and verified_since is not None and verified_since >= self._closed_at:
            self._apply_close_event(CloseEvent.READER_RETURNED)
        if not (
            is_non_streaming or self.receipt_state in _SENT_STATES
        ):  # A buffered reader sends no receipt before END.
            self.apply_receipt_event(ReceiptEvent.STREAMING_READER_ATTACHED)

    def handle_detached_reader(self, now: float, *, has_successor: bool) -> None:
        self._apply_slot_event(SlotEvent.READER_REPLACED if has_successor else SlotEvent.READER_LEFT, now)

    def handle_close(self, now: float, *, lacks_receipt: bool = False) -> None:
        if self.receipt_state not in _RUNNING_BACKGROUND_STATES:
            self._closed_at = now
            self._apply_close_event(CloseEvent.REPORTED_WITHOUT_RECEIPT if lacks_receipt else CloseEvent.CLOSE_RECEIVED)

    def handle_committed_return(self) -> None:
        self._uncommitted_return_count -= 1

    def end_preemption(self, now: float) -> None:
        """The stream or the leadership has ended."""
        self._apply_slot_event(SlotEvent.PREEMPTION_ENDED, now)

    # Readers and time.

    def update_presence(
        self, now: float, presence: ReaderPresence, lost_at: float | None, *, is_billing_suspended: bool
    ) -> list[Record]:
        """`lost_at` is when the last reader was last heard, unless it left by itself."""
        is_closed = self.close_state is not CloseState.OPEN
        if (
            is_closed
            and self.presence is ReaderPresence.VERIFIED
            and now > self._closed_at + CANCELLATION_DELAY_SECONDS
        ):
            self._apply_close_event(CloseEvent.READER_RETURNED)
        if self._state.opening.request.is_background:
            has_payer = self.receipt_state is ReceiptState.BACKGROUND_SENT
            presence = ReaderPresence.VERIFIED if self.receipt_state in _RUNNING_BACKGROUND_STATES else presence
        else:
            has_payer = presence is ReaderPresence.VERIFIED
        is_absent = presence is ReaderPresence.ABSENT
        if presence is not self.presence:
            if is_absent or self.presence is ReaderPresence.ABSENT:
                self._unread_since, self._inherited_unread_seconds = now, 0.0
            if self.presence is ReaderPresence.ABSENT:
                self._hold_slot_for_return(now)
            self.presence = presence
        # Before the first ASSIGN there is no token to bill, and a pause would release the admission's slot.
        if (has_payer and not is_billing_suspended) or not (is_absent or self._state.assignments):
            needs_unread = self.slot_state is not SlotState.BILLED and self._apply_slot_event(
                SlotEvent.PAYER_PRESENT, now
            )
        else:
            needs_unread = self._update_unbilled_slot(now)
        if is_closed:
            is_verified = presence is ReaderPresence.VERIFIED
            event = CloseEvent.VERIFIED_READER_PRESENT if is_verified else CloseEvent.VERIFIED_READER_ABSENT
            needs_unread |= self._apply_close_event(event)
        records: list[Record] = [self._record_absence(now, lost_at)] if needs_unread else []
        if self._recorded_unread_seconds and not is_absent:
            self._recorded_unread_seconds = 0.0
            self._uncommitted_return_count += 1
            records.append(Resume(self._state.opening.stream_index))
        return records

    def _hold_slot_for_return(self, now: float) -> None:
        """The first reader that returns gets the time for its verification. Later ones could hold the slot for ever."""
        if not self._has_unbilled_return and self.slot_state in (SlotState.HELD, SlotState.PREEMPTIBLE):
            self._unbilled_since, self._has_unbilled_return = now, True
            self._apply_slot_event(SlotEvent.PREEMPTION_ENDED, now)

    def _update_unbilled_slot(self, now: float) -> bool:
        """A reader whose client acknowledges nothing is not billed, so it holds the slot only for its verification."""
        self._apply_slot_event(SlotEvent.PAYER_ABSENT, now)
        if self.receipt_state in _RUNNING_BACKGROUND_STATES:  # An UNREAD would revoke its ACKNOWLEDGE.
            return self._apply_slot_event(SlotEvent.PREEMPTION_ENDED, now)
        if self.slot_state is SlotState.PREEMPTIBLE:
            deadline = self._recorded_at + compute_unread_interval(self._resume_window_seconds)
        elif self.slot_state is SlotState.HELD and self.presence is ReaderPresence.ABSENT:
            deadline = self._reattachment_deadline
        else:
            deadline = self._unbilled_since + REATTACHMENT_SECONDS
        return now >= deadline and self._apply_slot_event(SlotEvent.TIMEOUT_EXPIRED, now)

    def _record_absence(self, now: float, lost_at: float | None) -> Unread:
        self._recorded_at, unread_seconds = now, self.compute_unread_seconds(now)
        self._recorded_unread_seconds = max(self._recorded_unread_seconds, unread_seconds)
        left_at = self._convert_to_unix_time(now if lost_at is None else lost_at)
        stream_index = self._state.opening.stream_index
        return Unread(
            stream_index, self.awaits_cancellation, left_at, lost_at is not None, unread_seconds, self.is_undelivered
        )

    def compute_unread_seconds(self, now: float) -> float:
        is_absent = self.presence is ReaderPresence.ABSENT
        return self._inherited_unread_seconds + now - self._unread_since if is_absent else 0.0

    def compute_next_check_time(self, now: float) -> float:
        """For a caller that is not billed. Until then, only an event changes `update_presence` and `choose_end`."""
        is_waiting = self.slot_state is SlotState.PREEMPTIBLE and self.presence is ReaderPresence.ABSENT
        if not is_waiting or self.close_state is not CloseState.OPEN or self.choose_end(now):
            return now
        window_seconds = self._resume_window_seconds
        timeouts = (
            REATTACHMENT_SECONDS,
            MIN_INHERITED_WINDOW_SECONDS,
            window_seconds,
            window_seconds - self._inherited_unread_seconds,
        )
        end_times = [time for seconds in timeouts if (time := self._unread_since + seconds) >= now]
        return min(self._recorded_at + compute_unread_interval(window_seconds), *end_times or [now])

    def choose_end(self, now: float) -> DoneReason | None:
        """Return how the stream must end for lack of a reader, or None while it has one or may be resumed."""
        if self.presence is not ReaderPresence.ABSENT:
            return None
        has_key, unread_seconds = self._state.opening.request.key_policy is not KeyPolicy.NONE, now - self._unread_since
        lacks_receipt = self.receipt_state not in _SENT_STATES
        if self.has_closed and (unread_seconds > CANCELLATION_DELAY_SECONDS or (lacks_receipt and not has_key)):
            return "cancelled"
        # The key of a streaming request is released with its reservation, so a repeat starts a new stream.
        awaits_repeat = has_key and self.receipt_state is not ReceiptState.STREAMING_MISSED
        if lacks_receipt and not awaits_repeat and unread_seconds > REATTACHMENT_SECONDS:
            return "cancelled"
        is_expired = self.compute_unread_seconds(now) > self._resume_window_seconds
        has_waited = unread_seconds > min(self._resume_window_seconds, MIN_INHERITED_WINDOW_SECONDS)
        return "abandoned" if is_expired and has_waited else None
