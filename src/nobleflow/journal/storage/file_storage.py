"""`Storage` on a local directory, with one thread per queue."""

import asyncio
import contextlib
import fcntl
import os
import threading
from collections import Counter, deque
from collections.abc import Callable
from functools import partial
from pathlib import Path
from queue import SimpleQueue
from typing import get_args

from nobleflow.journal.storage.interface import (
    DeleteFile,
    OverwriteFile,
    ReadFile,
    ReplaceFile,
    StorageCompletion,
    StorageOperation,
    StorageQueue,
    TruncateFile,
    WriteFile,
)

_TEMPORARY_FILE_NAME = "replacement.tmp"
_OPEN_FLAGS = os.O_RDWR | os.O_DSYNC
_MAX_FOLIO_BYTES = 2 << 20
_FREE_SPACE_INTERVAL_SECONDS = 0.5


class DirectoryLockedError(Exception):
    """Another process uses the data directory."""


class FileStorage:
    """Every file stays open, with O_DSYNC.

    A log write is therefore one system call, which matters because a writer thread competes for the GIL after each
    one, and a read cannot fail for lack of file descriptors.
    """

    def __init__(self, directory: Path) -> None:
        """Create and lock `directory`. The lock lasts until `close` or the end of the process."""
        directory.mkdir(mode=0o700, parents=True, exist_ok=True)
        self._directory_fd = os.open(directory, os.O_RDONLY | os.O_DIRECTORY)
        try:
            fcntl.flock(self._directory_fd, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            os.close(self._directory_fd)
            raise DirectoryLockedError(f"data directory {str(directory)!r} is locked by another process") from None
        self._file_descriptors = {
            path.name: os.open(path, _OPEN_FLAGS) for path in directory.iterdir() if path.is_file()
        }
        # A killed predecessor can leave pages that are readable but not yet durable.
        parent_fd = os.open(directory.parent, os.O_RDONLY | os.O_DIRECTORY)
        for fd in [*self._file_descriptors.values(), self._directory_fd, parent_fd]:
            os.fsync(fd)
        os.close(parent_fd)
        self._batches: dict[StorageQueue, SimpleQueue[list[StorageOperation] | None]] = {
            queue: SimpleQueue() for queue in get_args(StorageQueue)
        }
        self._completions: deque[Callable[[], None]] = deque()
        self._threads: list[threading.Thread] = []
        self._sync_counts: Counter[str] = Counter()
        """By the name of the thread."""
        self._stop_event = threading.Event()
        self._free_bytes = self._measure_free_bytes()

    def start(self, loop: asyncio.AbstractEventLoop, handle_completion: Callable[[StorageCompletion], None]) -> None:
        """Start the threads. `handle_completion` runs on `loop`."""

        def run_batches(queue: StorageQueue) -> None:
            while (operations := self._batches[queue].get()) is not None:
                self._completions.append(partial(handle_completion, self._run_batch(queue, operations)))
                loop.call_soon_threadsafe(self.deliver_completions)

        tasks = {f"journal-{queue}": partial(run_batches, queue) for queue in self._batches}
        for name, task in (tasks | {"journal-space": partial(self._watch_free_space)}).items():
            thread = threading.Thread(target=task, name=name, daemon=True)
            thread.start()
            self._threads.append(thread)

    def deliver_completions(self) -> None:
        """The event loop would call it only in its next pass, which a commit should not wait for."""
        while self._completions:
            self._completions.popleft()()

    def stop_writers(self) -> None:
        """Finish the submitted batches. Call it before the event loop is closed. Files stay readable."""
        self._stop_event.set()
        for batches in self._batches.values():
            batches.put(None)
        for thread in self._threads:
            thread.join()

    def close(self) -> None:
        """Also release the files and the lock. A later read would look like corruption."""
        self.stop_writers()
        for name in list(self._file_descriptors):
            self._close_file(name)
        os.close(self._directory_fd)

    def list_files(self) -> dict[str, int]:
        return {name: os.fstat(fd).st_size for name, fd in self._file_descriptors.items()}

    def read_file(self, name: str, offset: int, size_bytes: int) -> bytes:
        content = b""
        try:
            # A short result is not the end of the file if the next page is unreadable. Only the next call tells.
            while len(content) < size_bytes and (
                chunk := os.pread(self._file_descriptors[name], size_bytes - len(content), offset + len(content))
            ):
                content += chunk
        except KeyError:
            return b""
        except OSError as error:
            error.filename = name
            raise
        return content

    def get_free_bytes(self) -> int:
        return self._free_bytes

    def get_log_sync_count(self) -> int:
        return self._sync_counts["journal-log"]

    def submit_operations(self, queue: StorageQueue, operations: list[StorageOperation]) -> None:
        self._batches[queue].put(operations)

    def _watch_free_space(self) -> None:
        while not self._stop_event.wait(_FREE_SPACE_INTERVAL_SECONDS):
            self._free_bytes = self._measure_free_bytes()

    def _measure_free_bytes(self) -> int:
        try:
            status = os.statvfs(self._directory_fd)
        except OSError:
            return 0
        return status.f_bavail * status.f_frsize

    def _run_batch(self, queue: StorageQueue, operations: list[StorageOperation]) -> StorageCompletion:
        contents = []
        try:
            for operation in operations:
                if isinstance(operation, ReadFile):
                    contents.append(self._run_read(operation))
                elif isinstance(operation, OverwriteFile):
                    contents.append(self._run_overwrite(operation))
                else:
                    self._run_write(operation)
        except OSError as error:
            return StorageCompletion(queue, str(error))
        return StorageCompletion(queue, contents=tuple(contents))

    def _run_read(self, read: ReadFile) -> bytes | None:
        if read.bypasses_cache:
            self._drop_cached_pages(read.name, read.offset, read.size_bytes)
        try:
            # If another queue deletes the file meanwhile, the journal ignores the result.
            return self.read_file(read.name, read.offset, read.size_bytes)
        except OSError:
            return None

    def _run_overwrite(self, overwrite: OverwriteFile) -> bytes | None:
        try:
            for offset, data in overwrite.build_writes(partial(self.read_file, overwrite.name)):
                self._write_file(overwrite.name, offset, data)
        except OSError:
            return None
        return b""

    def _run_write(self, operation: WriteFile | ReplaceFile | DeleteFile | TruncateFile) -> None:
        match operation:
            case WriteFile(name, offset, data):
                self._write_file(name, offset, data)
            case ReplaceFile(name, build_content):
                self._replace_file(name, build_content())
            case DeleteFile(name):
                self._delete_file(name)
            case TruncateFile(name, size_bytes):
                os.ftruncate(self._open_file(name), size_bytes)

    def _drop_cached_pages(self, name: str, offset: int, size_bytes: int) -> None:
        # The kernel keeps the folios that lie only partly in the range.
        start = offset - offset % _MAX_FOLIO_BYTES
        end = offset + size_bytes + -(offset + size_bytes) % _MAX_FOLIO_BYTES
        with contextlib.suppress(KeyError, OSError):
            os.posix_fadvise(self._file_descriptors[name], start, end - start, os.POSIX_FADV_DONTNEED)

    def _replace_file(self, name: str, data: bytes) -> None:
        self._delete_file(_TEMPORARY_FILE_NAME)
        try:
            self._write_file(_TEMPORARY_FILE_NAME, 0, data)
            os.replace(_TEMPORARY_FILE_NAME, name, src_dir_fd=self._directory_fd, dst_dir_fd=self._directory_fd)
        except OSError:
            self._delete_file(_TEMPORARY_FILE_NAME)  # It may have filled the disk.
            raise
        self._close_file(name)
        self._file_descriptors[name] = self._file_descriptors.pop(_TEMPORARY_FILE_NAME)
        self._sync_directory()

    def _write_file(self, name: str, offset: int, data: bytes) -> None:
        fd = self._open_file(name)
        written_bytes = 0
        while written_bytes < len(data):
            written_bytes += os.pwrite(fd, memoryview(data)[written_bytes:], offset + written_bytes)
            self._count_sync()

    def _sync_directory(self) -> None:
        os.fsync(self._directory_fd)
        self._count_sync()

    def _count_sync(self) -> None:
        self._sync_counts[threading.current_thread().name] += 1

    def _delete_file(self, name: str) -> None:
        self._close_file(name)
        with contextlib.suppress(FileNotFoundError):
            os.unlink(name, dir_fd=self._directory_fd)

    def _open_file(self, name: str) -> int:
        if name not in self._file_descriptors:
            fd = os.open(name, _OPEN_FLAGS | os.O_CREAT, 0o600, dir_fd=self._directory_fd)
            try:
                self._sync_directory()
            except OSError:
                os.close(fd)
                raise
            self._file_descriptors[name] = fd
        return self._file_descriptors[name]

    def _close_file(self, name: str) -> None:
        if name in self._file_descriptors:
            os.close(self._file_descriptors.pop(name))
