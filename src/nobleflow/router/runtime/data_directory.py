"""The files of `data_dir` outside the journals: the router's id, one directory per process, and its known peers."""

import contextlib
import fcntl
import logging
import os
import re
import shutil
import time
from pathlib import Path
from typing import BinaryIO

import msgspec

from nobleflow.cluster.interface import ProcessInfo
from nobleflow.network.addresses import parse_address
from nobleflow.network.errors import ConfigError
from nobleflow.network.files import replace_file, sync_path
from nobleflow.protocol.credentials import IDENTIFIER_PATTERN
from nobleflow.protocol.identifiers import MAX_PROCESSES_PER_ROUTER, build_process_id, is_same_router

LOCK_TIMEOUT_SECONDS = 5.0
"""The processes of a killed router may need a moment to exit."""

_PROCESS_DIRECTORY_PATTERN = re.compile(r"process-(0|[1-9][0-9]*)")

FORGOTTEN_ADDRESSES_NAME = "forgotten-routers.json"

logger = logging.getLogger(__name__)


class DataDirectory:
    def __init__(self, path: str, router_id: str) -> None:
        self._path = Path(path)
        self._router_id = router_id
        self._owner_file = self._path / "router-id"
        self._workers_file = self._path / "has-had-workers"
        self._stored_indexes: set[int] = set()

    def lock(self) -> BinaryIO:
        """Return the locked file that names the directory's router. Forked processes inherit the lock."""
        try:
            self._path.mkdir(mode=0o700, parents=True, exist_ok=True)
            lock_file = self._owner_file.open("ab")
            owner_id = self._read_owner()
        except OSError as error:
            raise ConfigError(f"cannot use data_dir={self._path}: {error}") from error
        deadline = time.monotonic() + LOCK_TIMEOUT_SECONDS
        while True:
            try:
                fcntl.flock(lock_file, fcntl.LOCK_EX | fcntl.LOCK_NB)
                break
            except BlockingIOError:
                if time.monotonic() > deadline:
                    raise ConfigError(f"data_dir={self._path} is in use by another router") from None
                time.sleep(0.05)
        if owner_id not in (None, self._router_id):
            raise ConfigError(
                f"data_dir={self._path} belongs to router_id={owner_id!r}, not {self._router_id!r}; "
                f"if {self._owner_file} is damaged, delete that file, and the journal will check the id"
            )
        return lock_file

    def record_owner(self) -> None:
        """Replace a missing or damaged id. Call it after a journal, whose segments name their members, has opened."""
        if self._read_owner() is None:
            # The file holds the lock, so it is rewritten in place. All processes write the same bytes.
            with self._owner_file.open("r+b") as file:
                file.write(f"{self._router_id}\n".encode())
                file.truncate()
                os.fsync(file)

    def has_had_workers(self) -> bool:
        """Return whether a worker has ever connected to this router, so that `status` can report the loss of all."""
        return self._workers_file.exists()

    def record_workers(self) -> None:
        if not self.has_had_workers():
            self._workers_file.touch(0o600)
            sync_path(self._path)

    def get_process_directory(self, process_index: int) -> Path:
        return self._path / f"process-{process_index}"

    def list_process_indexes(self, process_count: int) -> list[int]:
        """Return the configured processes, and then those of a higher earlier count whose directories remain."""
        # After the file system has failed, the running processes still serve their streams from the other disks.
        with contextlib.suppress(OSError):
            matches = map(_PROCESS_DIRECTORY_PATTERN.fullmatch, os.listdir(self._path))
            self._stored_indexes = {
                int(match[1]) for match in matches if match and int(match[1]) < MAX_PROCESSES_PER_ROUTER
            }
        return sorted(self._stored_indexes.union(range(process_count)))

    def remove_process_directory(self, process_index: int) -> None:
        shutil.rmtree(self.get_process_directory(process_index))

    def _read_owner(self) -> str | None:
        with self._owner_file.open("rb") as file:
            owner_id = file.read(1024).decode(errors="replace").strip()
        return owner_id if IDENTIFIER_PATTERN.fullmatch(owner_id) else None


def read_members(path: Path) -> list[ProcessInfo]:
    """The file is only a hint that gossip replaces, so a missing or damaged one counts as empty."""
    try:
        members = msgspec.json.decode(path.read_bytes(), type=list[ProcessInfo])
        for member in members:
            parse_address(member.peer_address)
    except (OSError, ValueError):
        return []
    # A damaged id would look like another router with the same CRC-32, and the real one would be refused.
    return [member for member in members if is_same_router(member.process_id, build_process_id(member.router_id, 0))]


def read_addresses(path: Path) -> dict[str, str]:
    """Return peer addresses by router id. As in `read_members`, a missing or damaged file counts as empty."""
    try:
        addresses = msgspec.json.decode(path.read_bytes(), type=dict[str, str])
        for address in addresses.values():
            parse_address(address)
    except (OSError, ValueError):
        return {}
    return addresses


def write_members(path: Path, members: list[ProcessInfo] | dict[str, str]) -> None:
    try:
        replace_file(path, msgspec.json.encode(members))
    except OSError as error:
        logger.warning("members not saved", extra={"reason": str(error)})
