"""A restart of all routers."""

from tests.simulation.test_router_loss_scenarios import assert_progress, start_stream


def test_worker_is_not_moved_while_the_new_leader_replays():
    cluster, client, routers = start_stream(3)
    for router in routers:
        router.kill()
    for router in routers:
        router.start()
    replica_sets = [process.core.journal._replica_set for process in cluster.network.processes.values()]
    for replica_set in replica_sets:
        replica_set.can_apply = lambda replica: False
    cluster.advance_time(2)
    dial_counts = [len(worker.dial_times) for worker in cluster.workers]
    cluster.advance_time(4)
    assert [len(worker.dial_times) for worker in cluster.workers] == dial_counts

    for replica_set in replica_sets:
        del replica_set.can_apply
    assert_progress(cluster, client)
