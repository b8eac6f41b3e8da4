"""The vocabularies that this process holds. A stream names its own by digest, so the `models` setting may change."""

from collections.abc import Iterable, Mapping
from math import inf
from typing import Protocol

from nobleflow.cluster.outbox import Outbox, RelayMessage
from nobleflow.journal.interface import JournalPort
from nobleflow.protocol.clock import Clock
from nobleflow.protocol.identifiers import ProcessId, SegmentId, parse_receipt
from nobleflow.protocol.vocabulary import Vocabulary, pack_vocabulary

_REQUEST_INTERVAL_SECONDS = 0.5
_NO_TOKENS = pack_vocabulary([])


class AnnounceVocabularies(RelayMessage, tag="v_announce"):
    """The opener of a segment names those that its streams may use, so the followers have them before any token."""

    segment_id: SegmentId
    digests: list[bytes]


class RequestVocabulary(RelayMessage, tag="v_request"):
    digest: bytes


class SendVocabulary(RelayMessage, tag="v_send"):
    vocabulary: Vocabulary


VocabularyMessage = AnnounceVocabularies | RequestVocabulary | SendVocabulary


class VocabularyStorage(Protocol):
    @property
    def by_model(self) -> Mapping[str, Vocabulary]:
        """The vocabularies of the configured models."""

    @property
    def saved(self) -> Mapping[bytes, Vocabulary]:
        """The vocabularies that are on the disk, by digest."""

    def save_vocabulary(self, vocabulary: Vocabulary) -> None:
        """Start an attempt to add it to `saved`."""


class VocabularyCatalog:
    def __init__(self, storage: VocabularyStorage, clock: Clock, outbox: Outbox) -> None:
        self._storage = storage
        self._by_digest = {item.digest: item for item in (*storage.saved.values(), *storage.by_model.values())}
        self._clock = clock
        self._outbox = outbox
        self._attempt_times: dict[bytes, float] = {}
        self._waiting_segment_ids: dict[bytes, set[SegmentId]] = {}
        """For each vocabulary that is not on the disk, the segments here whose streams use it."""

    def get_model_vocabularies(self) -> Mapping[str, Vocabulary]:
        return self._storage.by_model

    def add_model_vocabularies(self) -> None:
        """Call it when the storage's `by_model` has changed. The previous ones stay, for their streams."""
        self._by_digest |= {item.digest: item for item in self._storage.by_model.values()}

    def count_missing_vocabularies(self) -> int:
        return len(self._waiting_segment_ids)

    def find_vocabulary(self, receipt: str, model: str, digest: bytes) -> Vocabulary | None:
        """Return the stream's vocabulary, or None while it is being fetched."""
        if not digest:
            return self._storage.by_model.get(model, _NO_TOKENS)
        if digest not in self._storage.saved:
            self.require_vocabularies(parse_receipt(receipt).segment_id, [digest])
        return self._by_digest.get(digest)

    def require_vocabularies(self, segment_id: SegmentId, digests: Iterable[bytes]) -> None:
        """Fetch and save them. The attempts go on for as long as this process holds the segment."""
        for digest in digests:
            if digest and digest not in self._storage.saved:
                self._waiting_segment_ids.setdefault(digest, set()).add(segment_id)
                self._acquire_vocabulary(digest)

    def announce_vocabularies(self, segment_id: SegmentId) -> None:
        message = AnnounceVocabularies(segment_id, [item.digest for item in self._storage.by_model.values()])
        for process_id in self._outbox.find_segment_members(segment_id):
            self._outbox.send(process_id, message)

    def check_timeouts(self, journal: JournalPort) -> None:
        for digest, segment_ids in list(self._waiting_segment_ids.items()):
            segment_ids -= {key for key in segment_ids if journal.get_phase(key) in ("unknown", "deleted")}
            if segment_ids and digest not in self._storage.saved:
                self._acquire_vocabulary(digest)
            else:
                del self._waiting_segment_ids[digest]

    def receive_message(self, sender_id: ProcessId, message: VocabularyMessage) -> None:
        if isinstance(message, AnnounceVocabularies):
            self.require_vocabularies(message.segment_id, message.digests)
        elif isinstance(message, RequestVocabulary):
            if vocabulary := self._by_digest.get(message.digest):
                self._outbox.send(sender_id, SendVocabulary(vocabulary))
        elif (digest := message.vocabulary.digest) in self._attempt_times and digest not in self._by_digest:
            self._by_digest[digest] = message.vocabulary
            self._storage.save_vocabulary(message.vocabulary)

    def _acquire_vocabulary(self, digest: bytes) -> None:
        now = self._clock.monotonic()
        if now < self._attempt_times.get(digest, -inf) + _REQUEST_INTERVAL_SECONDS:
            return
        self._attempt_times[digest] = now
        if vocabulary := self._by_digest.get(digest):
            self._storage.save_vocabulary(vocabulary)
            return
        member_lists = map(self._outbox.find_segment_members, sorted(self._waiting_segment_ids[digest]))
        for process_id in sorted({process_id for member_ids in member_lists for process_id in member_ids}):
            self._outbox.send(process_id, RequestVocabulary(digest))
