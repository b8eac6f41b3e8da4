"""A node with a full disk or a failing WAL archive reports that, and waits."""

import asyncio
import contextlib
import errno
import shutil
import subprocess
import threading
from pathlib import Path
from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import pytest

from nobleflow.ledger.node import supervisor, wal_archive
from nobleflow.ledger.node.clone import replace_database
from nobleflow.ledger.node.config import NodeConfig
from nobleflow.ledger.node.history import read_history
from nobleflow.ledger.node.launcher import ServerError
from nobleflow.ledger.node.recovery import NodeStatus
from nobleflow.ledger.node.replication import Replication
from tests.support.unit.ledger_nodes import MEMBERS, THIRD, create_database
from tests.support.waiting import wait_until

SEGMENT_NAMES = [f"{timeline:08X}{number:016X}" for timeline, number in [(2, 1), (2, 2), (3, 2), (3, 3), (2, 4)]]


@pytest.fixture
def config(tmp_path, monkeypatch):
    monkeypatch.setattr(wal_archive, "CHECK_INTERVAL_SECONDS", 0.01)
    monkeypatch.setattr(wal_archive, "STALL_TIMEOUT_SECONDS", 0.05)
    parameters = {"archive_mode": "always", "archive_command": f"cp %p {tmp_path}/archive/%f"}
    config = NodeConfig(
        member=MEMBERS[0],
        members=MEMBERS,
        data_directory=tmp_path,
        secrets_file=tmp_path / "secrets",
        postgres_parameters=parameters,
    )
    (create_database(config.postgres_directory, THIRD) / "pg_wal/archive_status").mkdir()
    return config


@contextlib.asynccontextmanager
async def run_task(coroutine):
    async with asyncio.TaskGroup() as group:
        task = group.create_task(coroutine)
        yield
        task.cancel()


async def test_node_writes_nothing_to_its_database_while_the_disk_is_full(config, monkeypatch):
    monkeypatch.setattr(supervisor.shutil, "disk_usage", lambda _: SimpleNamespace(free=0))
    monkeypatch.setattr(supervisor, "free_wal_space", AsyncMock())
    paths = set(config.postgres_directory.rglob("*"))

    attempt = supervisor.Attempt(config, Mock(get_ledger_secrets=lambda: ["secret"]), Mock(), Mock())
    async with run_task(attempt._run_servers(Mock(), Mock())):
        await wait_until(lambda: "free_bytes=0" in (attempt._status.waiting_reason or ""))

    assert set(config.postgres_directory.rglob("*")) == paths


async def test_node_tries_again_if_the_disk_has_no_space_for_its_certificates(config, monkeypatch):
    errors = [OSError(errno.ENOSPC, "full"), OSError(errno.EDQUOT, "quota"), OSError(errno.EADDRINUSE, "address")]
    for name in ("SecretRotation", "adopt_orphans", "kill_descendants", "Launcher"):
        monkeypatch.setattr(supervisor, name, Mock())
    monkeypatch.setattr(asyncio.get_running_loop(), "add_signal_handler", Mock())
    monkeypatch.setattr(supervisor, "Attempt", Mock(side_effect=errors))
    monkeypatch.setattr(supervisor, "_FULL_DISK_DELAY_SECONDS", 0)

    with pytest.raises(OSError, match="address"):
        await supervisor.run_node(config)


async def test_file_that_stays_unarchived_is_a_fault_until_it_is_archived(config):
    status = NodeStatus(attempt_id="a")
    (marker := config.postgres_directory / f"pg_wal/archive_status/{SEGMENT_NAMES[0]}.ready").touch()

    async with run_task(wal_archive.monitor_archive(config, status)):
        await wait_until(lambda: status.find_fault() == "the WAL archive accepts no files")
        marker.rename(marker.with_suffix(".done"))
        await wait_until(lambda: status.find_fault() is None)


async def test_only_archived_segments_before_the_checkpoint_are_removed(config, tmp_path):
    async def run_tool(command):
        exit_codes.append(subprocess.call(command, stderr=subprocess.DEVNULL))
        if exit_codes[-1]:
            raise ServerError("the command failed")

    def list_segments():
        return {path.name for path in directory.glob("?" * 24)}

    directory, exit_codes = config.postgres_directory / "pg_wal", []
    for name in SEGMENT_NAMES:
        (directory / name).write_text(name)
    (directory / f"archive_status/{SEGMENT_NAMES[0]}.done").touch()
    (directory / f"archive_status/{SEGMENT_NAMES[1]}.ready").touch()
    database = Mock(find_refusal_reason=lambda: None, read_redo_segment=AsyncMock(return_value=SEGMENT_NAMES[3]))

    async with run_task(wal_archive.free_wal_space(config, Mock(run_tool=run_tool), database, lambda: True)):
        await wait_until(lambda: len(exit_codes) >= 2)
        assert list_segments() == set(SEGMENT_NAMES[1:])
        (tmp_path / "archive").mkdir()
        await wait_until(lambda: list_segments() == set(SEGMENT_NAMES[3:]))

    assert sorted(path.read_text() for path in (tmp_path / "archive").iterdir()) == SEGMENT_NAMES[1:3]
    assert list((directory / "archive_status").iterdir()) == []


@pytest.mark.parametrize(("reason", "removed_count"), [("No space left on device", 1), ("connection refused", 0)])
async def test_clone_without_space_removes_the_old_archived_segments(config, reason, removed_count):
    directory = config.postgres_directory / "pg_wal"
    for name in SEGMENT_NAMES:
        (directory / name).touch()
        (directory / f"archive_status/{name}.{'ready' if name == SEGMENT_NAMES[1] else 'done'}").touch()
    database = Mock(find_refusal_reason=lambda: None, read_redo_segment=AsyncMock(return_value=SEGMENT_NAMES[2]))
    role = Mock(clone=Mock(result=Mock(side_effect=ServerError(f"pg_basebackup: {reason}"))))

    await Replication._run_clone_step(Mock(_config=config, _database=database), role)

    assert {path.name for path in directory.glob("?" * 24)} == set(SEGMENT_NAMES[removed_count:])


async def test_running_node_removes_only_as_many_archived_segments_as_its_disk_needs(config):
    def needs_space():
        check_results.append(len(list(directory.glob("?" * 24))) == len(SEGMENT_NAMES))
        return check_results[-1]

    directory, check_results = config.postgres_directory / "pg_wal", []
    for name in SEGMENT_NAMES:
        (directory / name).touch()
        (directory / f"archive_status/{name}.done").touch()
    database = Mock(find_refusal_reason=lambda: None, read_redo_segment=AsyncMock(return_value=SEGMENT_NAMES[3]))

    async with run_task(wal_archive.maintain_free_space(config, database, needs_space)):
        await wait_until(lambda: False in check_results)

    assert {path.name for path in directory.glob("?" * 24)} == set(SEGMENT_NAMES[1:])


@pytest.mark.parametrize("supports_links", [True, False])
async def test_unarchived_files_outlast_two_clones_and_are_a_fault_until_archived(
    config, tmp_path, monkeypatch, supports_links
):
    async def run_tool(command):
        if subprocess.call(command, stderr=subprocess.DEVNULL):
            raise ServerError("the command failed")

    if not supports_links:
        monkeypatch.setattr(Path, "hardlink_to", Mock(side_effect=OSError(errno.EXDEV, "another file system")))
    directory, status = config.postgres_directory, NodeStatus(attempt_id="a")
    markers = [f"{SEGMENT_NAMES[0]}.done", f"{SEGMENT_NAMES[1]}.ready"], [f"{SEGMENT_NAMES[2]}.ready"]
    for names in markers:
        (directory / "pg_wal/archive_status").mkdir(exist_ok=True)
        for marker in [directory / "pg_wal/archive_status" / name for name in names]:
            marker.touch()
            (directory / "pg_wal" / marker.stem).write_text(marker.stem)
        replace_database(directory, create_database(config.staging_directory, THIRD))
        shutil.rmtree(config.staging_directory)

    monkeypatch.setattr(wal_archive, "_is_segment_damaged", AsyncMock(return_value=False))
    archiver = wal_archive.archive_retained_files(config, Mock(run_tool=run_tool))
    async with run_task(wal_archive.monitor_archive(config, status)), run_task(archiver):
        await wait_until(lambda: status.find_fault() == "the WAL archive accepts no files")
        (tmp_path / "archive").mkdir()
        await wait_until(lambda: not list(directory.rglob("?" * 24)) and status.find_fault() is None)

    archived_contents = {path.name: path.read_text() for path in (tmp_path / "archive").iterdir()}
    assert archived_contents == {name: name for name in SEGMENT_NAMES[1:3]}


async def test_only_the_next_clone_waits_for_the_removal_of_the_replaced_database(config, monkeypatch):
    may_finish, history = threading.Event(), read_history(create_database(config.staging_directory, THIRD))
    monkeypatch.setattr(shutil, "rmtree", lambda *_, **__: may_finish.wait(60))
    replication = Mock(_config=config, _database=AsyncMock(), _server=AsyncMock(), _load_database=AsyncMock())
    try:
        async with asyncio.timeout(30):
            await Replication._run_clone_step(replication, Mock(primary_copy=Mock(history=history)))
        replication._load_database.assert_awaited_once()
        next_clone = asyncio.create_task(Replication._stage_clone(replication, MEMBERS[1]))
        await asyncio.wait([next_clone], timeout=0.05)
        replication._database.stage_clone.assert_not_called()
    finally:
        may_finish.set()

    await next_clone
    replication._database.stage_clone.assert_awaited_once()
