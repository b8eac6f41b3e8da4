"""What the simulated generator writes: token ids from a hash, and a readable word for each id."""

import hashlib
import struct

import msgspec

from nobleflow.protocol.generation import GenerationRequest

VOCABULARY_SIZE = 128_000

_WORDS = (
    "the the the a a and and of of to in on under over near beyond while as when until where then so with without "
    "river tide harbor lantern meadow mountain valley forest island garden bridge window morning evening winter "
    "summer rain snow wind cloud star moon stone sail boat road village market letter story song traveler sailor "
    "turns rises drifts carries follows gathers crosses returns waits shines listens remembers opens finds keeps "
    "quiet bright distant silver golden gentle narrow ancient patient warm clear deep slowly softly again always "
    "café naïve jalapeño smörgåsbord façade Zürich São 東京 море θάλασσα"
)
_TEXTS = [f" {word}" for word in _WORDS.split()] + [",", ",", ",", ",", ";", " —"]
_TWO_TOKEN_CHARACTERS = (" 🌊", " 🌙", " ⛵", " 🦉", " 𝄞")
_TWO_TOKEN_CHARACTER_PERIOD = 61


def encode_prompt(request: GenerationRequest) -> bytes:
    return msgspec.msgpack.encode(request.prompt_token_ids or request.messages)


def count_prompt_tokens(request: GenerationRequest) -> int:
    """Count four characters as a token, and four tokens of template per message."""
    if request.prompt_token_ids:
        return len(request.prompt_token_ids)
    return sum(4 + len(message.content) // 4 for message in request.messages or ())


def get_default_answer_length(request: GenerationRequest) -> int:
    """Return 200 to 399. It depends on the prompt alone, so that all assignments of a stream agree."""
    return 200 + int.from_bytes(hashlib.blake2s(encode_prompt(request), digest_size=4).digest()) % 200


def generate_tokens(
    request: GenerationRequest, prefix_token_ids: list[int], nonce: int, token_count: int
) -> tuple[list[int], list[str]]:
    """Return the ids and texts of the `token_count` tokens that an assignment with `nonce` adds to the prefix."""
    context = encode_prompt(request) + msgspec.msgpack.encode((prefix_token_ids, nonce))
    digest = hashlib.shake_128(hashlib.sha256(context).digest()).digest(4 * token_count)
    token_ids = [value % VOCABULARY_SIZE for value in struct.unpack(f"<{token_count}I", digest)]
    texts = [_TEXTS[token_id % len(_TEXTS)] for token_id in token_ids]
    # The first half of a character waits a step for the second, which would distort a workload's latencies.
    if request.messages:
        for index in range(token_count - 1):
            if token_ids[index] % _TWO_TOKEN_CHARACTER_PERIOD == 0 and texts[index] not in _TWO_TOKEN_CHARACTERS:
                character = _TWO_TOKEN_CHARACTERS[token_ids[index + 1] % len(_TWO_TOKEN_CHARACTERS)]
                texts[index : index + 2] = "", character
    return token_ids, texts
