"""The journal's view of a disk: a flat directory with blocking reads and asynchronous durable writes."""

from dataclasses import dataclass
from typing import Literal, Protocol

StorageQueue = Literal["log", "archive", "scrub"]
"""The queues run independently, so that a large archive write or read never delays a commit."""

MAX_SCRUB_BYTES = 2 << 20
MAX_SCRUB_COUNT = 512
"""The size of a range, and the number of its records or items, that one step of the scrubber verifies."""


@dataclass(frozen=True, slots=True)
class AllocateFile:
    """Create the file if it is missing, and reserve `size_bytes`, which read as zeros."""

    name: str
    size_bytes: int


@dataclass(frozen=True, slots=True)
class WriteFile:
    """Create the file if it is missing, and write `data` at `offset`. A crash may leave any part of `data`."""

    name: str
    offset: int
    data: bytes


@dataclass(frozen=True, slots=True)
class ReplaceFile:
    """Replace the whole file atomically."""

    name: str
    data: bytes


@dataclass(frozen=True, slots=True)
class DeleteFile:
    """Delete the file if it exists. A crash may undo the deletion."""

    name: str


@dataclass(frozen=True, slots=True)
class ReloadFile:
    """Replace the cached pages of a range with what the disk holds. It never fails: the next read shows the result."""

    name: str
    offset: int
    size_bytes: int


StorageOperation = AllocateFile | WriteFile | ReplaceFile | DeleteFile | ReloadFile


@dataclass(frozen=True, slots=True)
class StorageCompletion:
    queue: StorageQueue
    error: str | None = None


class Storage(Protocol):
    def list_files(self) -> dict[str, int]:
        """Return the size of each file by name. Called at startup, when everything readable is also durable."""

    def read_file(self, name: str, offset: int, size_bytes: int) -> bytes:
        """Return up to `size_bytes`. The result is short or empty if the file is short, missing or unreadable."""

    def get_free_bytes(self) -> int: ...

    def submit_operations(self, queue: StorageQueue, operations: list[StorageOperation]) -> None:
        """Run `operations` in order, each durable before the next starts, and stop at the first error.

        Exactly one `Journal.handle_storage_completion` call follows, never from inside this method. The journal
        has at most one batch in flight per queue.
        """
