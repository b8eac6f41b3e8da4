"""Which page holds each row of the ledger, and the encoding of the rows. It is a stored format, so it never changes.

A row is an array, so a field can be added at its end with a default. A new kind of row needs only a new prefix.
"""

import hashlib
from collections import Counter
from collections.abc import Iterable, Sequence
from typing import NamedTuple
from zlib import crc32

import msgspec
import numpy as np
from numpy.typing import ArrayLike

from nobleflow.dataplane.kernels import Bytes
from nobleflow.ledger.log.items import (
    Items,
    build_matrix,
    compute_checksums,
    pack_columns,
    pack_encodings,
    split_integers,
)
from nobleflow.ledger.state import (
    PARTITION_SECONDS,
    CallGroup,
    KeyBinding,
    KeyName,
    ReceiptRecord,
    TransferKey,
    Wallet,
    get_partition_time,
)
from nobleflow.ledger.wallets.refund_rows import MAX_GROUP_ROWS
from nobleflow.protocol.identifiers import SEGMENT_ID_BYTES, get_segment_time
from nobleflow.protocol.keys import KeyAccount

WALLET_PREFIX, API_KEY_PREFIX, EARNINGS_PREFIX, RECEIPT_PREFIX, LIST_PREFIX = b"w", b"a", b"e", b"r", b"l"
USAGE_PREFIX = b"u"
"""The names of the last three continue with a time, by which the storages delete a partition's pages."""
AUDIT_PREFIX = b"d"
REVOCATION_PREFIX = b"v"

RECEIPTS_PER_PAGE = 256
FINGERPRINT_BYTES, KEY_ENTRY_BYTES, LIST_ENTRY_BYTES = 7, 16, 12
_RECEIPT_BYTES, _HASH_BYTES = 35, 32
_SEGMENT_PREFIX = slice(6)
"""The segment's time, and two random bytes. Segments that have them in common share their pages."""
_INDEX_OFFSET = SEGMENT_ID_BYTES + 2
"""Of the last byte of a receipt's stream index. A page holds a segment's consecutive streams."""
_PAGE_INDEX, _STREAM_INDEX = slice(SEGMENT_ID_BYTES, _INDEX_OFFSET), slice(SEGMENT_ID_BYTES, _INDEX_OFFSET + 1)
KEY_FINGERPRINT = slice(3, 3 + FINGERPRINT_BYTES)
"""Of a result of `hash_bindings`."""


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
decode_wallets = msgspec.msgpack.Decoder(list[Wallet | None]).decode
decode_records = msgspec.msgpack.Decoder(list[ReceiptRecord | None]).decode
decode_earnings_rows = msgspec.msgpack.Decoder(list[Earnings | None]).decode
decode_amounts = msgspec.msgpack.Decoder(list[int]).decode
decode_switch = msgspec.msgpack.Decoder(Switch).decode


class Locations(NamedTuple):
    """The page name and the key of each row. The frequent kinds of rows have them as `Items`."""

    names: Sequence[bytes]
    keys: Sequence[bytes]


SWITCH_LOCATION = Locations([b"s"], [b"s"])


def _locate_by_hash(prefix: bytes, page_count: int, identifiers: Iterable[str]) -> Locations:
    if not (keys := pack_encodings(identifiers)):
        return Locations([], [])
    return Locations(pack_columns(prefix, split_integers(compute_checksums(keys) % page_count, 2)), keys)


def locate_wallets(wallet_ids: Iterable[str]) -> Locations:
    return _locate_by_hash(WALLET_PREFIX, 1 << 14, wallet_ids)


def locate_api_keys(key_names: Iterable[KeyName]) -> Locations:
    """A wallet's keys are spread over 16 consecutive pages."""
    names, keys = [], []
    for wallet_id, key_id in key_names:
        (name_prefix, _), key_prefix = get_api_key_range(wallet_id)
        names.append(name_prefix + (crc32(key := key_id.encode()) & 0xF).to_bytes(1))
        keys.append(key_prefix + key)
    return Locations(names, keys)


def get_api_key_range(wallet_id: str) -> tuple[tuple[bytes, bytes], bytes]:
    """Return the bounds of the pages with the wallet's API keys, and the start of the key of each such row."""
    key_prefix = wallet_id.encode() + b"."
    return get_prefix_range(API_KEY_PREFIX + (crc32(key_prefix) & 0x3FF).to_bytes(2)), key_prefix


def get_prefix_range(prefix: bytes) -> tuple[bytes, bytes]:
    return prefix, prefix + b"\xff"


def locate_earnings(worker_ids: Iterable[str]) -> Locations:
    return _locate_by_hash(EARNINGS_PREFIX, 1 << 6, worker_ids)


def locate_audits(worker_ids: Iterable[str]) -> Locations:
    return _locate_by_hash(AUDIT_PREFIX, 1 << 6, worker_ids)


def locate_audited_pay(worker_ids: Iterable[str]) -> Locations:
    return _locate_by_hash(b"h", 1 << 6, worker_ids)


def locate_revocations(subjects: Iterable[str]) -> Locations:
    """The table `revocations` has the same subjects. These rows spare each reservation two queries."""
    return _locate_by_hash(REVOCATION_PREFIX, 1 << 6, subjects)


def locate_transfers(keys: Iterable[TransferKey]) -> Locations:
    return _locate_by_hash(b"m", 1 << 12, map(" ".join, keys))


def locate_withdrawals(worker_ids: Iterable[str]) -> Locations:
    return _locate_by_hash(b"o", 1 << 6, worker_ids)


def locate_retry_marks(groups: Iterable[CallGroup]) -> Locations:
    """A value is the latest hour of a group with a retry. Groups share the 2^20 rows, so it can only rule one out."""
    numbers = [crc32(wallet_id.encode(), crc32(group_digest)) for wallet_id, group_digest in groups]
    hashes = np.array(numbers, np.int64)
    return Locations(
        pack_columns(b"y", split_integers(hashes & 0x3F, 2)), pack_columns(split_integers(hashes >> 18, 2))
    )


def locate_receipts(receipts: Iterable[bytes]) -> Locations:
    keys = build_matrix(list(receipts), _RECEIPT_BYTES)
    return Locations(pack_columns(RECEIPT_PREFIX, keys[:, _SEGMENT_PREFIX], keys[:, _PAGE_INDEX]), pack_columns(keys))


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
    matrix = build_matrix(hashes, _HASH_BYTES)
    page_indexes = matrix[:, 0].astype(np.int64) << 4 | matrix[:, 1] & 0xF
    return Locations(pack_columns(b"k", split_integers(page_indexes, 2)), pack_columns(matrix[:, 2:3]))


def build_key_entries(hashes: Sequence[bytes], receipts: Sequence[bytes]) -> Items:
    fingerprints, keys = build_matrix(hashes, _HASH_BYTES)[:, KEY_FINGERPRINT], build_matrix(receipts, _RECEIPT_BYTES)
    return pack_columns(fingerprints, keys[:, _SEGMENT_PREFIX], keys[:, _STREAM_INDEX])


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


def hash_wallets(wallet_ids: Iterable[str]) -> Bytes:
    """Return a matrix with the fingerprint of each."""
    return split_integers(compute_checksums(pack_encodings(wallet_ids)), 4)


def locate_lists(fingerprints: Bytes, partition_times: ArrayLike) -> Locations:
    """Return locations in the partitions' indexes of receipts by wallet. `fingerprints` are from `hash_wallets`.

    Each of a partition's 2^16 rows is a sequence of entries: a fingerprint, and the page of a receipt.
    """
    names = pack_columns(LIST_PREFIX, split_integers(np.asarray(partition_times), 4), fingerprints[:, :1])
    return Locations(names, pack_columns(fingerprints[:, 1:2]))


def build_list_entries(records: Sequence[ReceiptRecord]) -> tuple[Locations, Items]:
    fingerprints = hash_wallets([record.wallet_id for record in records])
    keys = build_matrix([record.receipt for record in records], _RECEIPT_BYTES)
    times = keys[:, :4].copy().view(">u4").ravel()
    entries = pack_columns(fingerprints, keys[:, _SEGMENT_PREFIX], keys[:, _PAGE_INDEX])
    return locate_lists(fingerprints, times - times % PARTITION_SECONDS), entries


def find_list_entries(value: bytes, fingerprint: bytes) -> set[bytes]:
    entries = split_entries(value, LIST_ENTRY_BYTES)
    return {RECEIPT_PREFIX + entry[len(fingerprint) :] for entry in entries if entry.startswith(fingerprint)}


def split_entries(value: bytes, entry_bytes: int) -> list[bytes]:
    return [value[index : index + entry_bytes] for index in range(0, len(value), entry_bytes)]
