"""Open bugs of slow, isolated or saturated routers. Each test asserts the promised behavior. See journal/bugs."""

from collections import Counter

import pytest

from nobleflow.client.failover import DEFAULT_HEDGE_AFTER_SECONDS
from nobleflow.connections.causes import CpuUsageBySender
from nobleflow.connections.read_queue import ReadQueue
from nobleflow.router.core.pass_budget import PASS_BUDGET_SECONDS
from nobleflow.streams.leader.stream_leader import StreamLeader
from tests.known_issues.setup_checks import check_setup
from tests.simulation.cluster.cluster import SimulatedCluster
from tests.simulation.cluster.events import Machine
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


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="saturation-6: one pass starts all leaders")
def test_saturation_6_takeover_is_spread_over_several_passes(monkeypatch):
    cluster = SimulatedCluster().start()
    for _ in range(4):
        cluster.add_worker(slot_count=8)
    cluster.advance_time(1.5)
    clients = [cluster.open_stream(router=cluster.routers[0], answer_length=200) for _ in range(24)]
    cluster.run_until(lambda: all(client.token_ids for client in clients))
    counts, resume_stream, monotonic = Counter(), StreamLeader.resume_stream, Machine.monotonic

    def count_and_resume(leader, now):
        counts[cluster.events.now] += 1
        resume_stream(leader, now)

    monkeypatch.setattr(StreamLeader, "resume_stream", count_and_resume)
    monkeypatch.setattr(Machine, "monotonic", lambda machine: monotonic(machine) + counts.total() * 0.002)
    cluster.routers[0].kill()
    cluster.advance_time(3)
    with check_setup():
        assert counts.total() >= len(clients)

    assert max(counts.values()) <= PASS_BUDGET_SECONDS / 0.002 + 1
