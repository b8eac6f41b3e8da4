"""A client that leaves while its leader is paused does not pay for the pause, and one that stays is not delayed."""

import pytest

from nobleflow.protocol.timeouts import MAX_BILLED_PAUSE_SECONDS, MAX_TICK_SECONDS
from nobleflow.router.core.config import CoreConfig
from nobleflow.streams.leader.stream_leader import StreamLeader
from tests.simulation.cluster.cluster import SimulatedCluster

TOKENS_PER_SECOND = 20
ANSWER_LENGTH = 600
LOCAL, REMOTE = 0, 1
"""The index of the reader's router. The first one leads the stream."""


def start_stream(router_index, config=None):
    cluster = SimulatedCluster(config=config).start()
    cluster.add_worker(router=cluster.routers[0], decode_tokens_per_second=TOKENS_PER_SECOND)
    cluster.advance_time(1.5)
    client = cluster.open_stream(router=cluster.routers[0], answer_length=ANSWER_LENGTH, max_tokens=1000)
    cluster.run_until(lambda: client.token_ids)
    client.disconnect()
    client.connect(cluster.routers[router_index])
    cluster.advance_time(1)
    return cluster, client


def pause_routers(cluster, routers, seconds, *, is_busy=False, leaving_client=None):
    for router in routers:
        router.pause()
    if leaving_client:
        leaving_client.disconnect()
    cluster.advance_time(seconds)
    for router in routers:
        router.processes[0].machine.cpu_seconds += seconds * is_busy
        router.resume()
        cluster.checker.resumed_at[router.router_id] = cluster.events.now


@pytest.fixture
def verification_times(monkeypatch):
    times, verify_readers = [], StreamLeader.verify_readers
    monkeypatch.setattr(
        StreamLeader, "verify_readers", lambda leader, now: times.append(now) or verify_readers(leader, now)
    )
    return times


@pytest.mark.parametrize("seconds", [0.15, 0.3, 0.6, 0.95])
@pytest.mark.parametrize("paused_count", [1, 3])
@pytest.mark.parametrize(("router_index", "is_busy"), [(LOCAL, False), (LOCAL, True), (REMOTE, False)])
def test_leader_does_not_bill_its_short_pause_to_a_reader_that_left(router_index, is_busy, paused_count, seconds):
    cluster, client = start_stream(router_index)

    pause_routers(cluster, cluster.routers[:paused_count], seconds, is_busy=is_busy, leaving_client=client)
    cluster.advance_time(5)

    max_token_count = len(client.token_ids) + MAX_BILLED_PAUSE_SECONDS * TOKENS_PER_SECOND
    assert cluster.query_stream(client.receipt).token_count <= max_token_count


@pytest.mark.parametrize("router_index", [LOCAL, REMOTE])
def test_reader_that_leaves_during_a_later_pause_is_not_billed_for_it(router_index):
    cluster, client = start_stream(router_index)
    pause_routers(cluster, cluster.routers, 0.4)
    cluster.advance_time(0.3)

    pause_routers(cluster, cluster.routers, 0.4, leaving_client=client)
    cluster.advance_time(5)

    max_token_count = len(client.token_ids) + MAX_BILLED_PAUSE_SECONDS * TOKENS_PER_SECOND
    assert cluster.query_stream(client.receipt).token_count <= max_token_count


@pytest.mark.parametrize(("router_index", "is_busy"), [(LOCAL, False), (LOCAL, True), (REMOTE, True)])
def test_late_ticks_do_not_interrupt_a_connected_reader(verification_times, router_index, is_busy):
    cluster, client = start_stream(router_index)

    for _ in range(20):
        pause_routers(cluster, cluster.routers[:1], 0.15, is_busy=is_busy)
        cluster.advance_time(0.02)

    assert verification_times == []
    assert client.get_longest_stall() < 0.25


def test_longest_tick_is_no_pause(monkeypatch, verification_times):
    monkeypatch.setattr("nobleflow.router.core.load._IDLE_STREAM_COUNT", -1)
    monkeypatch.setattr("nobleflow.router.core.load._BUSY_STREAM_COUNT", 0)
    cluster, _ = start_stream(REMOTE, CoreConfig(max_flush_interval_seconds=MAX_TICK_SECONDS))

    cluster.advance_time(10)

    assert verification_times == []


def test_remote_reader_advances_although_pauses_follow_faster_than_its_verification():
    cluster, client = start_stream(REMOTE)

    while not client.is_finished and cluster.events.now < 60:
        pause_routers(cluster, cluster.routers[:1], 0.15)
        cluster.advance_time(0.002)

    assert client.end == ("stop", ANSWER_LENGTH)
    assert client.get_longest_stall() < 1.5
    assert len(cluster.query_stream(client.receipt).assignments) == 1
