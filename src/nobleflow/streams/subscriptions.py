"""The source's side of reading: answers to `Subscribe`, and the readers attached to a stream that is led here."""

from collections.abc import Container
from dataclasses import dataclass
from math import inf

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
    expires_at: float
    is_live: bool


class Subscriptions:
    __slots__ = ("_local_readers", "_outbox", "_subscriptions")

    def __init__(self, outbox: Outbox, local_readers: Container[int]) -> None:
        self._outbox = outbox
        self._local_readers = local_readers
        self._subscriptions: dict[int, _Subscription] = {}

    @property
    def is_empty(self) -> bool:
        return not self._subscriptions

    @property
    def has_leases(self) -> bool:
        return any(entry.expires_at != inf for entry in self._subscriptions.values())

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

    def renew(self, process_id: ProcessId, reader_id: int, now: float, *, is_live: bool) -> None:
        """Only a live reader, one without a backlog or a full buffer, is sent tokens as they commit."""
        if len(self._subscriptions) >= MAX_READERS_PER_RECEIPT and reader_id not in self._subscriptions:
            self._outbox.send(process_id, Refusal(reader_id, "concurrency_limit", READER_LIMIT_MESSAGE))
            return
        expires_at = inf if process_id == self._outbox.local_id else now + _READER_LEASE_SECONDS
        self._subscriptions[reader_id] = _Subscription(process_id, expires_at, is_live)

    def remove(self, reader_id: int) -> None:
        self._subscriptions.pop(reader_id, None)

    def remove_expired(self, read_at: float) -> None:
        for reader_id in [id_ for id_, entry in self._subscriptions.items() if entry.expires_at < read_at]:
            del self._subscriptions[reader_id]

    def list_live_readers(self) -> list[tuple[ProcessId, int]]:
        return [(entry.process_id, reader_id) for reader_id, entry in self._subscriptions.items() if entry.is_live]

    def publish_update(self, info: StreamInfo | None, token_count: int, end: StreamEnd | None) -> None:
        for reader_id, subscription in self._subscriptions.items():
            self._outbox.send(subscription.process_id, ReaderUpdate(reader_id, info, None, token_count, end))

    def release_readers(self) -> None:
        for reader_id, subscription in self._subscriptions.items():
            self._outbox.send(subscription.process_id, ReleaseReader(reader_id))
        self._subscriptions.clear()
