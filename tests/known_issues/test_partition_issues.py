"""Open bugs of routers that cannot reach others. Each test asserts the promised behavior. See journal/bugs."""

import asyncio

import pytest
from msgspec.structs import replace

from nobleflow.protocol.generation import SIMULATED_MODEL
from nobleflow.protocol.timeouts import START_TIMEOUT_SECONDS
from nobleflow.scheduling.workers import unserved_models as guests
from tests.integration.conftest import start_probe  # noqa: F401
from tests.known_issues.setup_checks import check_setup
from tests.simulation.cluster.attrition import drain_router
from tests.simulation.cluster.cluster import SimulatedCluster
from tests.support.integration.billing_scenarios import fetch_failed_checks
from tests.support.simulation.router_scenarios import assert_resumption, partition_between_streams
from tests.support.simulation.worker_scenarios import create_cluster_with_one_old_router, start_stream
from tests.support.waiting import wait_until


def list_member_routers(cluster, client):
    member_ids = cluster.routers[0].processes[0].core.stream_service.find_members(client.receipt)
    return [cluster.network.processes[member_id].router for member_id in member_ids]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="minority-1: the minority keeps its idle worker")
def test_minority_1_stream_of_the_majority_gets_an_idle_worker_of_the_minority():
    with check_setup():
        cluster = SimulatedCluster(router_count=5).start()
        cluster.add_worker(router=cluster.routers[0], decode_tokens_per_second=10)
        minority_client = start_stream(cluster, 900)
        minority = list_member_routers(cluster, minority_client)[:2]
        majority = [router for router in cluster.routers if router not in minority]
        idle_worker = cluster.add_worker(router=minority[0])
        cluster.advance_time(2)
        for router in minority:
            cluster.isolate_router(router, majority)
            router.processes[0].core._ledger.get_outage_seconds = lambda: 60
        lost_worker = cluster.add_worker(router=majority[0])
        cluster.advance_time(10)
        client = cluster.open_stream(router=majority[0], answer_length=800, max_tokens=800)
        cluster.advance_time(10)
        assert client.token_ids and lost_worker.agent.jobs
        lost_worker.drop()
        cluster.run_until(lambda: client.end, timeout_seconds=60)
        assert idle_worker.agent.is_connected and not minority_client.is_finished

    assert client.end == ("length", 800)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="minority-1: no reachable peer reports the ledger")
async def test_minority_1_minority_without_the_ledger_is_not_ready(start_probe):  # noqa: F811
    async def is_ledger_unavailable():
        headers = {"Authorization": f"Bearer {probe.wallet.api_key}"}
        async with probe.session.get(f"{minority[0].url}/v1/service", headers=headers) as response:
            return (await response.json()).get("is_ledger_available") is False

    with check_setup():
        probe = await start_probe(router_count=5, worker_count=0, network_faults=True)
        minority = probe.cluster.routers[:2]
        await probe.cluster.partition(minority, "peers")
        await wait_until(is_ledger_unavailable)
        await asyncio.sleep(START_TIMEOUT_SECONDS + 1)
        failed_checks = await fetch_failed_checks(probe, minority[0])

    assert "ledger" in failed_checks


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


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="regressions-2: the delay of a failed move applies")
def test_regressions_2_guest_offers_its_slots_although_the_announcement_of_its_last_move_was_lost():
    def drop_arrivals(membership):
        announce_to_peers = membership.announce_to_peers
        membership.announce_to_peers = lambda topic, payload: (
            None if topic == guests._ARRIVAL_TOPIC else announce_to_peers(topic, payload)
        )

    with check_setup():
        cluster = create_cluster_with_one_old_router()
        old_router, new_router, _ = cluster.routers
        cluster.add_worker(router=old_router)
        client = start_stream(cluster, 1500)
        cluster.config = replace(cluster.config, models=(SIMULATED_MODEL,))
        ends = []
        for _ in range(2):
            drain_router(cluster, old_router)
            old_router.kill()
            client.disconnect()
            client.connect(new_router)
            old_router.start()
            drop_arrivals(old_router.processes[0]._membership)
            cluster.run_until(cluster.is_ready)
            cluster.advance_time(6)
            new_client = cluster.open_stream(router=old_router, answer_length=5)
            cluster.advance_time(2)
            ends.append(new_client.end)
        assert ends[0] == ("stop", 5) and not client.is_finished

    assert ends[1] == ("stop", 5)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="partitions-2: half of the routers are no minority")
def test_partitions_2_idle_worker_leaves_half_of_the_routers_without_the_ledger():
    with check_setup():
        cluster = SimulatedCluster(router_count=4).start()
        isolated_routers, connected_routers = cluster.routers[:2], cluster.routers[2:]
        worker = cluster.add_worker(router=isolated_routers[0])
        cluster.advance_time(2)
        assert worker.link.process.router in isolated_routers
        for router in isolated_routers:
            cluster.isolate_router(router, connected_routers)
            router.processes[0].core._ledger.get_outage_seconds = lambda: 60
        cluster.advance_time(25)

    assert worker.link.process.router in connected_routers


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="interruptions-1: a request for a slot is not forwarded")
def test_interruptions_1_handoff_reaches_an_idle_worker_behind_a_cut_link():
    with check_setup():
        cluster = SimulatedCluster(router_count=4).start()
        leader = cluster.routers[0]
        lost_worker = cluster.add_worker(router=leader, decode_tokens_per_second=10)
        client = start_stream(cluster, 400)
        [non_member] = set(cluster.routers).difference(list_member_routers(cluster, client))
        idle_worker = cluster.add_worker(router=non_member)
        cluster.advance_time(2)
        cluster.isolate_router(non_member, [leader])
        cluster.advance_time(15)
        lost_worker.drop()
        cluster.run_until(lambda: client.end, timeout_seconds=60)
        assert idle_worker.agent.is_connected

    assert client.end == ("length", 400)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="split-1: the leader waits for a worker that stays away")
def test_split_1_stream_whose_worker_stays_beyond_a_partition_resumes_before_the_reattachment_timeout():
    with check_setup():
        cluster, worker, clients = partition_between_streams(0, ())
        cluster.advance_time(10)
        assert all(client.token_times[-1] > cluster.events.now - 1 for client in clients)
        cluster.network.blocked_links.clear()
        cluster.advance_time(3)
        handed_off_clients = [client for client in clients if cluster.get_assigned_worker(client) is not worker]
        assert 0 < len(handed_off_clients) < len(clients)

    assert max(client.get_longest_stall() for client in handed_off_clients) < 2.5
