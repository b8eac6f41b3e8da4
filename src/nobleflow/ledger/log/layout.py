"""Which page holds each row of the ledger, and the encoding of the rows. It is a stored format, so it never changes.

A row is an array, so a field can be added at its end with a default. A new kind of row needs only a new prefix.
"""

import hashlib
from collections import Counter
from collections.abc import Collection, Iterable, Sequence
from functools import lru_cache
from operator import add, itemgetter
from typing import NamedTuple
from zlib import crc32

import msgspec

from nobleflow.ledger.state import CallGroup, KeyBinding, KeyName, ReceiptRecord, Wallet, get_partition_time
from nobleflow.ledger.wallets.refund_rows import MAX_GROUP_ROWS
from nobleflow.protocol.identifiers import SEGMENT_ID_BYTES, get_segment_time
from nobleflow.protocol.keys import KeyAccount

WALLET_PREFIX, API_KEY_PREFIX, EARNINGS_PREFIX, RECEIPT_PREFIX, LIST_PREFIX = b"w", b"a", b"e", b"r", b"l"
USAGE_PREFIX = b"u"
"""The names of the last three continue with a time, by which the storages delete a partition's pages."""
AUDIT_PREFIX = b"d"

RECEIPTS_PER_PAGE = 256
FINGERPRINT_BYTES, KEY_ENTRY_BYTES, LIST_ENTRY_BYTES = 7, 16, 12
_SEGMENT_PREFIX = slice(6)
"""The segment's time, and two random bytes. Segments that have them in common share their pages."""
_INDEX_OFFSET = SEGMENT_ID_BYTES + 2
"""Of the last byte of a receipt's stream index. A page holds a segment's consecutive streams."""
_PAGE_INDEX, _STREAM_INDEX = slice(SEGMENT_ID_BYTES, _INDEX_OFFSET), slice(SEGMENT_ID_BYTES, _INDEX_OFFSET + 1)
KEY_FINGERPRINT = slice(3, 3 + FINGERPRINT_BYTES)
"""Of a result of `hash_bindings`."""


def _list_names(prefix: bytes, count: int) -> list[bytes]:
    return [prefix + index.to_bytes(2) for index in range(count)]


_WALLET_PAGE_NAMES = _list_names(WALLET_PREFIX, 1 << 14)
_EARNINGS_PAGE_NAMES = _list_names(EARNINGS_PREFIX, 1 << 6)
_AUDIT_PAGE_NAMES = _list_names(AUDIT_PREFIX, 1 << 6)
_AUDITED_PAY_PAGE_NAMES = _list_names(b"h", 1 << 6)
_REVOCATION_PAGE_NAMES = _list_names(b"v", 1 << 6)
_KEY_PAGE_NAMES = _list_names(b"k", 1 << 12)
_RETRY_PAGE_NAMES = _list_names(b"y", 1 << 6)


class Earnings(msgspec.Struct, array_like=True, gc=False):
    """Since the switch to the log. The table `earnings` keeps the earlier ones."""

    earned: int = 0
    handoff_count: int = 0
    archived_payment: int = 0
    unpaid_counts: dict[str, int] | None = None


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


class Locations(NamedTuple):
    """The page name and the key of each row. Two lists cost a fraction of one tuple for each row."""

    names: list[bytes]
    keys: list[bytes]


SWITCH_LOCATION = Locations([b"s"], [b"s"])


def _locate_by_hash(page_names: list[bytes], identifiers: Iterable[str]) -> Locations:
    keys, mask = list(map(str.encode, identifiers)), len(page_names) - 1
    return Locations([page_names[number & mask] for number in map(crc32, keys)], keys)


def locate_wallets(wallet_ids: Iterable[str]) -> Locations:
    return _locate_by_hash(_WALLET_PAGE_NAMES, wallet_ids)


def locate_api_keys(key_names: Iterable[KeyName]) -> Locations:
    """A wallet's keys are spread over 16 consecutive pages."""
    locations = Locations([], [])
    for wallet_id, key_id in key_names:
        (name_prefix, _), key_prefix = get_api_key_range(wallet_id)
        locations.names.append(name_prefix + (crc32(key := key_id.encode()) & 0xF).to_bytes(1))
        locations.keys.append(key_prefix + key)
    return locations


def get_api_key_range(wallet_id: str) -> tuple[tuple[bytes, bytes], bytes]:
    """Return the bounds of the pages with the wallet's API keys, and the start of the key of each such row."""
    key_prefix = wallet_id.encode() + b"."
    return get_prefix_range(API_KEY_PREFIX + (crc32(key_prefix) & 0x3FF).to_bytes(2)), key_prefix


def get_prefix_range(prefix: bytes) -> tuple[bytes, bytes]:
    return prefix, prefix + b"\xff"


def locate_earnings(worker_ids: Iterable[str]) -> Locations:
    return _locate_by_hash(_EARNINGS_PAGE_NAMES, worker_ids)


def locate_audits(worker_ids: Iterable[str]) -> Locations:
    return _locate_by_hash(_AUDIT_PAGE_NAMES, worker_ids)


def locate_audited_pay(worker_ids: Iterable[str]) -> Locations:
    return _locate_by_hash(_AUDITED_PAY_PAGE_NAMES, worker_ids)


def locate_revocations(subjects: Iterable[str]) -> Locations:
    """The table `revocations` has the same subjects. These rows spare each reservation two queries."""
    return _locate_by_hash(_REVOCATION_PAGE_NAMES, subjects)


def locate_retry_marks(groups: Iterable[CallGroup]) -> Locations:
    """A value is the latest hour of a group with a retry. Groups share the 2^20 rows, so it can only rule one out."""
    numbers = [crc32(wallet_id.encode(), crc32(group_digest)) for wallet_id, group_digest in groups]
    names = [_RETRY_PAGE_NAMES[number & 0x3F] for number in numbers]
    return Locations(names, [(number >> 18).to_bytes(2) for number in numbers])


def locate_receipts(receipts: Iterable[bytes]) -> Locations:
    keys = list(receipts)
    return Locations([RECEIPT_PREFIX + key[_SEGMENT_PREFIX] + key[_PAGE_INDEX] for key in keys], keys)


def get_segment_page_range(segment_id: bytes) -> tuple[bytes, bytes]:
    prefix = RECEIPT_PREFIX + segment_id[_SEGMENT_PREFIX]
    return prefix, prefix + b"\xff" * 3


def get_page_time(name: bytes) -> int:
    return get_segment_time(name[1:])


def get_receipt_partition(receipt: bytes) -> int:
    return get_partition_time(get_segment_time(receipt))


def hash_bindings(bindings: Iterable[KeyBinding]) -> list[bytes]:
    return [hashlib.blake2s(key_digest + wallet_id.encode()).digest() for wallet_id, key_digest in bindings]


def locate_keys(hashes: Sequence[bytes]) -> Locations:
    """Return locations in the index of idempotency keys and call groups. The first 3 bytes of a hash select them.

    Each of its 2^20 rows is a sequence of entries: a fingerprint, a receipt's page, and the last byte of its index.
    """
    return Locations([_KEY_PAGE_NAMES[item[0] << 4 | item[1] & 0xF] for item in hashes], [item[2:3] for item in hashes])


def build_key_entries(hashes: Iterable[bytes], receipts: Iterable[bytes]) -> list[bytes]:
    pairs = zip(hashes, receipts, strict=True)
    return [item[KEY_FINGERPRINT] + receipt[_SEGMENT_PREFIX] + receipt[_STREAM_INDEX] for item, receipt in pairs]


def find_key_entries(value: bytes, fingerprint: bytes) -> list[tuple[bytes, int]]:
    """Return the page and the last byte of the index of the latest receipts with `fingerprint`."""
    entries = [entry for entry in split_entries(value, KEY_ENTRY_BYTES) if entry.startswith(fingerprint)]
    return [(RECEIPT_PREFIX + entry[FINGERPRINT_BYTES:-1], entry[-1]) for entry in entries[-MAX_GROUP_ROWS:]]


def select_receipt_rows(rows: dict[bytes, bytes], index_bytes: set[int]) -> list[bytes]:
    return [value for receipt, value in rows.items() if receipt[_INDEX_OFFSET] in index_bytes]


def compact_key_entries(value: bytes, key_range: tuple[bytes, bytes]) -> bytes:
    """Keep the latest entries of each fingerprint whose receipts are in `key_range`."""
    low, high = key_range
    entries = [entry for entry in split_entries(value, KEY_ENTRY_BYTES) if low <= entry[FINGERPRINT_BYTES:] < high]
    if len(entries) <= MAX_GROUP_ROWS:
        return b"".join(entries)
    counts: Counter[bytes] = Counter()
    latest_entries = []
    for entry in reversed(entries):
        counts[fingerprint := entry[:FINGERPRINT_BYTES]] += 1
        if counts[fingerprint] <= MAX_GROUP_ROWS:
            latest_entries.append(entry)
    return b"".join(reversed(latest_entries))


def hash_wallets(wallet_ids: Iterable[str]) -> list[bytes]:
    return [number.to_bytes(4) for number in map(crc32, map(str.encode, wallet_ids))]


def locate_lists(fingerprints: Sequence[bytes], partition_times: Iterable[int]) -> Locations:
    """Return locations in the partitions' indexes of receipts by wallet. `fingerprints` are from `hash_wallets`.

    Each of a partition's 2^16 rows is a sequence of entries: a fingerprint, and the page of a receipt.
    """
    pairs = zip(fingerprints, map(_list_partition_names, partition_times), strict=True)
    return Locations([names[item[0]] for item, names in pairs], [item[1:2] for item in fingerprints])


def build_list_entries(pairs: Collection[tuple[str, bytes]]) -> tuple[Locations, list[bytes]]:
    """Each pair is a wallet id and the name of a page with a receipt of that wallet."""
    fingerprints, pages = hash_wallets(map(itemgetter(0), pairs)), [name[1:] for _, name in pairs]
    partition_times = {page: get_receipt_partition(page) for page in set(pages)}
    return locate_lists(fingerprints, map(partition_times.__getitem__, pages)), list(map(add, fingerprints, pages))


@lru_cache(16)
def _list_partition_names(partition_time: int) -> list[bytes]:
    return [LIST_PREFIX + partition_time.to_bytes(4) + bytes([index]) for index in range(256)]


def find_list_entries(value: bytes, fingerprint: bytes) -> set[bytes]:
    entries = split_entries(value, LIST_ENTRY_BYTES)
    return {RECEIPT_PREFIX + entry[len(fingerprint) :] for entry in entries if entry.startswith(fingerprint)}


def split_entries(value: bytes, entry_bytes: int) -> list[bytes]:
    return [value[index : index + entry_bytes] for index in range(0, len(value), entry_bytes)]
