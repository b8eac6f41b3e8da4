"""Open bugs in which two members and the ledger are up, and a segment still waits. See journal/bugs."""

import pytest

from tests.known_issues.setup_checks import check_setup
from tests.support.simulation.arbitration_scenarios import ArbitrationCluster, seal_and_stop_all_members
from tests.support.simulation.router_scenarios import start_stream, stop_concurrently


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="arbiters-2: a lone boot uses up its admission")
def test_arbiters_2_sealed_segment_continues_after_a_restart_of_its_only_running_member():
    with check_setup():
        cluster = seal_and_stop_all_members()
        a, b, *_ = cluster.nodes
        a.start()
        cluster.advance_time(4)
        a.journal.resign()
        a.restart()
        b.start()

    assert cluster.has_leader(a, b)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="arbiters-3: each boot asks the ledger once")
def test_arbiters_3_running_members_learn_of_a_seal():
    with check_setup():
        cluster = ArbitrationCluster(3)
        a, b, c, *_ = cluster.nodes
        b.journal.resign()
        cluster.advance_time(0.3)
        cluster.isolate(a)
        b.restart()
        cluster.advance_time(3)
        cluster.run_until(
            lambda: a.journal.arbitration.seal_generations() and cluster.get_replica(a).has_left_generation()
        )
        cluster.advance_time(0.1)
        assert cluster.get_recorded_generation() == 1
        a.crash()
        cluster.advance_time(10)

    assert cluster.has_leader(b, c)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="arbiters-4: two voters are not sealed")
def test_arbiters_4_stream_continues_with_the_third_router_after_concurrent_exits_of_two():
    with check_setup():
        cluster, client, (first, second, third) = start_stream(3)
        client.disconnect()
        third.kill()
        cluster.advance_time(3)
        stop_concurrently(cluster, [first, second])
        first.start()
        third.start()
        cluster.advance_time(20)
        token_count = len(client.token_ids)
        client.connect(first)
        cluster.advance_time(10)

    assert len(client.token_ids) > token_count + 10


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="arbiters-5: a recovered boot ignores the ledger")
def test_arbiters_5_member_is_confirmed_after_its_isolated_boots():
    with check_setup():
        cluster = ArbitrationCluster(3)
        a, b, c, *_ = cluster.nodes
        backup = c.disk.copy()
        cluster.isolate(c)
        for _ in range(3):
            c.restart()
            cluster.advance_time(1)
        cluster.hold_ledger_calls(lambda operation: True)
        cluster.partition([a, b, c])
        c.restart(backup)
        cluster.run_until(lambda: not cluster.get_replica(c).is_recovering())
        cluster.release_ledger_calls()
        cluster.advance_time(10)

    assert cluster.get_replica(c).confirmation.is_confirmed
