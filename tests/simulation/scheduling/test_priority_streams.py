"""A stream with the priority tier has a warm standby from its start, whatever its length."""

from functools import partial
from math import inf

import pytest

from nobleflow.api.context import ApiContext
from tests.support.simulation.warm_standbys import ANSWER_LENGTH, create_cluster, finish_stream, start_stream


@pytest.fixture(autouse=True)
def configure_routers(monkeypatch):
    """Every wallet may use the tier, and workers stay at the router to which they connect."""
    api_context = partial(ApiContext, priority_wallet_ids=frozenset({"*"}))
    monkeypatch.setattr("tests.simulation.cluster.routers.ApiContext", api_context)
    monkeypatch.setattr("nobleflow.router.core.router_core.REBALANCE_INTERVAL_SECONDS", inf)


def open_stream(cluster, service_tier="priority", prompt_length=1000, **fields):
    fields |= {"answer_length": ANSWER_LENGTH, "max_tokens": ANSWER_LENGTH, "prompt_length": prompt_length}
    return cluster.open_stream(router=cluster.routers[0], service_tier=service_tier, **fields)


def list_standby_receipts(cluster):
    return [job.receipt for worker in cluster.workers for job in worker.agent.jobs.values() if not job.epoch]


@pytest.mark.parametrize("api", ["native", "chat", "responses"])
@pytest.mark.parametrize(("service_tier", "expected_standby_count"), [("priority", 1), ("auto", 0)])
def test_priority_stream_has_a_standby_before_its_first_token(api, service_tier, expected_standby_count):
    cluster = create_cluster(warm_standbys="during_losses")
    open_stream(cluster, service_tier, api=api)
    cluster.advance_time(0.24)

    assert len(list_standby_receipts(cluster)) == expected_standby_count


@pytest.mark.parametrize(
    ("inject_fault", "max_stall_seconds"),
    [
        (lambda worker: worker.drop(), 0.25),
        (lambda worker: worker.drop(is_silent=True), 0.52),
        (lambda worker: worker.generator.suspend(), 0.52),
    ],
    ids=["close", "silence", "hang"],
)
def test_priority_stream_stalls_briefly_on_a_calm_day(inject_fault, max_stall_seconds):
    cluster = create_cluster(warm_standbys="during_losses")
    client = open_stream(cluster)
    cluster.run_until(lambda: len(client.token_ids) >= 200)
    inject_fault(cluster.get_assigned_worker(client))

    _, second = finish_stream(cluster, client)

    assert client.get_longest_stall() < max_stall_seconds
    assert cluster.ledger.state.earnings == {second.worker_id: ANSWER_LENGTH - second.start_offset}


@pytest.mark.parametrize("kills_leader", [False, True], ids=["standby", "leader"])
def test_priority_stream_gets_another_standby_after_a_loss(kills_leader):
    cluster = create_cluster(worker_count=3, warm_standbys="during_losses")
    client = open_stream(cluster)
    cluster.run_until(lambda: client.token_ids)
    [standby_worker] = [worker for worker in cluster.workers if any(not job.epoch for job in worker.list_jobs())]
    standby_worker.drop()
    if kills_leader:
        cluster.routers[0].kill()
    cluster.workers.remove(standby_worker)

    cluster.advance_time(5)

    assert list_standby_receipts(cluster) == [client.receipt]


def test_new_stream_evicts_a_longer_ordinary_standby_before_that_of_a_priority_stream():
    cluster = create_cluster(slot_count=2, prefill_tokens_per_second=4000)
    [spare_worker] = cluster.workers[1:]
    spare_worker.drop()
    priority_client = open_stream(cluster, prompt_length=20)
    start_stream(cluster, token_count=1, prompt_length=6000)
    spare_worker.restart()
    cluster.run_until(lambda: len(list_standby_receipts(cluster)) == 2)

    start_stream(cluster, token_count=1, prompt_length=20)

    assert list_standby_receipts(cluster) == [priority_client.receipt]
