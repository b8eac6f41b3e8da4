"""Open bugs of slow, isolated or saturated routers. Each test asserts the promised behavior. See journal/bugs."""

import pytest

from nobleflow.client.failover import DEFAULT_HEDGE_AFTER_SECONDS
from nobleflow.connections.causes import CpuUsageBySender
from nobleflow.connections.read_queue import ReadQueue
from tests.known_issues.setup_checks import check_setup
from tests.support.simulation.router_scenarios import start_stream
from tests.support.unit.routers import PEER_IDS, Receiver


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="routing-3: ordinary arrivals count as a shared outage")
def test_routing_3_isolated_router_keeps_its_timeouts_while_readers_arrive_at_their_usual_rate():
    receiver = Receiver()
    for _ in range(300):
        receiver.receive_frames(0.05)
        receiver.monitor.record_arrival(PEER_IDS[0], receiver.now)
    with check_setup():
        assert receiver.monitor.timeout_factor == 1

    for step_index in range(1, 21):
        now = receiver.now + 0.05 * step_index
        receiver.monitor.record_arrival(PEER_IDS[0], now)
        receiver.monitor.check_timeouts(now)

    assert receiver.monitor.timeout_factor == 1


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="routing-6: a resume needs a commit within 1.3 s")
def test_routing_6_stream_resumes_while_every_write_takes_1_5_seconds(monkeypatch):
    def delay_writes(process):
        call_later = process.machine.call_later

        def schedule_call(seconds, callback, *arguments):
            return call_later(1.5 if callback == process._complete_storage else seconds, callback, *arguments)

        monkeypatch.setattr(process.machine, "call_later", schedule_call)

    with check_setup():
        cluster, client, (leader, _, _) = start_stream(3)
        for process in cluster.list_processes():
            delay_writes(process)
        cluster.advance_time(2)
        client.disconnect()
        cluster.advance_time(2)
        token_count = len(client.token_ids)
        client.connect(leader)
        cluster.advance_time(30)

    assert len(client.token_ids) > token_count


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
