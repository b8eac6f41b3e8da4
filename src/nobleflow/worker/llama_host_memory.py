"""Copies of llama-server's slots, as files in its --slot-save-path. See journal/llama-context-cache.md.

The server's own --cache-ram would give one wallet's context to any prompt with the same start.
"""

import contextlib
import hashlib
import itertools
import os
import shutil
import stat
import time
from pathlib import Path
from statistics import median
from typing import Any

import psutil

from nobleflow.worker.context_cache import CacheEntry
from nobleflow.worker.llama_client import LlamaClient, LlamaRequestError
from nobleflow.worker.llama_process import ServerProcess

_MEMORY_FILE_SYSTEMS = ("tmpfs", "ramfs")
_MAX_DEFAULT_BYTES = 8 << 30
_CALIBRATION_COUNT = 3


class UnsuitableDirectoryError(Exception):
    """The worker keeps no contexts in host memory."""


def find_save_directory(process: ServerProcess | None) -> Path:
    """The files contain users' prompts, so they must neither reach a disk nor be open to this machine's other users."""
    if process is None:
        raise UnsuitableDirectoryError("llama-server's process is not visible here")
    if not (paths := process.list_values("--slot-save-path")):
        raise UnsuitableDirectoryError("llama-server has no --slot-save-path")
    directory = process.resolve_path(paths[-1]).resolve()
    mounts = [mount for mount in psutil.disk_partitions(all=True) if directory.is_relative_to(mount.mountpoint)]
    if not mounts or max(reversed(mounts), key=lambda mount: len(mount.mountpoint)).fstype not in _MEMORY_FILE_SYSTEMS:
        raise UnsuitableDirectoryError(f"--slot-save-path {directory} is not in a tmpfs, such as /dev/shm")
    if not os.access(directory, os.R_OK | os.W_OK | os.X_OK):
        raise UnsuitableDirectoryError(f"this worker cannot delete files in --slot-save-path {directory}")
    if directory.stat().st_mode & stat.S_IRWXO:
        raise UnsuitableDirectoryError(f"--slot-save-path {directory} is open to all users")
    return directory


class HostMemory:
    """It has no capacity until `calibrate` succeeds."""

    def __init__(self, client: LlamaClient, greedy_settings: dict[str, Any]) -> None:
        self.token_count = self.byte_count = 0
        self.save_tokens_per_second = self.restore_tokens_per_second = 1.0
        self._client = client
        self._greedy_settings = greedy_settings
        self._directory: Path | None = None
        self._prefix = f"nobleflow-{hashlib.sha256(client.url.encode()).hexdigest()[:8]}-"
        """Several servers may share the directory."""
        self._file_numbers = itertools.count()
        self._files: dict[CacheEntry, Path] = {}

    async def calibrate(self, directory: Path, max_byte_count: int | None) -> None:
        """Time copies of the first slot, which must hold a context. Delete what an earlier run has left."""
        self._directory = directory
        self.delete_all_copies()
        name, save_seconds, restore_seconds = self._prefix + "calibration", [], []
        try:
            for _ in range(_CALIBRATION_COUNT):
                start_time = time.perf_counter()
                saved = await self._client.save_slot(0, name)
                save_seconds.append(time.perf_counter() - start_time)
                await self._client.restore_slot(0, name)
                restore_seconds.append(time.perf_counter() - start_time - save_seconds[-1])
                (directory / name).unlink()
            free_byte_count = shutil.disk_usage(directory).free
        except (LlamaRequestError, OSError) as error:
            self.delete_all_copies()
            raise UnsuitableDirectoryError(f"saving a slot in {directory} failed: {error}") from error
        if max_byte_count is None:
            max_byte_count = min(_MAX_DEFAULT_BYTES, psutil.virtual_memory().available // 2)
        self.byte_count = min(max_byte_count, free_byte_count)
        self.token_count = self.byte_count * saved.n_saved // saved.n_written
        self.save_tokens_per_second = saved.n_saved / median(save_seconds)
        self.restore_tokens_per_second = saved.n_saved / median(restore_seconds)

    def add_copy(self, entry: CacheEntry) -> None:
        """`save_slot` follows."""
        assert self._directory is not None
        self._files[entry] = self._directory / f"{self._prefix}{next(self._file_numbers)}"

    async def save_slot(self, slot_index: int, entry: CacheEntry) -> bool:
        """Return whether the entry has a copy now. `delete_copy` may precede or interrupt this."""
        if (file := self._files.get(entry)) is None:
            return False
        with contextlib.suppress(LlamaRequestError):
            saved = await self._client.save_slot(slot_index, file.name)
            if saved.n_written and saved.n_saved >= len(entry.token_ids) and entry in self._files:
                return True
        self._files.pop(entry, None)
        _delete_file(file)
        return False

    async def restore_slot(self, slot_index: int, entry: CacheEntry) -> bool:
        """`clear_slot` must precede it."""
        if (file := self._files.get(entry)) is None:
            return False
        try:
            await self._client.restore_slot(slot_index, file.name)
        except LlamaRequestError:
            return False
        return True

    async def clear_slot(self, slot_index: int) -> None:
        """Overwrite it with one token. The server's `erase` needs --slot-save-path.

        This also drops the slot's checkpoints of sliding-window or recurrent layers, which a restore would keep.
        """
        with contextlib.suppress(LlamaRequestError):
            await self._client.complete(slot_index, [0], 1, self._greedy_settings, False)

    def delete_copy(self, entry: CacheEntry) -> None:
        if file := self._files.pop(entry, None):
            _delete_file(file)

    def delete_all_copies(self) -> None:
        self._files.clear()
        for file in self._directory.glob(self._prefix + "*") if self._directory else ():
            _delete_file(file)


def _delete_file(file: Path) -> None:
    with contextlib.suppress(OSError):
        file.unlink()
