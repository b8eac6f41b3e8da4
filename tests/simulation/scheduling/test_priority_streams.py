"""A stream with the priority tier has a warm standby from its start, whatever its length."""

from functools import partial
from math import inf

import pytest

from nobleflow.api.context import ApiContext
from nobleflow.protocol.credentials import DEFAULT_MAX_SLOTS
from nobleflow.protocol.worker import Prepare
from tests.simulation.cluster.behaviors import Trait
from tests.support.simulation.warm_standbys import ANSWER_LENGTH, create_cluster, finish_stream, start_stream
from tests.support.simulation.worker_scenarios import ATTRACTIVE_PROFILE, ServeNoStream, settle_stream


@pytest.fixture(autouse=True)
def configure_routers(monkeypatch):
    """Every wallet may use the tier, and workers stay at the router to which they connect."""
    api_context = partial(ApiContext, priority_wallet_ids=frozenset({"*"}))
    monkeypatch.setattr("tests.simulation.cluster.routers.ApiContext", api_context)
    monkeypatch.setattr("nobleflow.router.core.router_core.REBALANCE_INTERVAL_SECONDS", inf)


def open_stream(cluster, service_tier="priority", prompt_length=1000, **fields):
    fields |= {"answer_length": ANSWER_LENGTH, "max_tokens": ANSWER_LENGTH, "prompt_length": prompt_length}
    return cluster.open_stream(router=cluster.routers[0], service_tier=service_tier, **fields)


class CountPrompts(Trait):
    def __init__(self):
        self.receipts = set()

    def filter_received(self, worker, frame):
        if isinstance(frame, Prepare):
            self.receipts.add(frame.receipt)
        return [frame]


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


@pytest.mark.parametrize("router_indexes", [(0, 1, 2), (0, 0)], ids=["remote", "local"])
def test_every_priority_stream_of_a_small_idle_fleet_gets_a_standby(router_indexes):
    """The first worker is by far the best choice for each stream."""
    cluster = create_cluster(0, warm_standbys="during_losses")
    for index, router_index in enumerate(router_indexes):
        profile = {"prefill_tokens_per_second": 1000} if index else ATTRACTIVE_PROFILE
        cluster.add_worker(router=cluster.routers[router_index], **profile).max_slots = DEFAULT_MAX_SLOTS
    cluster.advance_time(3)

    job_counts = []
    for _ in range(16):
        client = cluster.open_stream(router=cluster.routers[0], service_tier="priority", answer_length=60)
        cluster.advance_time(2)
        job_counts.append(sum(client.receipt in worker.agent.jobs for worker in cluster.workers))
        settle_stream(cluster, client)

    assert job_counts == [2] * 16


def test_worker_that_serves_no_stream_gets_few_prompts_of_priority_streams():
    cluster = create_cluster(0, warm_standbys="during_losses")
    cluster.add_worker(router=cluster.routers[0])
    collector = cluster.add_worker(router=cluster.routers[1])
    collector.max_slots, collector.behavior = DEFAULT_MAX_SLOTS, [collector_trait := CountPrompts(), ServeNoStream()]
    cluster.advance_time(3)

    for _ in range(16):
        client = cluster.open_stream(router=cluster.routers[0], service_tier="priority", answer_length=40)
        settle_stream(cluster, client)

    assert len(collector_trait.receipts) == DEFAULT_MAX_SLOTS / 2 + 2
