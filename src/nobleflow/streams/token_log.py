"""A stream's committed tokens, and their text."""

import codecs
from array import array
from collections.abc import Iterable

import msgspec

from nobleflow.protocol.streams import TokenRun
from nobleflow.protocol.vocabulary import Vocabulary

_MAX_PENDING_BYTES = 3
_Utf8Decoder = codecs.getincrementaldecoder("utf-8")
_decode_text_lines = msgspec.json.Decoder(TokenRun).decode_lines


class TokenLog:
    __slots__ = ("stored_texts", "text_lines", "token_ids", "vocabulary_digest")

    def __init__(self, vocabulary_digest: bytes) -> None:
        self.vocabulary_digest = vocabulary_digest
        self.token_ids = array("I")
        self.text_lines = b""
        """What journal format 1 stored of this stream: one JSON line `[offset, token_ids, texts]` per run."""
        self.stored_texts: list[str] = []
        """The texts in `text_lines`, which no vocabulary can reproduce."""

    def append_text_lines(self, lines: bytes) -> None:
        self.text_lines += lines
        for run in _decode_text_lines(lines):
            self.token_ids.extend(run.token_ids)
            self.stored_texts += run.texts

    def read_run(self, vocabulary: Vocabulary, offset: int, max_token_count: int) -> TokenRun:
        token_ids = self.token_ids[offset : offset + max_token_count].tolist()
        texts = self.stored_texts[offset : offset + max_token_count]
        texts += self.create_decoder(vocabulary, offset + len(texts)).decode_tokens(token_ids[len(texts) :])
        return TokenRun(offset, token_ids, texts)

    def create_decoder(self, vocabulary: Vocabulary, offset: int) -> "TokenDecoder":
        """Return the decoder as it is after the tokens before `offset`, which may end inside a character."""
        start, byte_count = offset, 0
        while start > len(self.stored_texts) and byte_count < _MAX_PENDING_BYTES:
            start -= 1
            byte_count += len(vocabulary.get_token_bytes(self.token_ids[start]))
        decoder = TokenDecoder(vocabulary)
        decoder.decode_tokens(self.token_ids[start:offset])
        return decoder


class TokenDecoder:
    """A character belongs to the token that completes it. Invalid bytes become U+FFFD."""

    def __init__(self, vocabulary: Vocabulary) -> None:
        self._vocabulary = vocabulary
        self._decoder = _Utf8Decoder("replace")

    def decode_tokens(self, token_ids: Iterable[int]) -> list[str]:
        return [self._decoder.decode(self._vocabulary.get_token_bytes(token_id)) for token_id in token_ids]
