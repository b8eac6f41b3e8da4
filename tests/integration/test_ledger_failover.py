"""Three real ledger nodes under load. `benchmarks/ledger_failover.py` measures how long these faults take."""

import asyncio
import contextlib
import os
import shutil
import signal
import subprocess
from collections.abc import AsyncIterator
from pathlib import Path

import psutil
import pytest

from benchmarks.ledger_load import LedgerLoad, fetch_node_statuses, wait_until_fully_replicated
from nobleflow.ledger.client import LedgerUnavailableError
from nobleflow.ledger.node.binaries import build_server_command, find_postgres_directory
from nobleflow.ledger.node.certificates import write_certificates
from nobleflow.ledger.node.config import Member
from nobleflow.ledger.node.server_config import REPLICATION_USER, build_dsn
from nobleflow.localcluster import LocalCluster
from nobleflow.localcluster.system import run_program
from nobleflow.protocol.ledger import GetWallets
from tests.conftest import ClusterFactory
from tests.support.integration.ledger_scenarios import start_nodes
from tests.support.waiting import wait_until

OPERATIONS_PER_SECOND = 1000


@contextlib.asynccontextmanager
async def run_verified_load(cluster: LocalCluster) -> AsyncIterator[LedgerLoad]:
    """After the block, all three nodes must be in sync and the ledger must hold exactly what it acknowledged."""
    load = LedgerLoad(cluster, OPERATIONS_PER_SECOND)
    async with load.run():
        await load.wait_for_progress()
        yield load
        await wait_until_fully_replicated(cluster)
        await load.wait_for_progress(0.2)
    assert await load.find_violations() == []


async def assert_ledger_is_unavailable(cluster: LocalCluster, duration_seconds: float) -> None:
    with pytest.raises(LedgerUnavailableError):
        await cluster.ledger_client.execute(GetWallets([]), timeout_seconds=duration_seconds)


def list_descendants(pid: int) -> list[psutil.Process]:
    return psutil.Process(pid).children(recursive=True)


async def test_killing_the_process_group_of_the_primary_ends_the_node_and_loses_nothing(
    start_cluster: ClusterFactory,
) -> None:
    cluster = await start_nodes(start_cluster)
    async with run_verified_load(cluster) as load:
        primary, _, _ = await wait_until_fully_replicated(cluster)
        await cluster.save_snapshot(primary)
        await load.wait_for_progress()
        primary_pid = primary.pid
        processes = list_descendants(primary_pid)

        os.killpg(primary_pid, signal.SIGKILL)
        await wait_until(lambda: not any(process.is_running() for process in processes))
        # It returns at once, with a disk that lacks acknowledged commits.
        await cluster.restart(primary, disk="snapshot")
        await load.wait_for_progress()
        assert [(item.process, item.exit_code) for item in primary.pop_unplanned_exits()] == [("main", -signal.SIGKILL)]


async def test_servers_of_a_killed_subreaper_end_and_the_node_rejoins(start_cluster: ClusterFactory) -> None:
    cluster = await start_nodes(start_cluster)
    async with run_verified_load(cluster):
        _, standby, _ = await wait_until_fully_replicated(cluster)
        [subreaper] = [
            process
            for process in psutil.Process(standby.pid).children()
            if str(find_postgres_directory() / "postgres") in process.cmdline()
        ]
        servers = list_descendants(subreaper.pid)
        assert "postgres" in [process.name() for process in servers]

        subreaper.kill()

        await wait_until(lambda: not any(process.is_running() for process in servers))
        await wait_until(lambda: [item.process for item in standby.pop_unplanned_exits()] == ["postgres"])


async def test_paused_primary_is_replaced_and_acknowledges_nothing_after_it_resumes(
    start_cluster: ClusterFactory,
) -> None:
    cluster = await start_nodes(start_cluster)
    async with run_verified_load(cluster) as load:
        primary, _, _ = await wait_until_fully_replicated(cluster)

        os.killpg(primary.pid, signal.SIGSTOP)

        async def has_new_primary() -> bool:
            return any(status.role == "primary" for status in (await fetch_node_statuses(cluster)).values())

        await wait_until(has_new_primary)
        await load.wait_for_progress()
        servers = [process for process in list_descendants(primary.pid) if process.name() == "postgres"]
        assert {process.status() for process in servers} - {psutil.STATUS_ZOMBIE} == {psutil.STATUS_STOPPED}
        os.killpg(primary.pid, signal.SIGCONT)
        await load.wait_for_progress()


async def test_partition_and_power_loss_of_the_primary_lose_nothing(start_cluster: ClusterFactory) -> None:
    cluster = await start_nodes(start_cluster, network_faults=True, disk_faults=True)
    async with run_verified_load(cluster) as load:
        primary, _, _ = await wait_until_fully_replicated(cluster)
        partition = await cluster.partition([primary], "peers")
        await load.wait_for_progress(2)
        await partition.heal()

        primary, _, _ = await wait_until_fully_replicated(cluster)
        await cluster.kill([primary], power_loss=True)
        await load.wait_for_progress()
        await cluster.restart(primary)


@pytest.mark.parametrize("cluster_version", [1, 2])
async def test_rolled_back_standby_is_not_promoted_while_the_other_standby_is_late(
    start_cluster: ClusterFactory, cluster_version: int
) -> None:
    cluster = await start_nodes(start_cluster, cluster_version)
    async with run_verified_load(cluster) as load:
        primary, rolled_back, late = await wait_until_fully_replicated(cluster)
        await cluster.save_snapshot(rolled_back)
        await load.wait_for_progress()

        await cluster.kill(cluster.ledger_nodes)
        for node in (primary, late):  # What a power loss can make of the files that are written without a sync.
            for pattern in ("postgresql.conf*", "postgresql.base.conf*", "postmaster.*", "patroni.dynamic.json"):
                for path in (node.data_directory / "servers/postgres").glob(pattern):
                    path.write_bytes(bytes(path.stat().st_size))
        await cluster.restart(rolled_back, disk="snapshot")
        await cluster.restart(primary)
        await assert_ledger_is_unavailable(cluster, 6)
        assert [status.role for status in (await fetch_node_statuses(cluster)).values()] == ["waiting"] * 2
        await cluster.restart(late)


@pytest.mark.parametrize("cluster_version", [1, 2])
async def test_rolled_back_node_and_stale_node_do_not_form_a_quorum(
    start_cluster: ClusterFactory, cluster_version: int
) -> None:
    """The stale node never restarted, and still knows only the old term."""
    cluster = await start_nodes(start_cluster, cluster_version)
    async with run_verified_load(cluster) as load:
        primary, rolled_back, stale = await wait_until_fully_replicated(cluster)
        await cluster.save_snapshot(rolled_back)
        stale.pause()
        await load.wait_for_progress()

        await cluster.kill([primary, rolled_back])
        stale.resume()
        await cluster.restart(rolled_back, disk="snapshot")
        await assert_ledger_is_unavailable(cluster, 6)
        await cluster.restart(primary)


@pytest.mark.parametrize("cluster_version", [1, 2])
async def test_cluster_forms_again_while_one_node_is_empty_and_another_has_diverged(
    start_cluster: ClusterFactory, cluster_version: int
) -> None:
    cluster = await start_nodes(start_cluster, cluster_version)
    async with run_verified_load(cluster) as load:
        diverged, intact, emptied = await wait_until_fully_replicated(cluster)
        processes = list_descendants(diverged.pid)
        await cluster.kill([diverged])
        await wait_until(lambda: not any(process.is_running() for process in processes))
        await load.wait_for_progress()
        history_paths = await wait_until(lambda: list(intact.data_directory.glob("servers/postgres/pg_wal/*.history")))
        await cluster.create_wallet(1)
        await cluster.kill([intact, emptied])

        # The former primary gets WAL beyond the start of its successor's timeline, and that timeline's history.
        directory = diverged.data_directory / "servers/postgres"
        (directory / "postmaster.pid").unlink()
        single_user_mode = [find_postgres_directory() / "postgres", "--single", "-D", directory, "postgres"]
        command = build_server_command(single_user_mode, directory, parent_death_signal="KILL")
        await asyncio.to_thread(subprocess.run, command, stdin=subprocess.DEVNULL, cwd=directory, check=True)
        for path in history_paths:
            shutil.copyfile(path, directory / "pg_wal" / path.name)

        await cluster.restart(emptied, disk="empty")
        for node in (diverged, intact):
            await cluster.restart(node)
    assert "is not a child of this server" in diverged.read_log()


async def test_empty_nodes_never_create_a_second_cluster_and_copy_a_restored_backup(
    start_cluster: ClusterFactory, tmp_path: Path
) -> None:
    cluster = await start_nodes(start_cluster)
    await cluster.create_wallet(123, "saved")
    *empty_nodes, restored = cluster.ledger_nodes
    tls = write_certificates(tmp_path / "tls", cluster.read_ledger_secrets(), "operator.invalid")
    dsn = build_dsn([Member(restored.host, restored.port)], tls, REPLICATION_USER)
    options = [f"--dbname={dsn}", f"--pgdata={tmp_path / 'backup'}", "--checkpoint=fast", "--no-slot", "--no-sync"]
    await run_program(str(find_postgres_directory() / "pg_basebackup"), *options)

    await cluster.kill(cluster.ledger_nodes)
    for node in empty_nodes:
        await cluster.restart(node, disk="empty")
    await assert_ledger_is_unavailable(cluster, 4)
    assert not [path for node in empty_nodes for path in node.data_directory.rglob("PG_VERSION")]

    shutil.rmtree(restored.data_directory)
    shutil.copytree(tmp_path / "backup", restored.data_directory / "servers/postgres")
    await cluster.restart(restored)
    assert [wallet and wallet.balance for wallet in await cluster.ledger_client.get_wallets(["saved"])] == [123]


async def test_standby_is_cloned_again_if_the_primary_no_longer_has_its_wal(start_cluster: ClusterFactory) -> None:
    parameters = ["wal_keep_size=16MB", "min_wal_size=32MB", "max_wal_size=32MB"]
    cluster = await start_nodes(start_cluster, ledger_options={"postgres_parameter": parameters})
    async with run_verified_load(cluster):
        primary, standby, _ = await wait_until_fully_replicated(cluster)
        await cluster.kill([standby])
        wal_directories = [node.data_directory / "servers/postgres/pg_wal" for node in (standby, primary)]
        needed_segments = {path.name for path in wal_directories[0].glob("0" * 7 + "?" * 17)}

        batch_index = 0
        while needed_segments & set(os.listdir(wal_directories[1])):
            batch_index += 1
            await cluster.ledger_client.create_wallets([f"{batch_index}-{index:050}" for index in range(20_000)], 0)
            await asyncio.sleep(0.1)
        await cluster.restart(standby)
    assert "cloning it again" in standby.read_log()
