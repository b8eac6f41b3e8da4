"""The memory that kernels and the control plane share.

A kernel sees a table as an array of records. The control plane sees one row as a ctypes structure on the same bytes.
"""

import contextlib
import ctypes
import mmap
from collections import defaultdict
from collections.abc import Sequence
from operator import attrgetter
from random import Random
from typing import TYPE_CHECKING, Annotated, Any, ClassVar, Generic, TypeVar, cast

import numpy as np
from numpy.typing import NDArray

from nobleflow.dataplane.kernels import compile_helper
from nobleflow.dataplane.kernels.prefetching import prefetch_item

Int32 = Annotated[int, "32 bits"]

MAX_ROWS = 1 << 22
INDEX_MASK = MAX_ROWS - 1
"""A handle is a row's index and, above it, a serial number. A stale handle never matches the row's next owner."""

_FIELD_TYPES: dict[Any, Any] = {int: ctypes.c_int64, Int32: ctypes.c_int32, float: ctypes.c_double, bool: ctypes.c_bool}
_MIN_REGION_SIZE = 64


class Row(ctypes.Structure):
    dtype: ClassVar[np.dtype[np.void]]


class TableRow(Row):
    """The base of rows that have an owner. `define_row` makes `handle` their first field."""

    handle: int


RowType = TypeVar("RowType", bound=Row)
TableRowType = TypeVar("TableRowType", bound=TableRow)
Owner = TypeVar("Owner")
Value = TypeVar("Value")


def define_row(row_type: type[RowType]) -> type[RowType]:
    """Lay out the annotated fields of `row_type`."""
    annotations = (TableRow.__annotations__ if issubclass(row_type, TableRow) else {}) | row_type.__annotations__
    row_type._fields_ = [(name, _FIELD_TYPES[annotation]) for name, annotation in annotations.items()]
    row_type.dtype = np.dtype((np.record, np.dtype(row_type)))
    return row_type


def view_rows(row_type: type[RowType], memory: bytearray | mmap.mmap) -> Sequence[RowType]:
    return cast("Sequence[RowType]", np.frombuffer(memory, row_type.dtype))


@compile_helper
def find_row(rows: Sequence[TableRowType], handle: int) -> TableRowType:
    """Return the row of `handle`, or the unused row 0 if it is stale."""
    index = handle & INDEX_MASK
    return rows[index if index < len(rows) and rows[index].handle == handle else 0]


@compile_helper
def prefetch_row(rows: Sequence[TableRow], handle: int) -> None:
    prefetch_item(rows, handle & INDEX_MASK)


class _OpaqueProperty(property):
    """Hides its getter: on Python 3.13, `dataclass(slots=True)` fails on a property whose getter is not a function."""

    fget = None


class RowField(Generic[Value]):
    """An attribute that is the field of the same name in its owner's `row`."""

    def __set_name__(self, owner_type: type, name: str) -> None:
        # A property with a getter in C is three times as fast as this class's own methods would be.
        setattr(
            owner_type,
            name,
            _OpaqueProperty(attrgetter(f"row.{name}"), lambda owner, value: setattr(owner.row, name, value)),
        )

    if TYPE_CHECKING:

        def __get__(self, owner: object, owner_type: type) -> Value: ...

        def __set__(self, owner: object, value: Value) -> None: ...


def reserve_memory(size_bytes: int) -> mmap.mmap:
    """Return zeroed address space, which costs memory only where it is written. So a table never has to move."""
    memory = mmap.mmap(-1, size_bytes, mmap.MAP_PRIVATE)
    # Huge pages would round each small table up to 2 MiB. A kernel without them refuses the advice.
    with contextlib.suppress(OSError):
        memory.madvise(mmap.MADV_NOHUGEPAGE)
    return memory


class Table(Generic[TableRowType, Owner]):
    def __init__(self, row_type: type[TableRowType], random: Random) -> None:
        self._row_type = row_type
        self._row_bytes = ctypes.sizeof(row_type)
        self._free_row = bytes(self._row_bytes)
        self._memory = reserve_memory(MAX_ROWS * self._row_bytes)
        self._views = [row_type.from_buffer(self._memory)]
        """By index. Creating one costs more than most uses of it."""
        self._all_rows = view_rows(row_type, self._memory)
        self._owners: list[Owner | None] = [None]
        self._free_indexes: list[int] = []
        # A random start keeps the handles of different processes and boots apart.
        self._serial_number = random.getrandbits(40)
        self.rows = self._all_rows[:1]
        """Every row that was ever used. A free row is all zeros, and row 0 is never used, so index 0 means none."""

    def __len__(self) -> int:
        return len(self._owners) - len(self._free_indexes) - 1

    def allocate_row(self, owner: Owner, detached_row: TableRowType | None = None) -> TableRowType:
        """Return a row with a new handle, and otherwise with zeros or the fields of `detached_row`."""
        index = self._free_indexes.pop() if self._free_indexes else self._append_row()
        self._owners[index] = owner
        self._serial_number += 1
        if detached_row is not None:
            self._memory[index * self._row_bytes : (index + 1) * self._row_bytes] = detached_row
        row = self._views[index]
        row.handle = self._serial_number * MAX_ROWS + index
        return row

    def get_row(self, index: int) -> TableRowType:
        return self._views[index]

    def release_row(self, row: TableRowType) -> TableRowType:
        """Free `row`, and return a detached copy for its owner to keep in its place."""
        copy = self._row_type.from_buffer_copy(row)
        if index := row.handle & INDEX_MASK:
            self._owners[index] = None
            self._free_indexes.append(index)
            self._memory[index * self._row_bytes : (index + 1) * self._row_bytes] = self._free_row
        copy.handle = 0
        return copy

    def find_owner(self, handle: int) -> Owner | None:
        """Return None if `handle` is stale."""
        index = handle & INDEX_MASK
        return self._owners[index] if index < len(self._owners) and self._views[index].handle == handle else None

    def get_owner(self, handle: int) -> Owner:
        """`handle`, or the index in it, must be current."""
        owner = self._owners[handle & INDEX_MASK]
        assert owner is not None, f"the row of {handle=} is free"
        return owner

    def list_owners(self, indexes: NDArray[Any]) -> list[Owner]:
        return [owner for index in indexes.tolist() if (owner := self._owners[index]) is not None]

    def get_column(self, name: str) -> NDArray[Any]:
        return cast("NDArray[Any]", self.rows)[name]

    def _append_row(self) -> int:
        index = len(self._owners)
        self._owners.append(None)
        self._views.append(self._row_type.from_buffer(self._memory, index * self._row_bytes))
        self.rows = self._all_rows[: index + 1]
        return index


class Arena:
    """Regions of one array, for data of variable size. Sizes are powers of two, so freed regions are reusable."""

    def __init__(self, dtype: type[np.generic]) -> None:
        self.items: NDArray[Any] = np.empty(1024, dtype)
        """It is replaced as the arena grows."""
        self._end = _MIN_REGION_SIZE
        self._sizes: dict[int, int] = {}
        self._free_starts: defaultdict[int, list[int]] = defaultdict(list)

    def allocate_region(self, min_size: int) -> tuple[int, int]:
        """Return the start, which is never 0, and the size."""
        size = max(1 << (min_size - 1).bit_length(), _MIN_REGION_SIZE)
        if free_starts := self._free_starts[size]:
            start = free_starts.pop()
        else:
            start, self._end = self._end, self._end + size
            if self._end > len(self.items):
                items, self.items = self.items, np.empty(2 * self._end, self.items.dtype)
                self.items[:start] = items[:start]
        self._sizes[start] = size
        return start, size

    def store_items(self, items: NDArray[Any]) -> int:
        start, _ = self.allocate_region(len(items))
        self.items[start : start + len(items)] = items
        return start

    def grow_region(self, start: int, used_size: int, min_size: int) -> tuple[int, int]:
        """Move the region at `start`, which may be 0 for none, to a larger one."""
        new_start, size = self.allocate_region(min_size)
        self.items[new_start : new_start + used_size] = self.items[start : start + used_size]
        self.release_region(start)
        return new_start, size

    def release_region(self, start: int) -> None:
        if start:
            self._free_starts[self._sizes.pop(start)].append(start)
