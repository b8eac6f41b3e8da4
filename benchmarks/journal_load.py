"""Runs three journal processes at peak load over loopback, then restarts one with its disk and with an empty one.

    python benchmarks/journal_load.py DIRECTORY --backlog-mb 1400

Each process proposes 12 KB every 10 ms and archives 190 items of 11 KB per second, next to 33 older open segments
that hold the backlog. A snapshot has 550 KB. Applying an entry costs nothing here, so the figures are the journal's.
"""

import argparse
import asyncio
import contextlib
import gc
import multiprocessing
import os
import pickle
import shutil
import time
from collections import deque
from collections.abc import Callable
from multiprocessing.connection import Connection
from pathlib import Path
from random import Random

import msgspec
import uvloop

from nobleflow.journal.config import JournalConfig
from nobleflow.journal.interface import Member
from nobleflow.journal.journal import Journal
from nobleflow.journal.messages import JournalMessage
from nobleflow.journal.storage.file_storage import FileStorage
from nobleflow.protocol.versions import ClusterVersion

PROCESS_IDS = (1, 2, 3)
OLD_SEGMENTS_PER_PROCESS = 11
TICK_SECONDS = 0.01
PAYLOAD = os.urandom(12_000)
ITEM = os.urandom(11_000)

decode_frame = msgspec.msgpack.Decoder(tuple[int, list[JournalMessage]]).decode


class Process:
    def __init__(self, member: Member, directory: Path) -> None:
        self.member, self.directory = member, directory
        self.outboxes: dict[int, list[JournalMessage]] = {}
        self.writers: dict[int, asyncio.StreamWriter] = {}
        self.entry_counts: dict[bytes, int] = {}
        self.segment_id: bytes | None = None
        self.proposal_times: deque[float] = deque()
        self.latencies: list[float] = []
        self.call_durations: list[float] = []
        self.storage = FileStorage(directory / str(member.process_id))
        self.journal = Journal(
            member=member,
            config=JournalConfig(),
            clock=time,
            random=Random(),
            storage=self.storage,
            observer=self,
            send_message=lambda receiver, message: self.outboxes.setdefault(receiver, []).append(message),
            request_flush=lambda: None,  # Every tick flushes.
            record_generation=lambda operation, callback: None,  # No member restarts or is replaced.
            cluster_version=ClusterVersion(),
            list_alive_peers=list,
        )

    def apply_entry(self, segment_id: bytes, payload: bytes) -> None:
        count = self.entry_counts[segment_id] = self.entry_counts.get(segment_id, 0) + 1
        if count * 19 // 30 > (count - 1) * 19 // 30:
            self.journal.write_archive_item(segment_id, count * 19 // 30 - 1, ITEM)
        if segment_id == self.segment_id and self.proposal_times:
            self.latencies.append(time.monotonic() - self.proposal_times.popleft())

    def build_snapshot(self, segment_id: bytes) -> list[bytes]:
        return [b"%d" % self.entry_counts.get(segment_id, 0), *[ITEM] * 50]

    def find_entry_prompts(self, payload: bytes) -> list[tuple[int, range]]:
        return []

    def find_snapshot_prompts(self, part_count: int, read_part: object) -> list[tuple[int, int]]:
        return []

    def restore_snapshot(self, segment_id: bytes, parts: list[bytes]) -> None:
        self.entry_counts[segment_id] = int(parts[0])

    def inspect_items(self, segment_id: bytes, items: object) -> None:
        pass

    def fetch_deletions(self, segment_id: bytes, callback: object) -> None:
        """There is no ledger, so `callback` never runs."""

    def fetch_dependencies(self) -> int:
        return 0

    def stop_leading(self, segment_id: bytes) -> None:
        if segment_id == self.segment_id:
            self.segment_id = None

    def start_leading(self, segment_id: bytes, leaderless_seconds: float) -> None:
        pass

    release_segment = start_leading

    def call(self, method: Callable[..., None], *arguments: object) -> None:
        start_time = time.monotonic()
        method(*arguments)
        for receiver, messages in self.outboxes.items():
            if (writer := self.writers.get(receiver)) and not writer.is_closing():
                frame = msgspec.msgpack.encode((self.member.process_id, messages))
                writer.write(len(frame).to_bytes(4) + frame)
        self.outboxes.clear()
        self.call_durations.append(time.monotonic() - start_time)

    def receive_frame(self, frame: bytes) -> None:
        sender, messages = decode_frame(frame)
        for message in messages:
            self.journal.receive_message(sender, message)

    async def read_frames(self, reader: asyncio.StreamReader, _: asyncio.StreamWriter) -> None:
        with contextlib.suppress(asyncio.IncompleteReadError, ConnectionError):
            while True:
                self.call(self.receive_frame, await reader.readexactly(int.from_bytes(await reader.readexactly(4))))
                await asyncio.sleep(0)

    async def maintain_link(self, peer_id: int) -> None:
        while True:
            with contextlib.suppress(OSError):
                reader, self.writers[peer_id] = await asyncio.open_unix_connection(self.directory / f"{peer_id}.socket")
                await reader.read()
                self.writers.pop(peer_id).close()
                self.call(self.journal.handle_link_reset, peer_id)
            await asyncio.sleep(0.02)

    async def run_ticks(self) -> None:
        for tick in range(1 << 62):
            await asyncio.sleep(TICK_SECONDS)
            if self.segment_id is not None:
                self.proposal_times.append(time.monotonic())
                self.journal.propose_entry(self.segment_id, PAYLOAD)
            self.call(self.journal.flush)
            if tick % 2:
                self.call(self.journal.check_timeouts)

    async def fill_segments(self, followers: tuple[Member, Member], backlog_bytes: int) -> None:
        entry_count = backlog_bytes // len(PAYLOAD) // 3 // OLD_SEGMENTS_PER_PROCESS
        for _ in range(OLD_SEGMENTS_PER_PROCESS):
            segment_id = self.journal.open_segment(followers)
            for index in range(entry_count):
                self.journal.propose_entry(segment_id, PAYLOAD)
                while index - self.entry_counts.get(segment_id, 0) > 60:
                    await asyncio.sleep(TICK_SECONDS)

    async def start_load(self, followers: tuple[Member, Member]) -> None:
        self.proposal_times.clear()
        self.segment_id = self.journal.open_segment(followers)

    async def measure(self, seconds: float, waits_for_recovery: bool = False) -> str:
        self.latencies.clear()
        self.call_durations.clear()
        start_time, start_cpu_seconds = time.monotonic(), time.process_time()
        await asyncio.sleep(seconds)
        while waits_for_recovery and not self.journal.is_recovered():
            await asyncio.sleep(0.1)
        elapsed_seconds = time.monotonic() - start_time
        latencies = sorted(self.latencies) or [float("nan")]
        return (
            f"{elapsed_seconds:.1f} s, CPU {(time.process_time() - start_cpu_seconds) / elapsed_seconds:.1%},"
            f" commit p50 {latencies[len(latencies) // 2] * 1e3:.1f} ms,"
            f" p99 {latencies[len(latencies) * 99 // 100] * 1e3:.1f} ms,"
            f" longest call {max(self.call_durations) * 1e3:.1f} ms"
        )

    async def serve(self, commands: Connection) -> None:
        loop = asyncio.get_running_loop()
        self.storage.start(loop, lambda completion: self.call(self.journal.handle_storage_completion, completion))
        path = self.directory / f"{self.member.process_id}.socket"
        # uvloop closes a Unix server that is garbage-collected.
        server = await asyncio.start_unix_server(self.read_frames, path, limit=1 << 22)
        async with server, asyncio.TaskGroup() as tasks:
            tasks.create_task(self.run_ticks())
            for peer_id in set(PROCESS_IDS) - {self.member.process_id}:
                tasks.create_task(self.maintain_link(peer_id))
            commands.send(None)
            while True:
                name, *arguments = pickle.loads(await asyncio.to_thread(commands.recv_bytes))
                commands.send(await getattr(self, name)(*arguments))


def run_process(member: Member, directory: Path, commands: Connection) -> None:
    process = Process(member, directory)
    gc.freeze()
    uvloop.run(process.serve(commands))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("directory", type=Path)
    parser.add_argument("--backlog-mb", type=int, default=1400)
    arguments = parser.parse_args()
    arguments.directory.mkdir(parents=True)
    members, processes, pipes = {}, {}, {}

    def start_process(process_id: int) -> None:
        members[process_id] = Member(process_id, Random().getrandbits(63))
        pipes[process_id], commands = multiprocessing.Pipe()
        processes[process_id] = multiprocessing.Process(
            target=run_process, args=(members[process_id], arguments.directory, commands), daemon=True
        )
        processes[process_id].start()
        pipes[process_id].recv()

    def call_all(name: str, build_arguments: Callable[[int], list[object]]) -> list[object]:
        for process_id, pipe in pipes.items():
            pipe.send([name, *build_arguments(process_id)])
        return [pipe.recv() for pipe in pipes.values()]

    def list_followers(process_id: int) -> tuple[Member, ...]:
        return tuple(member for member in members.values() if member.process_id != process_id)

    for process_id in PROCESS_IDS:
        start_process(process_id)
    call_all("fill_segments", lambda process_id: [list_followers(process_id), arguments.backlog_mb * 10**6])
    time.sleep(3)
    print("idle:", *call_all("measure", lambda _: [5]), sep="\n  ")
    call_all("start_load", lambda process_id: [list_followers(process_id)])
    print("peak:", *call_all("measure", lambda _: [15]), sep="\n  ")
    for disk in ("intact", "empty"):
        processes[3].kill()
        processes[3].join()
        if disk == "empty":
            shutil.rmtree(arguments.directory / "3")
        start_time = time.monotonic()
        start_process(3)
        print(f"{disk} disk: started in {time.monotonic() - start_time:.2f} s; process 3 recovers:")
        call_all("start_load", lambda process_id: [list_followers(process_id)])
        print("", *call_all("measure", lambda process_id: [1, True] if process_id == 3 else [8]), sep="\n  ")
    for process in processes.values():
        process.kill()
        process.join()
    shutil.rmtree(arguments.directory)


if __name__ == "__main__":
    main()
