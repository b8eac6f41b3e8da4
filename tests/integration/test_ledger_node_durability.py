"""Overlapping faults of three real ledger nodes, in a forced order. No acknowledged commit may be lost."""

import socket

import psutil
import pytest

from benchmarks.ledger_load import TIMEOUT_SECONDS, wait_until_fully_replicated
from nobleflow.ledger.client import LedgerUnavailableError
from nobleflow.protocol.ledger import GetWallets
from tests.conftest import ClusterFactory
from tests.support.integration.ledger_scenarios import (
    assert_balance,
    deposit_credits,
    fetch_value,
    start_ledger,
    wait_for_status,
)
from tests.support.waiting import wait_until


async def test_primary_that_resumes_after_its_successor_has_failed_does_not_lose_its_commits(
    start_cluster: ClusterFactory,
) -> None:
    cluster, (old_primary, *others) = await start_ledger(start_cluster)
    old_primary.pause()
    new_primary = await wait_for_status(cluster, others, "primary")
    others.remove(new_primary)
    await deposit_credits(cluster, 777)
    standby = await wait_for_status(cluster, others, "synchronous_standby")

    # Only the standby's server runs, so the old primary does not learn that it was replaced.
    supervisor = psutil.Process(standby.pid)
    supervisor.suspend()
    await cluster.kill([new_primary])
    old_primary.resume()
    with pytest.raises(LedgerUnavailableError):
        await cluster.ledger_client.execute(GetWallets(["alice"]), timeout_seconds=3)
    supervisor.resume()
    assert await wait_for_status(cluster, [old_primary], "synchronous_standby")
    await cluster.restart(new_primary)
    await assert_balance(cluster, 877)


@pytest.mark.parametrize("cluster_version", [1, 2])
async def test_former_primary_with_an_old_disk_gets_the_commits_that_it_lacks(
    start_cluster: ClusterFactory, cluster_version: int
) -> None:
    """With archiving, a shutdown and a recovery in single-user mode write different WAL up to the same position."""
    cluster, (primary, *_) = await start_ledger(
        start_cluster, "archive_mode=always", "archive_command=true", cluster_version=cluster_version
    )
    await cluster.save_snapshot(primary)
    await deposit_credits(cluster, 777)
    psutil.Process(primary.pid).terminate()
    await primary.wait_for_exit()
    await cluster.restart(primary, disk="snapshot")
    await wait_until_fully_replicated(cluster)
    await wait_until(lambda: fetch_value(primary, "SELECT count(*) FROM transfers WHERE amount = 777", "nobleflow"))


async def test_nodes_wait_for_an_unreadable_copy_and_keep_unknown_files(start_cluster: ClusterFactory) -> None:
    cluster, (primary, rolled_back, stale) = await start_ledger(start_cluster)
    await cluster.save_snapshot(rolled_back)
    await cluster.kill([stale])
    await deposit_credits(cluster, 777)
    await cluster.kill([primary, rolled_back])

    directory = primary.data_directory / "servers/postgres"
    moved_directory = directory.rename(directory.with_name("moved"))
    directory.mkdir()
    nested_directory = moved_directory.rename(directory / "backup")
    await cluster.restart(rolled_back, disk="snapshot")
    for node in (primary, stale):
        await cluster.restart(node)
    await wait_for_status(cluster, [stale], "has no global/pg_control")

    await cluster.kill([primary])
    nested_directory.rename(moved_directory).replace(directory)
    (directory / "recovery.signal").touch()
    with socket.create_server((primary.host, primary.port + 1)):
        await cluster.restart(primary)
        await wait_for_status(cluster, [primary], "has recovery.signal")
        (directory / "recovery.signal").unlink()
        await wait_until(lambda: "could not bind" in primary.read_log(), TIMEOUT_SECONDS)
    await assert_balance(cluster, 877)


async def test_single_copy_starts_only_after_the_operator_accepts_it(start_cluster: ClusterFactory) -> None:
    cluster, (primary, _, survivor) = await start_ledger(start_cluster, "max_connections=120")
    assert await fetch_value(primary, "SHOW max_connections") == "120"
    await cluster.kill(cluster.ledger_nodes)
    for node in cluster.ledger_nodes:  # The WAL was written with a higher limit than the next start has.
        node.command = [argument.replace("max_connections=120", "max_connections=100") for argument in node.command]
        await cluster.restart(node, disk="intact" if node is survivor else "empty")
    await wait_for_status(cluster, [primary], "servers/accept-single-copy")
    (survivor.data_directory / "servers/accept-single-copy").touch()
    await assert_balance(cluster, 100)


async def test_primary_rejoins_after_its_wal_is_recycled_but_not_without_its_service(
    start_cluster: ClusterFactory,
) -> None:
    cluster, (old_primary, *others) = await start_ledger(start_cluster, "wal_keep_size=64MB")
    await cluster.kill([old_primary])
    await deposit_credits(cluster, 777)
    new_primary = await wait_for_status(cluster, others, "primary")
    for _ in range(8):
        await fetch_value(new_primary, "SELECT pg_logical_emit_message(true, 'traffic', ''), pg_switch_wal()")
    await fetch_value(new_primary, "CHECKPOINT")

    with socket.create_server((old_primary.host, old_primary.port)):
        await cluster.restart(old_primary)
        await wait_until(lambda: old_primary.read_log().count("ledger service exited") >= 2, TIMEOUT_SECONDS)
        await wait_for_status(cluster, [old_primary], "the ledger service is not listening")
    await assert_balance(cluster, 877)
    assert len({item.process for item in old_primary.pop_unplanned_exits()}) == 1


async def test_standby_that_lost_its_wal_is_cloned_and_its_copy_is_kept(start_cluster: ClusterFactory) -> None:
    cluster, (_, standby, _) = await start_ledger(start_cluster)
    processes = psutil.Process(standby.pid).children(recursive=True)
    await cluster.kill([standby])
    await wait_until(lambda: not any(process.is_running() for process in processes))
    for path in standby.data_directory.glob("servers/postgres/pg_wal/0*"):
        path.unlink()
    await cluster.restart(standby)
    await assert_balance(cluster, 100)
    assert len(list(standby.data_directory.glob("servers/postgres.unreadable-*/global/pg_control"))) == 1


async def test_standbys_with_a_zeroed_and_an_empty_history_file_are_cloned(start_cluster: ClusterFactory) -> None:
    cluster, (_, *standbys) = await start_ledger(start_cluster)
    for standby, is_zeroed in zip(standbys, (True, False), strict=True):
        await wait_until_fully_replicated(cluster)
        primary = await wait_for_status(cluster, cluster.ledger_nodes, "primary")
        await fetch_value(primary, "CHECKPOINT")
        await deposit_credits(cluster, 10 + is_zeroed)
        psutil.Process(standby.pid).terminate()
        await standby.wait_for_exit()
        path = max(standby.data_directory.glob("servers/postgres/pg_wal/*.history"))
        path.write_bytes(bytes(path.stat().st_size * is_zeroed))
        await cluster.restart(standby)
    await assert_balance(cluster, 121)


async def test_standby_with_a_zeroed_control_file_is_cloned(start_cluster: ClusterFactory) -> None:
    cluster, (_, standby, _) = await start_ledger(start_cluster)
    psutil.Process(standby.pid).terminate()
    await standby.wait_for_exit()
    (standby.data_directory / "servers/postgres/global/pg_control").write_bytes(bytes(8192))
    await cluster.restart(standby)
    await assert_balance(cluster, 100)
