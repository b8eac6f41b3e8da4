"""Jobs without an epoch, and the limit on prefill chunks."""

import itertools

import pytest

from nobleflow.protocol.worker import Accepted, Assign, Extend, Refused, Stop
from nobleflow.worker.simulated import get_prefill_seconds
from tests.unit.worker.support import FakeWorker


@pytest.fixture
def worker():
    return FakeWorker()


def start_early_tokens(worker, max_tokens=50):
    router = worker.connect()
    router.prepare("a", prefix=[1], max_tokens=max_tokens)
    router.deliver(Extend("a", 1, [2], True))
    worker.time.advance(0.3)
    return router, router.list_token_ids("a")


def test_assignment_at_the_same_prefix_continues_the_early_tokens(worker):
    router, early_token_ids = start_early_tokens(worker)
    assert {(run.epoch, run.early_prefix_token_count) for run in router.list_runs("a")} == {(0, 2)}

    router.deliver(Assign("a", 2, 2, [], 5))
    worker.time.advance(2)

    token_ids = [token_id for run in router.list_runs("a") if run.epoch == 2 for token_id in run.token_ids]
    assert len(token_ids) == 45 and token_ids[: len(early_token_ids) - 3] == early_token_ids[3:] != []


@pytest.mark.parametrize("max_tokens", [5, 50], ids=["finished", "unfinished"])
def test_longer_prefix_discards_the_early_tokens(worker, max_tokens):
    router, early_token_ids = start_early_tokens(worker, max_tokens)
    assert worker.agent.used_slot_count == 1

    router.deliver(Assign("a", 2, 2, [3], 3))
    worker.time.advance(2)

    runs = [run for run in router.list_runs("a") if run.epoch == 2]
    token_ids = [token_id for run in runs for token_id in run.token_ids]
    assert (runs[0].offset, len(token_ids), runs[-1].finish_reason) == (3, max_tokens - 3, "length")
    assert set(token_ids).isdisjoint(early_token_ids)


def test_assignment_cannot_skip_tokens_of_another_prefix(worker):
    router, _ = start_early_tokens(worker)
    router.deliver(Assign("a", 2, 2, [3], 4))
    assert [frame.reason for frame in router.list_frames(Refused)] == ["unknown_job"]


def test_early_tokens_pause_and_continue(worker):
    router, early_token_ids = start_early_tokens(worker)
    router.deliver(Extend("a", 2, [], False))
    worker.time.advance(1)
    assert worker.agent.jobs["a"].token_ids == early_token_ids

    router.deliver(Extend("a", 2, [], True))
    worker.time.advance(2)
    assert router.list_token_ids("a") == worker.agent.jobs["a"].token_ids
    assert len(router.list_token_ids("a")) == 48


def test_only_standbys_take_standby_slots():
    router = FakeWorker(slot_count=1, standby_slot_count=1).connect()
    router.prepare("standby", is_standby=True)
    router.deliver(Assign("standby", 2, 0, [], 0))
    router.prepare("stream")
    router.prepare("second standby", is_standby=True)
    router.deliver(Stop("standby"))
    router.prepare("second stream")
    router.prepare("third standby", is_standby=True)

    assert [frame.receipt for frame in router.list_frames(Accepted)] == ["standby", "stream", "third standby"]


def test_standby_prefill_yields_to_a_later_stream(worker):
    router = worker.connect()
    router.prepare("standby", prompt_token_count=3000, is_standby=True)
    router.start_job("stream")
    worker.time.advance(0.7)

    assert router.list_token_ids("stream") and worker.agent.jobs["standby"].prefill_position == 512


def test_chunk_limit_bounds_the_stall_of_other_jobs_and_costs_a_step_per_added_chunk(worker):
    router = worker.connect()
    router.start_job("decoding", max_tokens=200)
    worker.time.advance(0.5)
    router.prepare("long", prompt_token_count=1024, max_chunk_seconds=0.2)
    worker.time.advance(3)
    router.deliver(Stop("decoding"))
    router.deliver(Stop("long"))

    gaps = [second - first for first, second in itertools.pairwise(worker.records["decoding"].emit_times)]
    chunk_count = sum(gap > 0.026 for gap in gaps)
    assert 0.2 < max(gaps) <= 0.225
    expected_seconds = get_prefill_seconds(1024, 1000) + (chunk_count - 2) / 40
    assert worker.records["long"].prefill_seconds == pytest.approx(expected_seconds)
