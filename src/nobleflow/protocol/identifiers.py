"""Process ids, segment ids and receipts. A receipt names its segment's first members, so no directory is needed."""

import hashlib
import re
import zlib
from collections.abc import Iterable
from random import Random
from typing import NamedTuple

ProcessId = int
"""CRC-32 of the router id, followed by 8 bits of process index. Stable across restarts."""

SegmentId = bytes
"""4 bytes of Unix seconds, a serial number of 8 bytes and three process ids of 5 bytes, the opener first."""

MAX_PROCESSES_PER_ROUTER = 256
SEGMENT_ID_BYTES = 27
MAX_STREAMS_PER_SEGMENT = 1 << 24

_RECEIPT_PREFIX = "nf_"
_RECEIPT_PATTERN = re.compile(_RECEIPT_PREFIX + "[0-9a-v]{56}")
_STREAM_KEY_BYTES = SEGMENT_ID_BYTES + 3
_WALLET_TAG_BYTES = 5
_DIGITS = b"0123456789abcdefghijklmnopqrstuv".ljust(256)


class StreamKey(NamedTuple):
    segment_id: SegmentId
    stream_index: int


def build_process_id(router_id: str, process_index: int) -> ProcessId:
    return zlib.crc32(router_id.encode()) << 8 | process_index


def get_router_key(process_id: ProcessId) -> int:
    """Return the part of the id that all processes of a router share."""
    return process_id >> 8


def is_same_router(first_process_id: ProcessId, second_process_id: ProcessId) -> bool:
    return first_process_id >> 8 == second_process_id >> 8


def count_routers(process_ids: Iterable[ProcessId]) -> int:
    return len({process_id >> 8 for process_id in process_ids})


def build_segment_id(
    member_ids: tuple[ProcessId, ProcessId, ProcessId],
    unix_time: float,
    random: Random,
    predecessor_id: SegmentId | None = None,
) -> SegmentId:
    """The serial number follows that of `predecessor_id`, which must have no other successor, or else is random."""
    serial = ((get_segment_serial(predecessor_id) + 1) % 2**64).to_bytes(8) if predecessor_id else random.randbytes(8)
    return int(unix_time).to_bytes(4) + serial + b"".join(member_id.to_bytes(5) for member_id in member_ids)


def get_segment_members(segment_id: SegmentId) -> tuple[ProcessId, ProcessId, ProcessId]:
    return int.from_bytes(segment_id[12:17]), int.from_bytes(segment_id[17:22]), int.from_bytes(segment_id[22:27])


def get_segment_time(segment_id: SegmentId) -> int:
    """Return the Unix seconds at which the segment was opened."""
    return int.from_bytes(segment_id[:4])


def get_segment_serial(segment_id: SegmentId) -> int:
    return int.from_bytes(segment_id[4:12])


def build_receipt(segment_id: SegmentId, stream_index: int, wallet_id: str) -> str:
    """Return a receipt. Receipts sort by segment time, and those of one segment are adjacent."""
    stream_key = segment_id + stream_index.to_bytes(3)
    return encode_receipt(stream_key + _compute_wallet_tag(stream_key, wallet_id))


def encode_receipt(data: bytes) -> str:
    """Encode 35 bytes as lowercase base32hex, three times as fast as the standard library's loop in Python."""
    number = int.from_bytes(data)
    for low_mask, high_mask, shift in _DIGIT_SPREADING_STEPS:
        number = number & low_mask | (number & high_mask) << shift
    return _RECEIPT_PREFIX + number.to_bytes(56).translate(_DIGITS).decode()


def decode_receipt(receipt: str) -> bytes:
    """Return the 35 bytes of `receipt`, or raise ValueError."""
    if not _RECEIPT_PATTERN.fullmatch(receipt):
        raise ValueError(f"receipt={receipt[:80]!r} must be 'nf_' and 56 characters from 0-9 and a-v")
    return decode_valid_receipt(receipt)


def decode_valid_receipt(receipt: str) -> bytes:
    """As `decode_receipt`, for a caller that has already checked the format."""
    return int(receipt[len(_RECEIPT_PREFIX) :], 32).to_bytes(_STREAM_KEY_BYTES + _WALLET_TAG_BYTES)


def parse_receipt(receipt: str) -> StreamKey:
    """Return the segment and index that `receipt` names, or raise ValueError."""
    data = decode_receipt(receipt)
    return StreamKey(data[:SEGMENT_ID_BYTES], int.from_bytes(data[SEGMENT_ID_BYTES:_STREAM_KEY_BYTES]))


def matches_wallet(receipt: str, wallet_id: str) -> bool:
    """Reject mistyped receipts and those of other wallets without a lookup. The journal makes the final check."""
    data = decode_receipt(receipt)
    return data[_STREAM_KEY_BYTES:] == _compute_wallet_tag(data[:_STREAM_KEY_BYTES], wallet_id)


def _compute_wallet_tag(stream_key: bytes, wallet_id: str) -> bytes:
    return hashlib.blake2s(stream_key + wallet_id.encode(), digest_size=_WALLET_TAG_BYTES).digest()


def _build_spreading_step(digit_count: int) -> tuple[int, int, int]:
    """Return what splits each group of 5-bit digits into halves of `digit_count`, with room for a byte per digit."""
    low_mask = sum((1 << 5 * digit_count) - 1 << start for start in range(0, 512, 16 * digit_count))
    return low_mask, low_mask << 5 * digit_count, 3 * digit_count


_DIGIT_SPREADING_STEPS = list(map(_build_spreading_step, (32, 16, 8, 4, 2, 1)))
