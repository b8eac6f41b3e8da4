"""A node's disk: a directory that can be wiped or rolled back, optionally on a device that can lose power."""

import asyncio
import contextlib
import fcntl
import os
import shutil
import struct
import subprocess
from pathlib import Path
from typing import Literal

from nobleflow.localcluster.errors import ClusterError
from nobleflow.localcluster.system import require_privileges, run_program

DiskState = Literal["intact", "snapshot", "empty"]

# From linux/ext4.h. The file system stops all I/O at once and writes neither its dirty pages nor its journal.
_EXT4_IOC_SHUTDOWN = 0x8004587D
_EXT4_GOING_FLAGS_NOLOGFLUSH = 2
_SPARSE_IMAGE_BYTES = 64 << 30


class Disk:
    """`node_directory`/disk/data, on the file system of `node_directory`."""

    def __init__(self, node_directory: Path) -> None:
        self.root_directory = node_directory / "disk"
        self.data_directory = self.root_directory / "data"
        self._snapshot_directory = node_directory / "snapshot"

    async def mount(self) -> None:
        self.root_directory.mkdir(parents=True, exist_ok=True)

    async def save_snapshot(self) -> None:
        await _replace_directory(self._snapshot_directory, source=self.data_directory)

    async def reset(self, state: DiskState) -> None:
        if state == "snapshot" and not self._snapshot_directory.exists():
            raise ClusterError(f"{state=} needs an earlier save_snapshot of {self.data_directory}")
        if state != "intact":
            source = self._snapshot_directory if state == "snapshot" else None
            await _replace_directory(self.data_directory, source=source)


class LoopDisk(Disk):
    """An ext4 file system of its own, in a sparse file on a loop device."""

    def __init__(self, node_directory: Path) -> None:
        require_privileges("power loss faults", ["mkfs.ext4", "mount", "umount"])
        super().__init__(node_directory)
        self._image_file = node_directory / "disk.img"
        self._has_power = False

    async def mount(self) -> None:
        """Make the disk usable. After `cut_power`, wait until no process has one of its files open."""
        if self._has_power:
            return
        await asyncio.to_thread(unmount_directory, self.root_directory)
        await super().mount()
        if not self._image_file.exists():
            self._image_file.touch(0o600)
            os.truncate(self._image_file, _SPARSE_IMAGE_BYTES)
            await run_program("mkfs.ext4", "-q", "-E", "lazy_itable_init,lazy_journal_init", self._image_file)
        await run_program("mount", "-o", "loop,noinit_itable", self._image_file, self.root_directory)
        self._has_power = True

    async def reset(self, state: DiskState) -> None:
        await super().reset(state)
        if state != "intact":
            await run_program("sync", "--file-system", self.root_directory)

    def cut_power(self) -> None:
        """Discard every write that has not reached the device. I/O fails until the next `mount`."""
        self._has_power = False
        descriptor = os.open(self.root_directory, os.O_RDONLY)
        try:
            fcntl.ioctl(descriptor, _EXT4_IOC_SHUTDOWN, struct.pack("I", _EXT4_GOING_FLAGS_NOLOGFLUSH))
        finally:
            os.close(descriptor)


def unmount_directory(mount_point: Path) -> None:
    subprocess.run(["umount", "--lazy", mount_point], stderr=subprocess.DEVNULL, check=False)
    # Mount namespaces created meanwhile hold copies of the mount, which keep the file system alive, so that the next
    # mount would get the same, shut down instance. Removing the mount point detaches those copies.
    with contextlib.suppress(FileNotFoundError):
        mount_point.rmdir()


async def _replace_directory(directory: Path, *, source: Path | None) -> None:
    if directory.exists():
        await asyncio.to_thread(shutil.rmtree, directory)
    if source is not None:
        # Unlike shutil.copytree, cp keeps the owner, which PostgreSQL checks.
        await run_program("cp", "-a", source, directory)
