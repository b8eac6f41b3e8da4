"""An in-memory disk under the production record format, with the faults that the journal must survive."""

from collections.abc import Callable
from functools import partial
from random import Random

from nobleflow.journal.consensus.boots import UNKNOWN_DISK_ID, build_boot_id, get_disk_id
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
from nobleflow.journal.storage.overwriting import SECTOR_BYTES


class MemoryDisk:
    """The durable files of one process. It survives crashes; a new instance is an empty disk."""

    def __init__(self) -> None:
        self.files: dict[str, bytearray] = {}
        self.disk_id: int | None = None
        self.free_bytes = 1 << 40
        """While this is 0, every write fails, except an `OverwriteFile` unless `is_copy_on_write`."""
        self.is_copy_on_write = False
        self.check_overwrite: Callable[[str, bytes], None] = lambda name, previous_content: None
        """Called after each `OverwriteFile`."""
        self.is_failing = False
        """While set, every write fails although there is space."""
        self.is_unreadable: Callable[[ReadFile], bool] = lambda _: False
        """Selects the reads that fail with an I/O error."""
        self.is_hung = False
        """While set, no new batch starts. `resume_writes` ends that."""
        self.waiting_submissions: list[Callable[[], None]] = []

    def create_boot_id(self, random: Random) -> int:
        random_bits = random.getrandbits(63)
        if self.disk_id is None:
            self.disk_id = UNKNOWN_DISK_ID if self.files else get_disk_id(random_bits)
        return build_boot_id(self.disk_id, random_bits)

    def can_write(self) -> bool:
        return self.free_bytes > 0 and not (self.is_failing or self.is_hung)

    def resume_writes(self) -> None:
        self.is_hung = False
        while self.waiting_submissions:
            self.waiting_submissions.pop()()

    def copy(self) -> "MemoryDisk":
        """Return a snapshot, to be restored later as an old disk."""
        snapshot = MemoryDisk()
        snapshot.files = {name: data.copy() for name, data in self.files.items()}
        snapshot.disk_id = self.disk_id
        return snapshot

    def flip_bit(self, random: Random, suffix: str = "") -> None:
        """Corrupt one file whose name ends with `suffix`, if there is one."""
        names = [name for name, data in self.files.items() if data and name.endswith(suffix)]
        if names:
            data = self.files[random.choice(names)]
            data[random.randrange(len(data))] ^= 1 << random.randrange(8)

    def read_file(self, name: str, offset: int, size_bytes: int) -> bytes:
        return bytes(self.files.get(name, b"")[offset : offset + size_bytes])

    def run_operation(self, operation: StorageOperation) -> None:
        match operation:
            case WriteFile(name, offset, data):
                content = self.files.setdefault(name, bytearray())
                content += bytes(max(offset - len(content), 0))
                content[offset : offset + len(data)] = data
            case ReplaceFile(name, build_content):
                self.files[name] = bytearray(build_content())
            case OverwriteFile(name, build_writes):
                previous_content = bytes(self.files.get(name, b""))
                for offset, data in build_writes(partial(self.read_file, name)):
                    assert offset + len(data) <= len(self.files[name]), f"an overwrite extends {name=}"
                    self.run_operation(WriteFile(name, offset, data))
                self.check_overwrite(name, previous_content)
            case TruncateFile(name, size_bytes):
                del self.files.setdefault(name, bytearray())[size_bytes:]
            case DeleteFile(name):
                self.files.pop(name, None)

    def run_overwrite(self, overwrite: OverwriteFile) -> bytes | None:
        """As on a real disk, the result is None if a write fails."""
        if self._refuses_overwrites():
            writes = overwrite.build_writes(partial(self.read_file, overwrite.name))
            return None if next(iter(writes), None) else b""
        self.run_operation(overwrite)
        return b""

    def _refuses_overwrites(self) -> bool:
        return self.is_failing or (self.is_copy_on_write and self.free_bytes == 0)

    def interrupt_overwrite(self, overwrite: OverwriteFile, random: Random) -> None:
        """Stop in a random one of its writes, which keeps random sectors."""
        for offset, data in overwrite.build_writes(partial(self.read_file, overwrite.name)):
            is_torn = random.random() < 0.5
            for sector_offset in range(offset - offset % SECTOR_BYTES, offset + len(data), SECTOR_BYTES):
                start, end = max(sector_offset - offset, 0), sector_offset + SECTOR_BYTES - offset
                if not is_torn or random.random() < 0.5:
                    self.run_operation(WriteFile(overwrite.name, offset + start, data[start:end]))
            if is_torn:
                return


class MemoryStorage:
    """One boot's access to a `MemoryDisk`. A batch has no effect until the test completes it."""

    def __init__(self, disk: MemoryDisk, on_submit: Callable[[StorageQueue], None] = lambda queue: None) -> None:
        self.disk = disk
        self.batches: dict[StorageQueue, list[StorageOperation]] = {}
        self._on_submit = on_submit
        self._has_started = False
        self.log_sync_count = 0
        """Only a test of slow syncs advances it."""

    def list_files(self) -> dict[str, int]:
        return {name: len(data) for name, data in self.disk.files.items()}

    def read_file(self, name: str, offset: int, size_bytes: int) -> bytes:
        assert not self._has_started, "only the startup may wait for the disk"
        return self.disk.read_file(name, offset, size_bytes)

    def get_free_bytes(self) -> int:
        return self.disk.free_bytes

    def get_log_sync_count(self) -> int:
        return self.log_sync_count

    def submit_operations(self, queue: StorageQueue, operations: list[StorageOperation]) -> None:
        assert queue not in self.batches, f"{queue=} already has a batch in flight"
        self.batches[queue], self._has_started = operations, True
        if self.disk.is_hung:
            self.disk.waiting_submissions.append(partial(self._on_submit, queue))
        else:
            self._on_submit(queue)

    def complete_operations(self, queue: StorageQueue) -> StorageCompletion:
        contents = []
        for operation in self.batches.pop(queue):
            if isinstance(operation, OverwriteFile):
                contents.append(self.disk.run_overwrite(operation))
                continue
            if self.disk.free_bytes == 0 and not isinstance(operation, DeleteFile | ReadFile):
                return StorageCompletion(queue, "[Errno 28] No space left on device")
            if self.disk.is_failing and not isinstance(operation, ReadFile):
                return StorageCompletion(queue, "[Errno 5] Input/output error")
            self.disk.run_operation(operation)
            if isinstance(operation, ReadFile):
                content = self.disk.read_file(operation.name, operation.offset, operation.size_bytes)
                contents.append(None if self.disk.is_unreadable(operation) else content)
        return StorageCompletion(queue, contents=tuple(contents))

    def crash(self, random: Random) -> None:
        """Lose power: each batch stops at a random operation, and a write in progress keeps a random range."""
        for operations in self.batches.values():
            completed_count = random.randint(0, len(operations))
            for operation in operations[:completed_count]:
                self.disk.run_operation(operation)
            if completed_count < len(operations) and isinstance(write := operations[completed_count], WriteFile):
                end = random.randint(0, len(write.data))
                start = random.choice([0, random.randint(0, end)])
                self.disk.run_operation(WriteFile(write.name, write.offset + start, write.data[start:end]))
            elif completed_count < len(operations) and isinstance(write, OverwriteFile):
                self.disk.interrupt_overwrite(write, random)
        self.batches.clear()
