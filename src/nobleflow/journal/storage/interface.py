"""The journal's view of a disk: a flat directory with asynchronous reads and durable writes."""

from collections.abc import Callable, Iterable
from dataclasses import dataclass
from typing import Literal, NamedTuple, Protocol

StorageQueue = Literal["log", "archive", "read", "scrub"]
"""The queues run independently, so that a large archive write or read never delays a commit."""

ReadBytes = Callable[[int, int], bytes]
"""Takes an offset in one file and a size. The result is short if the file is short or missing."""


class StoredFile(NamedTuple):
    name: str
    written_at: float
    """The last write that succeeded, or the start of the process."""
    version: int
    """Changes whenever the file may have got new content."""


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
    build_content: Callable[[], bytes]
    """It may run on another thread."""


@dataclass(frozen=True, slots=True)
class OverwriteFile:
    """Change bytes that exist, which needs no free space.

    Each write is durable before the next is built. A crash leaves each of its sectors either old or new. After an I/O
    error the result is None, and the batch continues.
    """

    name: str
    build_writes: Callable[[ReadBytes], Iterable[tuple[int, bytes]]]
    """Yields offsets and data. It may run on another thread."""


@dataclass(frozen=True, slots=True)
class DeleteFile:
    """Delete the file if it exists. A crash may undo the deletion."""

    name: str


@dataclass(frozen=True, slots=True)
class TruncateFile:
    name: str
    size_bytes: int


@dataclass(frozen=True, slots=True)
class ReadFile:
    """The result is short if the file is short or missing. After an I/O error it is None, and the batch continues."""

    name: str
    offset: int
    size_bytes: int
    bypasses_cache: bool = False


StorageOperation = WriteFile | ReplaceFile | OverwriteFile | DeleteFile | TruncateFile | ReadFile


@dataclass(frozen=True, slots=True)
class StorageCompletion:
    queue: StorageQueue
    error: str | None = None
    contents: tuple[bytes | None, ...] = ()
    """The result of each `ReadFile` and `OverwriteFile`."""


class Storage(Protocol):
    def list_files(self) -> dict[str, int]:
        """Return the size of each file by name. Called at startup, when everything readable is also durable."""

    def read_file(self, name: str, offset: int, size_bytes: int) -> bytes:
        """Run a `ReadFile` and wait for it. An I/O error raises OSError. Called only at startup."""

    def get_free_bytes(self) -> int:
        """Return a recent measurement, without waiting for the disk."""

    def get_log_sync_count(self) -> int:
        """Return a number that grows with each sync of the `log` queue, also within a batch."""

    def submit_operations(self, queue: StorageQueue, operations: list[StorageOperation]) -> None:
        """Run `operations` in order, each durable before the next starts, and stop at the first error.

        Exactly one `Journal.handle_storage_completion` call follows, never from inside this method. The journal
        has at most one batch in flight per queue.
        """
