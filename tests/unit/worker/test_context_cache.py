"""The simulated worker's cache and extra sequences follow the model of workloads/README.md."""

from itertools import pairwise
from random import Random

import pytest

from nobleflow.protocol.generation import GenerationRequest
from nobleflow.protocol.worker import (
    MAX_CACHE_ENTRY_AGE_SECONDS,
    Accepted,
    Assign,
    CachedContext,
    CacheReport,
    Forget,
    Refused,
    Stop,
)
from nobleflow.worker.agent import WorkerAgent
from nobleflow.worker.interface import GeneratorProfile
from nobleflow.worker.simulated import SimulatedGenerator, get_prefill_seconds
from nobleflow.worker.simulated_cache import SimulatedCache
from tests.unit.worker.support import FakeConnection, VirtualTime

SAVE_SPEED, RESTORE_SPEED = 10_000, 20_000


class CachingWorker:
    """Prefills 1,000 tokens/s and decodes 40 tokens/s. Each slot has memory for 1,000 tokens."""

    def __init__(self, *, slot_count=1, host_token_count=10_000, extra_sequence_count=0, save_speed=SAVE_SPEED):
        self.time, self.records = VirtualTime(), {}
        shared = {"clock": self.time, "timers": self.time, "random": Random(1)}
        self.generator = generator = SimulatedGenerator(
            GeneratorProfile("model", "", slot_count, 1000.0, 40.0, 512, 0, extra_sequence_count, 1000 * slot_count),
            record_job=lambda state: self.records.__setitem__(state.job.receipt, state),
            cache=SimulatedCache(
                host_token_count=host_token_count,
                save_tokens_per_second=save_speed,
                clock=self.time,
                restore_tokens_per_second=RESTORE_SPEED,
            ),
            **shared,
        )
        self.agent = WorkerAgent(generator, router_urls=["ws://a"], dialer=self, **shared)
        self.agent.start()
        self.router.welcome(reads_cache_reports=True)

    def dial(self, url, listener):
        self.router = FakeConnection(url, listener, self.time)
        return self.router

    def start_job(self, receipt, prompt, *, scope=b"alice", max_tokens=11, **options):
        request = GenerationRequest(prompt_token_ids=prompt, ignore_eos=True)
        options.setdefault("reuse_probability", 0.5)
        self.router.start_job(receipt, request=request, max_tokens=max_tokens, cache_scope=scope, **options)

    def stop_job(self, receipt):
        self.router.deliver(Stop(receipt))
        return self.records[receipt]

    def run_job(self, receipt, prompt, **options):
        """It leaves an entry of the prompt and 10 of its 11 tokens."""
        self.start_job(receipt, prompt, **options)
        self.time.advance(5)
        return self.stop_job(receipt)


def build_next_prompt(state):
    return [*state.job.request.prompt_token_ids, *state.job.token_ids, *[9] * 19]


def get_first_token_seconds(state):
    return state.emit_times[0] - state.prepared_at


def compute_prefill_seconds(start, end):
    return get_prefill_seconds(end, 1000) - get_prefill_seconds(start, 1000)


def test_entry_in_a_slot_is_continued_without_a_copy():
    worker = CachingWorker()
    second = worker.run_job("second", build_next_prompt(worker.run_job("first", [1] * 90)))
    assert worker.router.list_frames(Accepted)[-1] == Accepted("second", 0, 120, cached_token_count=100)
    assert second.cache_hit.source_receipt == "first"
    assert get_first_token_seconds(second) == pytest.approx(compute_prefill_seconds(100, 120))


def test_displaced_entry_is_saved_and_restored():
    worker = CachingWorker()
    first = worker.run_job("first", [1] * 90)
    other = worker.run_job("other", [2] * 40, scope=b"bob")
    second = worker.run_job("second", build_next_prompt(first))
    assert get_first_token_seconds(other) == pytest.approx(100 / SAVE_SPEED + compute_prefill_seconds(0, 40))
    assert second.copy_seconds == pytest.approx(50 / SAVE_SPEED + 100 / RESTORE_SPEED)
    assert get_first_token_seconds(second) == pytest.approx(second.copy_seconds + compute_prefill_seconds(100, 120))


@pytest.mark.parametrize(("first_scope", "second_scope"), [(b"alice", b"bob"), (b"alice", b""), (b"", b"")])
@pytest.mark.parametrize("is_in_slot", [True, False])
def test_entry_of_another_scope_or_of_the_empty_scope_is_never_reused(first_scope, second_scope, is_in_slot):
    worker = CachingWorker()
    first = worker.run_job("first", [1] * 90, scope=first_scope)
    if not is_in_slot:
        worker.run_job("other", [2] * 40, scope=b"carol")
    assert worker.run_job("second", build_next_prompt(first), scope=second_scope).cache_hit.token_count == 0


def test_last_token_of_a_repeated_prompt_is_evaluated():
    worker = CachingWorker()
    worker.run_job("first", [1] * 90)
    assert worker.run_job("second", [1] * 90).cache_hit.token_count == 89


def test_entry_that_shares_only_a_system_prompt_is_restored_and_stays():
    worker = CachingWorker(slot_count=2)
    first = worker.run_job("first", [5] * 30 + [1] * 60)
    sibling = worker.run_job("sibling", [5] * 30 + [2] * 60)
    assert (sibling.cache_hit.token_count, sibling.copy_seconds) == (30, pytest.approx(30 / RESTORE_SPEED))
    assert worker.run_job("second", build_next_prompt(first)).cache_hit == (100, 0, "first")


def test_continued_entry_is_removed():
    worker = CachingWorker(slot_count=2)
    prompt = build_next_prompt(worker.run_job("first", [1] * 90))
    worker.start_job("second", prompt, max_tokens=500)
    assert worker.run_job("branch", prompt).cache_hit.token_count == 0


@pytest.mark.parametrize(("host_token_count", "expected_hits"), [(0, []), (99, []), (199, [1]), (200, [0, 1])])
def test_host_cache_evicts_the_least_recently_used_entries(host_token_count, expected_hits):
    hits = []
    for index in range(2):
        worker = CachingWorker(host_token_count=host_token_count)
        states = [worker.run_job(f"job-{number}", [number] * 90) for number in range(3)]
        assert states[-1].copy_seconds == pytest.approx(100 / SAVE_SPEED if expected_hits else 0)
        if worker.run_job("later", build_next_prompt(states[index])).cache_hit.token_count:
            hits.append(index)
    assert hits == expected_hits


@pytest.mark.parametrize(("token_count", "reuse_probability"), [(790, 0.6), (90, 0.2)], ids=["long", "unlikely"])
def test_newer_entry_is_evicted_first_if_it_is_much_longer_or_less_likely_to_be_reused(token_count, reuse_probability):
    worker = CachingWorker(host_token_count=token_count + 110)
    worker.run_job("old", [1] * 90, reuse_probability=0.6)
    worker.run_job("new", [2] * token_count, reuse_probability=reuse_probability)
    worker.run_job("third", [3] * 90)
    assert "new" in worker.generator.cache.entries
    worker.run_job("fourth", [4] * 90)
    assert list(worker.generator.cache.entries) == ["old", "third", "fourth"]


def test_finished_job_leaves_its_entry_before_it_is_stopped():
    worker = CachingWorker()
    worker.start_job("first", [1] * 90)
    worker.time.advance(5)
    second = worker.run_job("second", [1] * 90 + worker.router.list_token_ids("first"))
    assert second.cache_hit == (100, 0, "first")


def test_stopped_prefill_leaves_only_its_evaluated_tokens():
    worker = CachingWorker()
    worker.start_job("first", [1] * 900)
    worker.time.advance(compute_prefill_seconds(0, 600))
    worker.stop_job("first")
    assert worker.run_job("second", [1] * 900).cache_hit.token_count == 512


def test_handoff_reuses_the_prompt_and_the_delivered_prefix():
    worker = CachingWorker()
    first = worker.run_job("first", [1] * 90)
    second = worker.run_job("second", [1] * 90, prefix=[*first.job.token_ids[:4], 1, 1])
    assert second.cache_hit.token_count == 94


def test_copy_is_one_step_that_no_chunk_limit_shortens():
    worker = CachingWorker(slot_count=2, save_speed=3000)
    worker.run_job("first", [1] * 490, reuse_probability=1.0)
    worker.start_job("running", [2] * 10, scope=b"bob", max_tokens=400)
    worker.time.advance(1)
    worker.run_job("other", [3] * 10, scope=b"carol", max_chunk_seconds=0.1)
    times = worker.stop_job("running").emit_times
    gaps = sorted(later - earlier for earlier, later in pairwise(times))
    assert gaps[-1] == pytest.approx(1 / 40 + 500 / 3000)
    assert gaps[-2] < 0.1


@pytest.mark.parametrize(
    ("save_speed", "reuse_probability", "is_saved"), [(10_000, 0.5, True), (2000, 0.5, False), (10_000, 0.1, False)]
)
def test_entry_is_saved_only_if_the_expected_gain_exceeds_the_cost(save_speed, reuse_probability, is_saved):
    worker = CachingWorker(save_speed=save_speed)
    first = worker.run_job("first", [1] * 90, reuse_probability=reuse_probability)
    assert (worker.run_job("other", [2] * 40, scope=b"bob").copy_seconds > 0) == is_saved
    assert worker.run_job("second", build_next_prompt(first)).cache_hit.token_count == 100 * is_saved


@pytest.mark.parametrize(("token_count", "save_speed"), [(990, 4000), (7990, 10_000)])
@pytest.mark.parametrize("is_decoding", [False, True])
def test_long_save_is_omitted_while_it_would_stall_other_jobs(token_count, save_speed, is_decoding):
    worker = CachingWorker(slot_count=1 + is_decoding, save_speed=save_speed)
    worker.start_job("first", [1] * token_count)
    worker.time.advance(20)
    if is_decoding:
        worker.start_job("running", [2] * 10, scope=b"bob", max_tokens=400)
        worker.time.advance(1)
    assert (worker.run_job("other", [3] * 10, scope=b"carol").copy_seconds > 0) != is_decoding


def test_slow_saves_stop_until_their_measurement_expires():
    worker = CachingWorker()
    worker.run_job("first", [1] * 90)
    worker.generator.slowdown_factor = 10
    assert worker.run_job("second", [2] * 90).copy_seconds > 0
    worker.generator.slowdown_factor = 1
    assert worker.run_job("third", [3] * 90).copy_seconds == 0
    worker.time.advance(600)
    assert worker.run_job("fourth", [4] * 90).copy_seconds > 0


def test_handoff_waits_for_no_save_and_a_standbys_context_is_not_saved():
    worker = CachingWorker()
    worker.run_job("first", [1] * 90)
    assert worker.run_job("handoff", [2] * 90, prefix=[5]).copy_seconds == 0
    worker.router.prepare("standby", is_standby=True, cache_scope=b"bob", reuse_probability=1.0)
    worker.time.advance(1)
    assert worker.stop_job("standby").copy_seconds > 0
    assert worker.run_job("other", [3] * 90).copy_seconds == 0


def test_reports_follow_additions_hits_evictions_deletions_and_expiry():
    worker = CachingWorker(host_token_count=150)
    first = worker.run_job("first", [1] * 90)
    worker.run_job("second", build_next_prompt(first))
    worker.run_job("third", [3] * 90)
    worker.run_job("fourth", [4] * 90)
    worker.router.deliver(Forget(["third", "unknown"]))
    worker.time.advance(MAX_CACHE_ENTRY_AGE_SECONDS + 10)
    assert worker.router.list_frames(CacheReport) == [
        CacheReport([CachedContext("first", 100)], []),
        CacheReport([], ["first"]),
        CacheReport([CachedContext("second", 130)], []),
        CacheReport([CachedContext("third", 100)], []),
        CacheReport([], ["second"]),
        CacheReport([CachedContext("fourth", 100)], []),
        CacheReport([], ["third"]),
        CacheReport([], ["fourth"]),
    ]


@pytest.mark.parametrize("reads_cache_reports", [False, True])
def test_new_connection_gets_all_entries_if_its_router_reads_them(reads_cache_reports):
    worker = CachingWorker()
    worker.run_job("first", [1] * 90)
    worker.router.disconnect()
    worker.router.welcome(reads_cache_reports=reads_cache_reports)
    worker.time.advance(0.1)
    expected_reports = [CacheReport([CachedContext("first", 100)], [])] * reads_cache_reports
    assert worker.router.list_frames(CacheReport) == expected_reports


def test_entry_of_an_extra_sequence_has_no_slot_and_the_next_job_pays_for_saving_it():
    worker = CachingWorker(extra_sequence_count=1)
    worker.start_job("running", [2] * 10, scope=b"bob", max_tokens=700)
    second = worker.run_job("second", build_next_prompt(worker.run_job("first", [1] * 90)))
    assert second.copy_seconds == pytest.approx(100 / SAVE_SPEED + 100 / RESTORE_SPEED)


@pytest.mark.parametrize(
    ("max_tokens", "expected_refusals"), [([200, 200, 300], []), ([200, 200, 301], ["2"]), ([9, 9, 9, 9], ["3"])]
)
def test_extra_stream_needs_a_sequence_and_memory_for_all_answers(max_tokens, expected_refusals):
    worker = CachingWorker(extra_sequence_count=2)
    for index, count in enumerate(max_tokens):
        worker.router.prepare(str(index), prompt_token_count=100, max_tokens=count)
    assert worker.router.list_frames(Refused) == [
        Refused(receipt, "full", 100 * (receipt == "2")) for receipt in expected_refusals
    ]
    assert len(worker.agent.jobs) == len(max_tokens) - len(expected_refusals)


def test_standbys_use_unused_memory_and_the_shortest_is_stopped_first():
    worker = CachingWorker(extra_sequence_count=3)
    router = worker.router
    worker.start_job("stream", [1] * 100, max_tokens=900)
    for receipt, token_count in [("long", 500), ("too-long", 401), ("short", 300)]:
        router.prepare(receipt, prompt_token_count=token_count, is_standby=True)
    assert [frame.receipt for frame in router.list_frames(Refused)] == ["too-long"]
    stream_token_counts = {}
    while "long" in worker.agent.jobs:
        worker.time.advance(0.01)
        stream_token_counts.setdefault(router.list_frames(Refused)[-1].receipt, len(router.list_token_ids("stream")))
    assert stream_token_counts == {"too-long": 0, "short": 101, "long": 401}


def test_promoted_standby_is_not_stopped_and_decodes_in_the_batch():
    worker = CachingWorker(extra_sequence_count=1)
    worker.start_job("stream", [1] * 100, max_tokens=900)
    worker.router.prepare("standby", prompt_token_count=500, max_tokens=400, is_standby=True)
    worker.router.deliver(Assign("standby", 2, 0, [], 0))
    worker.time.advance(20)
    times = worker.stop_job("standby").emit_times
    assert (len(times), times[-1] - times[-2]) == (400, pytest.approx(1.15 / 40))
