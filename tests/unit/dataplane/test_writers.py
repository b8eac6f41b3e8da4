import tracemalloc
from random import Random

import numpy as np
import pytest
from hypothesis import given
from hypothesis import strategies as st

from nobleflow.dataplane.batches import build_run_batch
from nobleflow.dataplane.decoding import VocabularyTable
from nobleflow.dataplane.writers import BURST_TOKENS, EMPTY_TOKEN_ALLOWANCE, PRIORITY_RANK, WriterEvent, WriterTable
from nobleflow.protocol.vocabulary import pack_vocabulary
from tests.unit.dataplane.support import (
    count_tokens_until_stop,
    decode_tokens,
    draw_ranges,
    list_runs,
    stop_lists,
    token_lists,
)

EPOCH = 2


class Stream:
    def __init__(self, tokens=(b"a", b"b", b""), max_tokens=1000):
        self.writers = WriterTable(VocabularyTable(), Random(0))
        self.row = row = self.writers.table.allocate_row(self)
        self.writers.set_vocabulary(row, pack_vocabulary(tokens))
        row.epoch, row.max_tokens, row.max_tokens_per_second, row.is_open = EPOCH, max_tokens, 100, True
        self.token_ids, self.events = [], []

    def receive_run(self, offset, token_ids, *, handle=None, epoch=EPOCH, finish_code=0, now=1.0):
        batch = build_run_batch(self.row.handle if handle is None else handle, epoch, offset, token_ids, finish_code)
        accepted, events = self.writers.accept_runs(batch, now)
        for _, accepted_batch in accepted:
            [(_, accepted_offset, accepted_ids)] = list_runs(accepted_batch)
            assert accepted_offset + len(accepted_ids) == self.row.next_offset
            self.token_ids += accepted_ids
        self.events += [WriterEvent(kind) for kind, _, _ in events]


def test_only_the_current_epoch_of_an_open_writer_passes_the_fence():
    stream = Stream()
    stale_handle = stream.row.handle - (1 << 22)
    for changes in [
        {"epoch": EPOCH - 1},
        {"epoch": EPOCH + 1},
        {"handle": stale_handle},
        {"handle": 0},
        {"handle": 77},
    ]:
        stream.receive_run(0, [0], finish_code=1, **changes)
    stream.row.is_open = False
    stream.receive_run(0, [0])
    stream.row.is_open = True
    stream.receive_run(0, [1])
    assert (stream.token_ids, stream.events) == ([1], [])


def test_longest_owners_are_the_priority_streams_and_then_the_long_contexts():
    writers = WriterTable(VocabularyTable(), Random(0))
    counts = {
        "short": (90, 9),
        "long": (60, 40),
        "longer": (10, 200),
        "priority": (PRIORITY_RANK, 0),
        "ended": (500, 0),
    }
    for name, (prompt_rank, next_offset) in counts.items():
        row = writers.table.allocate_row(name)
        row.prompt_rank, row.next_offset = prompt_rank, next_offset
    writers.release_writer(row)

    assert list(writers.iterate_longest_owners(100)) == ["priority", "longer", "long"]


def test_results_of_a_kernel_are_freed():
    stream, token_ids, run_count = Stream(max_tokens=1 << 20), [0] * 250, 200

    def accept_run():
        batch = build_run_batch(stream.row.handle, EPOCH, stream.row.next_offset, token_ids)
        [(_, accepted_batch)], _ = stream.writers.accept_runs(batch, now=1e6)
        assert accepted_batch.token_ids == batch.token_ids

    accept_run()
    tracemalloc.start()
    try:
        for _ in range(run_count):
            accept_run()
        retained_bytes, _ = tracemalloc.get_traced_memory()
    finally:
        tracemalloc.stop()

    assert retained_bytes < run_count * len(token_ids)  # A leak would retain four times as much.


def test_gap_is_reported_and_repeated_tokens_are_skipped():
    stream = Stream()
    for offset, token_ids in [(0, [0, 0]), (3, [1]), (0, [1]), (1, [1, 1])]:
        stream.receive_run(offset, token_ids)
    stream.receive_run(0, [0], finish_code=1)
    assert (stream.token_ids, stream.events) == ([0, 0, 1], [WriterEvent.GAP])


@pytest.mark.parametrize(
    ("token_ids", "finish_code", "event", "accepted_count"),
    [
        ([0, 1], 1, WriterEvent.FINISHED, 2),
        ([], 1, WriterEvent.FINISHED, 0),
        ([0] * 1001, 0, WriterEvent.BEYOND_MAX_TOKENS, 0),
        ([0, 3], 0, WriterEvent.UNKNOWN_TOKEN, 0),
        ([(1 << 32) - 1], 0, WriterEvent.UNKNOWN_TOKEN, 0),
        ([2] * (EMPTY_TOKEN_ALLOWANCE + 2), 0, WriterEvent.EMPTY_TOKENS, 0),
        ([0] * (BURST_TOKENS + 101), 0, WriterEvent.IMPOSSIBLE_SPEED, 0),
    ],
)
def test_event_closes_the_writer(token_ids, finish_code, event, accepted_count):
    stream = Stream()
    stream.receive_run(0, token_ids, finish_code=finish_code)
    stream.receive_run(accepted_count, [0])
    assert (len(stream.token_ids), stream.events) == (accepted_count, [event])


@pytest.mark.parametrize(
    ("token_ids", "event", "accepted_count"),
    [
        ([0] * 9, WriterEvent.CONTEXT_FULL, 5),
        ([0] * 1001, WriterEvent.BEYOND_MAX_TOKENS, 0),
        ([0] * 8 + [3], WriterEvent.UNKNOWN_TOKEN, 0),
    ],
)
def test_run_is_cut_at_the_end_offset_only_if_all_of_it_is_valid(token_ids, event, accepted_count):
    stream = Stream()
    stream.row.context_end_offset = 5
    stream.receive_run(0, token_ids)
    assert (len(stream.token_ids), stream.row.epoch_token_count, stream.events) == (
        accepted_count,
        accepted_count,
        [event],
    )


def test_tokens_up_to_every_limit_are_accepted():
    token_ids = [2] * EMPTY_TOKEN_ALLOWANCE + [0] * (BURST_TOKENS + 100 - EMPTY_TOKEN_ALLOWANCE)
    stream = Stream(max_tokens=len(token_ids))
    stream.receive_run(0, token_ids)
    assert (stream.token_ids, stream.events) == (token_ids, [WriterEvent.FINISHED])


@given(token_lists, stop_lists.filter(bool), st.data())
def test_stop_string_ends_at_the_same_token_wherever_the_leader_changes(tokens, stop_strings, data):
    tokens = [token or b"a" for token in tokens]
    stop_count = count_tokens_until_stop(decode_tokens(tokens), stop_strings)
    expected_count = len(tokens) if stop_count is None else stop_count
    takeover_count = data.draw(st.integers(0, expected_count))
    stream = Stream(tokens)
    stream.row.next_offset = takeover_count

    has_match = stream.writers.set_stop_strings(
        stream.row, stop_strings, "", np.arange(takeover_count, dtype=np.uint32)
    )
    for offsets in () if has_match else draw_ranges(data, len(tokens)):
        stream.receive_run(offsets.start, offsets)

    assert stream.token_ids == list(range(takeover_count, expected_count))
    assert (has_match or stream.events == [WriterEvent.STOP_STRING]) == (stop_count is not None)
