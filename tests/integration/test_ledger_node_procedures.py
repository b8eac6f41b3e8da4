"""Runs the commands of docs/ledger-failover.md against three real ledger nodes."""

import asyncio
import os
import re
import shutil
import signal
import subprocess
import sys
import tempfile
from collections.abc import Iterator
from datetime import UTC, datetime
from pathlib import Path

import pytest

from benchmarks.ledger_load import (
    TIMEOUT_SECONDS,
    fetch_node_statuses,
    replace_damaged_database,
    wait_until_fully_replicated,
)
from nobleflow.ledger.node.binaries import build_server_command, find_postgres_directory, prepare_server_directory
from nobleflow.ledger.node.recovery import is_fully_replicated
from nobleflow.localcluster import LocalCluster
from nobleflow.protocol.ledger import Audit, Deposit
from tests.conftest import ClusterFactory
from tests.support.integration.ledger_scenarios import connect_database, fetch_value, wait_for_status
from tests.support.waiting import wait_until

MANUAL_FILE = Path(__file__).parents[2] / "docs/ledger-failover.md"
PAUSE_FILE_NAME = "pause-archiver"


@pytest.fixture
def work_directory() -> Iterator[Path]:
    with tempfile.TemporaryDirectory() as name:
        prepare_server_directory(Path(name))
        yield Path(name)


def read_commands(heading: str) -> str:
    return re.search(rf"### {heading}\n.*?```sh\n(.*?)```", MANUAL_FILE.read_text(), re.DOTALL)[1]


async def run_commands(commands: str, server_directory: Path, directory: Path, **variables: str) -> None:
    command = build_server_command(["bash", "-ec", commands], server_directory, parent_death_signal="KILL")
    environment = {"PATH": f"{find_postgres_directory()}:{Path(sys.executable).parent}:{os.defpath}", **variables}
    await asyncio.to_thread(subprocess.run, command, cwd=directory, env=environment, check=True)


async def create_backups(cluster: LocalCluster, work_directory: Path, nodes=None) -> None:
    nodes = nodes or cluster.ledger_nodes
    commands = read_commands("Back up and restore").replace("/var/lib/nobleflow/ledger", str(nodes[0].data_directory))
    commands = re.sub(r"ledger-(\d).example.com", lambda match: nodes[int(match[1]) - 1].host, commands)
    commands = commands.replace("PGPORT=8431", "PGPORT=" + ",".join(str(node.port + 1) for node in nodes))
    await run_commands(commands, nodes[0].data_directory / "servers", work_directory)


async def restore_backup(cluster: LocalCluster, work_directory: Path, heading: str, **variables: str) -> None:
    """The commands under `heading` write the directory `backup`."""
    nodes = cluster.ledger_nodes
    server_directory = nodes[0].data_directory / "servers"
    await cluster.kill(nodes)
    await run_commands(read_commands(heading), server_directory, work_directory, **variables)
    for node in nodes:
        shutil.rmtree(node.data_directory)
    shutil.copytree(work_directory / "backup", server_directory / "postgres")
    for node in nodes:
        await cluster.restart(node)


async def assert_wallet_is_usable(cluster: LocalCluster, expected_balance: int) -> None:
    await wait_until_fully_replicated(cluster)
    await cluster.ledger_client.execute(Deposit("saved", "afterwards", 1), timeout_seconds=60)
    [wallet] = await cluster.ledger_client.get_wallets(["saved"])
    assert wallet.balance == expected_balance + 1
    assert (await cluster.ledger_client.execute(Audit(), timeout_seconds=60)).violations == []


async def test_dump_is_restored_on_empty_nodes(start_cluster: ClusterFactory, work_directory: Path) -> None:
    cluster = await start_cluster(ledger="postgres", router_count=0)
    await cluster.create_wallet(123, "saved")
    await create_backups(cluster, work_directory)
    assert (work_directory / "backup/backup_label").exists()
    shutil.rmtree(work_directory / "backup")
    await restore_backup(cluster, work_directory, "Restore a dump")
    await assert_wallet_is_usable(cluster, 123)


async def test_backups_skip_a_primary_that_is_cut_off(start_cluster: ClusterFactory, work_directory: Path) -> None:
    cluster = await start_cluster(ledger="postgres", router_count=0, network_faults=True)
    nodes = await wait_until_fully_replicated(cluster)
    await cluster.partition(nodes[:1], "peers")
    new_primary = await wait_for_status(cluster, nodes[1:], "primary")
    await fetch_value(new_primary, "CREATE TABLE after_failover AS SELECT 1 AS value", "nobleflow")
    await fetch_value(new_primary, "GRANT SELECT ON after_failover TO nobleflow", "nobleflow")
    path = await fetch_value(new_primary, "SELECT pg_relation_filepath('after_failover')", "nobleflow")

    await create_backups(cluster, work_directory, nodes)

    assert (work_directory / "backup" / path).exists()
    assert b"after_failover" in (work_directory / "ledger.dump").read_bytes()


@pytest.mark.parametrize("header", [bytes(8), b""], ids=["wrong_checksum", "garbage_header"])
async def test_backup_of_a_damaged_page_fails_and_succeeds_after_the_switchover(
    start_cluster: ClusterFactory, work_directory: Path, header: bytes
) -> None:
    cluster = await start_cluster(ledger="postgres", router_count=0)
    await cluster.create_wallet(123, "saved")
    primary, *standbys = await wait_until_fully_replicated(cluster)
    # No batch reads this table, and it is empty.
    path = await fetch_value(primary, "SELECT pg_relation_filepath('archived_charges')", "nobleflow")
    (primary.data_directory / "servers/postgres" / path).write_bytes(header.ljust(8192, b"\xa5"))

    with pytest.raises(subprocess.CalledProcessError):
        await create_backups(cluster, work_directory)

    assert not (work_directory / "ledger.dump").exists(), "the base backup must fail, not pg_dump after it"
    await wait_for_status(cluster, standbys, "primary")
    await replace_damaged_database(cluster, primary)
    await wait_until_fully_replicated(cluster)
    shutil.rmtree(work_directory / "backup")
    await create_backups(cluster, work_directory)
    assert (work_directory / "backup" / path).read_bytes() == b""


async def test_conversion_of_a_damaged_dump_fails(work_directory: Path) -> None:
    (work_directory / "ledger.dump").write_bytes(b"PGDMP")
    cleanup = "trap 'pg_ctl stop' EXIT"

    with pytest.raises(subprocess.CalledProcessError):  # An operator's shell does not stop at the first error.
        await run_commands(f"{cleanup}; set +e\n{read_commands('Restore a dump')}", work_directory, work_directory)

    assert not (work_directory / "backup").exists()


async def test_snapshot_on_a_standby_survives_vacuum_and_delays_no_replay(start_cluster: ClusterFactory) -> None:
    """pg_dump holds such a snapshot, and a lock on each table."""
    cluster = await start_cluster(ledger="postgres", router_count=0)
    primary, standby, _ = await wait_until_fully_replicated(cluster)

    async def replicate_statements(*statements: str) -> None:
        for statement in (*statements, "SELECT pg_logical_emit_message(true, 'flush', '')"):
            await fetch_value(primary, statement)
        position = await fetch_value(primary, "SELECT pg_current_wal_lsn()::text")
        # PostgreSQL's default lets a query delay the replay by 30 s.
        await wait_until(lambda: fetch_value(standby, f"SELECT pg_last_wal_replay_lsn() >= '{position}'"), 20, 0.2)

    await replicate_statements("CREATE TABLE numbers WITH (vacuum_truncate = off) AS SELECT 1 AS value")
    connection = await connect_database(standby)
    try:
        await connection.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT value FROM numbers")
        feedback_query = """SELECT (SELECT count(backend_xmin) FROM pg_stat_replication)
            + (SELECT count(xmin) FROM pg_replication_slots) >= 2"""
        await wait_until(lambda: fetch_value(primary, feedback_query), 30, 0.2)
        await replicate_statements("UPDATE numbers SET value = 2", "VACUUM numbers")
        assert await connection.fetchval("SELECT value FROM numbers") == 1

        await replicate_statements("DROP TABLE numbers")
    finally:
        connection.terminate()


async def start_archiving_cluster(start_cluster: ClusterFactory, work_directory: Path) -> LocalCluster:
    """Its backup has a wallet with 123 credits."""
    archive_directory = work_directory / "archive"
    prepare_server_directory(archive_directory)
    settings = read_commands("Archive the WAL").replace("/mnt/archive", str(archive_directory))
    parameters = settings.replace(
        "archive_command=", f"archive_command=test ! -e ../{PAUSE_FILE_NAME} && "
    ).splitlines()
    cluster = await start_cluster(ledger="postgres", router_count=0, ledger_options={"postgres_parameter": parameters})
    await cluster.create_wallet(123, "saved")
    await create_backups(cluster, work_directory)
    return cluster


async def wait_for_archiver(cluster: LocalCluster, work_directory: Path) -> None:
    """A node whose archiver is paused soon reports that fault, which is the only one that it may have."""

    async def is_replicated() -> bool:
        statuses = await fetch_node_statuses(cluster)
        for node in cluster.ledger_nodes:
            if node.node_id in statuses and (node.data_directory / "servers" / PAUSE_FILE_NAME).exists():
                statuses[node.node_id].has_stalled_archive = False
        return is_fully_replicated(statuses)

    await wait_until(is_replicated, TIMEOUT_SECONDS, 0.2)
    primary = await wait_for_status(cluster, cluster.ledger_nodes, "primary")
    segment_name = await fetch_value(primary, "SELECT pg_walfile_name(pg_switch_wal())")
    await wait_until((work_directory / "archive" / str(segment_name)).exists, 60)


async def replay_archive(cluster: LocalCluster, work_directory: Path, target_time: str = "") -> None:
    await wait_for_archiver(cluster, work_directory)
    variables = {"ARCHIVE": str(work_directory / "archive"), "TARGET_TIME": target_time}
    await restore_backup(cluster, work_directory, "Restore from a WAL archive", **variables)


async def test_wal_archive_is_replayed_up_to_the_target(start_cluster: ClusterFactory, work_directory: Path) -> None:
    cluster = await start_archiving_cluster(start_cluster, work_directory)
    await cluster.ledger_client.execute(Deposit("saved", "before-target", 700), timeout_seconds=60)
    target_time = str(datetime.now(UTC))
    await cluster.ledger_client.execute(Deposit("saved", "after-target", 5), timeout_seconds=60)
    await replay_archive(cluster, work_directory, target_time)
    await assert_wallet_is_usable(cluster, 823)

    # The whole archive now leads to the restored ledger, and not to the deposit after the target.
    await cluster.ledger_client.execute(Deposit("saved", "after-restore", 40), timeout_seconds=60)
    for name in ("backup", "replayed"):
        shutil.rmtree(work_directory / name)
    (work_directory / "original").rename(work_directory / "backup")
    await replay_archive(cluster, work_directory)
    await assert_wallet_is_usable(cluster, 863)


def reuse_original_backup(work_directory: Path) -> None:
    shutil.rmtree(work_directory / "backup")
    (work_directory / "original").rename(work_directory / "backup")


async def test_replay_ignores_the_files_of_a_trial(start_cluster: ClusterFactory, work_directory: Path) -> None:
    cluster = await start_archiving_cluster(start_cluster, work_directory)
    target_time = str(datetime.now(UTC))
    for index in range(4):
        await cluster.ledger_client.execute(Deposit("saved", f"after-target-{index}", 100), timeout_seconds=60)
        await wait_for_archiver(cluster, work_directory)
    commands = f'cp -a archive "$ARCHIVE"\n{read_commands("Restore from a WAL archive")}'
    variables = {"ARCHIVE": str(work_directory / "copy"), "TARGET_TIME": target_time}
    server_directory = cluster.ledger_nodes[0].data_directory / "servers"
    await cluster.kill(cluster.ledger_nodes)
    await run_commands(commands, server_directory, work_directory, **variables)
    reuse_original_backup(work_directory)

    await restore_backup(cluster, work_directory, "Restore from a WAL archive", ARCHIVE=str(work_directory / "archive"))
    await assert_wallet_is_usable(cluster, 523)


async def test_new_archive_continues_a_backup_that_was_restored_twice(
    start_cluster: ClusterFactory, work_directory: Path
) -> None:
    assert "In any case, [start a new one](#start-a-new-wal-archive)" in MANUAL_FILE.read_text()
    cluster = await start_archiving_cluster(start_cluster, work_directory)
    variables = {"ARCHIVE": str(work_directory / "archive")}
    await wait_for_archiver(cluster, work_directory)
    await cluster.kill(cluster.ledger_nodes)
    server_directory = cluster.ledger_nodes[0].data_directory / "servers"
    await run_commands(read_commands("Restore from a WAL archive"), server_directory, work_directory, **variables)
    shutil.rmtree(work_directory / "original")
    await restore_backup(cluster, work_directory, "Start a new WAL archive", **variables)
    primary, *_ = await wait_until_fully_replicated(cluster)
    await cluster.kill([primary])  # The archive gets a higher timeline than the second restore will begin.
    await cluster.ledger_client.execute(Deposit("saved", "abandoned", 5), timeout_seconds=60)
    await cluster.restart(primary)
    await wait_for_archiver(cluster, work_directory)

    await restore_backup(cluster, work_directory, "Start a new WAL archive", **variables)
    await cluster.ledger_client.execute(Deposit("saved", "after-restore", 40), timeout_seconds=60)
    await replay_archive(cluster, work_directory)
    await assert_wallet_is_usable(cluster, 163)


async def test_replay_of_a_backup_with_standby_signal_ends(start_cluster: ClusterFactory, work_directory: Path) -> None:
    """A standby's backup has that file, with which the server would wait for more WAL at the end of the archive."""
    cluster = await start_archiving_cluster(start_cluster, work_directory)
    (work_directory / "backup/standby.signal").touch()
    await wait_for_archiver(cluster, work_directory)
    variables = {"ARCHIVE": str(work_directory / "archive"), "COMMANDS": read_commands("Restore from a WAL archive")}
    commands = """trap 'pg_ctl stop --pgdata replayed || true' EXIT; timeout 90 bash -ec "$COMMANDS" """

    await run_commands(commands, cluster.ledger_nodes[0].data_directory / "servers", work_directory, **variables)

    assert "archive recovery complete" in (work_directory / "replay.log").read_text()


async def test_wal_archive_is_usable_after_the_restore_of_a_base_backup(
    start_cluster: ClusterFactory, work_directory: Path
) -> None:
    cluster = await start_archiving_cluster(start_cluster, work_directory)
    for _ in range(2):  # The archive gets a higher timeline than the restored node will begin.
        primary, *_ = await wait_until_fully_replicated(cluster)
        await cluster.kill([primary])
        await cluster.ledger_client.execute(Deposit("saved", "abandoned", 5), timeout_seconds=60)
        await cluster.restart(primary)
    await wait_for_archiver(cluster, work_directory)

    await restore_backup(cluster, work_directory, "Start a new WAL archive", ARCHIVE=str(work_directory / "archive"))
    await wait_until_fully_replicated(cluster)
    shutil.rmtree(work_directory / "backup")
    await create_backups(cluster, work_directory)
    await cluster.ledger_client.execute(Deposit("saved", "after-restore", 40), timeout_seconds=60)
    await replay_archive(cluster, work_directory)
    await assert_wallet_is_usable(cluster, 163)


async def test_wal_archive_has_no_gap_after_a_failover(start_cluster: ClusterFactory, work_directory: Path) -> None:
    cluster = await start_archiving_cluster(start_cluster, work_directory)
    primary, *_ = await wait_until_fully_replicated(cluster)
    (primary.data_directory / "servers" / PAUSE_FILE_NAME).touch()
    await cluster.ledger_client.execute(Deposit("saved", "in-pending-segment", 700), timeout_seconds=60)
    await fetch_value(primary, "SELECT pg_switch_wal()")
    await cluster.ledger_client.execute(Deposit("saved", "in-next-segment", 40), timeout_seconds=60)
    await cluster.kill([primary])
    await cluster.ledger_client.execute(Deposit("saved", "after-failover", 5), timeout_seconds=60)
    await cluster.restart(primary)

    await replay_archive(cluster, work_directory)
    await assert_wallet_is_usable(cluster, 868)


async def test_pg_upgrade_keeps_the_ledger(start_cluster: ClusterFactory, work_directory: Path) -> None:
    """pg_upgrade accepts the same major version as both the old and the new one."""
    cluster = await start_cluster(ledger="postgres", router_count=0)
    await cluster.create_wallet(123, "saved")
    primary, *standbys = await wait_until_fully_replicated(cluster)
    for node in (standbys[0], primary, standbys[1]):
        node.send_signal(signal.SIGTERM)
        await node.wait_for_exit()

    directory = primary.data_directory / "servers"
    variables = {"OLD_BINDIR": str(find_postgres_directory()), "TMPDIR": str(work_directory)}
    await run_commands(read_commands("Upgrade PostgreSQL to a new major version"), directory, directory, **variables)
    for node in standbys:
        await cluster.restart(node, disk="empty")
    await cluster.restart(primary)
    await assert_wallet_is_usable(cluster, 123)
