"""Token ids that identify their author, their epoch and the exact context from which they were generated.

Bits 30-21 are the author's index, bit 20 marks a token that no router may accept, and bits 19-0 are a checksum.
"""

import struct
import zlib
from collections.abc import Iterable

WORKERS_PER_HOST = 32
FORBIDDEN_BIT = 1 << 20
TEXT_SUFFIXES = ["", "", "", "é", "🌙", '"\\', "\n\nevent: done\ndata: {}\n\n", "\r\u2028\x00"]


def format_worker_id(run_id: str, host_index: int, worker_index: int) -> str:
    return f"{run_id}-w{host_index * WORKERS_PER_HOST + worker_index}"


def parse_author_index(worker_id: str) -> int:
    return int(worker_id.rpartition("-w")[2])


def extend_checksum(checksum: int, token_ids: Iterable[int]) -> int:
    for token_id in token_ids:
        checksum = zlib.crc32(token_id.to_bytes(4, "little"), checksum)
    return checksum


def build_token_id(context_checksum: int, author_index: int, epoch: int) -> int:
    return author_index << 21 | zlib.crc32(struct.pack("<II", author_index, epoch), context_checksum) % FORBIDDEN_BIT


def build_text(token_id: int) -> str:
    return f" {token_id % 997}{TEXT_SUFFIXES[token_id % len(TEXT_SUFFIXES)]}"


def get_answer_length(prompt: list[int]) -> int:
    """Return the token count at which every worker finishes with `stop`."""
    return prompt[-1]
