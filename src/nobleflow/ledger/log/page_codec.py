"""Compresses the stored pages. Receipts are stored by column, which takes a sixth less. See journal/ledger-log.md."""

import numpy as np
import zstandard

from nobleflow.ledger.log import row_kernels
from nobleflow.ledger.log.layout import RECEIPT_PREFIX
from nobleflow.ledger.storage.interface import StorageUnavailableError

_COLUMNS_CODE = 0xC1
"""MessagePack never uses it. It replaces the first byte of a transposed page, which ends with its number of columns."""
_MIN_BLOCK_BYTES = 2000
"""Each block has its own Huffman table. So digests do not share one with text, and short columns do not pay for one."""

compress_payload = zstandard.ZstdCompressor(level=1, write_checksum=True).compress
_column_compressor = zstandard.ZstdCompressor(
    compression_params=zstandard.ZstdCompressionParameters.from_level(
        1, source_size=1 << 16, min_match=5, write_checksum=1
    )
)
_decompress = zstandard.ZstdDecompressor().decompress


def compress_page(name: bytes, content: bytearray) -> bytes:
    """`content` is from `RowStore.encode_page`."""
    data = np.frombuffer(content, np.uint8)
    if not name.startswith(RECEIPT_PREFIX) or not (column_count := row_kernels.count_columns(data)):
        return compress_payload(content)
    columns = row_kernels.transpose_page(data, column_ends := np.empty(column_count, np.int64), False)
    columns[0] = _COLUMNS_CODE
    columns.append(column_count)
    stream, start = _column_compressor.compressobj(len(columns)), 0
    parts: list[bytes] = []
    for end in column_ends.tolist():
        if end - start >= _MIN_BLOCK_BYTES:
            parts += stream.compress(columns[start:end]), stream.flush(zstandard.COMPRESSOBJ_FLUSH_BLOCK)
            start = end
    return b"".join([*parts, stream.compress(columns[start:]), stream.flush()])


def decompress_page(payload: bytes) -> bytes | bytearray:
    content = decompress_payload(payload)
    if not content or content[0] != _COLUMNS_CODE:
        return content
    data = np.frombuffer(bytearray(content), np.uint8)
    return row_kernels.transpose_page(data[:-1], np.empty(content[-1], np.int64), True)


def decompress_payload(payload: bytes) -> bytes:
    try:
        return payload and _decompress(payload)
    except zstandard.ZstdError as error:
        raise StorageUnavailableError(f"both copies of a page are damaged; restore a backup: {error}") from error
