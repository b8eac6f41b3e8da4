"""Lists workers for operators: the ledger's accounts, joined with every process's connections and the quarantines."""

import heapq
import time
from collections.abc import Container, Mapping, Sequence

from msgspec.structs import astuple

from nobleflow.api.operations import QuarantineStatus, WorkerConnectionStatus, WorkerPage, WorkerStatus
from nobleflow.protocol.ledger import WorkerAccount
from nobleflow.router.admin.peer_calls import Answer, ConnectedWorkers, ListWorkers
from nobleflow.scheduling.trust.history import WorkerHistory
from nobleflow.scheduling.workers.session import WorkerSession


def describe_connected_workers(
    sessions: Mapping[str, WorkerSession], old_credential_ids: Container[str], router_id: str, request: ListWorkers
) -> ConnectedWorkers:
    worker_ids = heapq.nsmallest(request.limit, (worker_id for worker_id in sessions if worker_id > request.after))
    workers = {worker_id: _describe_session(sessions[worker_id], router_id) for worker_id in worker_ids}
    for worker_id, status in workers.items():
        status.has_old_credential = worker_id in old_credential_ids
    return ConnectedWorkers(workers)


def build_worker_page(
    request: ListWorkers,
    accounts: Sequence[WorkerAccount],
    answers: Sequence[Answer | None],
    histories: Mapping[str, WorkerHistory],
) -> WorkerPage:
    """`accounts` and each answer hold their first `request.limit` ids, so the first that many of all are complete."""
    accounts_by_id = {account.worker_id: account for account in accounts}
    connections: dict[str, WorkerConnectionStatus] = {}
    for answer in answers:
        if isinstance(answer, ConnectedWorkers):
            connections |= answer.workers
    worker_ids = {*accounts_by_id, *connections, *(worker_id for worker_id in histories if worker_id > request.after)}
    workers = []
    for worker_id in heapq.nsmallest(request.limit, worker_ids):
        status = WorkerStatus(*astuple(accounts_by_id.get(worker_id) or WorkerAccount(worker_id)))
        status.connection = connections.get(worker_id)
        if history := histories.get(worker_id):
            remaining_seconds = round(max(0.0, history.quarantined_until - time.monotonic()), 1)
            status.quarantine = QuarantineStatus(history.quarantine_count, remaining_seconds, history.quarantine_cause)
        workers.append(status)
    return WorkerPage(workers, answers.count(None))


def _describe_session(session: WorkerSession, router_id: str) -> WorkerConnectionStatus:
    worker, estimates = session.worker, session.worker.estimates
    return WorkerConnectionStatus(
        router_id=router_id,
        model=session.pool.model.name,
        slot_count=worker.slot_count,
        used_slot_count=worker.used_slot_count,
        decode_tokens_per_second=round(1 / max(estimates.decode_step_seconds, 1e-9), 1),
        prefill_tokens_per_second=round(1 / max(estimates.seconds_per_work, 1e-9), 1),
        round_trip_seconds=round(estimates.round_trip_seconds, 4),
    )
