"""Every state of a caller meets every event, and the records that result are those that a later leader needs."""

from itertools import product
from random import Random

import pytest

from nobleflow.dataplane.decoding import VocabularyTable
from nobleflow.dataplane.token_store import TokenStore
from nobleflow.protocol.streams import KeyPolicy, NewStream
from nobleflow.protocol.timeouts import CANCELLATION_DELAY_SECONDS, REATTACHMENT_SECONDS
from nobleflow.streams.billing.caller import MIN_INHERITED_WINDOW_SECONDS, UNREAD_INTERVAL_SECONDS, Caller
from nobleflow.streams.billing.caller_states import CloseState, ReaderPresence, ReceiptEvent, ReceiptState, SlotState
from nobleflow.streams.records import Accept, Acknowledge, Assign, Buffer, Open, Resume, Unread
from nobleflow.streams.state import StreamState

ABSENT, UNVERIFIED, VERIFIED = ReaderPresence
RESUME_WINDOW_SECONDS = 300
UNIX_OFFSET_SECONDS = 1000


class Stream:
    """A caller with its clock, and a journal that commits each record at once."""

    def __init__(self, *, is_assigned=True, **request_fields):
        fields = {"wallet_id": "wallet", "key_id": "key", "model": "model", "generation_request": b""}
        request = NewStream(**fields, prompt_token_estimate=1, max_tokens=10, **request_fields)
        self.state = StreamState(Open(0, "receipt", 0, request), TokenStore(VocabularyTable(), Random(0)))
        self.now = 0.0
        self.change_leader()
        self.state.apply_record(Accept(0, 10))
        if is_assigned:
            self.state.apply_record(Assign(0, 1, "worker", 1, "first", 0.0))

    def change_leader(self):
        self.caller = Caller(self.state, RESUME_WINDOW_SECONDS, lambda time: time + UNIX_OFFSET_SECONDS, self.now)

    def apply_receipt_events(self, *events):
        return self._commit_records(filter(None, map(self.caller.apply_receipt_event, events)))

    def update_presence(self, presence, after_seconds=0.0, lost_at=None, *, is_billing_suspended=False):
        self.now += after_seconds
        records = self.caller.update_presence(self.now, presence, lost_at, is_billing_suspended=is_billing_suspended)
        return self._commit_records(records)

    def close_request(self, *, lacks_receipt=False):
        self.caller.handle_close(self.now, lacks_receipt=lacks_receipt)
        return []

    def return_reader(self):
        self.caller.handle_reader(1, self.now, is_non_streaming=False)
        return []

    def detach_reader(self, *, has_successor):
        self.caller.handle_detached_reader(self.now, has_successor=has_successor)
        return []

    def end_preemption(self):
        self.caller.end_preemption(self.now)
        return []

    def _commit_records(self, records):
        records = list(records)
        for record in records:
            self.state.apply_record(record)
        return records


def list_types(records):
    return [type(record) for record in records]


# The receipt.

ATTACHED, READER_VERIFIED, REPEAT_VERIFIED, COMMITTED, MISSED = ReceiptEvent
RECEIPT_PATHS = {
    "STREAMING_SENT": ({}, []),
    "STREAMING_MISSED": ({}, [MISSED]),
    "BUFFERED_WITHHELD": ({"is_non_streaming": True}, []),
    "BUFFERED_ACKNOWLEDGING": ({"is_non_streaming": True}, [READER_VERIFIED]),
    "BUFFERED_SENT": ({"is_non_streaming": True}, [READER_VERIFIED, COMMITTED]),
    "BUFFERED_MISSED": ({"is_non_streaming": True}, [READER_VERIFIED, COMMITTED, MISSED]),
    "BACKGROUND_WITHHELD": ({"is_background": True}, []),
    "BACKGROUND_ACKNOWLEDGING": ({"is_background": True}, [READER_VERIFIED]),
    "BACKGROUND_SENT": ({"is_background": True}, [READER_VERIFIED, COMMITTED]),
}
EXPECTED_RECEIPT_CHANGES = {
    ("STREAMING_SENT", MISSED): ("STREAMING_MISSED", []),
    ("STREAMING_SENT", REPEAT_VERIFIED): ("BUFFERED_WITHHELD", [Buffer(0)]),
    ("STREAMING_MISSED", ATTACHED): ("STREAMING_SENT", []),
    ("STREAMING_MISSED", REPEAT_VERIFIED): ("BUFFERED_WITHHELD", [Buffer(0)]),
    ("BUFFERED_WITHHELD", READER_VERIFIED): ("BUFFERED_ACKNOWLEDGING", [Acknowledge(0)]),
    ("BUFFERED_ACKNOWLEDGING", COMMITTED): ("BUFFERED_SENT", []),
    ("BUFFERED_SENT", MISSED): ("BUFFERED_MISSED", []),
    ("BUFFERED_MISSED", ATTACHED): ("BUFFERED_SENT", []),
    ("BACKGROUND_WITHHELD", READER_VERIFIED): ("BACKGROUND_ACKNOWLEDGING", [Acknowledge(0)]),
    ("BACKGROUND_ACKNOWLEDGING", COMMITTED): ("BACKGROUND_SENT", []),
    ("BACKGROUND_ACKNOWLEDGING", MISSED): ("BACKGROUND_WITHHELD", [Unread(0)]),
    ("BACKGROUND_SENT", MISSED): ("BACKGROUND_WITHHELD", [Unread(0)]),
}


def reach_receipt_state(name, **request_fields):
    fields, events = RECEIPT_PATHS[name]
    stream = Stream(**fields, **request_fields)
    stream.apply_receipt_events(*events)
    assert stream.caller.receipt_state.name == name
    return stream


@pytest.mark.parametrize(("name", "event"), list(product(ReceiptState.__members__, ReceiptEvent)))
def test_receipt_transition(name, event):
    stream = reach_receipt_state(name)

    records = stream.apply_receipt_events(event)

    assert (stream.caller.receipt_state.name, records) == EXPECTED_RECEIPT_CHANGES.get((name, event), (name, []))


@pytest.mark.parametrize("name", ReceiptState.__members__)
def test_receipt_is_withheld_until_acknowledge_commits(name):
    assert reach_receipt_state(name).caller.is_receipt_withheld == name.endswith(("WITHHELD", "ACKNOWLEDGING"))


@pytest.mark.parametrize("name", ReceiptState.__members__)
def test_new_leader_assumes_that_a_receipt_was_sent_unless_the_journal_withholds_it(name):
    stream = reach_receipt_state(name)

    stream.change_leader()

    assert stream.caller.receipt_state.name == name.replace("MISSED", "SENT").replace("ACKNOWLEDGING", "SENT")


@pytest.mark.parametrize(("is_non_streaming", "expected_name"), [(False, "STREAMING_SENT"), (True, "STREAMING_MISSED")])
def test_only_a_streaming_reader_gets_a_missed_receipt(is_non_streaming, expected_name):
    caller = reach_receipt_state("STREAMING_MISSED").caller

    caller.handle_reader(1, None, is_non_streaming=is_non_streaming)

    assert caller.receipt_state.name == expected_name


@pytest.mark.parametrize(("name", "presence"), list(product(ReceiptState.__members__, ReaderPresence)))
def test_tokens_are_billed_for_a_verified_reader_or_an_acknowledged_background_caller(name, presence):
    stream = reach_receipt_state(name)

    stream.update_presence(presence)

    is_expected = name == "BACKGROUND_SENT" if name.startswith("BACKGROUND") else presence is VERIFIED
    assert (stream.caller.slot_state is SlotState.BILLED) == is_expected


# The close.

CLOSE_EVENTS = {
    "close": Stream.close_request,
    "report": lambda stream: stream.close_request(lacks_receipt=True),
    "return": Stream.return_reader,
    "verified": lambda stream: stream.update_presence(VERIFIED),
    "unverified": lambda stream: stream.update_presence(UNVERIFIED),
}
CLOSE_PATHS = {
    "OPEN": [],
    "CLOSED": ["close"],
    "CANCELLING": ["close", "unverified"],
    "CLOSED_WITHOUT_RECEIPT": ["report"],
    "CANCELLING_WITHOUT_RECEIPT": ["report", "unverified"],
    "REVOKED": ["close", "unverified", "return"],
}
EXPECTED_CLOSE_CHANGES = {
    ("OPEN", "close"): ("CLOSED", []),
    ("CLOSED", "return"): ("OPEN", []),
    ("CLOSED", "unverified"): ("CANCELLING", [(True, False)]),
    ("CANCELLING", "return"): ("REVOKED", []),
    ("CANCELLING", "verified"): ("CLOSED", [(False, False)]),
    ("CLOSED_WITHOUT_RECEIPT", "return"): ("OPEN", []),
    ("CLOSED_WITHOUT_RECEIPT", "unverified"): ("CANCELLING_WITHOUT_RECEIPT", [(True, True)]),
    ("CANCELLING_WITHOUT_RECEIPT", "return"): ("REVOKED", []),
    ("CANCELLING_WITHOUT_RECEIPT", "verified"): ("CLOSED_WITHOUT_RECEIPT", [(False, False)]),
    ("REVOKED", "close"): ("CANCELLING", []),
    ("REVOKED", "verified"): ("OPEN", [(False, False)]),
    ("REVOKED", "unverified"): ("OPEN", [(False, False)]),
    **{(name, "report"): ("CLOSED_WITHOUT_RECEIPT", []) for name in ("OPEN", "CLOSED", "CANCELLING", "REVOKED")},
}


def reach_close_state(name):
    stream = Stream()
    for event in CLOSE_PATHS[name]:
        CLOSE_EVENTS[event](stream)
    assert stream.caller.close_state.name == name
    return stream


@pytest.mark.parametrize(("name", "event"), list(product(CloseState.__members__, CLOSE_EVENTS)))
def test_close_transition(name, event):
    stream = reach_close_state(name)

    closes = [(record.is_closed_by_caller, record.lacks_receipt) for record in CLOSE_EVENTS[event](stream)]

    assert (stream.caller.close_state.name, closes) == EXPECTED_CLOSE_CHANGES.get((name, event), (name, []))


@pytest.mark.parametrize(("name", "presence"), list(product(CloseState.__members__, ReaderPresence)))
def test_new_leader_knows_exactly_the_close_that_awaits_its_cancellation(name, presence):
    stream = reach_close_state(name)
    stream.update_presence(presence)
    expected_state = stream.caller.close_state if stream.caller.awaits_cancellation else CloseState.OPEN

    stream.change_leader()

    assert stream.caller.close_state is expected_state


@pytest.mark.parametrize("name", CloseState.__members__)
def test_only_a_close_without_a_receipt_and_without_a_verified_reader_is_refunded(name):
    assert reach_close_state(name).caller.is_undelivered == (name == "CANCELLING_WITHOUT_RECEIPT")


def test_report_without_a_receipt_is_uncommitted_although_an_earlier_close_has_committed():
    stream = reach_close_state("CANCELLING")
    assert not stream.caller.has_uncommitted_close
    stream.close_request(lacks_receipt=True)

    [record] = stream.caller.update_presence(0, UNVERIFIED, None, is_billing_suspended=False)

    assert stream.caller.has_uncommitted_close
    stream.state.apply_record(record)
    assert not stream.caller.has_uncommitted_close


@pytest.mark.parametrize("verified_since", [None, -0.001])
def test_request_from_before_a_close_does_not_revoke_it(verified_since):
    caller = reach_close_state("CANCELLING").caller

    caller.handle_reader(1, verified_since, is_non_streaming=False)

    assert caller.close_state is CloseState.CANCELLING


@pytest.mark.parametrize(("extra_seconds", "expected_name"), [(-0.1, "CLOSED"), (0.1, "OPEN")])
def test_verified_reader_that_outlasts_a_close_revokes_it(extra_seconds, expected_name):
    stream = reach_close_state("CLOSED")
    stream.update_presence(VERIFIED)

    assert stream.update_presence(VERIFIED, CANCELLATION_DELAY_SECONDS + extra_seconds) == []
    assert stream.caller.close_state.name == expected_name


@pytest.mark.parametrize("name", ReceiptState.__members__)
def test_only_a_running_background_stream_ignores_a_close(name):
    stream = reach_receipt_state(name)

    stream.close_request()

    assert stream.caller.has_closed == (name not in ("BACKGROUND_ACKNOWLEDGING", "BACKGROUND_SENT"))


# The slot.

SLOT_EVENTS = {
    "payer": lambda stream: stream.update_presence(VERIFIED),
    "no_payer": lambda stream: stream.update_presence(UNVERIFIED),
    "replaced": lambda stream: stream.detach_reader(has_successor=True),
    "left": lambda stream: stream.detach_reader(has_successor=False),
    "timeout": lambda stream: stream.update_presence(UNVERIFIED, UNREAD_INTERVAL_SECONDS),
    "end": Stream.end_preemption,
}
SLOT_PATHS = {"BILLED": ["payer"], "HELD": [], "HELD_FOR_SUCCESSOR": ["replaced"], "PREEMPTIBLE": ["timeout"]}
EXPECTED_SLOT_CHANGES = {
    ("BILLED", "no_payer"): ("HELD", []),
    ("BILLED", "timeout"): ("HELD", []),
    ("BILLED", "replaced"): ("HELD_FOR_SUCCESSOR", []),
    ("HELD", "payer"): ("BILLED", []),
    ("HELD", "replaced"): ("HELD_FOR_SUCCESSOR", []),
    ("HELD", "timeout"): ("PREEMPTIBLE", [Unread]),
    ("HELD_FOR_SUCCESSOR", "payer"): ("BILLED", []),
    ("HELD_FOR_SUCCESSOR", "left"): ("HELD", []),
    ("HELD_FOR_SUCCESSOR", "timeout"): ("PREEMPTIBLE", [Unread]),
    ("PREEMPTIBLE", "payer"): ("BILLED", []),
    ("PREEMPTIBLE", "timeout"): ("PREEMPTIBLE", [Unread]),
    ("PREEMPTIBLE", "end"): ("HELD", []),
}


@pytest.mark.parametrize(("name", "event"), list(product(SlotState.__members__, SLOT_EVENTS)))
def test_slot_transition(name, event):
    stream = Stream()
    stream.update_presence(UNVERIFIED)
    for earlier_event in SLOT_PATHS[name]:
        SLOT_EVENTS[earlier_event](stream)
    assert stream.caller.slot_state.name == name

    record_types = list_types(SLOT_EVENTS[event](stream))

    assert (stream.caller.slot_state.name, record_types) == EXPECTED_SLOT_CHANGES.get((name, event), (name, []))


@pytest.mark.parametrize("cause", ["left", "replaced", "unverified", "takeover"])
def test_slot_is_held_only_while_a_payer_may_be_about_to_appear(cause):
    stream = Stream()
    stream.update_presence(VERIFIED, 60)
    presence = UNVERIFIED if cause == "unverified" else ABSENT
    if cause == "takeover":
        stream.change_leader()
    elif cause != "unverified":
        SLOT_EVENTS[cause](stream)

    record_counts = [len(stream.update_presence(presence, delay)) for delay in (0, REATTACHMENT_SECONDS - 0.5, 0.5)]

    assert record_counts == ([1, 0, 0] if cause == "left" else [0, 0, 1])


@pytest.mark.parametrize("has_new_leader", [False, True])
def test_first_returning_reader_holds_the_slot_for_its_verification(has_new_leader):
    stream = Stream()
    stream.update_presence(VERIFIED, 60)
    if has_new_leader:
        stream.change_leader()
    stream.update_presence(ABSENT)
    steps = [(UNVERIFIED, 2.5), (UNVERIFIED, 2.5), (UNVERIFIED, 0.5), (ABSENT, 0), (UNVERIFIED, 0)]

    names = []
    for presence, delay_seconds in steps:
        stream.update_presence(presence, delay_seconds)
        names.append(stream.caller.slot_state.name)

    assert names == ["HELD"] * 2 + ["PREEMPTIBLE"] * 3


@pytest.mark.parametrize(("presence", "expected_name"), [(UNVERIFIED, "BILLED"), (ABSENT, "PREEMPTIBLE")])
def test_any_reader_keeps_the_slot_before_the_first_assignment(presence, expected_name):
    stream = Stream(is_assigned=False)

    stream.update_presence(presence)

    assert stream.caller.slot_state.name == expected_name


@pytest.mark.parametrize("name", ["STREAMING_SENT", "BACKGROUND_SENT"])
def test_suspension_pauses_the_billing(name):
    stream = reach_receipt_state(name)

    stream.update_presence(VERIFIED, is_billing_suspended=True)

    assert stream.caller.slot_state is SlotState.HELD


def test_no_unread_revokes_an_uncommitted_acknowledge():
    stream = Stream(is_background=True)
    stream.update_presence(ABSENT)
    stream.apply_receipt_events(READER_VERIFIED)

    assert stream.update_presence(ABSENT, 60) == []
    assert stream.caller.slot_state is SlotState.HELD


# The resume window and the end.


def test_unread_records_the_elapsed_window_and_resume_resets_it():
    stream = Stream()
    stream.update_presence(VERIFIED)

    assert stream.update_presence(ABSENT, 2, lost_at=1) == [Unread(0, False, UNIX_OFFSET_SECONDS + 1, True, 0)]
    assert not stream.caller.awaits_return_record
    assert stream.update_presence(ABSENT, 6) == [Unread(0, False, UNIX_OFFSET_SECONDS + 8, False, 6)]
    assert stream.caller.awaits_return_record
    assert stream.update_presence(UNVERIFIED) == [Resume(0)]
    assert stream.caller.awaits_return_record
    stream.caller.handle_committed_return()
    assert not stream.caller.awaits_return_record


@pytest.mark.parametrize("unread_seconds", [100, RESUME_WINDOW_SECONDS - 1])
def test_new_leader_continues_the_resume_window(unread_seconds):
    stream = Stream()
    stream.update_presence(ABSENT, unread_seconds)
    stream.change_leader()

    deadline = stream.now + max(RESUME_WINDOW_SECONDS - unread_seconds, MIN_INHERITED_WINDOW_SECONDS)

    assert [stream.caller.choose_end(deadline + seconds) for seconds in (0, 0.1)] == [None, "abandoned"]


OWN_KEY = {"idempotency_key": "key", "key_policy": KeyPolicy.APPLICATION}


@pytest.mark.parametrize(
    ("name", "fields", "has_closed", "expected_reason", "expected_seconds"),
    [
        ("STREAMING_SENT", {}, False, "abandoned", RESUME_WINDOW_SECONDS),
        ("STREAMING_SENT", {}, True, "cancelled", CANCELLATION_DELAY_SECONDS),
        ("STREAMING_MISSED", {}, True, "cancelled", 0),
        ("STREAMING_MISSED", OWN_KEY, True, "cancelled", CANCELLATION_DELAY_SECONDS),
        ("STREAMING_MISSED", OWN_KEY, False, "cancelled", REATTACHMENT_SECONDS),
        ("BUFFERED_WITHHELD", {}, True, "cancelled", 0),
        ("BUFFERED_WITHHELD", {}, False, "cancelled", REATTACHMENT_SECONDS),
        ("BUFFERED_WITHHELD", OWN_KEY, False, "abandoned", RESUME_WINDOW_SECONDS),
        ("BUFFERED_SENT", {}, False, "abandoned", RESUME_WINDOW_SECONDS),
        ("BUFFERED_MISSED", {}, False, "cancelled", REATTACHMENT_SECONDS),
        ("BACKGROUND_WITHHELD", {}, False, "cancelled", REATTACHMENT_SECONDS),
        ("BACKGROUND_WITHHELD", OWN_KEY, False, "abandoned", RESUME_WINDOW_SECONDS),
    ],
)
def test_stream_without_a_reader_ends(name, fields, has_closed, expected_reason, expected_seconds):
    stream = reach_receipt_state(name, **fields)
    if has_closed:
        stream.close_request()
    stream.update_presence(ABSENT)

    assert stream.caller.choose_end(expected_seconds + 0.001) == expected_reason
    assert stream.caller.choose_end(expected_seconds) == (None if expected_seconds else expected_reason)


@pytest.mark.parametrize(("name", "presence"), [("STREAMING_MISSED", UNVERIFIED), ("BACKGROUND_SENT", ABSENT)])
def test_stream_with_a_reader_or_in_the_background_does_not_end(name, presence):
    stream = reach_receipt_state(name)
    stream.close_request()
    stream.update_presence(presence)

    assert stream.caller.choose_end(10 * RESUME_WINDOW_SECONDS) is None
