"""A replay gives the committed rows, on whichever database it continues."""

import itertools
from random import Random

import pytest

from nobleflow.ledger.log import cache
from nobleflow.ledger.log.cache import Batch, PageCache, decode_page
from nobleflow.ledger.log.layout import Locations
from nobleflow.ledger.state import LedgerState, LogHead, LogRows
from nobleflow.ledger.storage.interface import DamageRecord

PAGE_NAMES = [b"w" + bytes([index]) for index in range(12)]


class MemoryDatabase:
    def __init__(self):
        self.batches, self.pages, self.expected_rows = [], {}, {name: {} for name in PAGE_NAMES}
        self.read_batch_count = 0

    @property
    def head(self):
        return LogHead(*self.batches[-1][:2]) if self.batches else LogHead()

    def run_steps(self, steps, max_load_count=None):
        """After `max_load_count` loads, `steps` are abandoned, as by a lost connection."""
        try:
            keys = next(steps).log
            for _ in itertools.islice(itertools.count(), max_load_count):
                batches = self.batches[keys.first_sequence - 1 :][:4] if keys.first_sequence else []
                self.read_batch_count += len(batches)
                pages = {name: self.pages[name] for name in keys.page_names if name in self.pages}
                keys = steps.send(LedgerState(log=LogRows(self.head, pages, batches=batches))).log
        except StopIteration as stop:
            return stop.value

    def commit_batches(self, random, batch_count, clear_probability=0.05):
        writer = PageCache(DamageRecord())
        self.run_steps(writer.follow_log(self.head))
        for _ in range(batch_count):
            batch, names = Batch(), random.sample(PAGE_NAMES, 3)
            self.run_steps(writer.load_pages(names))
            if random.random() < clear_probability:
                batch.cleared_names.append(names.pop())
                self.expected_rows[batch.cleared_names[0]] = {}
            batch.puts.add_rows(Locations(names, [key := random.randbytes(4)] * len(names)), [b"value"] * len(names))
            for name in names:
                self.expected_rows[name] = self.expected_rows[name] | {key: b"value"}
            prepared = self.run_steps(writer.prepare_batch(batch))
            self.batches.append(prepared.changes.batch)
            self.pages |= {name: (sequence, payload) for name, sequence, payload in prepared.changes.pages}
            for name in prepared.changes.deleted_page_names:
                self.pages.pop(name, None)
            writer.commit_batch(prepared)

    def copy_database(self):
        other = MemoryDatabase()
        other.batches, other.pages, other.expected_rows = [*self.batches], {**self.pages}, {**self.expected_rows}
        return other

    def read_rows(self, reader):
        self.run_steps(reader.follow_log(self.head))
        self.run_steps(reader.load_pages(PAGE_NAMES))
        return {name: decode_page(reader.encode_page(name)) for name in PAGE_NAMES}


@pytest.fixture(autouse=True)
def shorten_log(monkeypatch):
    monkeypatch.setattr(cache, "MIN_LOG_BYTES", 15_000)
    monkeypatch.setattr(cache, "PAGE_COST_BYTES", 1000)


@pytest.mark.parametrize("is_warm", [False, True])
@pytest.mark.parametrize("later_batch_count", [0, 1, 12])
@pytest.mark.parametrize("missing_batch_count", [1, 2, 8])
def test_replay_that_continues_on_a_database_without_the_last_batches_loses_no_row(
    missing_batch_count, later_batch_count, is_warm
):
    for seed in range(4):
        random, first = Random(seed), MemoryDatabase()
        first.commit_batches(random, 20)
        earlier = first.copy_database()
        first.commit_batches(random, 20 + seed)
        second = first.copy_database()
        first.commit_batches(random, missing_batch_count)
        second.commit_batches(random, later_batch_count)
        for load_count in range(16):
            reader = PageCache(DamageRecord())
            if is_warm:
                earlier.run_steps(reader.follow_log(earlier.head))
            first.run_steps(reader.follow_log(first.head), load_count)

            assert second.read_rows(reader) == second.expected_rows, (seed, load_count)


def test_interrupted_replay_continues_on_a_database_that_has_its_batches():
    database, reader = MemoryDatabase(), PageCache(DamageRecord())
    database.commit_batches(Random(0), 40)
    database.run_steps(reader.follow_log(database.head), 4)
    assert 0 < reader.head.sequence < 40
    discard_count = reader.discard_count
    database.commit_batches(Random(1), 3)

    assert database.read_rows(reader) == database.expected_rows
    assert reader.discard_count == discard_count


def test_replay_reads_each_batch_once_although_all_clear_pages(monkeypatch):
    monkeypatch.setattr(cache, "MIN_LOG_BYTES", 10**9)
    database = MemoryDatabase()
    database.commit_batches(Random(0), 40, clear_probability=1)

    assert database.read_rows(PageCache(DamageRecord())) == database.expected_rows
    assert database.read_batch_count <= 40 + 1  # The last batch is also read for its first_sequence.


def test_pages_that_a_large_batch_earns_are_stored_over_many_batches(monkeypatch):
    monkeypatch.setattr(cache, "MIN_LOG_BYTES", 0)
    database, writer = MemoryDatabase(), PageCache(DamageRecord())

    def commit_rows(names):
        database.run_steps(writer.load_pages(names))
        (batch := Batch()).puts.add_rows(Locations(names, [b"key"] * len(names)), [bytes(100)] * len(names))
        prepared = database.run_steps(writer.prepare_batch(batch))
        database.batches.append(prepared.changes.batch)
        database.pages |= {name: (sequence, payload) for name, sequence, payload in prepared.changes.pages}
        writer.commit_batch(prepared)
        return batch.flushed_names

    commit_rows(names := [b"w" + index.to_bytes(2) for index in range(160)])
    flushed_names = [commit_rows([b"s"]) for _ in range(40)]

    assert 10 <= max(map(len, flushed_names)) <= 12
    assert set(itertools.chain(*flushed_names)) >= set(names)
