"""Lost messages between routers cost a reader little time, and never overfill its buffer."""

import pytest

from tests.simulation.cluster.cluster import SimulatedCluster

STEP_SECONDS = 0.02


@pytest.mark.parametrize(("remote_part", "blocked_link"), [("worker", (1, 0)), ("reader", (0, 1))])
def test_gap_is_repaired_before_the_next_renewal_of_the_lease(remote_part, blocked_link):
    cluster = SimulatedCluster().start()
    router = cluster.routers[remote_part == "worker"]
    cluster.add_worker(router=router, decode_tokens_per_second=1 / STEP_SECONDS, round_trip_seconds=0.002)
    cluster.advance_time(1.5)
    client = cluster.open_stream(router=cluster.routers[0], answer_length=200)
    cluster.run_until(lambda: client.token_ids)
    if remote_part == "reader":
        client.disconnect()
        client.connect(cluster.routers[1])
    for _ in range(8):
        cluster.advance_time(0.35)
        cluster.network.blocked_links.append(tuple(f"router{index}" for index in blocked_link))
        cluster.advance_time(1.5 * STEP_SECONDS)
        cluster.network.blocked_links.clear()

    cluster.run_until(lambda: client.is_finished)

    assert len(client.token_ids) == 200 and client.get_longest_stall() < 6 * STEP_SECONDS


def test_reader_with_a_full_buffer_gets_no_tokens_although_its_source_has_not_heard_of_it():
    cluster = SimulatedCluster().start(3)
    client = cluster.open_stream(router=cluster.routers[0], answer_length=200)
    cluster.run_until(lambda: client.token_ids)
    client.disconnect()
    client.connect(cluster.routers[1])
    cluster.advance_time(0.5)
    cluster.network.blocked_links.append(("router1", "router0"))
    client.response.set_paused(True)
    token_count = len(client.token_ids)

    cluster.advance_time(0.3)

    assert len(client.token_ids) == token_count
