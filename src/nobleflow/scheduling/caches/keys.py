"""Recognizes a prompt that extends an earlier one, and names the scope within which a worker may reuse contexts."""

import hashlib
import zlib
from bisect import bisect_right
from itertools import accumulate, count, pairwise, starmap

import msgspec
from msgspec import Raw, Struct

_MAX_MESSAGE_KEYS = 32
"""A turn adds a few messages to the previous prompt, so only the last boundaries matter."""
_ARRAY_HEADER_BYTES = {0xDC: 3, 0xDD: 5}
_BLOCK_ENDS = list(accumulate(range(400), lambda end, _: end + max(32, end // 32), initial=32))
"""Token ids have no boundaries. A key omits at most 3% of a prompt, and a long prompt has few keys."""
_BLOCKS = list(starmap(slice, pairwise([0, *_BLOCK_ENDS])))


class _Message(Struct, gc=False):
    role: str
    content: Raw


class _Prompt(Struct, gc=False):
    messages: list[_Message] = []
    prompt_token_ids: Raw = Raw()


_decode_prompt = msgspec.msgpack.Decoder(_Prompt).decode


def list_prefix_keys(generation_request: bytes) -> list[int]:
    """Return the checksums of some prefixes, the shortest first. A prompt's last key is among its extensions' keys."""
    prompt = _decode_prompt(generation_request)
    if prompt.prompt_token_ids:
        data = memoryview(prompt.prompt_token_ids)
        data = data[_ARRAY_HEADER_BYTES.get(data[0], 1) :]
        # A sum needs no Python for each of the many blocks. Their indexes are the seeds, so that their order matters.
        blocks = map(data.__getitem__, _BLOCKS[: bisect_right(_BLOCK_ENDS, len(data))])
        return list(accumulate(map(zlib.crc32, blocks, count())))
    messages = [message.content for message in prompt.messages]
    contents: list[Raw | bytes] = [b"".join(messages[:-_MAX_MESSAGE_KEYS]), *messages[-_MAX_MESSAGE_KEYS:]]
    key = 0
    return [key := zlib.crc32(content, key) for content in contents if content]


def count_uncached_bytes(generation_request: bytes, key: int) -> int:
    """Return the encoded size without the messages that `key` covers, or 0 if the prompt consists of token ids."""
    if not (messages := _decode_prompt(generation_request).messages):
        return 0
    later_message_count = list_prefix_keys(generation_request)[::-1].index(key)
    cached_messages = messages[: len(messages) - later_message_count]
    return len(generation_request) - len(msgspec.msgpack.encode(cached_messages))


def compute_cache_scope(wallet_id: str, worker_id: str) -> bytes:
    """It needs no state, however many wallets a worker serves. Two workers cannot match their scopes."""
    return hashlib.blake2s(f"{worker_id}\0{wallet_id}".encode(), digest_size=16).digest() if wallet_id else b""
