"""Notices a WAL archive that accepts no files, and frees the disk that they have filled once it does again."""

import asyncio
import contextlib
import logging
import re
import shlex
from collections.abc import Callable
from pathlib import Path

from nobleflow.ledger.node.binaries import find_postgres_directory
from nobleflow.ledger.node.config import NodeConfig
from nobleflow.ledger.node.database import LocalDatabase
from nobleflow.ledger.node.launcher import Launcher, ServerError
from nobleflow.ledger.node.recovery import NodeStatus
from nobleflow.ledger.node.retained_wal import list_ready_markers, list_retained_files

CHECK_INTERVAL_SECONDS = 1.0
STALL_TIMEOUT_SECONDS = 10.0
"""PostgreSQL tries a file three times within 2 s, and then waits for up to a minute."""

logger = logging.getLogger(__name__)


def has_archive(config: NodeConfig) -> bool:
    return config.postgres_parameters.get("archive_mode") == "always"


async def monitor_archive(config: NodeConfig, status: NodeStatus) -> None:
    """Run until cancelled. Unlike PostgreSQL's count of failures, the waiting files also show a command that hangs."""
    oldest_markers: list[Path] = []
    stall_seconds = 0.0
    while has_archive(config):
        markers = (await asyncio.to_thread(_list_waiting_files, config.postgres_directory))[:1]
        stall_seconds = stall_seconds + CHECK_INTERVAL_SECONDS if markers and markers == oldest_markers else 0.0
        oldest_markers, status.has_stalled_archive = markers, stall_seconds >= STALL_TIMEOUT_SECONDS
        await asyncio.sleep(CHECK_INTERVAL_SECONDS)


def _list_waiting_files(directory: Path) -> list[Path]:
    return list_retained_files(directory) or list_ready_markers(directory)


async def archive_retained_files(config: NodeConfig, launcher: Launcher) -> None:
    """Archive and remove the files that a clone has retained from the database it replaced, until cancelled."""
    logged_reason = None
    while True:
        try:
            for path in await asyncio.to_thread(list_retained_files, config.postgres_directory):
                if has_archive(config) and await _is_segment_damaged(launcher, path):
                    logger.warning("a damaged WAL file is not archived", extra={"path": str(path)})
                    path.rename(path.with_name(f".damaged-{path.name}"))
                elif has_archive(config):
                    await _run_archive_command(config, launcher, path)
                path.unlink(missing_ok=True)
                logged_reason = None
        except (ServerError, OSError) as error:
            if (reason := type(error).__name__) != logged_reason:
                logged_reason = reason
                logger.warning("the WAL of a replaced database cannot be archived", extra={"reason": str(error)})
        await asyncio.sleep(CHECK_INTERVAL_SECONDS)


async def _is_segment_damaged(launcher: Launcher, path: Path) -> bool:
    """Damage may have caused the clone, and `archive_command` would replace another node's intact file."""
    if not re.fullmatch("[0-9A-F]{24}", path.name):
        return False
    _, errors = await launcher.run_short_tool([find_postgres_directory() / "pg_waldump", "--quiet", path])
    return "pg_waldump: error:" in errors


async def free_wal_space(
    config: NodeConfig, launcher: Launcher, database: LocalDatabase, needs_space: Callable[[], bool]
) -> None:
    """Archive and remove the oldest segments while `needs_space`, until cancelled. The server must be stopped.

    A server could not do it: it may not start on a full disk, and a standby removes WAL only after a new checkpoint.
    """
    logged_reason = None
    while has_archive(config):
        try:
            for path in await _list_old_segments(config, database) if needs_space() else ():
                if needs_space():
                    await _archive_and_remove(config, launcher, path)
        except (ServerError, OSError) as error:
            if (reason := type(error).__name__) != logged_reason:
                logged_reason = reason
                logger.warning("the WAL cannot be archived and removed", extra={"reason": str(error)})
        await asyncio.sleep(CHECK_INTERVAL_SECONDS)


async def maintain_free_space(config: NodeConfig, database: LocalDatabase, needs_space: Callable[[], bool]) -> None:
    """Run until cancelled."""
    while has_archive(config):
        await asyncio.sleep(CHECK_INTERVAL_SECONDS)
        await remove_archived_segments(config, database, needs_space)


async def remove_archived_segments(
    config: NodeConfig, database: LocalDatabase, needs_space: Callable[[], bool] = lambda: True
) -> None:
    """A running server archives its WAL, but removes it only at a checkpoint, and a detached one never does."""
    with contextlib.suppress(ServerError, OSError):  # The next call tries again.
        for path in await _list_old_segments(config, database) if has_archive(config) and needs_space() else ():
            if _is_archived(path) and needs_space():
                _remove_segment(path)


async def _list_old_segments(config: NodeConfig, database: LocalDatabase) -> list[Path]:
    """Return those that the next start does not need, the oldest first."""
    directory = config.postgres_directory
    inode = directory.stat().st_ino
    # A backup's replay starts before the checkpoint in its pg_control.
    if database.find_refusal_reason() or (directory / "backup_label").exists():
        return []
    first_name = await database.read_redo_segment()
    if directory.stat().st_ino != inode:  # A clone has replaced the database.
        return []
    paths = sorted(directory.glob("pg_wal/" + "?" * 24), key=lambda path: path.name[8:])
    return [path for path in paths if path.name[8:] < first_name[8:]]  # The first 8 characters are the timeline.


async def _archive_and_remove(config: NodeConfig, launcher: Launcher, path: Path) -> None:
    """A segment without the mark `done` may lack `ready` too, because the disk was full."""
    if not _is_archived(path):
        await _run_archive_command(config, launcher, path)
    _remove_segment(path)


async def _run_archive_command(config: NodeConfig, launcher: Launcher, path: Path) -> None:
    if not (template := config.postgres_parameters.get("archive_command")):
        raise ServerError(f"segment={path.name} is not archived, and postgres_parameter has no archive_command")
    values = {"%p": str(path.relative_to(config.postgres_directory)), "%f": path.name, "%%": "%"}
    command = re.sub("%[pf%]", lambda match: values[match[0]], template)
    await launcher.run_tool(["sh", "-c", f"cd {shlex.quote(str(config.postgres_directory))} || exit\n{command}"])


def _is_archived(path: Path) -> bool:
    return (path.parent / "archive_status" / f"{path.name}.done").exists()


def _remove_segment(path: Path) -> None:
    path.unlink(missing_ok=True)
    for suffix in ("ready", "done"):
        (path.parent / "archive_status" / f"{path.name}.{suffix}").unlink(missing_ok=True)
