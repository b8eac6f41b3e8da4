"""Worker directories of four processes, with fake sessions."""

import asyncio
import contextlib
import time
from math import inf
from random import Random
from types import SimpleNamespace

from nobleflow.ledger.metadata.enrollment_rules import ENROLLMENT_PREFIX
from nobleflow.ledger.rules import apply_operation
from nobleflow.ledger.state import LedgerState
from nobleflow.protocol.versions import ClusterVersion
from nobleflow.router.runtime import worker_directory
from nobleflow.router.runtime.worker_directory import WorkerDirectory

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


@contextlib.asynccontextmanager
async def run_directories(monkeypatch):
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
