"""Several candidates that are all ready cost a stream one epoch, and only one worker its pay."""

import pytest

from tests.simulation.cluster.cluster import SimulatedCluster
from tests.support.simulation.worker_scenarios import ATTRACTIVE_PROFILE, fail_jobs


@pytest.mark.parametrize("seed", range(3))
def test_candidate_that_waited_for_its_epoch_is_not_replaced_as_late(seed):
    cluster = SimulatedCluster(seed=seed).start()
    leader, worker_router, other_router = cluster.routers
    first_worker = cluster.add_worker(router=worker_router)
    cluster.advance_time(1)
    client = cluster.open_stream(router=leader, answer_length=199)
    cluster.run_until(lambda: client.token_ids)
    for _ in range(2):
        fail_jobs(cluster.add_worker(router=leader, **ATTRACTIVE_PROFILE))
    for router in (leader, other_router) * 2:
        cluster.add_worker(router=router, prefill_tokens_per_second=130, round_trip_seconds=0.01)
    cluster.advance_time(1)

    # The leader waits 3 s for a worker whose router failed, and prepares candidates in the second half of that time.
    worker_router.kill()
    first_worker.drop()
    cluster.run_until(lambda: client.is_finished)

    assert client.end == ("stop", 199)
    assert len(cluster.query_stream(client.receipt).assignments) == 2
