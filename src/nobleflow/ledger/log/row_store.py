"""The rows of the cached pages, in one buffer for each page. Every method handles a whole batch's rows in one call."""

from collections.abc import Callable, Sequence

import msgspec
import numpy as np

from nobleflow.dataplane.kernels import Integers, Words
from nobleflow.ledger.log import row_kernels
from nobleflow.ledger.log.items import join_items, pack_items
from nobleflow.ledger.log.row_kernels import DEFERRED_BYTE_COUNT, DEFERRED_ROW_COUNT, HEADER_WORDS, ROW_COUNT

_MAX_SPARE_BYTES, _MAX_SPARE_ROWS = 16384, 96
"""A full page grows fourfold within these limits, and by a sixteenth beyond them."""
_SIZE_STEP_WORDS, _MALLOC_HEADER_WORDS = 256, 4
"""glibc walks a list of the distinct sizes of its free chunks, with a cache miss for each. So there must be few."""
_ENTRY_TYPE = np.dtype([("header", "V2"), ("value", "<i8")])
"""Of a value of the index, as `read_values` returns it."""
_IS_WRITABLE = 1
"""The lowest bit of such a value. The others are the buffer's address."""

_encode = msgspec.msgpack.Encoder().encode
_decode_values = msgspec.msgpack.Decoder(list[bytes | None]).decode


class RowStore:
    """A method raises KeyError, having changed nothing, if one of its pages is not loaded."""

    def __init__(self) -> None:
        self._buffers: dict[bytes, Words] = {}
        self._names: dict[int, bytes] = {}
        """By the address of the buffer."""
        self._entries: dict[bytes, bytes] = {}
        self._changed_entries: dict[bytes, bytes] = {}
        """That of a removed page is empty. The kernels get addresses from the index, so each lookup applies these."""
        self._index = _create_buffer(b"", 0, 0)
        """A page whose rows are `_entries`. A dictionary would cost several cache misses for each row of a batch."""

    def load_page(self, name: bytes, content: bytes | bytearray) -> None:
        """`content` is empty, or a result of `encode_page`."""
        self._set_buffer(name, _create_buffer(content, 0, 0), 0)

    def remove_page(self, name: bytes) -> None:
        del self._names[self._get_address(name)], self._buffers[name], self._entries[name]
        self._changed_entries[name] = b""

    def protect_page(self, name: bytes) -> None:
        """The next write asks its `accept_page` again, as it does for a page that was just loaded."""
        self._set_entry(name, self._get_address(name))

    def encode_page(self, name: bytes) -> bytearray:
        """Return a MessagePack map of the rows, in any order."""
        return row_kernels.encode_page(self._get_address(name))

    def count_rows(self, name: bytes) -> int:
        return int(self._buffers[name][ROW_COUNT])

    def count_bytes(self) -> int:
        return sum(buffer.nbytes for buffer in self._buffers.values())

    def has_pages(self, names: Sequence[bytes]) -> bool:
        return self._find_entries(names) is not None

    def read_values(self, names: Sequence[bytes], keys: Sequence[bytes]) -> list[bytes | None]:
        return _decode_values(self.read_array(names, keys, is_nested=False))

    def read_array(self, names: Sequence[bytes], keys: Sequence[bytes], *, is_nested: bool) -> bytes:
        """Return a MessagePack array. With `is_nested`, each value must be an encoding, which becomes an element."""
        addresses = self._list_entries(names) & ~_IS_WRITABLE
        return row_kernels.read_values(addresses, pack_items(keys).get_array(), is_nested)

    def write_rows(
        self,
        names: Sequence[bytes],
        keys: Sequence[bytes],
        values: Sequence[bytes],
        *,
        is_append: bool,
        accept_page: Callable[[bytes], bool] = lambda _: True,
    ) -> None:
        """Replace the values, or add to their ends, in order. The rows of a page that is not accepted are skipped."""
        entries = self._list_entries(names)
        protected_addresses = dict.fromkeys(entries[entries & _IS_WRITABLE == 0].tolist())
        rejected_addresses = []
        for address in protected_addresses:
            if accept_page(name := self._names[address]):
                self._set_entry(name, address | _IS_WRITABLE)
            else:
                rejected_addresses.append(address)
        indexes = np.arange(len(entries))
        if rejected_addresses:
            indexes = indexes[~np.isin(entries, rejected_addresses)]
        addresses, data = entries[indexes] & ~_IS_WRITABLE, join_items(pack_items(keys), pack_items(values)).get_array()
        while row_kernels.write_rows(addresses, data, indexes, len(entries), is_append):
            indexes = indexes[addresses != 0]
            full_addresses, positions = np.unique(addresses[addresses != 0], return_inverse=True)
            # The names come first, because a new buffer can get the address that an earlier one has freed.
            full_names = [self._names[address] for address in full_addresses.tolist()]
            addresses = np.array(list(map(self._grow_page, full_names)), np.int64)[positions]

    def _grow_page(self, name: bytes) -> int:
        """Return its new address. That also frees the space of its replaced rows."""
        buffer, content = self._buffers[name], self.encode_page(name)
        spare_bytes = int(buffer[DEFERRED_BYTE_COUNT]) + min(3 * len(content), _MAX_SPARE_BYTES) + len(content) // 16
        row_count = int(buffer[ROW_COUNT])
        spare_rows = int(buffer[DEFERRED_ROW_COUNT]) + min(3 * row_count, _MAX_SPARE_ROWS) + row_count // 16
        self._set_buffer(name, _create_buffer(content, spare_rows, spare_bytes), _IS_WRITABLE)
        return self._get_address(name)

    def _set_buffer(self, name: bytes, buffer: Words, flags: int) -> None:
        if name in self._buffers:
            del self._names[self._get_address(name)]
        self._buffers[name], self._names[address := buffer.ctypes.data] = buffer, name
        self._set_entry(name, address | flags)

    def _set_entry(self, name: bytes, value: int) -> None:
        self._entries[name] = self._changed_entries[name] = value.to_bytes(8, "little")

    def _get_address(self, name: bytes) -> int:
        return int.from_bytes(self._entries[name], "little") & ~_IS_WRITABLE

    def _list_entries(self, names: Sequence[bytes]) -> Integers:
        if (entries := self._find_entries(names)) is None:
            raise KeyError("a page is not loaded")
        return entries

    def _find_entries(self, names: Sequence[bytes]) -> Integers | None:
        if self._changed_entries:
            if _write_map(self._index, _encode_map(self._changed_entries), len(self._changed_entries)):
                content = _encode_map(self._entries)
                self._index = _create_buffer(content, len(self._entries) // 2 + 256, len(content) // 2 + 4096)
            self._changed_entries = {}
        addresses = np.full(len(names), self._index.ctypes.data)
        body = memoryview(row_kernels.read_values(addresses, pack_items(names).get_array(), False))[5:]
        # The value of a missing page is shorter.
        return np.frombuffer(body, _ENTRY_TYPE)["value"] if len(body) == len(names) * _ENTRY_TYPE.itemsize else None


def _encode_map(rows: dict[bytes, bytes]) -> bytearray:
    """As `encode_page` does."""
    content = _encode(rows)
    header_bytes = 1 if len(rows) < 16 else 3 if len(rows) < 1 << 16 else 5
    return bytearray().join((bytes([row_kernels.MAP32]), len(rows).to_bytes(4), content[header_bytes:]))


def _create_buffer(content: bytes | bytearray, spare_rows: int, spare_bytes: int) -> Words:
    row_count = int.from_bytes(content[1:5])
    word_count, slot_count = row_kernels.compute_page_size(row_count + spare_rows, len(content) + spare_bytes)
    if word_count > _SIZE_STEP_WORDS:
        word_count += -(word_count + _MALLOC_HEADER_WORDS) % _SIZE_STEP_WORDS
    buffer = np.zeros(word_count, np.uint32)
    buffer[:ROW_COUNT] = word_count, slot_count, HEADER_WORDS + 2 * slot_count
    if row_count:
        deferred_count = _write_map(buffer, bytearray(content), row_count)
        assert not deferred_count, f"{word_count=} and {slot_count=} are too few for {row_count=}"
    return buffer


def _write_map(buffer: Words, content: bytearray, row_count: int) -> int:
    addresses, key_indexes = np.full(row_count, buffer.ctypes.data), np.arange(0, 2 * row_count, 2)
    return row_kernels.write_rows(addresses, np.frombuffer(content, np.uint8), key_indexes, 1, False)
