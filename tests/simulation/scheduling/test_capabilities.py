"""A stream that needs a capability gets only workers that declare it, and admission counts only those."""

from math import inf

import msgspec
import pytest

from nobleflow.protocol.generation import GRAMMAR, GenerationRequest
from nobleflow.protocol.versions import ClusterVersion
from nobleflow.protocol.worker import Prepare
from nobleflow.router.core.config import CoreConfig
from tests.simulation.cluster.behaviors import Trait
from tests.simulation.cluster.cluster import SimulatedCluster

ANSWER_LENGTH = 300


class RefuseGrammars(Trait):
    """Fails the test for any job, also a standby's, that the worker could not do."""

    def filter_received(self, worker, frame):
        if isinstance(frame, Prepare):
            assert msgspec.msgpack.decode(frame.request, type=GenerationRequest).grammar is None
        return [frame]


@pytest.fixture(autouse=True)
def keep_workers_at_their_routers(monkeypatch):
    monkeypatch.setattr("nobleflow.router.core.router_core.REBALANCE_INTERVAL_SECONDS", inf)


def create_cluster(capable_indexes, other_indexes, *, slot_count=2, version=2, **config):
    """Each index is that of a worker's router. The capable workers are slower, so placement prefers the others."""
    cluster = SimulatedCluster(config=CoreConfig(**config))
    cluster.cluster_version = ClusterVersion(version)
    cluster.start()
    for index in capable_indexes:
        worker = cluster.add_worker(
            router=cluster.routers[index], slot_count=slot_count, prefill_tokens_per_second=1000
        )
        worker.generator.profile = msgspec.structs.replace(worker.profile, capabilities=("later", GRAMMAR))
    for index in other_indexes:
        cluster.add_worker(router=cluster.routers[index], slot_count=slot_count).behavior = [RefuseGrammars()]
    cluster.advance_time(3)
    return cluster


def open_stream(cluster, *, has_tools=True, **fields):
    constraint = "words" if has_tools else None
    fields = {"answer_length": ANSWER_LENGTH, "max_tokens": 1000} | fields
    client = cluster.open_stream(router=cluster.routers[0], api="chat", constraint=constraint, **fields)
    cluster.run_until(lambda: client.token_times or client.error)
    return client


def fill_slots(cluster):
    clients = []
    while not (client := open_stream(cluster, answer_length=900)).error:
        clients.append(client)
    assert client.error.code == "overloaded"
    return clients


def finish_stream(cluster, client):
    cluster.run_until(lambda: client.is_finished)
    summary = cluster.query_stream(client.receipt)
    assert (summary.end.reason, summary.token_count) == ("stop", client.request.answer_length)
    return [assignment.worker_id for assignment in summary.assignments]


@pytest.mark.parametrize("capable_indexes", [[0, 0], [1, 2]], ids=["local", "remote"])
@pytest.mark.parametrize("warm_standbys", ["never", "always"])
def test_first_worker_and_replacement_are_capable(capable_indexes, warm_standbys):
    cluster = create_cluster(capable_indexes, [0, 0, 1, 2], warm_standbys=warm_standbys)
    client = open_stream(cluster, prompt_length=3000)
    if warm_standbys == "always":
        cluster.run_until(lambda: all(client.receipt in worker.agent.jobs for worker in cluster.workers[:2]))
    cluster.get_assigned_worker(client).drop()
    assert sorted(finish_stream(cluster, client)) == ["worker0", "worker1"]


def test_new_leader_knows_the_requirement():
    cluster = create_cluster([1, 2], [1, 1, 2, 2])
    client = open_stream(cluster)
    cluster.lose_router(cluster.routers[0])
    cluster.advance_time(3)
    cluster.get_assigned_worker(client).drop()
    assert sorted(finish_stream(cluster, client)) == ["worker0", "worker1"]


def test_stream_without_a_capable_replacement_is_interrupted_and_blocks_no_other_request():
    cluster = create_cluster([0], [0, 1])
    client = open_stream(cluster)
    cluster.workers[0].drop()
    cluster.advance_time(2)
    assert not open_stream(cluster, has_tools=False).error
    cluster.run_until(lambda: client.is_finished)
    assert cluster.query_stream(client.receipt).end.reason == "no_replacement"


@pytest.mark.parametrize(
    ("capable_indexes", "version", "code", "message"),
    [([], 2, "overloaded", "has capability='grammar'"), ([0], 1, "invalid", "upgrade finalize")],
)
def test_request_that_no_worker_may_serve_is_refused_with_the_cause(capable_indexes, version, code, message):
    cluster = create_cluster(capable_indexes, [0, 1], version=version)
    error = open_stream(cluster).error
    assert error.code == code and message in error.message
    assert not open_stream(cluster, has_tools=False).error


@pytest.mark.parametrize("capable_indexes", [[0, 0, 0, 0], [1, 1, 2, 2]], ids=["local", "remote"])
def test_admission_keeps_headroom_among_capable_workers_and_its_denial_spares_other_requests(capable_indexes):
    cluster = create_cluster(capable_indexes, [0, 0, 1, 1, 2, 2], headroom_share=0.25)
    assert len(fill_slots(cluster)) == 6
    assert not open_stream(cluster, has_tools=False).error


def test_ordinary_streams_leave_the_headroom_of_capable_workers():
    """Without the interference limit, a stream goes to a random worker."""
    cluster = create_cluster([0] * 4, [], headroom_share=0.25, interference_limit=False)
    for _ in range(2):
        cluster.add_worker(router=cluster.routers[0], slot_count=4)
    cluster.advance_time(2)
    fill_slots(cluster)
    assert not any(open_stream(cluster, has_tools=False, answer_length=900).error for _ in range(5))
    assert sum(worker.agent.used_slot_count for worker in cluster.workers[:4]) == 6
