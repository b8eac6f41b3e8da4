"""Compares the CPU cost of the write-ahead log with SQLite and LMDB on one process's write pattern at peak.

    pip install lmdb; python benchmarks/journal_stores.py DIRECTORY

Every 10 ms, one entry of 12 KB for each of three segments is made durable on a writer thread. A segment gets
entries for a while and is deleted one lifetime later, so the figure includes deletion.
"""

import argparse
import os
import queue
import shutil
import sqlite3
import threading
import time
from collections.abc import Callable
from functools import partial
from pathlib import Path

import lmdb

from nobleflow.journal.config import JournalConfig
from nobleflow.journal.consensus.health import MonitoredStorage
from nobleflow.journal.storage.file_storage import FileStorage
from nobleflow.journal.storage.interface import DeleteFile, StorageCompletion
from nobleflow.journal.storage.records import Record, add_checksum
from nobleflow.journal.storage.write_ahead_log import WriteAheadLog
from nobleflow.protocol.pauses import RunningClock

TICK_SECONDS = 0.01
TICKS_PER_SEGMENT = 1000
TOKENS_PER_SECOND = 37_000

Rows = list[tuple[bytes, int, bytes]]
WriteBatch = Callable[[Rows, list[bytes]], None]
"""Makes the rows durable, deletes the listed segments, and returns when both are done."""


def add_checksums(rows: Rows) -> Rows:
    """Neither store detects a corrupt value by itself."""
    return [(segment_id, index, add_checksum(payload)) for segment_id, index, payload in rows]


def run_on_thread(write_batch: WriteBatch) -> WriteBatch:
    requests, replies = queue.SimpleQueue(), queue.SimpleQueue()

    def serve_requests() -> None:
        while True:
            replies.put(write_batch(*requests.get()))

    threading.Thread(target=serve_requests, daemon=True).start()
    return lambda *batch: requests.put(batch) or replies.get()


def open_log(directory: Path) -> WriteBatch:
    completions: queue.SimpleQueue[StorageCompletion] = queue.SimpleQueue()

    class Loop:
        def call_soon_threadsafe(self, callback, completion) -> None:
            callback(completion)

    files, config, clock = FileStorage(directory), JournalConfig(), RunningClock(time)
    files.start(Loop(), completions.put)
    storage = MonitoredStorage(files, config, clock)
    log = WriteAheadLog(storage, {}, config.journal_file_bytes, clock)

    def write_batch(rows: Rows, deleted_ids: list[bytes]) -> None:
        for segment_id, index, payload in rows:
            log.append_record(Record(1, segment_id, 1, index, 1, payload))
        log.start_write()
        storage.record_completion(completions.get())
        log.finish_write()
        if deleted_ids:
            for segment_id in deleted_ids:
                log.release_segment(segment_id)
            storage.submit_operations("archive", [DeleteFile(name) for name in log.remove_unused_files()])
            storage.record_completion(completions.get())

    return write_batch


def open_sqlite(directory: Path, secure_delete: str) -> WriteBatch:
    database = sqlite3.connect(directory / "journal.db", check_same_thread=False)
    database.executescript(f"""
        PRAGMA page_size = 16384; PRAGMA journal_mode = WAL; PRAGMA synchronous = FULL;
        PRAGMA locking_mode = EXCLUSIVE; PRAGMA secure_delete = {secure_delete};
        CREATE TABLE entries (segment_id BLOB, entry_index INTEGER, payload BLOB, UNIQUE (segment_id, entry_index));
    """)

    def write_batch(rows: Rows, deleted_ids: list[bytes]) -> None:
        with database:
            database.executemany("INSERT INTO entries VALUES (?, ?, ?)", add_checksums(rows))
            for segment_id in deleted_ids:
                database.execute("DELETE FROM entries WHERE segment_id = ?", [segment_id])

    return run_on_thread(write_batch)


def open_lmdb(directory: Path) -> WriteBatch:
    environment = lmdb.open(str(directory), map_size=8 << 30)

    def write_batch(rows: Rows, deleted_ids: list[bytes]) -> None:
        with environment.begin(write=True) as transaction:
            cursor = transaction.cursor()
            cursor.putmulti([(key + index.to_bytes(4), value) for key, index, value in add_checksums(rows)])
            for segment_id in deleted_ids:
                while cursor.set_range(segment_id) and cursor.key().startswith(segment_id):
                    cursor.delete()

    return run_on_thread(write_batch)


def measure_store(write_batch: WriteBatch, tick_count: int) -> str:
    payload = os.urandom(12_000)
    durations = []
    start_cpu_seconds = time.process_time()
    for tick in range(tick_count):
        generation, index = divmod(tick, TICKS_PER_SEGMENT)
        rows = [((generation * 3 + leader).to_bytes(27), index + 1, payload) for leader in range(3)]
        is_deleting = index == 0 and generation >= 2
        deleted_ids = [((generation - 2) * 3 + leader).to_bytes(27) for leader in range(3) if is_deleting]
        start_time = time.monotonic()
        write_batch(rows, deleted_ids)
        durations.append(time.monotonic() - start_time)
        time.sleep(max(TICK_SECONDS - durations[-1], 0))
    tick_microseconds = (time.process_time() - start_cpu_seconds) / tick_count * 1e6
    durations.sort()
    p50, p99, longest = (durations[(tick_count - 1) * percent // 100] * 1e3 for percent in (50, 99, 100))
    token_microseconds = tick_microseconds / TICK_SECONDS / TOKENS_PER_SECOND
    return f"{token_microseconds:.2f} µs CPU per token; write p50 {p50:.1f} ms, p99 {p99:.1f} ms, max {longest:.0f} ms"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("directory", type=Path)
    parser.add_argument("--tick-count", type=int, default=3100)
    arguments = parser.parse_args()
    stores = {
        "log": open_log,
        "sqlite": partial(open_sqlite, secure_delete="OFF"),
        "sqlite-secure-delete": partial(open_sqlite, secure_delete="ON"),
        "lmdb": open_lmdb,
    }
    for run_index in range(3):
        for name, open_store in stores.items():
            directory = arguments.directory / f"{name}-{run_index}"
            directory.mkdir(parents=True)
            print(f"{name:21}", measure_store(open_store(directory), arguments.tick_count), flush=True)
            shutil.rmtree(directory)


if __name__ == "__main__":
    main()
