"""Routers find the workers that share a credential, and never mistake one worker's moves for that."""

import asyncio
import time
from math import inf
from random import Random

import pytest

from tests.support.unit.worker_directory import STEP_SECONDS, FakeSession, run_directories
from tests.support.waiting import wait_until


@pytest.fixture
async def cluster(monkeypatch):
    async with run_directories(monkeypatch) as cluster:
        yield cluster


async def test_one_of_four_workers_remains(cluster):
    sessions = [FakeSession(sessions) for sessions in cluster.sessions]
    await wait_until(lambda: sum(session.is_rejected for session in sessions) == 3)
    await asyncio.sleep(50 * STEP_SECONDS)
    assert [index for index, session in enumerate(sessions) if not session.is_closed] == [cluster.get_holder()]


async def test_duplicate_that_a_partition_has_hidden_is_found_afterwards(cluster):
    cluster.unreachable_ids = {0, 1}
    sessions = [FakeSession(cluster.sessions[0])]
    await wait_until(lambda: cluster.get_holder() == 0)
    sessions.append(FakeSession(cluster.sessions[1]))
    await wait_until(lambda: cluster.get_holder() == 1, interval_seconds=0)
    assert not any(session.is_rejected for session in sessions)
    cluster.unreachable_ids = set()
    await wait_until(lambda: any(session.is_rejected for session in sessions))


async def test_worker_that_keeps_moving_and_leaves_silent_connections_is_never_rejected(cluster):
    random, history = Random(2), []
    for _ in range(100):
        sessions = random.choice(cluster.sessions)
        if "laptop" in sessions:
            sessions["laptop"].close()
        history.append(session := FakeSession(sessions))
        session.abandoned_at = -inf
        await asyncio.sleep(random.choice([0, 12 * STEP_SECONDS]))  # Until Welcome, it uses the previous connection.
        for previous_session in history[-2:-1]:
            previous_session.abandoned_at = time.monotonic()
        session.abandoned_at = inf
        await asyncio.sleep(random.uniform(0, 12 * STEP_SECONDS))
    for session in history[:-1]:
        if not session.is_closed:
            session.close()

    await wait_until(lambda: cluster.get_holder() == cluster.sessions.index(sessions))
    assert not any(session.is_rejected for session in history)
