"""The packed lists hold what Python's would, and the locations of the rows are those of the stored format."""

import zlib
from random import Random

import msgspec
import pytest

from nobleflow.ledger.log import layout
from nobleflow.ledger.log.items import compute_checksums, join_items, pack_encodings, pack_items
from nobleflow.ledger.state import ReceiptRecord

LENGTHS = 0, 1, 15, 16, 31, 32, 255, 256, 65535, 65536
NUMBERS = [
    sign * 2**bits + offset for bits in (0, 5, 7, 8, 15, 16, 31, 32, 62) for sign in (1, -1) for offset in (0, -1)
]


def test_each_kind_of_value_is_packed_whole():
    texts = ["é" * (length // 2) + "x" * (length % 2) for length in LENGTHS]
    values = [None, True, False, 1.5, *NUMBERS, *map(bytes, LENGTHS), *([0] * length for length in LENGTHS)]
    values += [dict.fromkeys(range(length), "x") for length in LENGTHS]
    values += [[texts, {"nested": values[:]}], ReceiptRecord(bytes(35), "alice", "reserved")]

    assert list(pack_encodings([*values, *texts])) == [*map(msgspec.msgpack.encode, values), *map(str.encode, texts)]


@pytest.mark.parametrize("count", LENGTHS)
def test_joined_items_and_their_checksums(count):
    random = Random(count)
    values = [random.randbytes(random.randrange(9)) for _ in range(count)]

    items = join_items(pack_items(values), pack_items([b"last"]))

    assert (len(items), list(items)) == (count + 1, [*values, b"last"])
    assert compute_checksums(items).tolist() == list(map(zlib.crc32, items))


def test_locations_are_those_of_the_stored_format():
    receipt, key_hash = bytes(range(100, 135)), bytes(range(200, 232))
    list_locations, list_entries = layout.build_list_entries([ReceiptRecord(receipt, "alice", "reserved")])
    columns = {
        "wallet": layout.locate_wallets(["alice"]),
        "receipt": layout.locate_receipts([receipt]),
        "key": (*layout.locate_keys([key_hash]), layout.build_key_entries([key_hash], [receipt])),
        "list": (*list_locations, list_entries),
        "retry": layout.locate_retry_marks([("alice", key_hash[:20])]),
    }

    assert {kind: " ".join(item.hex() for (item,) in row) for kind, row in columns.items()} == {
        "wallet": "773c47 616c696365",
        "receipt": "726465666768697f80 6465666768696a6b6c6d6e6f707172737475767778797a7b7c7d7e7f80818283848586",
        "key": "6b0c89 ca cbcccdcecfd0d16465666768697f8081",
        "list": "6c64655c7027 8e 278ebc476465666768697f80",
        "retry": "79003f 0611",
    }
