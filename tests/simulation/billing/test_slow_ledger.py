"""However the ledger slows, its capacity goes to requests that are accepted, and retries stay few."""

from dataclasses import replace
from math import inf

import pytest

from tests.simulation.cluster.cluster import WALLET_ID
from tests.simulation.cluster.slow_ledger import run_load

REQUESTS_PER_SECOND = 60


@pytest.mark.parametrize(
    ("caller_kind", "capacity_share", "max_attempt_count"), [("benchmark", 0.7, 2), ("native", 0.5, 5), ("sdk", 0.3, 3)]
)
def test_overloaded_ledger_accepts_near_its_capacity_and_recovers(caller_kind, capacity_share, max_attempt_count):
    with run_load(REQUESTS_PER_SECOND, caller_kind) as load:
        load.service.operations_per_second = 2 * capacity_share * REQUESTS_PER_SECOND
        load.cluster.advance_time(12)
        rates = load.measure_rates(8)
        assert rates["accepted"] > 0.8 * capacity_share * REQUESTS_PER_SECOND, rates
        assert rates["attempts"] < max_attempt_count * rates["requests"], rates

        load.service.operations_per_second = inf
        load.cluster.advance_time(1)
        rates = load.measure_rates(2)
        assert rates["accepted"] > 0.95 * rates["requests"], rates
        assert max(caller.longest_silence_seconds for caller in load.callers) < 1


def test_slow_commits_refuse_nothing():
    with run_load(REQUESTS_PER_SECOND, "native") as load:
        load.service.commit_seconds = 0.5
        rates = load.measure_rates(8)
        assert rates["429"] == rates["503"] == 0, rates


def test_requests_wait_for_a_failover():
    with run_load(REQUESTS_PER_SECOND, "benchmark") as load:
        load.service.is_paused = True
        load.cluster.advance_time(3)
        load.service.is_paused = False
        callers = list(load.callers)
        assert load.measure_rates(1.5)["503"] == 0
        assert all(caller.is_accepted for caller in callers)


def test_wallet_that_overloads_the_ledger_shuts_out_no_other_and_its_repeats_are_not_rejected():
    with run_load(5, "benchmark") as load:
        load.service.operations_per_second = 60
        load.start_requests(300, [WALLET_ID])
        load.cluster.advance_time(8)
        accepted = [caller for caller in load.callers if caller.is_accepted and caller.request.wallet_id == WALLET_ID]
        repeats = [load.cluster.send_request(replace(caller.request, numbers_attempts=False)) for caller in accepted]
        load.callers.clear()
        load.cluster.advance_time(6)
        callers = [caller for caller in load.callers if caller.request.wallet_id != WALLET_ID]
        load.cluster.advance_time(3)

        assert sum(caller.is_accepted for caller in callers) > 0.7 * len(callers)
        assert {client.responses[0].status for client in repeats} - {200} == {503}


def test_lasting_mild_overload_keeps_the_ledger_useful(monkeypatch):
    """Its latency is nearly constant, which must not be mistaken for that of a distant ledger."""
    monkeypatch.setattr("tests.simulation.cluster.slow_ledger.ANSWER_LENGTH", 2)
    with run_load(23, "native") as load:
        load.service.operations_per_second = 40
        load.cluster.advance_time(60)
        rates = load.measure_rates(40)
        assert rates["accepted"] > 0.65 * load.service.operations_per_second / 2, rates
