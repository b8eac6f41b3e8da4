"""New streams avoid a slow disk while the others suffice, and otherwise only start later."""

import pytest

from tests.support.simulation.billing_scenarios import count_outcomes, create_cluster


def delay_writes(router, seconds):
    for process in router.processes:
        process._storage._on_submit = lambda queue, process=process: process.machine.call_later(
            seconds, process._complete_storage, queue
        )


def start_cluster(router_count, slow_count):
    cluster = create_cluster(router_count=router_count)
    for router in cluster.routers[:slow_count]:
        delay_writes(router, 0.6)
    for router in cluster.routers:
        cluster.open_stream(router=router, answer_length=2000, max_tokens=2000)
    cluster.advance_time(6)
    return cluster


@pytest.mark.parametrize(("router_count", "slow_count"), [(3, 2), (3, 3), (5, 4)])
def test_streams_start_on_every_router_while_most_disks_are_slow(router_count, slow_count):
    cluster = start_cluster(router_count, slow_count)

    clients = []
    for index in range(15):
        clients.append(cluster.open_stream(router=cluster.routers[index % router_count], answer_length=5))
        cluster.advance_time(0.7)
        assert not any(process.core.list_failed_checks() for process in cluster.list_processes())
    cluster.run_until(lambda: all(client.is_finished for client in clients))

    assert count_outcomes(clients) == {"stop": 15}
    assert [len(client.responses) for client in clients] == [1] * 15


@pytest.mark.parametrize(("router_count", "slow_count"), [(3, 1), (5, 2)])
def test_slow_minority_takes_no_streams(router_count, slow_count):
    cluster = start_cluster(router_count, slow_count)

    failed_checks = [process.core.list_failed_checks() for process in cluster.list_processes()]

    assert failed_checks == [["disk"]] * slow_count + [[]] * (router_count - slow_count)


def test_hung_disks_are_never_used():
    cluster = start_cluster(3, 2)
    for router in cluster.routers[:2]:
        delay_writes(router, 20)

    cluster.advance_time(5)

    assert all("disk" in router.processes[0].core.list_failed_checks() for router in cluster.routers[:2])
