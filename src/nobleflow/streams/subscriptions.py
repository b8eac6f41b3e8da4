"""The source's side of reading: answers to `Subscribe`, and the readers attached to a stream that is led here."""

from collections.abc import Container
from dataclasses import dataclass
from math import inf

from nobleflow.cluster.lease_grants import Grant, GrantTable
from nobleflow.cluster.outbox import Outbox
from nobleflow.dataplane.token_store import TokenStore
from nobleflow.protocol.identifiers import ProcessId
from nobleflow.protocol.streams import StreamEnd, StreamInfo
from nobleflow.protocol.vocabulary import Vocabulary
from nobleflow.streams.messages import (
    MAX_READERS_PER_RECEIPT,
    READER_LIMIT_MESSAGE,
    SHORT_BACKLOG_TOKENS,
    ReaderUpdate,
    Refusal,
    ReleaseReader,
    Subscribe,
)
from nobleflow.streams.token_log import TokenView

_BACKLOG_TOKENS = 512
_READER_LEASE_SECONDS = 1.5


def build_update(
    request: Subscribe,
    info: StreamInfo,
    store: TokenStore,
    tokens: TokenView,
    vocabulary: Vocabulary,
    end: StreamEnd | None,
) -> ReaderUpdate | Refusal:
    # A deposed leader may lack tokens that the client has, so an open stream refuses only an impossible offset.
    offset_limit = end.token_count if end and not request.is_buffered else info.max_tokens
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

    def is_expired(self, read_at: float) -> bool:
        return (self.grant.renewed_at if self.grant else self.renewed_at) + _READER_LEASE_SECONDS < read_at

    def revoke_grant(self) -> None:
        if self.grant:
            self.grant.revoke()


class Subscriptions:
    __slots__ = ("_grants", "_local_readers", "_outbox", "_subscriptions")

    def __init__(self, outbox: Outbox, grants: GrantTable, local_readers: Container[int]) -> None:
        self._grants = grants
        self._outbox = outbox
        self._local_readers = local_readers
        self._subscriptions: dict[int, _Subscription] = {}

    @property
    def is_empty(self) -> bool:
        return not self._subscriptions

    def has_expired_lease(self, now: float) -> bool:
        return any(entry.is_expired(now) for entry in self._subscriptions.values())

    @property
    def has_open_reader(self) -> bool:
        """A local reader may have closed while its `Unsubscribe` is still queued."""
        return any(
            entry.process_id != self._outbox.local_id or reader_id in self._local_readers
            for reader_id, entry in self._subscriptions.items()
        )

    @property
    def has_live_local_reader(self) -> bool:
        return any(entry.is_live and id_ in self._local_readers for id_, entry in self._subscriptions.items())

    def renew(self, process_id: ProcessId, update: ReaderUpdate, now: float, *, is_live: bool) -> None:
        """Send `update`. Only a live reader, one without a backlog or a full buffer, is sent tokens as they commit."""
        reader_id = update.reader_id
        self._outbox.send(process_id, update)
        if previous := self._subscriptions.get(reader_id):
            previous.revoke_grant()
        elif len(self._subscriptions) >= MAX_READERS_PER_RECEIPT:
            self._outbox.send(process_id, Refusal(reader_id, "concurrency_limit", READER_LIMIT_MESSAGE))
            return
        is_local, grant = process_id == self._outbox.local_id, None
        if update.granted_id and not is_local:
            grant = self._grants.grant_renewal(process_id, update.granted_id, now)
        renewed_at = inf if is_local else now
        self._subscriptions[reader_id] = _Subscription(process_id, renewed_at, is_live, grant, update.token_count)

    def remove(self, reader_id: int) -> None:
        if subscription := self._subscriptions.pop(reader_id, None):
            subscription.revoke_grant()

    def check_timeouts(self, token_count: int, read_at: float) -> None:
        """Remove the expired readers. The others must state their offset, because no later run may reveal a loss."""
        for reader_id, subscription in list(self._subscriptions.items()):
            if subscription.is_expired(read_at):
                self.remove(reader_id)
            elif subscription.token_count != token_count:
                subscription.revoke_grant()

    def list_live_readers(self) -> list[tuple[ProcessId, int]]:
        return [(entry.process_id, reader_id) for reader_id, entry in self._subscriptions.items() if entry.is_live]

    def publish_update(self, info: StreamInfo | None, token_count: int, end: StreamEnd | None) -> None:
        for reader_id, subscription in self._subscriptions.items():
            subscription.revoke_grant()
            self._outbox.send(subscription.process_id, ReaderUpdate(reader_id, info, None, token_count, end))

    def release_readers(self) -> None:
        for reader_id, subscription in self._subscriptions.items():
            subscription.revoke_grant()
            self._outbox.send(subscription.process_id, ReleaseReader(reader_id))
        self._subscriptions.clear()
