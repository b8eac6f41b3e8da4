"""The limits that processes share survive a restart of all of them, less the time that has passed."""

import asyncio
import contextlib
import time
from types import SimpleNamespace
from unittest.mock import Mock

import pytest

from nobleflow.cluster.shared_tables import SharedTables
from nobleflow.router.runtime import shared_table_file
from nobleflow.scheduling.messages import QuarantineWorker
from nobleflow.scheduling.trust.backend_crash_limiter import HARM_MEMORY_SECONDS, BackendCrashLimiter
from nobleflow.scheduling.trust.history import HistoryTable
from tests.support.waiting import wait_until


@contextlib.asynccontextmanager
async def run_process(path):
    """Its outbox applies a quarantine as the registry does."""
    tables, membership = SharedTables(Mock(), Mock(), Mock()), Mock(list_neighbors=list)
    outbox = Mock(send=lambda _, message: histories.record_quarantine(message, time.monotonic()))
    histories, limiter = HistoryTable(outbox, membership, tables), BackendCrashLimiter(membership, tables)
    async with asyncio.TaskGroup() as group:
        task = group.create_task(shared_table_file.store_shared_tables(tables, path))
        yield histories, limiter
        task.cancel()


@pytest.fixture(autouse=True)
def shorten_interval(monkeypatch):
    monkeypatch.setattr(shared_table_file, "SAVE_INTERVAL_SECONDS", 0.01)


@pytest.mark.parametrize("stopped_seconds", [100, HARM_MEMORY_SECONDS])
async def test_restart_keeps_what_remains_of_each_limit(tmp_path, monkeypatch, stopped_seconds):
    async with run_process(path := tmp_path / "shared-tables") as (histories, limiter):
        limiter.record_harm("wallet", 100, ["laptop"], time.monotonic())
        histories.publish_quarantine(QuarantineWorker("laptop", 9, 8, 300, "failed"), time.monotonic())
        ends_at = histories.get_history("laptop").quarantined_until - stopped_seconds
        await wait_until(path.exists)
    clock = SimpleNamespace(monotonic=time.monotonic, time=lambda: time.time() + stopped_seconds)
    monkeypatch.setattr(shared_table_file, "time", clock)

    async with run_process(path) as (histories, limiter):
        inode = path.stat().st_ino
        await wait_until(lambda: path.stat().st_ino != inode)
        history, now = histories.get_history("laptop"), time.monotonic()
        assert (history.quarantine_count, history.doubling_count) == (9, 8)
        assert max(history.quarantined_until, now) == pytest.approx(max(ends_at, now), abs=20)
        assert limiter.find_worker_ids("wallet", 100, now) == ({"laptop"} if stopped_seconds == 100 else set())


async def test_damaged_file_counts_as_empty(tmp_path):
    (path := tmp_path / "shared-tables").write_bytes(b"damaged")

    async with run_process(path) as (histories, _):
        histories.get_history("laptop").record_job(is_standby=True)
        await wait_until(lambda: b"laptop" in path.read_bytes())
