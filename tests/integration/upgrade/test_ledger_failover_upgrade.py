"""Ledger nodes of this release at cluster version 1, where Patroni runs, and their change to elections at version 2."""

import asyncio
import ssl

import psutil
import pytest

from benchmarks.ledger_load import TIMEOUT_SECONDS, LedgerLoad, fetch_node_statuses, wait_until_fully_replicated
from nobleflow.ledger.node.certificates import write_certificates
from nobleflow.ledger.node.config import Member
from nobleflow.network.version_file import load_cluster_version
from nobleflow.protocol.credentials import generate_secret
from tests.support.integration.ledger_scenarios import (
    assert_balance,
    deposit_credits,
    list_accepting_servers,
    start_ledger,
    wait_for_status,
)
from tests.support.waiting import wait_until


@pytest.fixture
async def version_1_ledger(start_cluster):
    return await start_ledger(start_cluster, cluster_version=1)


def find_patroni_subreaper(node):
    children = psutil.Process(node.pid).children()
    return next((item for item in children if "nobleflow.ledger.node.version1.patroni_main" in item.cmdline()), None)


async def wait_until_upgraded(cluster):
    async def have_all_left_patroni():
        statuses = (await fetch_node_statuses(cluster)).values()
        return [status.has_left_patroni and not status.is_patroni_running for status in statuses] == [True] * 3

    await wait_until(have_all_left_patroni, TIMEOUT_SECONDS, 0.2)
    await wait_until_fully_replicated(cluster)
    assert not any(map(find_patroni_subreaper, cluster.ledger_nodes))
    assert [load_cluster_version(node.data_directory).value for node in cluster.ledger_nodes] == [2] * 3


async def test_nodes_leave_patroni_under_load_without_a_clone(version_1_ledger, tmp_path):
    cluster, nodes = version_1_ledger
    member = Member(nodes[0].host, nodes[0].port)
    tls = write_certificates(tmp_path / "tls", cluster.read_ledger_secrets(), "operator.invalid")
    assert len(await list_accepting_servers(member, tls.create_context(ssl.Purpose.SERVER_AUTH))) == 6
    assert await list_accepting_servers(member, ssl.create_default_context(cafile=tls.authorities)) == []
    for index, secret in enumerate([generate_secret(), *cluster.secrets.cluster_secrets]):
        # The context trusts the server, so that only the server can refuse the connection.
        other_tls = write_certificates(tmp_path / f"tls-{index}", [secret, *cluster.read_ledger_secrets()], "a.invalid")
        assert await list_accepting_servers(member, other_tls.create_context(ssl.Purpose.SERVER_AUTH)) == []
    load = LedgerLoad(cluster, operations_per_second=500)
    async with load.run():
        await load.wait_for_progress()
        log_sizes = [len(node.read_log()) for node in nodes]

        load_cluster_version(nodes[2].data_directory).raise_to(2)

        await wait_until_upgraded(cluster)
        await load.wait_for_progress()
    assert await load.find_violations() == []
    assert not any("cloning it again" in node.read_log()[size:] for node, size in zip(nodes, log_sizes, strict=True))
    print(f"longest_gap_seconds={load.get_longest_outage(load.reservation_times[1], load.reservation_times[-1]):.2f}")


async def test_other_two_nodes_continue_if_the_primary_crashes_while_it_leaves_patroni(version_1_ledger):
    cluster, (_, snapshot_node, _) = version_1_ledger
    load = LedgerLoad(cluster, operations_per_second=500)
    async with load.run():
        await cluster.save_snapshot(snapshot_node)
        primary, *standbys = await wait_until_fully_replicated(cluster)
        await load.wait_for_progress()
        for node in (*standbys, primary):
            load_cluster_version(node.data_directory).raise_to(2)
        await wait_until(lambda: "leaving Patroni" in primary.read_log(), TIMEOUT_SECONDS, 0.005)

        await cluster.kill([primary])

        await wait_until(lambda: any("server promoted" in node.read_log() for node in standbys), TIMEOUT_SECONDS)
        await load.wait_for_progress()
        await cluster.restart(primary)
        await wait_until_upgraded(cluster)
        # That disk is still at version 1, and lacks commits.
        await cluster.kill(cluster.ledger_nodes)
        for node in cluster.ledger_nodes:
            await cluster.restart(node, disk="snapshot" if node is snapshot_node else "intact")
        await wait_until_upgraded(cluster)
        await load.wait_for_progress()
    assert await load.find_violations() == []


async def test_primary_that_resumes_after_its_lease_cannot_take_a_free_lock(version_1_ledger):
    cluster, (old_primary, *others) = version_1_ledger
    old_primary.pause()
    lease_expiry = asyncio.create_task(asyncio.sleep(25))
    new_primary = await wait_for_status(cluster, others, "primary")
    others.remove(new_primary)
    await deposit_credits(cluster, 777)
    await lease_expiry
    standby = await wait_for_status(cluster, others, "synchronous_standby")

    [patroni] = [process for process in find_patroni_subreaper(standby).children() if process.name() != "postgres"]
    await cluster.kill([new_primary])
    await asyncio.sleep(2)
    # The standby revokes the lock, but only the old primary's Patroni competes for it.
    patroni.suspend()
    old_primary.resume()
    await asyncio.sleep(3)
    patroni.resume()
    await asyncio.sleep(5)
    await cluster.restart(new_primary)
    await assert_balance(cluster, 877)
