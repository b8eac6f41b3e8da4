"""The source's side of reading: answers to `Subscribe`, and the readers attached to a stream that is led here."""

from dataclasses import dataclass
from math import inf, nextafter
from typing import TYPE_CHECKING

from nobleflow.cluster.lease_grants import Grant
from nobleflow.dataplane.token_store import TokenStore
from nobleflow.protocol.errors import RequestError
from nobleflow.protocol.identifiers import ProcessId
from nobleflow.protocol.streams import StreamEnd, StreamInfo
from nobleflow.protocol.timeouts import READER_LEASE_SECONDS
from nobleflow.protocol.vocabulary import Vocabulary
from nobleflow.streams.billing.caller import Caller
from nobleflow.streams.billing.caller_states import ReaderPresence
from nobleflow.streams.leader.context import LeaderContext
from nobleflow.streams.messages import (
    MAX_READERS_PER_RECEIPT,
    READER_LIMIT_MESSAGE,
    SHORT_BACKLOG_TOKENS,
    ReaderUpdate,
    Refusal,
    ReleaseReader,
    Subscribe,
)
from nobleflow.streams.state import StreamState
from nobleflow.streams.token_log import TokenView

if TYPE_CHECKING:
    from nobleflow.streams.readers.reader import Reader

_BACKLOG_TOKENS = 512


def build_update(
    request: Subscribe,
    info: StreamInfo,
    store: TokenStore,
    tokens: TokenView,
    vocabulary: Vocabulary,
    end: StreamEnd | None,
) -> ReaderUpdate | Refusal:
    # A deposed leader may lack tokens that the client has, so an open stream refuses only an impossible offset.
    offset_limit = info.max_tokens
    # The copy that ended a stream as `journal_lost` may lack them too.
    if end and end.reason != "journal_lost" and not request.is_non_streaming:
        offset_limit = end.token_count
    if request.next_offset > offset_limit:
        message = f"after={request.next_offset - 1} must be less than the stream's {offset_limit} tokens"
        return Refusal(request.reader_id, "invalid", message)
    token_count = len(tokens.token_ids)
    max_backlog_tokens = inf if request.is_replay_granted else SHORT_BACKLOG_TOKENS
    has_backlog = 0 < token_count - request.next_offset <= max_backlog_tokens and not request.is_paused
    offsets = range(request.next_offset, min(request.next_offset + _BACKLOG_TOKENS, token_count))
    backlog = tokens.read_text(store, vocabulary, request.reader_id, offsets) if has_backlog else None
    return ReaderUpdate(request.reader_id, info if request.needs_info else None, backlog, token_count, end)


@dataclass(slots=True)
class _Subscription:
    process_id: ProcessId
    renewed_at: float
    is_live: bool
    grant: Grant | None
    token_count: int
    """The stream's, at the last individual renewal."""
    challenge: float
    """The time of its creation or of the last demand for a proof, which no delayed request can contain."""
    is_call_attempt: bool
    is_non_streaming: bool
    is_verified: bool = False

    def replace_challenge(self, challenge: float) -> None:
        self.challenge, self.is_verified = challenge, False

    def verify_response(self, reader: "Reader") -> None:
        self.is_verified = reader.verify_response(self.challenge)

    def get_open_challenge(self) -> float | None:
        return None if self.is_verified else self.challenge

    def get_renewal_time(self) -> float:
        return self.grant.renewed_at if self.grant else self.renewed_at

    def is_expired(self, read_at: float) -> bool:
        return self.get_renewal_time() + READER_LEASE_SECONDS < read_at

    def revoke_grant(self) -> None:
        if self.grant:
            self.grant.revoke()


class Subscriptions:
    __slots__ = (
        "_caller",
        "_context",
        "_deferred_reader_id",
        "_is_answer_complete",
        "_live_readers",
        "_outbox",
        "_state",
        "_subscriptions",
        "_verifies_buffered_readers",
        "has_leases",
        "lost_at",
        "vocabulary",
    )

    def __init__(self, context: LeaderContext, state: StreamState, caller: Caller) -> None:
        self._context = context
        self._caller = caller
        self._outbox = context.outbox
        self._state = state
        self._subscriptions: dict[int, _Subscription] = {}
        self._live_readers: list[tuple[ProcessId, int]] = []
        """As the token store has them."""
        self.has_leases = self._is_answer_complete = False
        """Whether a reader is in another process."""
        self._verifies_buffered_readers = not caller.is_receipt_withheld or caller.has_closed
        self.lost_at = context.clock.monotonic() if state.info else None
        """When the last reader was last heard, unless it left by itself. Those of an inherited stream were cut off."""
        self.vocabulary: Vocabulary | None = None
        self._deferred_reader_id: int | None = None
        """The caller counts as verified, and gets no challenge, until `end_deferral`. It is the only reader so far."""

    def __contains__(self, reader_id: int) -> bool:
        return reader_id in self._subscriptions

    @property
    def is_empty(self) -> bool:
        return not self._subscriptions

    def get_presence(self) -> ReaderPresence:
        if self._deferred_reader_id is not None:
            return ReaderPresence.VERIFIED
        for entry in self._subscriptions.values():
            if entry.is_verified:
                return ReaderPresence.VERIFIED
        return ReaderPresence.UNVERIFIED if self._subscriptions else ReaderPresence.ABSENT

    @property
    def has_buffered_reader(self) -> bool:
        return any(entry.is_non_streaming for entry in self._subscriptions.values())

    @property
    def has_verified_streaming_reader(self) -> bool:
        return any(entry.is_verified and not entry.is_non_streaming for entry in self._subscriptions.values())

    @property
    def has_only_buffered_readers(self) -> bool:
        return not self.is_empty and all(entry.is_non_streaming for entry in self._subscriptions.values())

    def get_answered_challenge(self, reader_id: int) -> float | None:
        subscription = self._subscriptions.get(reader_id)
        return subscription.challenge if subscription and subscription.is_verified else None

    def has_expired_lease(self, now: float) -> bool:
        return any(entry.is_expired(now) for entry in self._subscriptions.values())

    @property
    def has_open_reader(self) -> bool:
        """A local reader may have closed while its `Unsubscribe` is still queued."""
        return self.has_leases or any(map(self._context.local_readers.__contains__, self._subscriptions))

    def has_closed_local_reader(self) -> bool:
        """Ask the kernel, whose events may be read after the tokens that arrived at the same time."""
        for reader_id, subscription in self._subscriptions.items():
            if subscription.process_id == self._outbox.local_id:
                reader = self._context.local_readers.get(reader_id)
                if reader is None or not reader.sink.is_connected():
                    return True
        return False

    def holds_all_tokens(self, request: Subscribe) -> bool:
        """Return whether the sender of `request`, which has been answered, is verified and has no backlog."""
        subscription = self._subscriptions.get(request.reader_id)
        if subscription is None or not subscription.is_verified:
            return False
        if subscription.process_id != self._outbox.local_id:
            return request.next_offset == self._state.token_count
        # A local reader may have closed while its `Unsubscribe` is still queued.
        return subscription.is_live and request.reader_id in self._context.local_readers

    def announce_complete_answer(self, now: float) -> None:
        """A buffered response has carried no data so far, so its client must now be verified."""
        if not self._is_answer_complete:
            self._is_answer_complete = self._verifies_buffered_readers = True
            self._challenge_buffered_readers(now)

    def handle_receipt_change(self, now: float) -> None:
        """While the receipt is withheld, a streaming reader gets no tokens either."""
        self._update_readers()
        self.update_proof_requirement(now)

    def update_proof_requirement(self, now: float) -> None:
        """A buffered reader needs no proof from its client only while it can cause no charge and revoke no close."""
        caller, was_verifying = self._caller, self._verifies_buffered_readers
        self._verifies_buffered_readers = (
            not caller.is_receipt_withheld or caller.has_closed or self._is_answer_complete
        )
        if self._verifies_buffered_readers and not was_verifying:
            self._challenge_buffered_readers(now)

    def _challenge_buffered_readers(self, now: float) -> None:
        for reader_id, subscription in self._subscriptions.items():
            if subscription.is_non_streaming:
                subscription.replace_challenge(nextafter(max(now, subscription.challenge), inf))
                self._send_update(reader_id, subscription)

    def _requires_proof(self, *, is_non_streaming: bool) -> bool:
        is_required = self._verifies_buffered_readers if is_non_streaming else self._caller.is_receipt_withheld
        return is_required and self._state.info is not None

    def replace_challenges(self, now: float) -> None:
        for subscription in self._subscriptions.values():
            subscription.replace_challenge(nextafter(now, inf))

    def set_vocabulary(self, vocabulary: Vocabulary) -> None:
        self.vocabulary = vocabulary
        if self._subscriptions:
            self._update_readers()

    def end_deferral(self) -> bool:
        """Return whether the caller has acknowledged its receipt. Otherwise its verification begins."""
        reader_id, self._deferred_reader_id = self._deferred_reader_id, None
        assert reader_id is not None
        subscription, reader = self._subscriptions[reader_id], self._context.local_readers.get(reader_id)
        if reader and reader.is_started:
            subscription.verify_response(reader)
        elif self._state.info:  # The update with the receipt is still queued.
            self._send_update(reader_id, subscription)
        return subscription.is_verified

    def add_caller(self, request: Subscribe, now: float, *, defers_proof: bool) -> None:
        """Attach the local reader of a new stream, which has nothing to tell it yet."""
        self._deferred_reader_id = request.reader_id if defers_proof else None
        self._subscriptions[request.reader_id] = _Subscription(
            self._outbox.local_id,
            inf,
            not request.is_paused,
            None,
            0,
            now,
            request.is_call_attempt,
            request.is_non_streaming,
        )
        self._update_readers()

    def answer_request(self, process_id: ProcessId, request: Subscribe, now: float, *, is_withheld: bool) -> bool:
        """Attach the reader or renew its lease. Return False if it was refused or sent to another source."""
        state, is_non_streaming = self._state, self._state.is_non_streaming or request.is_non_streaming
        update: ReaderUpdate | Refusal | ReleaseReader
        if state.info is None or is_withheld:
            update = ReaderUpdate(request.reader_id, None, None, 0, None)
        elif self.vocabulary is None:
            update = ReleaseReader(request.reader_id)
        else:
            tokens = state.token_log.get_view()
            update = build_update(request, state.info, self._context.token_store, tokens, self.vocabulary, state.end)
        if not isinstance(update, ReaderUpdate):
            self._outbox.send(process_id, update)
            return False
        sent_count = update.get_end_offset(request.next_offset)
        is_live = not request.is_paused and sent_count >= state.token_count
        # The reader of a buffered answer must state its offset until the end, and a withheld one must ask again.
        if is_live and state.info and not (state.end or is_non_streaming or is_withheld):
            update.granted_id = request.renewal_id
        self._renew_lease(process_id, request, update, now, is_live=is_live)
        return True

    def _renew_lease(
        self, process_id: ProcessId, request: Subscribe, update: ReaderUpdate, now: float, *, is_live: bool
    ) -> None:
        """Send `update`. Only a live reader, one without a backlog or a full buffer, is sent tokens as they commit."""
        reader_id, grants = update.reader_id, self._context.reader_grants
        previous = self._subscriptions.get(reader_id)
        challenge = previous.challenge if previous else now
        is_verified = request.answered_challenge == challenge
        update.challenge = None if is_verified else challenge
        update.requires_proof = self._requires_proof(is_non_streaming=request.is_non_streaming)
        self._outbox.send(process_id, update)
        if previous:
            previous.revoke_grant()
        elif len(self._subscriptions) >= MAX_READERS_PER_RECEIPT:
            self._outbox.send(process_id, Refusal(reader_id, "concurrency_limit", READER_LIMIT_MESSAGE))
            return
        is_local = process_id == self._outbox.local_id
        grant = grants.grant_renewal(process_id, update.granted_id, now) if update.granted_id and not is_local else None
        renewed_at = inf if is_local else now
        self._subscriptions[reader_id] = _Subscription(
            process_id,
            renewed_at,
            is_live,
            grant,
            update.token_count,
            challenge,
            request.is_call_attempt,
            request.is_non_streaming,
            is_verified,
        )
        if previous is None or previous.is_live != is_live:
            self._update_readers()

    def remove_reader(self, reader_id: int, lost_at: float | None = None) -> None:
        if subscription := self._subscriptions.pop(reader_id, None):
            self.lost_at = lost_at
            subscription.revoke_grant()
            self._update_readers()

    def refuse_buffered_readers(self, error: RequestError) -> None:
        self._refuse_readers([key for key, entry in self._subscriptions.items() if entry.is_non_streaming], error)

    def refuse_call_attempts(self, error: RequestError) -> None:
        self._refuse_readers([key for key, entry in self._subscriptions.items() if entry.is_call_attempt], error)

    def _refuse_readers(self, reader_ids: list[int], error: RequestError) -> None:
        """A reader of this process renews no lease, so only the refusal tells it of its removal."""
        for reader_id in reader_ids:
            self._outbox.send(self._subscriptions[reader_id].process_id, Refusal(reader_id, error.code, error.message))
            self.remove_reader(reader_id)

    def check_timeouts(self, read_at: float) -> None:
        """Remove the expired readers. The others must state their offset, because no later run may reveal a loss."""
        for reader_id, subscription in list(self._subscriptions.items()) if self.has_leases else ():
            if subscription.is_expired(read_at):
                self.remove_reader(reader_id, subscription.get_renewal_time())
            elif subscription.token_count != self._state.token_count:
                subscription.revoke_grant()

    def publish_update(self) -> None:
        for reader_id, subscription in self._subscriptions.items():
            self._send_update(reader_id, subscription)

    def _send_update(self, reader_id: int, subscription: _Subscription) -> None:
        state = self._state
        subscription.revoke_grant()
        if not self._caller.is_receipt_withheld or subscription.is_non_streaming or state.end:
            update = ReaderUpdate(reader_id, state.info, None, state.token_count, state.end)
        else:
            update = ReaderUpdate(reader_id, None, None, 0, None)
        update.challenge = None if reader_id == self._deferred_reader_id else subscription.get_open_challenge()
        update.requires_proof = self._requires_proof(is_non_streaming=subscription.is_non_streaming)
        self._outbox.send(subscription.process_id, update)

    def announce_first_tokens(self, proposed_at: float) -> None:
        """Tokens that end a stall must not wait in the frame pacer, and an update makes their frame due."""
        for process_id, reader_id in self._live_readers:
            is_confirmed = proposed_at > self._subscriptions[reader_id].challenge
            self._outbox.send(process_id, ReaderUpdate(reader_id, None, None, 0, None, is_confirmed=is_confirmed))

    def release_readers(self) -> None:
        for reader_id, subscription in self._subscriptions.items():
            subscription.revoke_grant()
            if subscription.process_id != self._outbox.local_id or reader_id in self._context.local_readers:
                self._outbox.send(subscription.process_id, ReleaseReader(reader_id))
        self._subscriptions.clear()
        if self._state.token_log.row.handle:
            self._context.token_store.unsubscribe_readers(self._state.token_log.row)

    def _list_live_readers(self) -> list[tuple[ProcessId, int]]:
        return [
            (entry.process_id, reader_id)
            for reader_id, entry in self._subscriptions.items()
            if entry.is_live and (entry.is_non_streaming or not self._caller.is_receipt_withheld)
        ]

    def _update_readers(self) -> None:
        self.has_leases = any(entry.renewed_at < inf for entry in self._subscriptions.values())
        live_readers, log = self._list_live_readers(), self._state.token_log
        if live_readers != self._live_readers and self.vocabulary:
            self._live_readers = live_readers
            self._context.token_store.subscribe_readers(log.row, self.vocabulary, len(log.stored_texts), live_readers)
