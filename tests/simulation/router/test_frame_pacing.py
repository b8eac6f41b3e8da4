"""A leader whose readers are all over the cluster, as they are after a router's failure."""

from math import inf

from nobleflow.protocol.timeouts import RENEWAL_INTERVAL_SECONDS
from nobleflow.router.core import pacing as core_pacing
from nobleflow.router.core import router_core as core
from nobleflow.router.core.config import CoreConfig
from nobleflow.streams.messages import DelayEcho, LiveTokens, RenewReaderGroup, Subscribe
from tests.simulation.cluster.cluster import SimulatedCluster


def read_from_other_routers(monkeypatch, reader_count):
    """Return the counts of frames in one second, and the longest wait of a reader in it."""
    monkeypatch.setattr(core, "compute_batching_share", lambda stream_count: 1.0)
    cluster = SimulatedCluster(
        router_count=1 + reader_count, config=CoreConfig(max_flush_interval_seconds=0.03)
    ).start()
    cluster.checker.disk_search_interval = 16
    leader, *others = cluster.routers
    for _ in range(reader_count):
        cluster.add_worker(router=leader, decode_tokens_per_second=60)
    monkeypatch.setattr(core, "rebalance_workers", lambda *arguments: None)
    cluster.advance_time(1.5)
    clients = [cluster.open_stream(router=leader, answer_length=200) for _ in others]
    cluster.run_until(lambda: all(client.token_times for client in clients))
    for client, router in zip(clients, others, strict=True):
        client.disconnect()
        client.connect(router)
    cluster.advance_time(1)
    cluster.network.frame_counts.clear()
    for client in clients:
        client.token_times.clear()
    cluster.advance_time(1)
    result = cluster.network.frame_counts.copy(), max(client.get_longest_stall() for client in clients)
    cluster.run_until(lambda: all(client.is_finished for client in clients))
    assert {len(client.token_ids) for client in clients} == {200}
    return result


def test_leader_with_60_remote_readers_sends_a_bounded_number_of_frames_and_keeps_their_leases(monkeypatch):
    frame_counts, longest_stall_seconds = read_from_other_routers(monkeypatch, 60)

    assert frame_counts[LiveTokens] < 500
    assert frame_counts[Subscribe] == 0
    assert frame_counts[RenewReaderGroup] + frame_counts[DelayEcho] <= 60 / RENEWAL_INTERVAL_SECONDS
    assert longest_stall_seconds < 0.25


def test_few_remote_readers_do_not_wait(monkeypatch):
    _, longest_stall_seconds = read_from_other_routers(monkeypatch, 10)
    monkeypatch.setattr(core_pacing, "TOKEN_FRAMES_PER_SECOND", inf)

    assert longest_stall_seconds == read_from_other_routers(monkeypatch, 10)[1]
