"""A stream's committed tokens: in the data plane's store until the stream settles, and then in its archive item."""

from collections.abc import Sequence
from dataclasses import dataclass

from nobleflow.dataplane.batches import TextBatch, build_text_batch
from nobleflow.dataplane.kernels import Words
from nobleflow.dataplane.token_store import TokenStore
from nobleflow.protocol.vocabulary import Vocabulary
from nobleflow.streams.old_formats import convert_stored_tokens


@dataclass(slots=True)
class TokenView:
    vocabulary_digest: bytes
    token_ids: Words
    stored_texts: Sequence[str]
    """The texts of the first tokens, if journal format 1 stored them. No vocabulary can reproduce these."""

    def read_text(self, store: TokenStore, vocabulary: Vocabulary, reader_id: int, offsets: range) -> TextBatch:
        """Return the tokens at `offsets`, or only those among them that have stored texts."""
        if texts := self.stored_texts[offsets.start : offsets.stop]:
            return build_text_batch(
                reader_id, offsets.start, self.token_ids[offsets.start :][: len(texts)].tolist(), texts
            )
        return store.read_text(self.token_ids, vocabulary, len(self.stored_texts), reader_id, offsets)


class TokenLog:
    __slots__ = ("_store", "row", "stored_texts", "text_lines", "vocabulary_digest")

    def __init__(self, store: TokenStore, vocabulary_digest: bytes) -> None:
        self._store = store
        self.stored_texts: Sequence[str] = ()
        self.row = store.create_log()
        self.vocabulary_digest = vocabulary_digest
        self.text_lines = b""

    def get_view(self) -> TokenView:
        """It is valid until the next commit."""
        return TokenView(self.vocabulary_digest, self._store.get_token_ids(self.row), self.stored_texts)

    def append_stored_tokens(self, text_lines: bytes, encoded_ids: bytes = b"") -> None:
        token_ids, texts = convert_stored_tokens(text_lines, encoded_ids)
        self.stored_texts, self.text_lines = (*self.stored_texts, *texts), self.text_lines + text_lines
        offset = self.row.token_count
        self._store.reserve_capacity(self.row, offset + len(token_ids))
        self.row.token_count += len(token_ids)
        self._store.get_token_ids(self.row)[offset:] = token_ids

    def encode_token_ids(self) -> bytes:
        """Return the tokens that follow `text_lines`."""
        return self._store.get_token_ids(self.row)[len(self.stored_texts) :].tobytes()

    def clear(self) -> None:
        self.row.token_count, self.stored_texts, self.text_lines = 0, (), b""

    def release(self) -> None:
        self.row = self._store.release_log(self.row)
