"""Which evidence leads to which penalty of a worker, and to which verdict on a request."""

from math import inf
from unittest.mock import Mock

import pytest

from nobleflow.scheduling.trust.attempts import FailedAttempts
from nobleflow.scheduling.trust.backend_crash_limiter import MAX_HARMED_WORKERS, BackendCrashLimiter
from nobleflow.scheduling.trust.history import HistoryTable, WorkerHistory
from nobleflow.scheduling.trust.penalties import Penalties
from nobleflow.scheduling.trust.verdicts import SearchStage, decide_verdict, needs_more_workers


@pytest.fixture
def histories():
    return HistoryTable(Mock(), Mock(list_neighbors=list), Mock())


@pytest.fixture
def penalties(histories):
    return Penalties(histories, BackendCrashLimiter(Mock(), Mock()))


def list_quarantines(histories):
    return {id_: history.quarantine_cause for id_, history in histories.find_quarantined_workers().items()}


def build_attempts(*, refusal_count=0, empty_count=0, harm_count=0, is_proven=False):
    attempts = FailedAttempts()
    for index in range(refusal_count):
        attempts.record_prompt_refusal(f"refusing{index}", 1000)
    for index in range(empty_count):
        attempts.record_suspect(f"empty{index}", "empty_answer", is_proven=is_proven)
    for index in range(harm_count):
        attempts.record_harm(f"harmed{index}", 0, is_excusable=False)
    return attempts


def test_quarantine_doubles_up_to_five_minutes_and_is_not_extended(histories, penalties):
    now, durations = 0.0, []
    for _ in range(10):
        penalties.record_false_report("worker", "false_length", now)
        penalties.record_false_report("worker", "false_length", now + 1)
        durations.append(histories.get_history("worker").quarantined_until - now)
        now += durations[-1]

    assert durations == [2, 4, 8, 16, 32, 64, 128, 256, 300, 300]


@pytest.mark.parametrize(("violation", "is_quarantined"), [("invalid_token", True), ("empty_answer", False)])
def test_invalid_output_is_penalized_at_once_unless_a_prompt_can_cause_it(
    histories, penalties, violation, is_quarantined
):
    attempts = FailedAttempts()

    penalties.record_invalid_output(attempts, "worker", violation, 0, is_proven=False)

    assert list_quarantines(histories) == ({"worker": violation} if is_quarantined else {})
    assert (list(attempts.excluded_worker_ids), "worker" in attempts.suspects) == (["worker"], not is_quarantined)


@pytest.mark.parametrize(("refusal_count", "expected_quarantines"), [(1, {"refusing0": "false_refusal"}), (2, {})])
def test_token_disproves_one_refusal_but_not_two(histories, penalties, refusal_count, expected_quarantines):
    penalties.record_progress(build_attempts(refusal_count=refusal_count), 1, 0, is_writer_proven=True)

    assert list_quarantines(histories) == expected_quarantines


@pytest.mark.parametrize(
    ("wallet_ids", "writer_id", "is_quarantined"),
    [("aa", "writer", False), ("ab", "writer", True), ("ab", "empty0", False)],
)
def test_suspect_is_quarantined_once_others_succeed_for_two_wallets(
    histories, penalties, wallet_ids, writer_id, is_quarantined
):
    for wallet_id in wallet_ids:
        penalties.record_last_writer(build_attempts(empty_count=1), writer_id, wallet_id, 0)

    assert bool(list_quarantines(histories)) is is_quarantined


@pytest.mark.parametrize(
    ("interval_seconds", "unusable_share", "is_router_slow", "is_quarantined"),
    [(2.1, 0.1, False, True), (1.9, 0, False, False), (2.1, 0.11, False, False), (2.1, 0, True, False)],
)
def test_timeout_is_penalized_if_it_repeats_while_router_and_fleet_are_healthy(
    histories, penalties, interval_seconds, unusable_share, is_router_slow, is_quarantined
):
    results = [
        penalties.record_timeout("worker", "no_progress", lambda: unusable_share, now, is_router_slow=is_router_slow)
        for now in (0, interval_seconds)
    ]

    assert (results, bool(list_quarantines(histories))) == ([False, is_quarantined], is_quarantined)


@pytest.mark.parametrize("is_router_slow", [False, True])
def test_missed_steps_are_penalized_unless_the_router_was_slow(histories, penalties, is_router_slow):
    penalties.record_missed_steps("worker", 0, is_router_slow=is_router_slow)

    assert bool(list_quarantines(histories)) is not is_router_slow


@pytest.mark.parametrize(
    ("harm_count", "token_count", "expected_count"), [(1, 0, 0), (2, 0, 2), (2, 5, 0), (MAX_HARMED_WORKERS, 5, 4)]
)
def test_harm_counts_against_the_wallet_if_it_repeats_and_no_token_disproves_it(
    penalties, harm_count, token_count, expected_count
):
    request = Mock(wallet_id="wallet", generation_request=b"prompt")

    penalties.record_ended_request(build_attempts(harm_count=harm_count), request, token_count, 0)

    assert len(penalties.crash_limiter.find_worker_ids("wallet", 6, 1)) == expected_count


def test_slot_limit_starts_at_half_and_grows_with_each_answer():
    history, limits = WorkerHistory(), []
    for _ in range(4):
        limits.append(history.compute_slot_limit(5))
        history.record_completed_job(0, is_empty=False)

    assert limits == [3, 4, 5, 5]


@pytest.mark.parametrize(
    ("evidence", "pool_size", "expected_verdict", "first_stage"),
    [
        ({"refusal_count": 4}, inf, "invalid_prompt", SearchStage.OPEN),
        ({"refusal_count": 2}, inf, "invalid_prompt", SearchStage.EXHAUSTED),
        ({"refusal_count": 1}, 1, "invalid_prompt", SearchStage.TIMED_OUT),
        ({"refusal_count": 1}, 2, None, SearchStage.OPEN),
        ({"empty_count": 4, "is_proven": True}, 4, "stop", SearchStage.OPEN),
        ({"empty_count": 4}, 4, "stop", SearchStage.EXHAUSTED),
        ({"empty_count": 1}, 1, "stop", SearchStage.TIMED_OUT),
        ({"empty_count": 1}, 2, None, SearchStage.OPEN),
    ],
)
def test_fewer_workers_must_agree_as_the_search_fails_for_longer(evidence, pool_size, expected_verdict, first_stage):
    attempts = build_attempts(**evidence)

    verdicts = [decide_verdict(attempts, stage, 0, pool_size) for stage in SearchStage]

    assert verdicts == [expected_verdict if stage >= first_stage else None for stage in SearchStage]
    assert needs_more_workers(attempts, 0) is (verdicts[0] is None)


def test_empty_tokens_of_all_workers_end_the_answer_only_while_no_other_stream_holds_a_slot():
    attempts = FailedAttempts()
    for worker_id in "ab":
        attempts.record_suspect(worker_id, "empty_tokens")

    assert [decide_verdict(attempts, stage, 0, 2) for stage in SearchStage] == [None, None, "stop", "stop"]


def test_prompt_with_a_token_is_never_invalid():
    attempts = build_attempts(refusal_count=4, harm_count=MAX_HARMED_WORKERS)

    assert [decide_verdict(attempts, stage, 1, inf) for stage in SearchStage] == [None] * 4
