"""The rows of the cached pages, in one buffer for each page. Every method handles a whole batch's rows in one call."""

from collections.abc import Sequence

import msgspec
import numpy as np

from nobleflow.dataplane.kernels import Bytes, Integers, Words
from nobleflow.ledger.log import row_kernels
from nobleflow.ledger.log.row_kernels import DEFERRED_BYTE_COUNT, DEFERRED_ROW_COUNT, HEADER_WORDS, ROW_COUNT

_MAX_SPARE_BYTES, _MAX_SPARE_ROWS = 16384, 96
"""A full page grows fourfold within these limits, and by a sixteenth beyond them."""

_encode_into = msgspec.msgpack.Encoder().encode_into
_decode_values = msgspec.msgpack.Decoder(list[bytes | None]).decode


class RowStore:
    """A method raises KeyError, having changed nothing, if one of its pages is not loaded."""

    def __init__(self) -> None:
        self._buffers: dict[bytes, Words] = {}
        self._addresses: dict[bytes, int] = {}
        """Of the buffers. The kernels get no other address, so both must always change together."""

    def load_page(self, name: bytes, content: bytes | bytearray, spare_rows: int = 0, spare_bytes: int = 0) -> None:
        """`content` is empty, or a result of `encode_page`."""
        row_count = int.from_bytes(content[1:5])
        word_count, slot_count = row_kernels.compute_page_size(row_count + spare_rows, len(content) + spare_bytes)
        buffer = np.zeros(word_count, np.uint32)
        buffer[:ROW_COUNT] = word_count, slot_count, HEADER_WORDS + 2 * slot_count
        address = buffer.ctypes.data
        if row_count:
            data = np.frombuffer(bytearray(content), np.uint8)
            deferred_count = row_kernels.write_rows(np.full(row_count, address), data, False)
            assert not deferred_count, f"{word_count=} and {slot_count=} are too few for {row_count=}"
        self._buffers[name], self._addresses[name] = buffer, address

    def remove_page(self, name: bytes) -> None:
        del self._addresses[name], self._buffers[name]

    def encode_page(self, name: bytes) -> bytearray:
        """Return a MessagePack map of the rows, in any order."""
        return row_kernels.encode_page(self._addresses[name])

    def count_rows(self, name: bytes) -> int:
        return int(self._buffers[name][ROW_COUNT])

    def read_values(self, names: Sequence[bytes], keys: Sequence[bytes]) -> list[bytes | None]:
        return _decode_values(row_kernels.read_values(self._list_addresses(names), _encode_items(keys)))

    def write_rows(
        self, names: Sequence[bytes], keys: Sequence[bytes], values: Sequence[bytes], *, is_append: bool
    ) -> None:
        """Replace the values, or add to their ends, in order."""
        while names:
            items = [b""] * (2 * len(names))
            items[::2], items[1::2] = keys, values
            addresses = self._list_addresses(names)
            if not row_kernels.write_rows(addresses, _encode_items(items), is_append):
                return
            indexes = np.flatnonzero(addresses).tolist()
            names, keys, values = ([column[index] for index in indexes] for column in (names, keys, values))
            for name in set(names):
                self._grow_page(name)

    def _grow_page(self, name: bytes) -> None:
        """That also frees the space of its replaced rows."""
        buffer, content = self._buffers[name], self.encode_page(name)
        spare_bytes = int(buffer[DEFERRED_BYTE_COUNT]) + min(3 * len(content), _MAX_SPARE_BYTES) + len(content) // 16
        row_count = int(buffer[ROW_COUNT])
        spare_rows = int(buffer[DEFERRED_ROW_COUNT]) + min(3 * row_count, _MAX_SPARE_ROWS) + row_count // 16
        self.load_page(name, content, spare_rows, spare_bytes)

    def _list_addresses(self, names: Sequence[bytes]) -> Integers:
        return np.fromiter(map(self._addresses.__getitem__, names), np.int64, len(names))


def _encode_items(items: Sequence[bytes]) -> Bytes:
    _encode_into(items, data := bytearray())
    return np.frombuffer(data, np.uint8)
