"""A page comes back from its payload byte for byte."""

from random import Random

import pytest
from msgspec.structs import astuple

from nobleflow.ledger.log import layout
from nobleflow.ledger.log.page_codec import compress_page, compress_payload, decompress_page
from nobleflow.ledger.log.row_store import RowStore
from nobleflow.ledger.state import ReceiptRecord
from nobleflow.ledger.storage.interface import StorageUnavailableError
from nobleflow.protocol.prices import StreamPrice

NAME = layout.RECEIPT_PREFIX + bytes(8)


def build_page(row_count, field_counts=(None,), max_diagnosis_bytes=12):
    random, store, records = Random(row_count), RowStore(), []
    for index in range(row_count):
        receipt, wallet_id = bytes(29) + bytes([index]) + random.randbytes(5), f"wallet-{random.randrange(10**7)}"
        record = ReceiptRecord(receipt, wallet_id, "settled", *random.choices(range(5000), k=2), "worker")
        record.key_digest, record.request_hash = random.randbytes(16), random.randbytes(16)
        record.price, record.user = random.choice([None, StreamPrice(2, index, 70)]), f"üser-{random.randrange(10**6)}"
        record.diagnosis = random.randbytes(random.randint(0, max_diagnosis_bytes))
        records.append(record)
    values = [layout.encode_row(astuple(record)[: random.choice(field_counts)]) for record in records]
    store.load_page(NAME, b"")
    store.write_rows([NAME] * row_count, [record.receipt for record in records], values, is_append=False)
    return store.encode_page(NAME)


@pytest.mark.parametrize("row_count", [0, 1, 2, 26, 256])
@pytest.mark.parametrize("field_counts", [[None], [3], [15], [16], [15, None]])
def test_page_survives_its_compression(row_count, field_counts):
    content = build_page(row_count, field_counts, max_diagnosis_bytes=512)

    assert decompress_page(compress_page(NAME, content)) == content
    assert decompress_page(compress_payload(content)) == content


def test_columns_take_less_than_rows():
    content = build_page(256)

    assert len(compress_page(NAME, content)) < 0.9 * len(compress_payload(content))


def test_flipped_bit_in_a_digest_is_an_error():
    payload = bytearray(compress_page(NAME, build_page(256)))
    payload[len(payload) // 2] ^= 1

    with pytest.raises(StorageUnavailableError, match="damaged"):
        decompress_page(bytes(payload))
