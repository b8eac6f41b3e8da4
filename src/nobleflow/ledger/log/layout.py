"""Which page holds each row of the ledger, and the encoding of the rows. It is a stored format, so it never changes.

A row is an array, so a field can be added at its end with a default. A new kind of row needs only a new prefix.
"""

import hashlib
from collections import Counter
from zlib import crc32

import msgspec

from nobleflow.ledger.state import ReceiptRecord, Wallet, get_partition_time
from nobleflow.ledger.wallets.refund_rows import MAX_GROUP_ROWS
from nobleflow.protocol.identifiers import SEGMENT_ID_BYTES, get_segment_time
from nobleflow.protocol.keys import KeyAccount

WALLET_PREFIX, API_KEY_PREFIX, EARNINGS_PREFIX, RECEIPT_PREFIX, LIST_PREFIX = b"w", b"a", b"e", b"r", b"l"
"""The names of the last two continue with a time, by which the storages delete a partition's pages."""
SWITCH_PAGE_NAME = SWITCH_KEY = b"s"

RECEIPTS_PER_PAGE = 256
FINGERPRINT_BYTES, KEY_ENTRY_BYTES, LIST_ENTRY_BYTES = 7, 16, 12
_SEGMENT_PREFIX_BYTES = 6
"""The segment's time, and two random bytes. Segments that have them in common share their pages."""
_INDEX_OFFSET = SEGMENT_ID_BYTES + 2
"""Of the last byte of a receipt's stream index. A page holds a segment's consecutive streams."""


def _list_names(prefix: bytes, count: int) -> list[bytes]:
    return [prefix + index.to_bytes(2) for index in range(count)]


_WALLET_PAGE_NAMES = _list_names(WALLET_PREFIX, 1 << 14)
_EARNINGS_PAGE_NAMES = _list_names(EARNINGS_PREFIX, 1 << 6)
_REVOCATION_PAGE_NAMES = _list_names(b"v", 1 << 6)
_KEY_PAGE_NAMES = _list_names(b"k", 1 << 12)
_RETRY_PAGE_NAMES = _list_names(b"y", 1 << 6)


class Earnings(msgspec.Struct, array_like=True, gc=False):
    """Since the switch to the log. The table `earnings` keeps the earlier ones."""

    earned: int = 0
    handoff_count: int = 0
    archived_payment: int = 0


class Switch(msgspec.Struct, array_like=True):
    """What the tables held at the switch to the log."""

    partition_times: frozenset[int]
    """The receipts of that time stay in their tables, and are settled there."""
    running_seconds: int | None
    """None if the ledger was unused. Otherwise the call groups up to that time may have a retry without a mark."""
    import_cursors: dict[str, str]
    """For each incomplete step of imports.py, the key of its last row."""


encode_row = msgspec.msgpack.Encoder().encode
decode_wallet = msgspec.msgpack.Decoder(Wallet).decode
decode_api_key = msgspec.msgpack.Decoder(KeyAccount).decode
decode_record = msgspec.msgpack.Decoder(ReceiptRecord).decode
decode_earnings = msgspec.msgpack.Decoder(Earnings).decode
decode_switch = msgspec.msgpack.Decoder(Switch).decode

Location = tuple[bytes, bytes]
"""The name of a page, and a key."""


def locate_wallet(wallet_id: str) -> Location:
    key = wallet_id.encode()
    return _WALLET_PAGE_NAMES[crc32(key) & 0x3FFF], key


def locate_api_key(wallet_id: str, key_id: str) -> Location:
    """A wallet's keys are spread over 16 consecutive pages."""
    (name_prefix, _), key_prefix = get_api_key_range(wallet_id)
    return name_prefix + (crc32(key := key_id.encode()) & 0xF).to_bytes(1), key_prefix + key


def get_api_key_range(wallet_id: str) -> tuple[tuple[bytes, bytes], bytes]:
    """Return the bounds of the pages with the wallet's API keys, and the start of the key of each such row."""
    key_prefix = wallet_id.encode() + b"."
    return get_prefix_range(API_KEY_PREFIX + (crc32(key_prefix) & 0x3FF).to_bytes(2)), key_prefix


def get_prefix_range(prefix: bytes) -> tuple[bytes, bytes]:
    return prefix, prefix + b"\xff"


def locate_earnings(worker_id: str) -> Location:
    key = worker_id.encode()
    return _EARNINGS_PAGE_NAMES[crc32(key) & 0x3F], key


def locate_revocation(subject: str) -> Location:
    """The table `revocations` has the same subjects. These rows spare each reservation two queries."""
    key = subject.encode()
    return _REVOCATION_PAGE_NAMES[crc32(key) & 0x3F], key


def locate_retry_mark(wallet_id: str, group_digest: bytes) -> Location:
    """The value is the latest hour of a group with a retry. Groups share the 2^20 rows, so it can only rule one out."""
    number = crc32(wallet_id.encode(), crc32(group_digest))
    return _RETRY_PAGE_NAMES[number & 0x3F], (number >> 18).to_bytes(2)


def locate_receipt(receipt: bytes) -> Location:
    return RECEIPT_PREFIX + receipt[:_SEGMENT_PREFIX_BYTES] + receipt[SEGMENT_ID_BYTES:_INDEX_OFFSET], receipt


def get_segment_page_range(segment_id: bytes) -> tuple[bytes, bytes]:
    prefix = RECEIPT_PREFIX + segment_id[:_SEGMENT_PREFIX_BYTES]
    return prefix, prefix + b"\xff" * 3


def get_page_time(name: bytes) -> int:
    return get_segment_time(name[1:])


def get_receipt_partition(receipt: bytes) -> int:
    return get_partition_time(get_segment_time(receipt))


def locate_key(wallet_id: str, key_digest: bytes) -> tuple[bytes, bytes, bytes]:
    """Return a location in the index of idempotency keys and call groups, and the fingerprint of the entries.

    Each of its 2^20 rows is a sequence of entries: a fingerprint, a receipt's page, and the last byte of its index.
    """
    digest = hashlib.blake2s(key_digest + wallet_id.encode()).digest()
    return _KEY_PAGE_NAMES[digest[0] << 4 | digest[1] & 0xF], digest[2:3], digest[3 : 3 + FINGERPRINT_BYTES]


def build_key_entry(fingerprint: bytes, receipt: bytes) -> bytes:
    return fingerprint + receipt[:_SEGMENT_PREFIX_BYTES] + receipt[SEGMENT_ID_BYTES : _INDEX_OFFSET + 1]


def find_key_entries(value: bytes, fingerprint: bytes) -> list[tuple[bytes, int]]:
    """Return the page and the last byte of the index of the latest receipts with `fingerprint`."""
    entries = [entry for entry in split_entries(value, KEY_ENTRY_BYTES) if entry.startswith(fingerprint)]
    return [(RECEIPT_PREFIX + entry[FINGERPRINT_BYTES:-1], entry[-1]) for entry in entries[-MAX_GROUP_ROWS:]]


def select_receipt_rows(rows: dict[bytes, bytes], index_bytes: set[int]) -> list[bytes]:
    return [value for receipt, value in rows.items() if receipt[_INDEX_OFFSET] in index_bytes]


def compact_key_entries(value: bytes, key_range: tuple[bytes, bytes]) -> bytes:
    """Keep the latest entries of each fingerprint whose receipts are in `key_range`."""
    low, high = key_range
    counts: Counter[bytes] = Counter()
    entries = []
    for entry in reversed(split_entries(value, KEY_ENTRY_BYTES)):
        if low <= entry[FINGERPRINT_BYTES:] < high:
            counts[fingerprint := entry[:FINGERPRINT_BYTES]] += 1
            if counts[fingerprint] <= MAX_GROUP_ROWS:
                entries.append(entry)
    return b"".join(reversed(entries))


def locate_list(wallet_id: str, partition_time: int) -> tuple[bytes, bytes, bytes]:
    """Return a location in a partition's index of receipts by wallet, and the fingerprint of the entries.

    Each of its 2^16 rows is a sequence of entries: a fingerprint, and the page of a receipt.
    """
    fingerprint = crc32(wallet_id.encode()).to_bytes(4)
    return LIST_PREFIX + partition_time.to_bytes(4) + fingerprint[:1], fingerprint[1:2], fingerprint


def find_list_entries(value: bytes, fingerprint: bytes) -> set[bytes]:
    entries = split_entries(value, LIST_ENTRY_BYTES)
    return {RECEIPT_PREFIX + entry[len(fingerprint) :] for entry in entries if entry.startswith(fingerprint)}


def split_entries(value: bytes, entry_bytes: int) -> list[bytes]:
    return [value[index : index + entry_bytes] for index in range(0, len(value), entry_bytes)]
