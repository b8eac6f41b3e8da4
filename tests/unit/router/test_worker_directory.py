"""Routers find the workers that share a credential, and never mistake one worker's moves for that."""

import asyncio
import time
from math import inf
from random import Random
from types import SimpleNamespace

import pytest

from nobleflow.ledger.metadata.enrollment_rules import ENROLLMENT_PREFIX
from nobleflow.ledger.rules import apply_operation
from nobleflow.ledger.state import LedgerState
from nobleflow.protocol.versions import ClusterVersion
from nobleflow.router.runtime import worker_directory
from nobleflow.router.runtime.worker_directory import WorkerDirectory
from tests.support.waiting import wait_until

STEP_SECONDS = 0.002


class FakeSession:
    def __init__(self, sessions):
        self.worker = SimpleNamespace(worker_id="laptop", connected_at=time.monotonic())
        self.is_closed = self.is_rejected = False
        self.abandoned_at = inf
        self._sessions, sessions["laptop"] = sessions, self

    def get_active_time(self):
        return min(time.monotonic(), self.abandoned_at)

    def close(self):
        self.is_closed = True
        del self._sessions["laptop"]

    def reject_duplicate(self, now):
        self.is_rejected = True
        self.close()


@pytest.fixture
async def cluster(monkeypatch):
    """Four processes, whose calls to each other and to the ledger are delayed."""

    async def execute(operation, timeout_seconds):
        await asyncio.sleep(random.uniform(0, 3 * STEP_SECONDS))
        return apply_operation(state, operation)

    async def call_processes(process_ids, request):
        await asyncio.sleep(random.uniform(0, 3 * STEP_SECONDS))
        return [directories[process_ids[0]].describe_activity(request.worker_id)]

    def get_peer(process_id):
        info = SimpleNamespace(process_id=process_id)
        return SimpleNamespace(info=info, is_alive=process_id not in cluster.unreachable_ids)

    def create_directory(process_id):
        context = SimpleNamespace(
            ledger=SimpleNamespace(execute=execute),
            cluster_version=ClusterVersion(2),
            membership=SimpleNamespace(get_peer=lambda id_: get_peer(id_) if id_ < 4 else None),
            process=SimpleNamespace(process_id=process_id, router_id="router"),
        )
        return WorkerDirectory(context, SimpleNamespace(call_processes=call_processes), sessions[process_id], None)

    monkeypatch.setattr(worker_directory, "ROUND_INTERVAL_SECONDS", STEP_SECONDS)
    monkeypatch.setattr(worker_directory, "CLAIM_INTERVAL_SECONDS", 10 * STEP_SECONDS)
    monkeypatch.setattr(worker_directory, "describe_session", lambda *_: "connection")
    random, state, sessions = Random(1), LedgerState(), [{} for _ in range(4)]
    directories = list(map(create_directory, range(4)))
    cluster = SimpleNamespace(sessions=sessions, unreachable_ids=set())
    cluster.get_holder = lambda: state.fences.get(ENROLLMENT_PREFIX + "laptop")
    async with asyncio.TaskGroup() as group:
        tasks = [group.create_task(directory.claim_workers()) for directory in directories]
        yield cluster
        for task in tasks:
            task.cancel()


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
