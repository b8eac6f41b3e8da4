"""Three journals on real files and writer threads."""

import asyncio
import contextlib
import errno
import os
import stat
import time
from collections.abc import AsyncIterator
from pathlib import Path
from random import Random

import pytest

from nobleflow.journal.config import JournalConfig
from nobleflow.journal.interface import Member
from nobleflow.journal.journal import Journal
from nobleflow.journal.messages import JournalMessage
from nobleflow.journal.storage.file_storage import DirectoryLockedError, FileStorage
from nobleflow.journal.storage.interface import DeleteFile, ReadFile, StorageCompletion, WriteFile
from nobleflow.journal.storage.records import (
    FORMAT_VERSION,
    RECORD_HEADER_BYTES,
    FormatVersionError,
    encode_file_header,
)
from nobleflow.protocol.identifiers import ProcessId, SegmentId
from nobleflow.protocol.ledger import SegmentRecord
from nobleflow.protocol.versions import ClusterVersion
from tests.support.waiting import wait_until

PAYLOADS = [b"<entry %d>" % index * 300 for index in range(20)]
CONFIG = JournalConfig(journal_file_bytes=32 << 10, election_timeout_seconds=5)


class Process:
    def __init__(self, processes: dict[ProcessId, "Process"], process_id: ProcessId, directory: Path) -> None:
        self.processes = processes
        self.directory = directory
        self.member = Member(process_id, Random().getrandbits(63))
        self.applied: list[bytes] = []
        self.is_running = True
        self.loop = asyncio.get_running_loop()
        self.storage = FileStorage(directory)
        try:
            self.journal = Journal(
                member=self.member,
                config=CONFIG,
                clock=time,
                random=Random(process_id),
                storage=self.storage,
                observer=self,
                send_message=lambda receiver, message: self.loop.call_soon(self.deliver_message, receiver, message),
                request_flush=lambda: self.loop.call_soon(self.journal.flush),
                record_generation=lambda operation, callback: callback(SegmentRecord(operation.generation)),
                cluster_version=ClusterVersion(),
                list_alive_peers=list,
            )
        except Exception:
            self.storage.close()
            raise
        self.storage.start(self.loop, self.handle_completion)
        processes[process_id] = self
        self.check_timeouts()

    def stop(self) -> None:
        if self.is_running:
            self.is_running = False
            self.storage.close()

    def restart(self) -> "Process":
        self.stop()
        return Process(self.processes, self.member.process_id, self.directory)

    def check_timeouts(self) -> None:
        if self.is_running:
            self.journal.check_timeouts()
            self.loop.call_later(0.02, self.check_timeouts)

    def handle_completion(self, completion: StorageCompletion) -> None:
        if self.is_running:
            self.journal.handle_storage_completion(completion)

    def deliver_message(self, receiver: ProcessId, message: JournalMessage) -> None:
        if self.is_running and self.processes[receiver].is_running:
            self.processes[receiver].journal.receive_message(self.member.process_id, message)

    def find_log_file(self, payload: bytes) -> Path | None:
        for path in sorted(self.directory.glob("*.log")):
            with contextlib.suppress(FileNotFoundError):  # The writer thread may delete it.
                if payload in path.read_bytes():
                    return path
        return None

    def apply_entry(self, segment_id: SegmentId, payload: bytes) -> None:
        self.journal.write_archive_item(segment_id, len(self.applied), payload)
        self.applied.append(payload)

    def read_item(self, segment_id: SegmentId, item_index: int) -> asyncio.Future:
        self.journal.read_archive_item(segment_id, item_index, (result := self.loop.create_future()).set_result)
        return result

    def build_snapshot(self, segment_id: SegmentId) -> list[bytes]:
        return self.applied.copy()

    def restore_snapshot(self, segment_id: SegmentId, parts: list[bytes]) -> None:
        self.applied = parts.copy()

    def find_entry_prompts(self, *_: object) -> list:
        return []

    find_snapshot_prompts = find_entry_prompts

    def inspect_items(self, segment_id: SegmentId, items) -> None:
        pass

    def fetch_deletions(self, segment_id: bytes, callback: object) -> None:
        """There is no ledger, so `callback` never runs."""

    def fetch_dependencies(self) -> int:
        return 0

    def start_leading(self, segment_id: SegmentId, leaderless_seconds: float) -> None:
        pass

    stop_leading = release_segment = start_leading


@pytest.fixture
async def processes(tmp_path: Path) -> AsyncIterator[dict[ProcessId, Process]]:
    processes: dict[ProcessId, Process] = {}
    for process_id in (1, 2, 3):
        Process(processes, process_id, tmp_path / str(process_id))
    yield processes
    for process in processes.values():
        process.stop()


@pytest.fixture
async def segment_id(processes: dict[ProcessId, Process]) -> SegmentId:
    journal = processes[1].journal
    segment_id = journal.open_segment((processes[2].member, processes[3].member))
    for payload in PAYLOADS:
        journal.propose_entry(segment_id, payload)
    await wait_until(lambda: all(process.applied == PAYLOADS for process in processes.values()))
    await wait_until(lambda: all(process.find_log_file(PAYLOADS[-1]) for process in processes.values()))
    return segment_id


async def test_entries_survive_a_restart_of_all_members(
    processes: dict[ProcessId, Process], segment_id: SegmentId
) -> None:
    for process in processes.values():
        process.stop()
    restarted = [process.restart() for process in list(processes.values())]

    await wait_until(lambda: all(process.journal.get_phase(segment_id) == "active" for process in restarted))
    assert all(process.applied == PAYLOADS for process in restarted)
    assert all(process.journal.get_statistics().corruption_count == 0 for process in restarted)


@pytest.mark.parametrize("damage", ["torn tail", "truncated file", "corrupt payload", "corrupt header"])
async def test_damaged_record_is_detected_and_repaired_from_a_peer(
    processes: dict[ProcessId, Process], segment_id: SegmentId, damage: str
) -> None:
    process = processes[2]
    process.stop()
    index = len(PAYLOADS) - 1 if damage == "torn tail" else 3
    path = process.find_log_file(PAYLOADS[index])
    data = bytearray(path.read_bytes())
    offset = data.index(PAYLOADS[index])
    match damage:
        case "torn tail":
            data[offset + 100 :] = bytes(len(data) - offset - 100)
        case "truncated file":
            del data[offset + 100 :]
        case "corrupt payload":
            data[offset + 100] ^= 1
        case "corrupt header":
            data[offset - RECORD_HEADER_BYTES + 9] ^= 1
    path.write_bytes(data)

    process = process.restart()
    assert process.journal.get_statistics().corruption_count == 1
    assert process.journal.get_log_position(segment_id).last_index == index
    await wait_until(process.journal.is_recovered)
    assert process.applied == PAYLOADS
    assert process.restart().journal.get_log_position(segment_id).last_index >= len(PAYLOADS)


async def test_closing_deletes_the_log_and_a_corrupt_item_is_repaired(
    processes: dict[ProcessId, Process], segment_id: SegmentId
) -> None:
    processes[1].journal.close_segment(segment_id)
    process = processes[2]
    await wait_until(lambda: not any(process.find_log_file(payload) for payload in PAYLOADS))
    process.stop()
    assert all(stat.S_IMODE(path.stat().st_mode) == 0o600 for path in process.directory.iterdir())
    (path,) = process.directory.glob("*.archive")
    path.write_bytes(path.read_bytes().replace(b"<entry 7>", b"<entry ?>", 1))

    process = process.restart()
    assert await process.read_item(segment_id, 6) == PAYLOADS[6]
    assert await process.read_item(segment_id, 7) is None
    assert await wait_until(lambda: process.read_item(segment_id, 7)) == PAYLOADS[7]


@pytest.mark.parametrize("name", ["0000000001.log", "catalog"])
async def test_unknown_format_version_is_refused_and_left_untouched(tmp_path: Path, name: str) -> None:
    (tmp_path / name).write_bytes(encode_file_header(version=FORMAT_VERSION + 1))

    with pytest.raises(FormatVersionError, match=f"format_version={FORMAT_VERSION + 1}"):
        Process({}, 1, tmp_path)
    assert [path.name for path in tmp_path.iterdir()] == [name]


@pytest.mark.usefixtures("segment_id")
async def test_directory_of_another_process_id_is_refused(processes: dict[ProcessId, Process]) -> None:
    processes[1].stop()

    with pytest.raises(ValueError, match="process_id=9"):
        Process({}, 9, processes[1].directory)


def test_directory_is_locked_until_it_is_closed(tmp_path: Path) -> None:
    storage = FileStorage(tmp_path)
    with pytest.raises(DirectoryLockedError, match="locked by another process"):
        FileStorage(tmp_path)

    storage.close()
    FileStorage(tmp_path).close()


@pytest.mark.parametrize("readable_bytes", [0, 2])
async def test_read_error_is_not_reported_as_a_short_file(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, readable_bytes: int
) -> None:
    def read_until_bad_sector(fd: int, size_bytes: int, offset: int) -> bytes:
        if offset >= readable_bytes:
            raise OSError(errno.EIO, "Input/output error")
        return b"data"[offset : min(offset + size_bytes, readable_bytes)]

    (tmp_path / "file").write_bytes(b"data")
    monkeypatch.setattr(os, "pread", read_until_bad_sector)
    completions: asyncio.Queue[StorageCompletion] = asyncio.Queue()
    with contextlib.closing(FileStorage(tmp_path)) as storage:
        with pytest.raises(OSError, match="Input/output error: 'file'"):
            storage.read_file("file", 0, 4)
        storage.start(asyncio.get_running_loop(), completions.put_nowait)
        storage.submit_operations("read", [ReadFile("file", 0, 4), ReadFile("missing", 0, 4)])
        assert await completions.get() == StorageCompletion("read", contents=(None, b""))


async def test_failed_operation_ends_its_batch_and_the_writer_continues(tmp_path: Path) -> None:
    (tmp_path / "directory").mkdir()
    completions: asyncio.Queue[StorageCompletion] = asyncio.Queue()
    storage = FileStorage(tmp_path)
    storage.start(asyncio.get_running_loop(), completions.put_nowait)

    storage.submit_operations("log", [WriteFile("directory", 0, b"x"), WriteFile("skipped", 0, b"x")])
    assert "Is a directory" in (await completions.get()).error
    storage.submit_operations("log", [DeleteFile("missing"), WriteFile("file", 2, b"x")])
    assert await completions.get() == StorageCompletion("log")
    assert storage.list_files() == {"file": 3} and storage.read_file("file", 0, 9) == b"\0\0x"
    storage.close()
