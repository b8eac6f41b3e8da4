import itertools

import msgspec
import pytest

from nobleflow.bench.load.stale_agent import StaleWorkerAgent
from nobleflow.protocol.generation import ChatMessage, GenerationRequest
from nobleflow.protocol.worker import (
    MAX_JOBS,
    MAX_RUN_TOKENS,
    REPORT_INTERVAL_SECONDS,
    Accepted,
    Assign,
    Claim,
    ClaimResult,
    JobRun,
    Notice,
    Ping,
    PrefillProgress,
    Prepare,
    Refused,
    Report,
    Stop,
    encode_frame,
)
from nobleflow.worker.simulated import get_prefill_seconds
from tests.unit.worker.support import FakeWorker

CHAT_REQUEST = GenerationRequest(messages=[ChatMessage("user", "Tell me about the sea.")])


@pytest.fixture
def worker():
    return FakeWorker()


def get_emit_times(worker, receipt):
    worker.connections[-1].deliver(Stop(receipt))
    return [time - worker.records[receipt].prepared_at for time in worker.records[receipt].emit_times]


def test_prepare_is_answered_at_once_and_a_full_worker_refuses():
    router = FakeWorker(slot_count=1).connect()
    router.prepare("a")
    router.prepare("b")
    assert router.list_frames(Accepted | Refused) == [Accepted("a", 0, 100), Refused("b", "full")]


@pytest.mark.parametrize("request_value", [{}, {"prompt_token_ids": []}, {"prompt_token_ids": [-1]}, "text"])
def test_invalid_request_is_refused(worker, request_value):
    router = worker.connect()
    router.deliver(Prepare("a", msgspec.Raw(encode_frame(request_value)), 10, []))
    assert router.frames[-1] == Refused("a", "invalid_request")
    assert not worker.agent.jobs


def test_step_times_follow_the_worker_model(worker):
    router = worker.connect()
    router.start_job("a", prompt_token_count=100, max_tokens=5)
    router.start_job("b", prompt_token_count=600, max_tokens=3)
    worker.time.advance(2)
    step_seconds = [
        100 * 1.01 / 1000,
        1 / 40 + 512 * 1.0512 / 1000,
        1 / 40 + (600 * 1.06 - 512 * 1.0512) / 1000,
        1.15 / 40,
        1.15 / 40,
    ]
    step_end_times = list(itertools.accumulate(step_seconds))
    assert get_emit_times(worker, "a") == pytest.approx(step_end_times)
    assert get_emit_times(worker, "b") == pytest.approx(step_end_times[2:])
    busy_seconds = sum(state.prefill_seconds + state.decode_seconds for state in worker.records.values())
    assert busy_seconds == pytest.approx(step_end_times[-1])


def test_late_timers_do_not_accumulate(worker):
    worker.connect().start_job("a", max_tokens=401)
    worker.time.advance(20, timer_delay_seconds=0.004)
    assert get_emit_times(worker, "a")[-1] == pytest.approx(0.101 + 10, abs=0.01)


def test_prepared_job_reports_its_prefill_and_emits_only_after_assign(worker):
    router = worker.connect()
    router.prepare("a", prompt_token_count=600, prefix=[1, 2])
    worker.time.advance(2)
    reports = router.list_frames(Report)
    assert [progress for report in reports for progress in report.prefills] == [
        PrefillProgress(0, 512),
        PrefillProgress(0, 602),
    ]
    assert not router.list_runs("a")

    router.deliver(Assign("a", 2, 2, [3, 4, 5], 5))
    worker.time.advance(2)
    assert (router.list_runs("a")[0].epoch, router.list_runs("a")[0].offset) == (2, 5)
    expected_seconds = get_prefill_seconds(605, 1000) - get_prefill_seconds(602, 1000)
    assert get_emit_times(worker, "a")[0] == pytest.approx(2 + expected_seconds)
    assert worker.records["a"].job.prefix_token_ids == [1, 2, 3, 4, 5]


@pytest.mark.parametrize(("assign_delay_seconds", "expected_seconds"), [(0.1, 0.101), (1.0, 1.00102)])
def test_first_token_needs_the_last_chunk_or_one_more_token(worker, assign_delay_seconds, expected_seconds):
    router = worker.connect()
    router.prepare("a")
    worker.time.advance(assign_delay_seconds)
    router.deliver(Assign("a", 1, 0, [], 0))
    worker.time.advance(1)
    assert get_emit_times(worker, "a")[0] == pytest.approx(expected_seconds, abs=1e-5)


def test_assignments_agree_on_the_length_and_differ_in_tokens():
    answers = []
    for seed, prefix in enumerate([[], [], [9] * 50]):
        worker = FakeWorker(seed=seed)
        router = worker.connect()
        router.start_job("a", request=CHAT_REQUEST, max_tokens=1000, prefix=prefix)
        worker.time.advance(20)
        assert router.list_runs("a")[-1].finish_reason == "stop"
        answers.append(prefix + router.list_token_ids("a"))
    assert len({len(answer) for answer in answers}) == 1
    assert len({tuple(answer[50:]) for answer in answers}) == 3


@pytest.mark.parametrize(("max_tokens", "finish_reason"), [(1000, "stop"), (400, "length")])
def test_replacement_of_a_complete_answer_finishes_with_zero_tokens(worker, max_tokens, finish_reason):
    router = worker.connect()
    router.start_job("a", epoch=2, request=CHAT_REQUEST, max_tokens=max_tokens, prefix=[1] * 400)
    worker.time.advance(1)
    assert router.list_runs("a") == [JobRun(0, 2, 400, [], finish_reason)]


def test_long_resend_is_split_into_runs_and_frames_within_the_limits(worker):
    router = worker.connect()
    router.start_job("a", request=msgspec.structs.replace(CHAT_REQUEST, ignore_eos=True), max_tokens=30_000)
    worker.time.advance(800)
    token_ids = router.list_token_ids("a")
    router.deliver(Assign("a", 1, 0, [], 0))
    runs = router.list_runs("a")
    assert router.list_token_ids("a") == token_ids * 2
    assert len(token_ids) == 30_000
    assert max(len(run.token_ids) for run in runs) == MAX_RUN_TOKENS
    assert [run.finish_reason for run in runs if run.finish_reason] == ["length", "length"]


@pytest.mark.parametrize(("hold_seconds", "largest_run"), [(0.0, 1), (0.02, 1), (0.05, 2), (0.06, 3)])
def test_no_token_waits_longer_than_the_hold_time(worker, hold_seconds, largest_run):
    router = worker.connect(hold_seconds=hold_seconds)
    router.start_job("a", max_tokens=200)
    router.start_job("b", max_tokens=400)
    worker.time.advance(1)
    router.start_job("c", prompt_token_count=2000, max_tokens=400)
    worker.time.advance(20)
    router.deliver(Stop("a"))
    runs = [(time, run) for time, report in router.list_timed_reports() for run in report.runs if run.handle == 0]
    delays = [time - worker.records["a"].emit_times[run.offset] for time, run in runs]
    assert max(delays) <= hold_seconds
    assert delays[0] == 0
    assert runs[-1][0] == worker.records["a"].emit_times[-1]
    assert max(len(run.token_ids) for _, run in runs) == largest_run


def test_reports_continue_during_a_long_step_and_predict_its_end(worker):
    router = worker.connect()
    worker.time.advance(3.3)
    router.timed_frames.clear()
    start_time = worker.time.now
    router.prepare("a", prompt_token_count=512)
    worker.time.advance(0.53)
    reports = router.list_timed_reports()
    assert [time - start_time for time, _ in reports] == pytest.approx([i * REPORT_INTERVAL_SECONDS for i in range(6)])
    for time, report in reports:
        assert time + report.step_seconds == pytest.approx(start_time + get_prefill_seconds(512, 1000))


def test_hung_generator_keeps_reporting_the_same_step(worker):
    router = worker.connect()
    router.start_job("a")
    worker.time.advance(0.5)
    worker.generator.suspend()
    router.timed_frames.clear()
    worker.time.advance(1)
    reports = router.list_frames(Report)
    assert len(reports) == 10
    assert {(report.step_count, report.step_seconds) for report in reports} == {(worker.generator.step_count, 0)}
    worker.generator.resume()
    worker.time.advance(2)
    assert router.list_runs("a")[-1].finish_reason == "length"


def test_slowdown_is_not_announced(worker):
    worker.generator.slowdown_factor = 4
    router = worker.connect()
    router.start_job("a", max_tokens=2)
    assert router.frames[-1].step_seconds == pytest.approx(0.101)
    worker.time.advance(1)
    assert get_emit_times(worker, "a") == pytest.approx([0.404, 0.504])


def test_ping_is_echoed_once_on_the_next_report(worker):
    router = worker.connect()
    router.is_silent = True
    router.timed_frames.clear()
    router.deliver(Ping(77, 0.05, 0.5))
    assert not router.frames
    worker.time.advance(1.2)
    echoes = [(report.ping_sequence, report.ping_delay_seconds) for report in router.frames]
    assert echoes == [(77, pytest.approx(0.5)), (0, 0)]


@pytest.mark.parametrize(
    "frame", [Assign("b", 1, 0, [], 0), Assign("a", 2, 0, [], 0), Assign("a", 1, 0, [], 9), Assign("a", 1, 0, [], -1)]
)
def test_assign_that_cannot_be_followed_is_refused(worker, frame):
    router = worker.connect()
    router.start_job("a")
    router.deliver(frame)
    assert router.frames[-1] == Refused(frame.receipt, "unknown_job", 100 if frame.receipt == "a" else 0)
    assert frame.receipt not in worker.agent.jobs


def test_finished_jobs_free_their_slots_and_the_oldest_is_dropped_at_the_limit(worker):
    router = worker.connect()
    for index in range(MAX_JOBS + 1):
        router.start_job(f"job-{index}", max_tokens=1)
        worker.time.advance(0.2)
    assert router.list_frames(Refused) == [Refused("job-0", "unknown_job", 100)]
    assert len(worker.agent.jobs) == MAX_JOBS


def test_departing_worker_refuses_new_jobs_and_continues_the_others(worker):
    router = worker.connect()
    router.start_job("a")
    worker.agent.give_notice()
    router.prepare("b")
    worker.time.advance(2)
    assert router.list_frames(Notice | Refused) == [Notice(), Refused("b", "departing")]
    assert len(router.list_token_ids("a")) == 50
    router.disconnect()
    assert worker.connect().list_frames(Notice)


def test_claim_is_repeated_until_its_answer_is_final(worker):
    router = worker.connect()
    router.start_job("a", epoch=3)
    router.prepare("standby")
    router.deliver(Stop("a"))
    router.deliver(Stop("standby"))
    worker.time.advance(1.5)
    assert router.list_frames(Claim) == [Claim("a", 3)]
    router.deliver(ClaimResult("a", "fenced", 0, 2))  # A late answer about an earlier job.
    router.deliver(ClaimResult("a", "pending", 0, 3))
    worker.time.advance(2)
    router.deliver(ClaimResult("a", "paid", 12, 3))
    worker.time.advance(100)
    assert len(router.list_frames(Claim)) == 2
    assert worker.claim_results == [("a", 3, "pending", 0), ("a", 3, "paid", 12)]


def test_claims_stay_within_the_routers_rate_limit(worker):
    router = worker.connect()
    for index in range(1000):
        router.start_job(f"job-{index}")
        router.deliver(Stop(f"job-{index}"))
    worker.time.advance(10)
    assert 100 < len(router.list_frames(Claim)) <= 200


def test_stale_worker_sends_its_remaining_tokens_unasked_and_then_claims():
    worker = FakeWorker(agent_type=StaleWorkerAgent)
    old_router = worker.connect()
    old_router.start_job("a")
    worker.time.advance(0.5)
    worker.agent.ignore_stops()
    old_router.disconnect()
    new_router = worker.connect()
    new_router.deliver(Stop("a"))
    worker.time.advance(3)
    assert old_router.list_token_ids("a") + new_router.list_token_ids("a") == worker.records["a"].job.token_ids
    assert len(worker.records["a"].job.token_ids) == 50
    assert new_router.list_frames(Claim) == [Claim("a", 1)]
