"""Tokens that arrive while commits are late are charged only if their reader is still there afterwards."""

import pytest

from nobleflow.dataplane import held_runs
from tests.simulation.cluster.cluster import SimulatedCluster
from tests.support.simulation.undelivered_answers import get_wallet_amounts
from tests.support.simulation.worker_scenarios import prefill_slowly

TOKENS_PER_SECOND = 40
MAX_UNSENT_TOKENS = 0.25 * TOKENS_PER_SECOND
"""Those that were proposed before the commit was late, and those of one tick."""


def start_stream(answer_length):
    cluster = SimulatedCluster().start()
    cluster.add_worker(router=cluster.routers[0], decode_tokens_per_second=TOKENS_PER_SECOND)
    cluster.advance_time(1.5)
    client = cluster.open_stream(router=cluster.routers[0], answer_length=answer_length, max_tokens=1000)
    cluster.run_until(lambda: len(client.token_ids) >= 20)
    return cluster, client


def delay_commits(cluster, seconds):
    for router in cluster.routers[1:]:
        router.disks[0].is_hung = True
        cluster.events.schedule(seconds, router.disks[0].resume_writes)


@pytest.mark.parametrize("answer_length", [60, 600])
def test_client_that_leaves_during_a_late_commit_does_not_pay_for_the_wait(answer_length):
    cluster, client = start_stream(answer_length)
    delay_commits(cluster, 2.3)
    cluster.advance_time(2)
    received_count = len(client.token_ids)

    client.disconnect()
    cluster.advance_time(3)
    client.cancel()
    cluster.run_until(lambda: not cluster.ledger.count_open_reservations())

    assert received_count < 25
    assert received_count <= get_wallet_amounts(cluster)[0] <= received_count + MAX_UNSENT_TOKENS


@pytest.mark.parametrize("max_held_bytes", [200, held_runs._MAX_HELD_BYTES])
@pytest.mark.parametrize("answer_length", [60, 600])
def test_client_that_stays_gets_the_held_tokens_at_once_from_the_same_worker(
    answer_length, max_held_bytes, monkeypatch
):
    monkeypatch.setattr(held_runs, "_MAX_HELD_BYTES", max_held_bytes)
    cluster, client = start_stream(answer_length)
    delay_commits(cluster, 2.3)

    cluster.advance_time(2.45)

    assert len(client.token_ids) >= min(20 + 2.3 * TOKENS_PER_SECOND, answer_length)
    cluster.run_until(lambda: client.end and not cluster.ledger.count_open_reservations())
    assert client.end == ("stop", answer_length)
    assert list(cluster.ledger.state.earnings.values()) == [answer_length]


def test_late_commits_do_not_postpone_the_deadline_of_a_worker_without_held_tokens():
    cluster, _ = start_stream(1000)
    prefill_slowly(cluster.workers[0])
    client = cluster.open_stream(router=cluster.routers[0], answer_length=20)
    cluster.run_until(lambda: client.receipt and cluster.query_stream(client.receipt).assignments)
    cluster.add_worker(router=cluster.routers[0])
    for router in cluster.routers[1:]:
        router.write_seconds = 0.6

    cluster.run_until(lambda: client.token_ids, 12)
