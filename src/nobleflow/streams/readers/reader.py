"""One client response. It finds the stream's source and asks for what its output lacks."""

from collections import Counter
from collections.abc import Callable
from dataclasses import dataclass, field
from functools import partial

from nobleflow.cluster.lease import SourceLease
from nobleflow.cluster.lease_table import LeaseTable
from nobleflow.cluster.outbox import Outbox
from nobleflow.cluster.reachability import Reachability
from nobleflow.dataplane.batches import TextBatch
from nobleflow.dataplane.readers import ReaderTable, TokenOutput
from nobleflow.protocol.clock import Clock
from nobleflow.protocol.errors import RequestError
from nobleflow.protocol.identifiers import ProcessId
from nobleflow.streams.interface import StreamSink
from nobleflow.streams.messages import (
    MAX_READERS_PER_RECEIPT,
    READER_LIMIT_MESSAGE,
    SHORT_BACKLOG_TOKENS,
    ReaderUpdate,
    Subscribe,
    Unsubscribe,
)
from nobleflow.streams.readers.lost_answers import LostAnswers
from nobleflow.streams.readers.replay_queue import ReplayQueue
from nobleflow.streams.readers.shares import ReaderShares

_CONGESTED_TIMEOUT_FACTOR = 2.0
GUARANTEED_READERS_PER_RECEIPT = 4
MAX_EXTRA_READERS = 256
"""Beyond the first of each stream, in one process. Each costs nearly as much as a stream, and nobody pays for it."""

DeletionCheck = Callable[[str, str, ProcessId | None, Callable[[RequestError | None], None]], None]
"""`QueryTable.check_deletion`."""


@dataclass(slots=True)
class ReaderContext:
    clock: Clock
    outbox: Outbox
    reachability: Reachability
    outputs: ReaderTable
    readers: dict[int, "Reader"]
    start_deadlines: dict["Reader", float]
    """The readers whose stream is not accepted yet."""
    leases: LeaseTable["Reader"]
    replay_queue: ReplayQueue["Reader"]
    reader_counts: Counter[str]
    """By receipt."""
    pending_closes: dict[int, tuple[SourceLease, Unsubscribe]]
    """By reader id: the cancelling closes that no leader has confirmed."""
    lost_answers: LostAnswers
    shares: ReaderShares = field(default_factory=ReaderShares)
    closed_receipts: set[str] = field(default_factory=set)
    """Of the closed readers whose `Unsubscribe` may still be queued for this process."""

    def find_exceeded_limit(self, receipt: str) -> str | None:
        counts = self.reader_counts
        if counts[receipt] > MAX_READERS_PER_RECEIPT:
            return READER_LIMIT_MESSAGE
        if counts[receipt] > GUARANTEED_READERS_PER_RECEIPT and counts.total() - len(counts) > MAX_EXTRA_READERS:
            return f"the stream has {GUARANTEED_READERS_PER_RECEIPT} readers, and this router has no room for more"
        return None

    def build_unavailable_error(self, receipt: str, message: str) -> RequestError:
        members = self.reachability.list_serving_routers(receipt)
        return RequestError("unavailable", message, router_urls=[member.client_url for member in members])


class Reader:
    __slots__ = (
        "_answered_challenge",
        "_challenge",
        "_context",
        "_has_missed_tokens",
        "_held_update",
        "_is_checking_deletion",
        "_is_paused",
        "_is_replay_granted",
        "_may_miss_answer",
        "_output",
        "_owner_wallet_id",
        "_receipt",
        "_requested_offset",
        "_wallet_id",
        "cancels_on_close",
        "check_deletion",
        "created_at",
        "is_caller",
        "is_closed",
        "is_keyless_caller",
        "is_non_streaming",
        "is_started",
        "lease",
        "reader_id",
        "sink",
    )

    def __init__(self, context: ReaderContext, wallet_id: str | None, next_offset: int, sink: StreamSink) -> None:
        self._context = context
        self._output = TokenOutput(context.outputs, next_offset, self._request_missing_tokens)
        self.reader_id = self._output.row.handle
        self._wallet_id = wallet_id
        self._requested_offset = next_offset
        self.sink = sink
        self._receipt = self._owner_wallet_id = ""
        self.lease: SourceLease | None = None
        self.is_started = self.is_closed = self._is_paused = self._is_replay_granted = False
        self._is_checking_deletion = self._has_missed_tokens = False
        self._may_miss_answer = False
        """A keyless caller was connected at the probe that lets the leader charge its buffered answer."""
        self._challenge: float | None = None
        self._answered_challenge: float | None = None
        self.is_caller = False
        """Its request creates the stream, or repeats that creation."""
        self.is_keyless_caller = False
        """Only this response can tell the caller the receipt."""
        self.is_non_streaming = self.cancels_on_close = False
        """As in a caller's NewStream."""
        self.check_deletion: DeletionCheck | None = None
        """Set while the stream may have been deleted before the request arrived. The response starts only after it."""
        self._held_update: ReaderUpdate | None = None
        context.readers[self.reader_id] = self
        self.created_at = context.clock.monotonic()
        context.start_deadlines[self] = self.created_at + sink.get_start_timeout()

    @property
    def _next_offset(self) -> int:
        return self._output.row.next_offset

    def get_receipt(self) -> str:
        return self._receipt

    def get_start_deadline(self) -> float:
        return self._context.start_deadlines[self]

    def acquire_share(self, owner_wallet_id: str) -> bool:
        """Count the reader among that wallet's, or fail it and return False."""
        if error := self._context.shares.check_wallet(owner_wallet_id):
            self.fail(error)
            return False
        self._owner_wallet_id = owner_wallet_id
        self._context.shares.count_reader(owner_wallet_id, 1)
        return True

    def bind_stream(self, receipt: str, source_id: ProcessId | None, now: float) -> Subscribe:
        """Name the stream, and return the request that attaches the reader. A reader beyond the limit fails."""
        self._receipt = receipt
        self._context.reader_counts[receipt] += 1
        if message := self._context.find_exceeded_limit(receipt):
            self.fail(RequestError("concurrency_limit", message))
            return self._build_request()
        self.lease = SourceLease(receipt, self._context.outbox.local_id, source_id, now)
        self._context.leases.add_lease(self.lease, self)
        if not self.is_caller:  # Its stream may be stalled, so its request does not wait for the tick.
            self._context.outbox.request_proposal()
        return self._build_request()

    def subscribe(self, now: float) -> None:
        if self.lease is not None and not self.is_closed:
            request = self._build_request(self._context.leases.start_renewal(self.lease))
            self.lease.send_renewal(self._context.outbox, request, now)
            # This saves a round trip to a new leader. A caller's stream may not be accepted, and would not be found.
            if self.lease.hinted_id is not None and self._wallet_id is not None and not self.is_caller:
                self._start_deletion_check(self._wallet_id, self.lease.hinted_id)

    def request_backlog_part(self, now: float) -> None:
        self._is_replay_granted = True
        self.subscribe(now)

    # The sink's controls.

    def pause(self) -> None:
        self._set_paused(True)

    def resume(self) -> None:
        self._set_paused(False)

    def _set_paused(self, is_paused: bool) -> None:
        if is_paused != self._is_paused:
            self._is_paused = is_paused
            self._output.set_enabled(self.is_started and not is_paused)
            self.subscribe(self._context.clock.monotonic())

    def report_silence(self) -> None:
        if self._answered_challenge is not None:
            self._challenge = self._answered_challenge = None
            self.subscribe(self._context.clock.monotonic())

    def close(
        self, *, is_by_client: bool = False, has_missed_receipt: bool = False, has_successor: bool = False
    ) -> None:
        cancels = is_by_client and self.cancels_on_close
        if has_missed_receipt:
            self.refund_missed_answer()
        self._detach(cancels=cancels, has_missed_receipt=has_missed_receipt, has_successor=has_successor)

    def refund_missed_answer(self) -> bool:
        if not self._may_miss_answer or self._wallet_id is None:
            return False
        self._may_miss_answer = False
        # The caller may have chosen that moment, so the budget applies.
        self._context.lost_answers.add_receipt(self._receipt, self._wallet_id, has_router_failure=False)
        return True

    def _detach(self, *, cancels: bool, has_missed_receipt: bool, has_successor: bool) -> None:
        if not self.is_closed and self.lease is not None:
            message = Unsubscribe(
                self._receipt, self.reader_id, cancels, has_missed_receipt, self.sink.first_reader_id, has_successor
            )
            if cancels:
                self._context.pending_closes[self.reader_id] = self.lease, message
            self.lease.send_renewal(self._context.outbox, message, self._context.clock.monotonic())
            self._leave_local_source(self.lease)
        self._unregister()
        self._output.release()

    def _abandon_lease(self, lease: SourceLease) -> None:
        """Let a remote subscription expire, so that its leader attributes the loss to this router."""
        self._context.leases.remove_lease(lease)
        self._leave_local_source(lease)
        self.lease = None

    def _leave_local_source(self, lease: SourceLease) -> None:
        """A search also asks this process, whose subscription never expires, even if its answer was not used."""
        if not lease.is_local:
            self._context.outbox.send(self._context.outbox.local_id, Unsubscribe(self._receipt, self.reader_id))

    # The source's messages.

    def _request_missing_tokens(self) -> None:
        self.subscribe(self._context.clock.monotonic())

    def receive_update(self, source_id: ProcessId, update: ReaderUpdate, now: float) -> None:
        lease = self.lease
        if lease is None or lease.source_id not in (source_id, None):
            return
        self._context.leases.confirm_lease(lease, source_id, update.granted_id, now, is_leader=update.end is None)
        is_withdrawn = update.end is not None and update.end.is_withdrawn
        if self.check_deletion and update.info and update.info.receipt == self._receipt and not is_withdrawn:
            self._held_update = update
            self._start_deletion_check(update.info.wallet_id, None if update.end else source_id)
            # Only a busy leader's check does not need its quorum. Without one, a proof would charge a refused request.
            is_busy = self._context.outbox.leader_hints.is_busy(source_id, now)
            if is_busy and self._held_update is update and update.challenge is not None:
                self._verify_during_check(update, update.info.wallet_id)
        elif self._held_update and update.is_confirmed:
            self._finish_deletion_check(None)
        else:
            self._has_missed_tokens |= self._held_update is not None  # An empty update comes with the first tokens.
            self._apply_update(update, now)

    def _verify_during_check(self, update: ReaderUpdate, owner_wallet_id: str) -> None:
        """The first bytes of the status line prove a returning client's presence, and say nothing about the stream."""
        is_returning = self._next_offset > 0 and self.sink.is_resumable and not (self.is_caller or self.is_closed)
        if is_returning and (self._owner_wallet_id or self.acquire_share(owner_wallet_id)):
            self._receive_challenge(update)

    def _start_deletion_check(self, wallet_id: str, leader_id: ProcessId | None) -> None:
        if self.check_deletion and not self._is_checking_deletion:
            self._is_checking_deletion = True
            self.check_deletion(self._receipt, wallet_id, leader_id, self._finish_deletion_check)

    def _finish_deletion_check(self, error: RequestError | None) -> None:
        if self.check_deletion is None:  # The leader's confirmation was earlier.
            return
        update, self._held_update, self.check_deletion = self._held_update, None, None
        if error:
            self.fail(error)
        elif update and not self.is_closed:
            self._apply_update(update, self._context.clock.monotonic())
            if self._has_missed_tokens:
                self._request_missing_tokens()
                self._context.outbox.request_proposal()

    def _apply_update(self, update: ReaderUpdate, now: float) -> None:
        if not self.is_started:
            if update.info is None and update.requires_proof:
                self._receive_challenge(update)
            if update.info is None or update.info.receipt != self._receipt:
                return
            if update.end and update.end.is_withdrawn:
                self.fail(RequestError("unavailable", "the stream of an earlier attempt is being withdrawn"))
                return
            if not self._owner_wallet_id and not self.acquire_share(update.info.wallet_id):
                return
            self.is_started = True
            del self._context.start_deadlines[self]
            self._output.set_enabled(not self._is_paused)
            self.sink.start(update.info, self._output)
        previous_offset = self._next_offset
        if update.backlog:
            self._replay_backlog(update.backlog)
        if self.is_closed:
            return
        self._receive_challenge(update)
        # A buffered reader is beyond the end if END discarded the tokens.
        if update.end and self._next_offset >= update.end.token_count:
            self._unregister()
            self.sink.end(update.end)
            self._output.release()
        elif self._is_wrongly_behind(update):
            self.subscribe(now)
        # An update that only repeats tokens belongs to a second chain of requests, which ends here.
        elif update.backlog and self._next_offset == previous_offset:
            return
        elif not self._is_paused and self not in self._context.replay_queue:
            self._request_remainder(update, now)

    def _receive_challenge(self, update: ReaderUpdate) -> None:
        """A buffered response has few bytes for probes, so its client is verified only if the leader requires it."""
        if update.challenge is None or update.end:
            return
        if update.challenge == self._challenge:
            if update.challenge == self._answered_challenge and self.lease and self.lease.is_local:
                self.subscribe(self._context.clock.monotonic())  # `verify_response` has overtaken a queued request.
            return
        self._challenge = update.challenge
        if self.is_non_streaming and not update.requires_proof:
            self._answer_challenge(update.challenge)
        else:
            # A client that has half-closed after its request still reads the response.
            self._may_miss_answer |= self.is_non_streaming and self.is_keyless_caller and self.sink.is_connected()
            self.sink.verify_client(partial(self._answer_challenge, update.challenge))

    def verify_response(self, challenge: float) -> bool:
        """Return whether the client has acknowledged the response, which began after `challenge`, or answer later."""
        self._challenge = challenge
        if is_verified := self.sink.verify_response(partial(self._answer_challenge, challenge)):
            self._answered_challenge = challenge
        return is_verified

    def _answer_challenge(self, challenge: float) -> None:
        if challenge == self._challenge:
            self._answered_challenge = challenge
            self.subscribe(self._context.clock.monotonic())
            if self._next_offset:  # The stream is stalled, so the request does not wait for the tick.
                self._context.outbox.request_proposal()

    def _is_wrongly_behind(self, update: ReaderUpdate) -> bool:
        """Live tokens overtook the request, by more than its answer holds, so the source has stopped sending them."""
        answered_offset = update.get_end_offset(self._requested_offset)
        return answered_offset < update.token_count <= self._next_offset and not self._is_paused

    def _replay_backlog(self, backlog: TextBatch) -> None:
        clock = self._context.clock
        started_at = clock.monotonic()
        self._context.outputs.write_tokens(backlog)
        if self._is_replay_granted:
            self._is_replay_granted = False
            self._context.replay_queue.budget.charge_work(clock.monotonic() - started_at, clock.monotonic())

    def _request_remainder(self, update: ReaderUpdate, now: float) -> None:
        backlog_token_count = update.token_count - self._next_offset
        if backlog_token_count > SHORT_BACKLOG_TOKENS:
            self._context.replay_queue.add_reader(self, self._owner_wallet_id, backlog_token_count)
        elif backlog_token_count > 0 or update.end:
            self.subscribe(now)

    def fail(self, error: RequestError, *, has_successor: bool = False, is_leader_lost: bool = False) -> None:
        """`is_leader_lost`: no member answers for the stream. Every other failure may be the client's doing."""
        if self.is_closed:
            return
        if self.lease is not None and self.is_keyless_caller and not self.sink.has_sent_receipt:
            self._cancel_unknown_stream(is_leader_lost=is_leader_lost)
        else:
            if self.lease is not None and self.lease.source_id is None:
                self._abandon_lease(self.lease)
            self.close(has_successor=has_successor)
        self.sink.fail(error)

    def _cancel_unknown_stream(self, *, is_leader_lost: bool) -> None:
        """The caller can neither resume nor report this stream, and a later leader assumes that it has the receipt."""
        if self._answered_challenge is not None and self._wallet_id is not None:
            self._context.lost_answers.add_receipt(self._receipt, self._wallet_id, has_router_failure=is_leader_lost)
        self._detach(cancels=True, has_missed_receipt=True, has_successor=False)

    def send_comment(self, text: str) -> None:
        self._output.send_comment(text)

    def redirect_client(self, message: str) -> None:
        """Fail. The stream is not billed, and keeps its slot until the client returns. A remote lease lapses."""
        if self.lease is not None and not self.lease.is_local:
            self.report_silence()
            self._abandon_lease(self.lease)
        if self._receipt:
            self.fail(self._context.build_unavailable_error(self._receipt, message), has_successor=True)
        else:
            self.fail(RequestError("unavailable", message))

    def search_source(self, now: float) -> None:
        assert self.lease is not None
        self._context.leases.start_search(self.lease, self, now)
        self.subscribe(now)

    # Timers.

    def renew_lease(self, now: float) -> None:
        assert self.lease is not None
        outbox, segment_id = self._context.outbox, self.lease.segment_id
        timeout_seconds = outbox.compute_search_timeout(outbox.get_member_timeout_factor(segment_id), segment_id)
        if self.lease.get_search_seconds(now) > timeout_seconds or (self._is_cut_off() and self.is_started):
            self._send_to_other_router()
        elif not self._context.leases.skip_renewal(self.lease, now):
            self.subscribe(now)

    def handle_leaderless_member(self) -> None:
        """A new reader may need only one member, so it leaves a partition only when that member cannot answer."""
        if self.lease is not None and self._is_cut_off():
            self._send_to_other_router()

    def _is_cut_off(self) -> bool:
        """A client that cannot resume waits for the partition to heal.

        While messages are late, lost probes suggest congestion, to which each reconnection would add.
        """
        assert self.lease is not None
        if self._context.outbox.get_member_timeout_factor(self.lease.segment_id) > _CONGESTED_TIMEOUT_FACTOR:
            return False
        is_cut_off = self.lease.source_id is None and self._context.reachability.is_cut_off(self._receipt)
        return is_cut_off and self.sink.is_resumable

    def _send_to_other_router(self) -> None:
        message = "this router cannot reach the stream's quorum; resume on another"
        self.fail(self._context.build_unavailable_error(self._receipt, message), is_leader_lost=True)

    def _build_request(self, renewal_id: int = 0) -> Subscribe:
        is_paused = self._is_paused or self in self._context.replay_queue
        self._requested_offset = self._next_offset
        return Subscribe(
            self._receipt,
            self.reader_id,
            self._wallet_id,
            self._next_offset,
            not self.is_started,
            is_paused,
            self._is_replay_granted,
            self.is_non_streaming,
            renewal_id,
            self.lease is not None and self.lease.source_id is None,
            self._answered_challenge,
            self.sink.is_call_attempt,
            self.sink.first_reader_id,
        )

    def _unregister(self) -> None:
        if self._receipt and not self.is_closed:
            self._context.closed_receipts.add(self._receipt)
            self._context.reader_counts[self._receipt] -= 1
            if self._context.reader_counts[self._receipt] == 0:
                del self._context.reader_counts[self._receipt]
        if self._owner_wallet_id and not self.is_closed:
            self._context.shares.count_reader(self._owner_wallet_id, -1)
        self.is_closed = True
        self._context.start_deadlines.pop(self, None)
        self._context.readers.pop(self.reader_id, None)
        self._context.replay_queue.remove_reader(self)
        if self.lease is not None:
            self._context.leases.remove_lease(self.lease)
