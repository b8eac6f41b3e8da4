"""After a router's crash, a process whose read queue is behind refuses new streams in favor of resumes."""

import pytest

from nobleflow.router.core.router_core import FAILOVER_SECONDS, RECOVERY_SECONDS
from tests.simulation.cluster.cluster import SimulatedCluster


def start_cluster():
    cluster = SimulatedCluster(router_count=4).start()
    cluster.add_worker(router=cluster.routers[1], slot_count=4)
    cluster.advance_time(1.5)
    return cluster, cluster.routers[1]


def get_outcome(cluster, router):
    client = cluster.open_stream(router=router, answer_length=1)
    cluster.run_until(lambda: client.is_finished)
    return client.error.code if client.error else "served"


@pytest.mark.parametrize(
    ("seconds_since_crash", "wait_seconds", "expected_outcome"),
    [(2, 0.5, "overloaded"), (2, 0.3, "served"), (FAILOVER_SECONDS + RECOVERY_SECONDS + 2, 3.0, "served")],
)
def test_new_stream_is_refused_only_during_a_backlog_after_a_crash(seconds_since_crash, wait_seconds, expected_outcome):
    cluster, router = start_cluster()
    cluster.routers[0].kill()
    cluster.advance_time(seconds_since_crash)

    router.processes[0].core.report_connection_wait(wait_seconds)
    assert get_outcome(cluster, router) == expected_outcome
    router.processes[0].core.report_connection_wait(0.0)
    assert get_outcome(cluster, router) == "served"


def test_backlog_after_a_crash_refuses_neither_a_resume_nor_a_repeat():
    cluster, router = start_cluster()
    fields = {"answer_length": 200, "max_tokens": 200}
    resuming_client = cluster.open_stream(router=cluster.routers[0], **fields)
    first_client = cluster.open_stream(router=cluster.routers[0], idempotency_key="key", **fields)
    cluster.run_until(lambda: resuming_client.token_ids and first_client.token_ids)
    resuming_client.disconnect()
    first_client.disconnect()
    cluster.routers[0].kill()
    cluster.advance_time(1)
    router.processes[0].core.report_connection_wait(0.5)
    assert get_outcome(cluster, router) == "overloaded"

    resuming_client.connect(router)
    repeating_client = cluster.open_stream(router=router, idempotency_key="key", **fields)
    cluster.run_until(lambda: resuming_client.is_finished and repeating_client.is_finished, 30)

    assert repeating_client.receipt == first_client.receipt
    assert len(resuming_client.token_ids) == len(repeating_client.token_ids) == 200
