"""A busy service pauses between its batches, unless a large one was slow recently."""

import asyncio
import itertools
from unittest.mock import AsyncMock, Mock

import pytest

from nobleflow.ledger.service import server
from nobleflow.protocol.credentials import generate_secrets


@pytest.mark.parametrize(("operation_count", "expected_interval"), [(127, 0.05), (128, 0.02)])
async def test_large_slow_batch_shortens_the_interval_for_a_second(monkeypatch, operation_count, expected_interval):
    service = server.LedgerService(Mock(cluster_version=1), Mock(), None, generate_secrets())
    clock = Mock(**{"monotonic.return_value": 100.0})
    durations, start_times = [0.01, 0.01, 0.06, *[0.01] * 53], []

    def commit_requests():
        start_times.append(clock.monotonic())
        if not durations:
            raise asyncio.CancelledError
        clock.monotonic.return_value += durations.pop(0)
        return operation_count

    def advance_clock(seconds):
        clock.monotonic.return_value += seconds

    monkeypatch.setattr(server, "time", clock)
    monkeypatch.setattr(server, "asyncio", Mock(sleep=AsyncMock(side_effect=advance_clock)))
    monkeypatch.setattr(server, "CATCH_UP_SECONDS", 1.005)  # No batch ends exactly at the deadline.
    monkeypatch.setattr(service, "_commit_requests", AsyncMock(side_effect=commit_requests))
    monkeypatch.setattr(service, "_has_work", Mock(wait=AsyncMock()))

    with pytest.raises(asyncio.CancelledError):
        await service._run_while_active()

    intervals = [later - earlier for earlier, later in itertools.pairwise(start_times)]
    assert intervals == pytest.approx([0.05, 0.05, 0.06, *[expected_interval] * 50, 0.05, 0.05, 0.05])
