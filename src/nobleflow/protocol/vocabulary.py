"""A model's vocabulary: the bytes of every token id. Workers send only ids, and routers render the text from it."""

import hashlib
import json
from array import array
from collections.abc import Sequence
from functools import cached_property
from itertools import accumulate
from typing import Annotated

import msgspec
from msgspec import Meta, Struct

MAX_TOKEN_BYTES = 1024
MAX_VOCABULARY_BYTES = 7 << 20
"""A packed vocabulary travels between routers in one frame."""


class VocabularyFile(Struct, forbid_unknown_fields=True):
    """The JSON file that `nobleflow fingerprint` exports, and that a model's entry names."""

    model_fingerprint: str
    tokens: Annotated[list[Annotated[bytes, Meta(max_length=MAX_TOKEN_BYTES)]], Meta(min_length=1)]
    """By id, in base64. A token may begin or end inside a UTF-8 character."""
    control_token_ids: list[int] = []
    """The ids that render nothing."""


class Vocabulary(Struct, array_like=True, frozen=True, dict=True):
    """The packed form. This is a stored format."""

    data: bytes
    """All tokens, concatenated. A control token is empty."""
    boundaries: bytes
    """Little-endian uint32. Token `i` is `data[boundaries[i]:boundaries[i + 1]]`."""

    @property
    def token_count(self) -> int:
        return len(self.boundaries) // 4 - 1

    @cached_property
    def digest(self) -> bytes:
        return hashlib.sha256(msgspec.msgpack.encode(self)).digest()[:16]


def pack_vocabulary(tokens: Sequence[bytes]) -> Vocabulary:
    return Vocabulary(b"".join(tokens), array("I", accumulate(map(len, tokens), initial=0)).tobytes())


def parse_vocabulary_file(content: bytes, model_fingerprint: str) -> Vocabulary:
    """Raise ValueError unless `content` is the vocabulary of the model with `model_fingerprint`."""
    file = msgspec.json.decode(content.decode(json.detect_encoding(content)), type=VocabularyFile)
    if file.model_fingerprint != model_fingerprint:
        raise ValueError(f"it was exported for model_fingerprint={file.model_fingerprint!r}, not {model_fingerprint!r}")
    for token_id in file.control_token_ids:
        if not 0 <= token_id < len(file.tokens):
            raise ValueError(f"control {token_id=} must be less than the number of tokens, {len(file.tokens)}")
        file.tokens[token_id] = b""
    vocabulary = pack_vocabulary(file.tokens)
    if (size := len(vocabulary.data) + len(vocabulary.boundaries)) > MAX_VOCABULARY_BYTES:
        raise ValueError(f"its packed {size=} exceeds {MAX_VOCABULARY_BYTES} bytes")
    return vocabulary
