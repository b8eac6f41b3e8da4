"""Open bugs of slow, isolated or saturated routers. Each test asserts the promised behavior. See journal/bugs."""

import pytest

from nobleflow.client.failover import DEFAULT_HEDGE_AFTER_SECONDS
from nobleflow.connections.causes import CpuUsageBySender
from nobleflow.connections.read_queue import ReadQueue
from tests.known_issues.setup_checks import check_setup
from tests.simulation.cluster.client_sockets import ClientTransport
from tests.simulation.cluster.cluster import SimulatedCluster
from tests.simulation.cluster.slow_routers import delay_writes
from tests.support.simulation.router_scenarios import start_stream


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="saturation-3: the oldest is first until one has expired")
def test_saturation_3_backlog_serves_a_connection_before_its_client_hedges():
    """100 connections arrive in each second, and 50 are served."""
    queue, cause = ReadQueue(serves_newest_first=False), CpuUsageBySender().acquire_cause("source")
    wait_seconds = []
    for step_index in range(350):
        now = step_index / 50
        queue.take_expired_items(now)
        for connection_index in range(2):
            queue.add_item((now, connection_index), cause, 0, now)
        wait_seconds.append(now - next(queue.take_items())[0])

    assert min(wait_seconds[-50:]) < DEFAULT_HEDGE_AFTER_SECONDS


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="saturation-6: a late pass checks each reader's socket")
def test_saturation_6_late_pass_takes_no_system_call_for_each_reader(monkeypatch):
    cluster = SimulatedCluster().start()
    router = cluster.routers[0]
    cluster.add_worker(router=router, slot_count=25)
    cluster.advance_time(1.5)
    clients = [cluster.open_stream(router=router, answer_length=200) for _ in range(24)]
    cluster.run_until(lambda: all(client.token_ids for client in clients))
    checked_transports = set()
    monkeypatch.setattr(ClientTransport, "is_established", lambda transport: checked_transports.add(transport) or True)

    router.pause()
    cluster.advance_time(0.15)
    router.processes[0].machine.cpu_seconds += 0.15
    router.resume()
    cluster.advance_time(0.02)
    with check_setup():
        assert not any(client.is_finished for client in clients)

    assert len(checked_transports) < len(clients)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="slowness-2: a slow disk first looks like a hung one")
def test_slowness_2_leader_keeps_its_streams_when_slow_disks_begin_with_a_long_batch(monkeypatch, caplog):
    caplog.set_level("INFO")
    cluster, client, _ = start_stream(3)
    token_count = len(client.token_ids)
    for process in cluster.list_processes():
        delay_writes(monkeypatch, process, [5.1] + [1.7] * 30)
    cluster.advance_time(10)
    with check_setup():
        assert token_count > 0

    assert "segment cannot commit" not in caplog.text
