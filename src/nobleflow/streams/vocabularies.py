"""The vocabularies that this process holds. A stream names its own by digest, so the `models` setting may change."""

from collections.abc import Mapping
from math import inf
from typing import Protocol

from nobleflow.cluster.outbox import Outbox, RelayMessage
from nobleflow.protocol.clock import Clock
from nobleflow.protocol.identifiers import ProcessId
from nobleflow.protocol.vocabulary import Vocabulary, pack_vocabulary

_REQUEST_INTERVAL_SECONDS = 0.5
_NO_TOKENS = pack_vocabulary([])


class RequestVocabulary(RelayMessage, tag="v_request"):
    digest: bytes


class SendVocabulary(RelayMessage, tag="v_send"):
    vocabulary: Vocabulary


VocabularyMessage = RequestVocabulary | SendVocabulary


class VocabularyStorage(Protocol):
    @property
    def by_model(self) -> Mapping[str, Vocabulary]:
        """The vocabularies of the configured models."""

    def read_vocabulary(self, digest: bytes) -> Vocabulary | None:
        """Return None unless an intact copy was saved."""

    def save_vocabulary(self, vocabulary: Vocabulary) -> None: ...


class VocabularyCatalog:
    def __init__(self, storage: VocabularyStorage, clock: Clock, outbox: Outbox) -> None:
        self._storage = storage
        self._by_digest = {vocabulary.digest: vocabulary for vocabulary in storage.by_model.values()}
        self._clock = clock
        self._outbox = outbox
        self._requested_at: dict[bytes, float] = {}

    def get_digest(self, model: str) -> bytes:
        return self._storage.by_model[model].digest

    def find_vocabulary(self, receipt: str, model: str, digest: bytes) -> Vocabulary | None:
        """Return the stream's vocabulary, or None after asking the stream's other members for it."""
        if not digest:
            return self._storage.by_model.get(model, _NO_TOKENS)
        vocabulary, now = self._load_vocabulary(digest), self._clock.monotonic()
        if vocabulary is None and now > self._requested_at.get(digest, -inf) + _REQUEST_INTERVAL_SECONDS:
            self._requested_at[digest] = now
            self._outbox.send_to_members(receipt, RequestVocabulary(digest))
        return vocabulary

    def receive_message(self, sender_id: ProcessId, message: VocabularyMessage) -> None:
        if isinstance(message, RequestVocabulary):
            if vocabulary := self._load_vocabulary(message.digest):
                self._outbox.send(sender_id, SendVocabulary(vocabulary))
        elif self._requested_at.pop(message.vocabulary.digest, None) is not None:
            self._by_digest[message.vocabulary.digest] = message.vocabulary
            self._storage.save_vocabulary(message.vocabulary)

    def _load_vocabulary(self, digest: bytes) -> Vocabulary | None:
        if digest not in self._by_digest and (vocabulary := self._storage.read_vocabulary(digest)):
            self._by_digest[digest] = vocabulary
        return self._by_digest.get(digest)
