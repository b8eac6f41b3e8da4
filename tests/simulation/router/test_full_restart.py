"""A restart of all routers."""

import pytest

from nobleflow.streams.records import encode_records
from tests.simulation.cluster.cluster import SimulatedCluster
from tests.support.simulation.router_scenarios import assert_progress, restart_without_replay, start_stream


def test_worker_is_not_moved_while_the_new_leader_replays():
    cluster, client, _ = start_stream(3)
    with restart_without_replay(cluster):
        cluster.advance_time(2)
        dial_counts = [len(worker.dial_times) for worker in cluster.workers]
        cluster.advance_time(4)
        assert [len(worker.dial_times) for worker in cluster.workers] == dial_counts

    assert_progress(cluster, client)


@pytest.mark.parametrize("has_longest_logs", [False, True])
def test_openers_lead_their_segments_again(has_longest_logs):
    cluster = SimulatedCluster().start(6)
    clients = [cluster.open_stream(router=router, answer_length=199) for router in cluster.routers]
    cluster.run_until(lambda: all(client.token_ids for client in clients))
    for client in clients:
        client.disconnect()
    cluster.advance_time(5)
    if has_longest_logs:
        # The first router alone writes one more entry of every segment.
        _, *other_processes = cluster.list_processes()
        for process in other_processes:
            process.core.journal._write_ahead_log.start_write = lambda: None
        for process in cluster.list_processes():
            for segment in process.core._table.list_led_segments():
                process.core.journal.propose_entry(segment.segment_id, encode_records([]))
        cluster.advance_time(0.1)
    for router in cluster.routers:
        router.kill()
    for router in cluster.routers:
        router.start()

    cluster.advance_time(3)

    assert sum(process.core.metrics.takeover_count for process in cluster.list_processes()) == 3
    assert [list(process.core._streams) for process in cluster.list_processes()] == [[c.receipt] for c in clients]
