"""What the simulated generator writes: token ids from a hash."""

import hashlib
import struct
import zlib
from collections.abc import Sequence
from typing import Literal

import msgspec

from nobleflow.protocol.generation import GenerationRequest
from nobleflow.protocol.simulated_model import FIRST_CHARACTER_TOKEN_ID, TWO_TOKEN_CHARACTERS, WORD_TOKEN_COUNT

_TWO_TOKEN_CHARACTER_PERIOD = 61
_SEEDED_RESIDUE_COUNT = 128

SimulatedLie = Literal["garbage", "early_stop"]


def encode_prompt(request: GenerationRequest) -> bytes:
    return msgspec.msgpack.encode(request.prompt_token_ids or request.messages)


def count_prompt_tokens(request: GenerationRequest) -> int:
    """Count four characters as a token, and four tokens of template per message."""
    if request.prompt_token_ids:
        return len(request.prompt_token_ids)
    message_token_count = sum(4 + len(message.content) // 4 for message in request.messages or ())
    return message_token_count + request.count_tool_bytes() // 4


def tokenize_prompt(request: GenerationRequest) -> list[int]:
    """Return `count_prompt_tokens` ids that only the cache compares. An answer's text never gives its own ids."""
    token_ids = list(request.prompt_token_ids or ())
    for message in request.messages or ():
        text = message.content
        pieces = [text[start : start + 4] for start in range(0, len(text), 4)]
        if len(text) % 4 == 0:
            pieces.append("")
        token_ids += (zlib.crc32(piece.encode()) for piece in (*[message.role] * 3, *pieces))
    return token_ids


def get_default_answer_length(request: GenerationRequest) -> int:
    """Return 200 to 399. It depends on the prompt alone, so that all assignments of a stream agree."""
    return 200 + int.from_bytes(hashlib.blake2s(encode_prompt(request), digest_size=4).digest()) % 200


def apply_seed(request: GenerationRequest, offset: int, token_ids: Sequence[int]) -> list[int]:
    """Replace the low bits of the tokens from `offset` on with those that the prompt and the seed determine."""
    digest = hashlib.shake_128(encode_prompt(request) + b"%d" % (request.seed or 0)).digest(offset + len(token_ids))
    count = _SEEDED_RESIDUE_COUNT
    pairs = zip(token_ids, digest[offset:], strict=True)
    return [token_id % WORD_TOKEN_COUNT // count * count + value % count for token_id, value in pairs]


def generate_tokens(request: GenerationRequest, prefix_token_ids: list[int], nonce: int, token_count: int) -> list[int]:
    """Return the ids of the `token_count` tokens that an assignment with `nonce` adds to the prefix."""
    context = encode_prompt(request) + msgspec.msgpack.encode((prefix_token_ids, nonce))
    digest = hashlib.shake_128(hashlib.sha256(context).digest()).digest(4 * token_count)
    token_ids = [value % WORD_TOKEN_COUNT for value in struct.unpack(f"<{token_count}I", digest)]
    # The first half of a character waits a step for the second, which would distort a workload's latencies.
    if request.messages:
        for index in range(token_count - 1):
            if token_ids[index] % _TWO_TOKEN_CHARACTER_PERIOD == 0 and token_ids[index] < WORD_TOKEN_COUNT:
                first_id = FIRST_CHARACTER_TOKEN_ID + 2 * (token_ids[index + 1] % len(TWO_TOKEN_CHARACTERS))
                token_ids[index : index + 2] = first_id, first_id + 1
    return token_ids
