"""Open bugs of routers that cannot reach others. Each test asserts the promised behavior. See journal/bugs."""

import pytest

from tests.known_issues.setup_checks import check_setup
from tests.simulation.cluster.cluster import SimulatedCluster
from tests.support.simulation.router_scenarios import assert_resumption


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal-2: a restart of both routers resets the 30 s")
def test_journal_2_crash_is_safe_once_two_restarted_routers_repair_no_segment():
    with check_setup():
        cluster = SimulatedCluster().start()
        opener, follower, lost_router = cluster.routers
        cluster.lose_router(lost_router)
        cluster.advance_time(40)
        for router in cluster.routers:
            router.kill()
        for router in cluster.routers:
            router.start()
        cluster.add_worker(router=opener, decode_tokens_per_second=10)
        cluster.run_until(cluster.is_ready)
        cluster.advance_time(5)
        assert not any(process.core.journal.is_repairing() for process in cluster.list_processes())
        client = cluster.open_stream(router=opener, answer_length=900, max_tokens=900)
        cluster.run_until(lambda: client.receipt, step_seconds=0.001)
        client.disconnect()
        follower.kill()
        follower.start()
        cluster.advance_time(40)

    assert_resumption(cluster, client, opener)
