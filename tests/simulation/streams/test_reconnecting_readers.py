"""A reader that reconnects often does not restart the timeouts of its stream's worker and search."""

import pytest

from tests.simulation.cluster.behaviors import WithholdTokens
from tests.simulation.cluster.cluster import SimulatedCluster


def start_stream():
    cluster = SimulatedCluster().start(1)
    client = cluster.open_stream(router=cluster.routers[0], answer_length=150)
    cluster.run_until(lambda: len(client.token_ids) >= 20)
    return cluster, client


def reconnect_periodically(cluster, client, connection_seconds, total_seconds):
    deadline = cluster.events.now + total_seconds
    while cluster.events.now < deadline:
        cluster.advance_time(connection_seconds)
        client.disconnect()
        cluster.advance_time(0.25)
        client.connect(cluster.routers[0])


@pytest.mark.parametrize("connection_seconds", [2, 7.5])
def test_stream_without_a_worker_is_interrupted(connection_seconds):
    cluster, client = start_stream()
    cluster.workers[0].drop()
    lost_at = cluster.events.now

    reconnect_periodically(cluster, client, connection_seconds, 15)

    assert client.end.reason == "no_replacement" and client.ended_at > lost_at + 10


def test_stream_whose_only_worker_withholds_its_tokens_is_interrupted():
    cluster, client = start_stream()
    cluster.workers[0].behavior = [WithholdTokens(0)]

    reconnect_periodically(cluster, client, 7, 60)

    assert client.end.reason == "no_replacement"
