"""`Storage` on a local directory, with one writer thread per queue."""

import asyncio
import fcntl
import os
import queue
import threading
from collections.abc import Callable
from pathlib import Path
from typing import get_args

from nobleflow.journal.storage import (
    AllocateFile,
    DeleteFile,
    ReplaceFile,
    StorageCompletion,
    StorageOperation,
    StorageQueue,
    WriteFile,
)

_TEMPORARY_FILE_NAME = "replacement.tmp"


class DirectoryLockedError(Exception):
    """Another process uses the data directory."""


class FileStorage:
    def __init__(self, directory: Path) -> None:
        """Create and lock `directory`. The lock lasts until `close` or the end of the process."""
        directory.mkdir(mode=0o700, parents=True, exist_ok=True)
        self._directory_fd = os.open(directory, os.O_RDONLY | os.O_DIRECTORY)
        try:
            fcntl.flock(self._directory_fd, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            os.close(self._directory_fd)
            raise DirectoryLockedError(f"data directory {str(directory)!r} is locked by another process") from None
        # A killed predecessor can leave pages that are readable but not yet durable.
        for path in [*map(directory.joinpath, self.list_files()), directory, directory.parent]:
            fd = os.open(path, os.O_RDONLY)
            os.fsync(fd)
            os.close(fd)
        self._writers = {name: _Writer(name, self._directory_fd) for name in get_args(StorageQueue)}

    def start(self, loop: asyncio.AbstractEventLoop, handle_completion: Callable[[StorageCompletion], None]) -> None:
        """Start the writer threads. `handle_completion` runs on `loop`."""
        for writer in self._writers.values():
            writer.start(lambda completion: loop.call_soon_threadsafe(handle_completion, completion))

    def close(self) -> None:
        """Finish the submitted batches and release the lock. Call it before the event loop is closed."""
        for writer in self._writers.values():
            writer.stop()
        os.close(self._directory_fd)

    def list_files(self) -> dict[str, int]:
        with os.scandir(self._directory_fd) as entries:
            return {entry.name: entry.stat().st_size for entry in entries if entry.is_file()}

    def read_file(self, name: str, offset: int, size_bytes: int) -> bytes:
        try:
            fd = os.open(name, os.O_RDONLY, dir_fd=self._directory_fd)
        except FileNotFoundError:
            return b""
        try:
            return os.pread(fd, size_bytes, offset)
        except OSError:
            return b""
        finally:
            os.close(fd)

    def get_free_bytes(self) -> int:
        status = os.statvfs(self._directory_fd)
        return status.f_bavail * status.f_frsize

    def submit_operations(self, queue: StorageQueue, operations: list[StorageOperation]) -> None:
        self._writers[queue].batches.put(operations)


class _Writer:
    """Each system call makes this thread compete for the GIL again, so a log write is one `pwrite` with O_DSYNC."""

    def __init__(self, name: StorageQueue, directory_fd: int) -> None:
        self.batches: queue.SimpleQueue[list[StorageOperation] | None] = queue.SimpleQueue()
        self._name = name
        self._directory_fd = directory_fd
        self._open_file: tuple[str, int] | None = None
        self._thread: threading.Thread | None = None

    def start(self, report_completion: Callable[[StorageCompletion], object]) -> None:
        self._thread = threading.Thread(
            target=self._run_batches, args=[report_completion], name=f"journal-{self._name}", daemon=True
        )
        self._thread.start()

    def stop(self) -> None:
        self.batches.put(None)
        if self._thread is not None:
            self._thread.join()
        self._close_file()

    def _run_batches(self, report_completion: Callable[[StorageCompletion], object]) -> None:
        while (operations := self.batches.get()) is not None:
            try:
                for operation in operations:
                    self._run_operation(operation)
            except OSError as error:
                report_completion(StorageCompletion(self._name, str(error)))
            else:
                report_completion(StorageCompletion(self._name))

    def _run_operation(self, operation: StorageOperation) -> None:
        match operation:
            case WriteFile(name, offset, data):
                self._write_file(name, offset, data)
            case AllocateFile(name, size_bytes):
                os.posix_fallocate(self._get_file_descriptor(name), 0, size_bytes)
            case ReplaceFile(name, data):
                self._delete_file(_TEMPORARY_FILE_NAME)
                self._write_file(_TEMPORARY_FILE_NAME, 0, data)
                self._close_file()
                os.replace(_TEMPORARY_FILE_NAME, name, src_dir_fd=self._directory_fd, dst_dir_fd=self._directory_fd)
                os.fsync(self._directory_fd)
            case DeleteFile(name):
                self._delete_file(name)

    def _write_file(self, name: str, offset: int, data: bytes) -> None:
        fd = self._get_file_descriptor(name)
        written_bytes = 0
        while written_bytes < len(data):
            written_bytes += os.pwrite(fd, memoryview(data)[written_bytes:], offset + written_bytes)

    def _delete_file(self, name: str) -> None:
        self._close_file()
        if os.access(name, os.F_OK, dir_fd=self._directory_fd):
            os.unlink(name, dir_fd=self._directory_fd)

    def _get_file_descriptor(self, name: str) -> int:
        if self._open_file is None or self._open_file[0] != name:
            self._close_file()
            fd = os.open(name, os.O_WRONLY | os.O_CREAT | os.O_DSYNC, 0o600, dir_fd=self._directory_fd)
            try:
                if os.fstat(fd).st_size == 0:
                    os.fsync(self._directory_fd)
            except OSError:
                os.close(fd)
                raise
            self._open_file = name, fd
        return self._open_file[1]

    def _close_file(self) -> None:
        open_file, self._open_file = self._open_file, None
        if open_file is not None:
            os.close(open_file[1])
