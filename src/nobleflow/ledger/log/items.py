"""Lists of byte strings in one buffer each, so that the compiled loops need no Python object for each row."""

import zlib
from collections.abc import Iterable, Iterator, Sequence
from typing import Any, overload

import msgspec
import numpy as np
from numpy.typing import NDArray

from nobleflow.dataplane.kernels import Bytes, Integers
from nobleflow.ledger.log import row_kernels
from nobleflow.ledger.log.row_kernels import ARRAY16, ARRAY32, BIN8

_CRC_TABLE = np.array([zlib.crc32(bytes([byte]), 0xFFFFFFFF) ^ 0xFFFFFFFF for byte in range(256)], np.int64)

_encode_into = msgspec.msgpack.Encoder().encode_into
_decode_items = msgspec.msgpack.Decoder(list[bytes]).decode


class Items(Sequence[bytes]):
    """`data` is a MessagePack array of binary items. Indexing or iterating decodes all of them, once."""

    __slots__ = "_count", "_header_bytes", "_items", "data"

    def __init__(self, data: bytearray | memoryview) -> None:
        self.data = data
        self._header_bytes = {ARRAY16: 3, ARRAY32: 5}.get(data[0], 1)
        self._count = int.from_bytes(data[1 : self._header_bytes]) if self._header_bytes > 1 else data[0] & 0xF
        self._items: list[bytes] | None = None

    def __len__(self) -> int:
        return self._count

    def __iter__(self) -> Iterator[bytes]:
        return iter(self[:])

    @overload
    def __getitem__(self, index: int) -> bytes: ...
    @overload
    def __getitem__(self, index: slice) -> list[bytes]: ...
    def __getitem__(self, index: int | slice) -> bytes | list[bytes]:
        if self._items is None:
            self._items = _decode_items(self.data)
        return self._items[index]

    def get_array(self) -> Bytes:
        """The kernels accept only a writable array."""
        return np.frombuffer(self.data if isinstance(self.data, bytearray) else bytearray(self.data), np.uint8)

    def get_body(self) -> memoryview:
        return memoryview(self.data)[self._header_bytes :]


def pack_items(items: Iterable[bytes]) -> Items:
    if type(items) is Items:
        return items
    _encode_into(list(items), data := bytearray())
    return Items(data)


def pack_encodings(values: Iterable[Any]) -> Items:
    """Return the UTF-8 of each string, and the MessagePack encoding of each other value."""
    _encode_into(value_list := list(values), data := bytearray())
    return Items(row_kernels.wrap_items(np.frombuffer(data, np.uint8), len(value_list)) if value_list else data)


def pack_columns(*columns: bytes | Bytes) -> Items:
    """Item i joins row i of each matrix, and each whole `bytes`. It must be shorter than 256 bytes."""
    row_count = next(len(column) for column in columns if not isinstance(column, bytes))
    parts = [np.frombuffer(column, np.uint8) if isinstance(column, bytes) else column for column in columns]
    item_bytes, position = sum(part.shape[-1] for part in parts), 2
    data = bytearray(_build_header(row_count) + bytes([BIN8, item_bytes]).ljust(2 + item_bytes) * row_count)
    matrix = np.frombuffer(data, np.uint8)[5:].reshape(row_count, 2 + item_bytes)
    for part in parts:
        matrix[:, position : (position := position + part.shape[-1])] = part
    return Items(data)


def join_items(first: Items, second: Items) -> Items:
    return Items(bytearray().join((_build_header(len(first) + len(second)), first.get_body(), second.get_body())))


def build_matrix(items: Sequence[bytes], item_bytes: int) -> Bytes:
    """Return one row for each item. All must have `item_bytes` bytes."""
    return np.frombuffer(b"".join(items), np.uint8).reshape(len(items), item_bytes)


def split_integers(numbers: NDArray[np.integer], byte_count: int) -> Bytes:
    """Return a matrix with the low `byte_count` bytes of each number, in big-endian order."""
    return numbers.astype(">u4").view(np.uint8).reshape(len(numbers), 4)[:, 4 - byte_count :]


def compute_checksums(items: Items) -> Integers:
    """Return `zlib.crc32` of each item."""
    row_kernels.compute_checksums(items.get_array(), _CRC_TABLE, checksums := np.empty(len(items), np.int64))
    return checksums


def _build_header(item_count: int) -> bytes:
    return bytes([ARRAY32]) + item_count.to_bytes(4)
