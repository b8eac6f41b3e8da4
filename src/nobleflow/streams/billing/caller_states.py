"""The states of a stream's caller, and their transitions. `Caller` owns them. See journal/caller-state-machine.md.

A caller is in one state of each table. A row gives the next state, and the type of the record that a later leader
needs to reach the same conclusion. An event that has no row for the current state is ignored.
"""

from enum import IntEnum, auto

from nobleflow.streams.records import Acknowledge, Buffer, Unread

RecordType = type[Acknowledge | Buffer | Unread] | None


class ReaderPresence(IntEnum):
    ABSENT = auto()
    UNVERIFIED = auto()
    """The stream has readers, but no client has acknowledged data since its challenge."""
    VERIFIED = auto()


class ReceiptState(IntEnum):
    """Whether the caller may have the receipt. One that cannot have it is not given the resume window."""

    STREAMING_SENT = auto()
    STREAMING_MISSED = auto()
    """The only reader left before its receipt was written."""
    BUFFERED_WITHHELD = auto()
    """The response is sent whole after END, and an END that cuts the answer short discards its tokens."""
    BUFFERED_ACKNOWLEDGING = auto()
    BUFFERED_SENT = auto()
    """A streaming reader has joined, so each token is charged."""
    BUFFERED_MISSED = auto()
    BACKGROUND_WITHHELD = auto()
    BACKGROUND_ACKNOWLEDGING = auto()
    BACKGROUND_SENT = auto()
    """The stream runs and is charged without a reader."""


class ReceiptEvent(IntEnum):
    STREAMING_READER_ATTACHED = auto()
    STREAMING_READER_VERIFIED = auto()
    BUFFERED_REPEAT_VERIFIED = auto()
    """Before the first token, and without a verified streaming reader."""
    ACKNOWLEDGE_COMMITTED = auto()
    RECEIPT_MISSED = auto()


class CloseState(IntEnum):
    """Whether the caller has closed its request in a way that cancels the stream."""

    OPEN = auto()
    CLOSED = auto()
    """The close has no effect while the stream has a verified reader."""
    CANCELLING = auto()
    """The last UNREAD has the close."""
    CLOSED_WITHOUT_RECEIPT = auto()
    CANCELLING_WITHOUT_RECEIPT = auto()
    """The last UNREAD has that fact too. An END in this state refunds the charge."""
    REVOKED = auto()
    """The caller has returned, and the last UNREAD still has the close."""


class CloseEvent(IntEnum):
    CLOSE_RECEIVED = auto()
    REPORTED_WITHOUT_RECEIPT = auto()
    READER_RETURNED = auto()
    """A client has acknowledged data after the close, or a verified reader has outlasted the cancellation's delay."""
    VERIFIED_READER_PRESENT = auto()
    VERIFIED_READER_ABSENT = auto()


class SlotState(IntEnum):
    """Whether tokens are billed, and otherwise whether another request may take the worker's slot."""

    BILLED = auto()
    HELD = auto()
    HELD_FOR_SUCCESSOR = auto()
    """The last reader was detached by its router, and its client is expected to continue with another."""
    PREEMPTIBLE = auto()


class SlotEvent(IntEnum):
    PAYER_PRESENT = auto()
    PAYER_ABSENT = auto()
    READER_REPLACED = auto()
    READER_LEFT = auto()
    TIMEOUT_EXPIRED = auto()
    """The time for which a slot is held, or the interval between two UNREAD records."""
    PREEMPTION_ENDED = auto()


RECEIPT_TRANSITIONS: dict[ReceiptState, dict[ReceiptEvent, tuple[ReceiptState, RecordType]]] = {
    ReceiptState.STREAMING_SENT: {
        ReceiptEvent.RECEIPT_MISSED: (ReceiptState.STREAMING_MISSED, None),
        ReceiptEvent.BUFFERED_REPEAT_VERIFIED: (ReceiptState.BUFFERED_WITHHELD, Buffer),
    },
    ReceiptState.STREAMING_MISSED: {
        ReceiptEvent.STREAMING_READER_ATTACHED: (ReceiptState.STREAMING_SENT, None),
        ReceiptEvent.BUFFERED_REPEAT_VERIFIED: (ReceiptState.BUFFERED_WITHHELD, Buffer),
    },
    ReceiptState.BUFFERED_WITHHELD: {
        ReceiptEvent.STREAMING_READER_VERIFIED: (ReceiptState.BUFFERED_ACKNOWLEDGING, Acknowledge),
    },
    ReceiptState.BUFFERED_ACKNOWLEDGING: {ReceiptEvent.ACKNOWLEDGE_COMMITTED: (ReceiptState.BUFFERED_SENT, None)},
    ReceiptState.BUFFERED_SENT: {ReceiptEvent.RECEIPT_MISSED: (ReceiptState.BUFFERED_MISSED, None)},
    ReceiptState.BUFFERED_MISSED: {ReceiptEvent.STREAMING_READER_ATTACHED: (ReceiptState.BUFFERED_SENT, None)},
    ReceiptState.BACKGROUND_WITHHELD: {
        ReceiptEvent.STREAMING_READER_VERIFIED: (ReceiptState.BACKGROUND_ACKNOWLEDGING, Acknowledge),
    },
    ReceiptState.BACKGROUND_ACKNOWLEDGING: {
        ReceiptEvent.ACKNOWLEDGE_COMMITTED: (ReceiptState.BACKGROUND_SENT, None),
        ReceiptEvent.RECEIPT_MISSED: (ReceiptState.BACKGROUND_WITHHELD, Unread),
    },
    ReceiptState.BACKGROUND_SENT: {ReceiptEvent.RECEIPT_MISSED: (ReceiptState.BACKGROUND_WITHHELD, Unread)},
}

CLOSE_TRANSITIONS: dict[CloseState, dict[CloseEvent, tuple[CloseState, RecordType]]] = {
    CloseState.OPEN: {
        CloseEvent.CLOSE_RECEIVED: (CloseState.CLOSED, None),
        CloseEvent.REPORTED_WITHOUT_RECEIPT: (CloseState.CLOSED_WITHOUT_RECEIPT, None),
    },
    CloseState.CLOSED: {
        CloseEvent.REPORTED_WITHOUT_RECEIPT: (CloseState.CLOSED_WITHOUT_RECEIPT, None),
        CloseEvent.READER_RETURNED: (CloseState.OPEN, None),
        CloseEvent.VERIFIED_READER_ABSENT: (CloseState.CANCELLING, Unread),
    },
    CloseState.CANCELLING: {
        CloseEvent.REPORTED_WITHOUT_RECEIPT: (CloseState.CLOSED_WITHOUT_RECEIPT, None),
        CloseEvent.READER_RETURNED: (CloseState.REVOKED, None),
        CloseEvent.VERIFIED_READER_PRESENT: (CloseState.CLOSED, Unread),
    },
    CloseState.CLOSED_WITHOUT_RECEIPT: {
        CloseEvent.READER_RETURNED: (CloseState.OPEN, None),
        CloseEvent.VERIFIED_READER_ABSENT: (CloseState.CANCELLING_WITHOUT_RECEIPT, Unread),
    },
    CloseState.CANCELLING_WITHOUT_RECEIPT: {
        CloseEvent.READER_RETURNED: (CloseState.REVOKED, None),
        CloseEvent.VERIFIED_READER_PRESENT: (CloseState.CLOSED_WITHOUT_RECEIPT, Unread),
    },
    CloseState.REVOKED: {
        CloseEvent.CLOSE_RECEIVED: (CloseState.CANCELLING, None),
        CloseEvent.REPORTED_WITHOUT_RECEIPT: (CloseState.CLOSED_WITHOUT_RECEIPT, None),
        CloseEvent.VERIFIED_READER_PRESENT: (CloseState.OPEN, Unread),
        CloseEvent.VERIFIED_READER_ABSENT: (CloseState.OPEN, Unread),
    },
}

SLOT_TRANSITIONS: dict[SlotState, dict[SlotEvent, tuple[SlotState, RecordType]]] = {
    SlotState.BILLED: {
        SlotEvent.PAYER_ABSENT: (SlotState.HELD, None),
        SlotEvent.READER_REPLACED: (SlotState.HELD_FOR_SUCCESSOR, None),
    },
    SlotState.HELD: {
        SlotEvent.PAYER_PRESENT: (SlotState.BILLED, None),
        SlotEvent.READER_REPLACED: (SlotState.HELD_FOR_SUCCESSOR, None),
        SlotEvent.TIMEOUT_EXPIRED: (SlotState.PREEMPTIBLE, Unread),
    },
    SlotState.HELD_FOR_SUCCESSOR: {
        SlotEvent.PAYER_PRESENT: (SlotState.BILLED, None),
        SlotEvent.READER_LEFT: (SlotState.HELD, None),
        SlotEvent.TIMEOUT_EXPIRED: (SlotState.PREEMPTIBLE, Unread),
    },
    SlotState.PREEMPTIBLE: {
        SlotEvent.PAYER_PRESENT: (SlotState.BILLED, None),
        SlotEvent.TIMEOUT_EXPIRED: (SlotState.PREEMPTIBLE, Unread),
        SlotEvent.PREEMPTION_ENDED: (SlotState.HELD, None),
    },
}
