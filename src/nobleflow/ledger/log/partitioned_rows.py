"""Sorts rows into partitions through a temporary file, so that a report needs memory for one partition at a time."""

import asyncio
import os
import shutil
import tempfile
import zlib
from array import array
from collections.abc import AsyncIterator, Callable
from typing import BinaryIO, Generic, TypeVar

import msgspec

MIN_FREE_BYTES = 1 << 30
"""The ledger's database may be on the same file system."""

_MAX_BUFFERED_ROWS = 250_000
_MAX_BLOCK_ROWS = 2000

Row = TypeVar("Row")


class TemporarySpaceError(Exception):
    """The temporary file cannot grow."""


class PartitionedRows(Generic[Row]):
    def __init__(self, file: BinaryIO, partition_count: int, decode_rows: Callable[[bytes], list[Row]]) -> None:
        self._file = file
        self._decode_rows = decode_rows
        self._block_row_count = min(_MAX_BLOCK_ROWS, _MAX_BUFFERED_ROWS // partition_count + 1)
        self._buffers: list[list[Row]] = [[] for _ in range(partition_count)]
        self._full_indexes: list[int] = []
        self._block_ranges = [(array("Q"), array("I")) for _ in range(partition_count)]
        """By partition, the offsets and the sizes of its blocks."""

    def add_row(self, partition_index: int, row: Row) -> None:
        (buffer := self._buffers[partition_index]).append(row)
        if len(buffer) == self._block_row_count:
            self._full_indexes.append(partition_index)

    async def write_full_blocks(self) -> None:
        while self._full_indexes:
            index = self._full_indexes.pop()
            block, self._buffers[index] = msgspec.msgpack.encode(self._buffers[index]), []
            await asyncio.to_thread(self._write_block, index, block)

    async def read_partition(self, index: int) -> AsyncIterator[list[Row]]:
        for offset, size in zip(*self._block_ranges[index], strict=True):
            yield self._decode_rows(
                zlib.decompress(await asyncio.to_thread(os.pread, self._file.fileno(), size, offset))
            )
        yield self._buffers[index]

    def _write_block(self, index: int, block: bytes) -> None:
        directory, (offsets, sizes) = tempfile.gettempdir(), self._block_ranges[index]
        if (free_bytes := shutil.disk_usage(directory).free) < MIN_FREE_BYTES:
            raise TemporarySpaceError(f"the temporary {directory=} has only {free_bytes=}")
        offsets.append(self._file.tell())
        sizes.append(self._file.write(zlib.compress(block, 1)))
        self._file.flush()
