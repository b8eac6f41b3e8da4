"""The journal's account of a stream's longest stall agrees with what the client saw, whatever the cause."""

import pytest

from nobleflow.protocol.diagnosis import decode_diagnosis
from tests.simulation.cluster.cluster import SimulatedCluster
from tests.support.simulation.worker_scenarios import pause_routers


def start_stream():
    """Return the cluster and a client of the first router, which leads the stream."""
    cluster = SimulatedCluster().start()
    cluster.add_worker(router=cluster.routers[0])
    cluster.advance_time(1.5)
    client = cluster.open_stream(router=cluster.routers[0], answer_length=300)
    cluster.advance_time(1)
    return cluster, client


def pause_reader(cluster, client):
    client.disconnect()
    client.connect(cluster.routers[1])
    cluster.advance_time(1)
    pause_routers(cluster, cluster.routers[1:2], 2.5)


def lose_worker(cluster, client):
    cluster.workers[0].drop()
    cluster.advance_time(2)
    cluster.add_worker(router=cluster.routers[1])


FAULTS = {
    "leader is killed": (lambda cluster, _: cluster.routers[0].kill(is_power_loss=True), "leader_change"),
    "leader is paused": (lambda cluster, _: pause_routers(cluster, cluster.routers[:1], 6), "leader_change"),
    "all are paused": (lambda cluster, _: pause_routers(cluster, cluster.routers, 2.5), "leader_stall"),
    "followers are paused": (lambda cluster, _: pause_routers(cluster, cluster.routers[1:], 0.45), "slow_commit"),
    "reader is paused": (pause_reader, "reader_router_fault"),
    "worker is lost": (lose_worker, "handoff_lost"),
}


@pytest.mark.parametrize("name", FAULTS)
def test_longest_stall_is_the_clients_and_survives_a_restart_of_all_routers(name):
    cluster, client = start_stream()
    inject_fault, expected_cause = FAULTS[name]

    inject_fault(cluster, client)
    cluster.run_until(lambda: client.is_finished)

    summary = cluster.query_stream(client.receipt)
    assert summary.longest_stall.seconds == pytest.approx(client.get_longest_stall(), abs=0.25)
    assert summary.longest_stall.cause == expected_cause
    assert 0 < summary.first_token_seconds < 1
    cluster.run_until(lambda: not cluster.ledger.count_open_reservations())
    stall = decode_diagnosis(cluster.ledger.get_record(client.receipt).diagnosis).longest_stall
    assert (stall.seconds, stall.cause) == (pytest.approx(summary.longest_stall.seconds, abs=0.001), expected_cause)
    histograms = [process.core.metrics.stall for process in cluster.list_processes()]
    assert sum(histogram.sum_seconds for histogram in histograms) == summary.longest_stall.seconds
    for router in cluster.routers:
        router.kill()
        router.start()
    cluster.run_until(cluster.is_ready)
    assert cluster.query_stream(client.receipt).longest_stall == summary.longest_stall


def test_absence_of_the_client_is_no_stall_even_if_the_leader_changes():
    cluster, client = start_stream()
    client.disconnect()
    cluster.advance_time(1)
    cluster.routers[0].kill()
    cluster.advance_time(5)

    client.connect(cluster.routers[1])
    cluster.run_until(lambda: client.is_finished)

    assert cluster.query_stream(client.receipt).longest_stall.seconds < 0.2


def test_interruption_is_an_infinite_stall():
    cluster, client = start_stream()

    cluster.workers[0].drop()
    cluster.run_until(lambda: client.is_finished)

    assert sum(process.core.metrics.handoff_stall.bucket_counts[-1] for process in cluster.list_processes()) == 1
