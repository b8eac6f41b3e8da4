"""The drain of a run continues while a worker of any load process advances a job."""

import asyncio
import math
import time
from types import SimpleNamespace
from unittest.mock import Mock

import pytest

from nobleflow.bench import coordinator
from nobleflow.bench.history import LoadSample
from nobleflow.bench.load import process
from nobleflow.bench.load.job_progress import JobProgressWatcher
from nobleflow.bench.settings import DRAIN_TIMEOUT_SECONDS, BenchError


def test_only_new_tokens_of_a_job_that_started_in_time_are_progress():
    watcher = JobProgressWatcher(last_start_time=10)
    early, late = Mock(prefill_position=0, token_ids=[]), Mock(prefill_position=0, token_ids=[])
    assert not watcher.detect_progress([early], 10)
    early.prefill_position = 512
    assert watcher.detect_progress([early, late], 11)
    late.prefill_position = 512
    assert not watcher.detect_progress([early, late], 12)
    early.token_ids.append(1)
    assert watcher.detect_progress([early, late], 13)


@pytest.mark.parametrize(("progress_end_time", "expected_stop_time"), [(-math.inf, 400), (1000, 1300)])
async def test_client_is_stopped_300_seconds_after_the_last_progress(
    monkeypatch, progress_end_time, expected_stop_time
):
    clock, link, plan = SimpleNamespace(now=100), SimpleNamespace(job_progress_at=-math.inf), Mock()
    plan.settings.workload.duration_s = 100

    async def advance_clock(_):
        clock.now += 1
        link.job_progress_at = min(clock.now, progress_end_time)

    monkeypatch.setattr(process, "time", SimpleNamespace(monotonic=lambda: clock.now))
    monkeypatch.setattr(process, "asyncio", SimpleNamespace(sleep=advance_clock))
    load_process = process._LoadProcess(plan, Mock(start_time=0, get_time=lambda: clock.now), link)
    client = load_process._clients[0] = Mock()

    await load_process._drain_clients()

    assert client.stop.called
    assert clock.now == pytest.approx(expected_stop_time, abs=1)


@pytest.fixture
async def clients(tmp_path, monkeypatch):
    monkeypatch.setattr(coordinator, "_POLL_TIMEOUT_SECONDS", 0.05)
    server = coordinator.Coordinator(
        token="token", host_count=2, settings_digest="", history_directory=tmp_path, start_unix_time=None
    )
    link = coordinator.CoordinatorLink(await server.start("127.0.0.1", 0), "token")
    with monkeypatch.context() as patch:
        patch.setattr(coordinator, "_POLL_TIMEOUT_SECONDS", 10)
        first, second = (coordinator.CoordinatorClient(link, name) for name in ("first", "second"))
    async with first, second:
        yield first, second
    await server.stop()


async def report_progress(client, has_job_progress):
    """A report is dropped after 1 s, so repeat it until one is answered."""
    client.job_progress_at = None
    while client.job_progress_at is None:
        await client.send_progress(coordinator.Progress(LoadSample("", 0, 0, 0, 0, 0), 0, {}, has_job_progress))


async def test_progress_in_one_process_reaches_the_others(clients):
    first, second = clients
    await report_progress(second, False)
    assert second.job_progress_at == -math.inf
    await report_progress(first, True)
    await report_progress(second, False)
    assert 0 <= time.monotonic() - second.job_progress_at < DRAIN_TIMEOUT_SECONDS


async def test_barrier_times_out_only_without_progress(clients, monkeypatch):
    first, second = clients
    monkeypatch.setattr(coordinator, "BARRIER_TIMEOUT_SECONDS", 0.01)
    with pytest.raises(BenchError, match="a host is missing"):
        await first.wait_at_barrier("drained")
    await report_progress(second, True)
    with pytest.raises(TimeoutError):
        await asyncio.wait_for(first.wait_at_barrier("drained"), 0.5)
