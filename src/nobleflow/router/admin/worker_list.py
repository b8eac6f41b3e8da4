"""Lists workers for operators: the ledger's accounts, joined with every process's connections and the quarantines."""

import heapq
from collections.abc import Container, Mapping, Sequence

from nobleflow.api.operations import WorkerPage
from nobleflow.api.worker_status import build_worker_status, describe_session
from nobleflow.protocol.ledger import WorkerAccount
from nobleflow.protocol.standing import WorkerConnectionStatus
from nobleflow.router.admin.peer_calls import Answer, ConnectedWorkers, ListWorkers
from nobleflow.scheduling.trust.history import WorkerHistory
from nobleflow.scheduling.workers.session import WorkerSession


def describe_connected_workers(
    sessions: Mapping[str, WorkerSession], old_credential_ids: Container[str], router_id: str, request: ListWorkers
) -> ConnectedWorkers:
    worker_ids = heapq.nsmallest(request.limit, (worker_id for worker_id in sessions if worker_id > request.after))
    workers = {worker_id: describe_session(sessions[worker_id], router_id) for worker_id in worker_ids}
    for worker_id, status in workers.items():
        status.has_old_credential = worker_id in old_credential_ids
    return ConnectedWorkers(workers)


def build_worker_page(
    request: ListWorkers,
    accounts: Sequence[WorkerAccount],
    enrolled_ids: Sequence[str],
    answers: Sequence[Answer | None],
    histories: Mapping[str, WorkerHistory],
) -> WorkerPage:
    """Each of the lists and answers has its first `request.limit` ids, so the first that many of all are complete."""
    accounts_by_id = {account.worker_id: account for account in accounts}
    connections: dict[str, WorkerConnectionStatus] = {}
    for answer in answers:
        if isinstance(answer, ConnectedWorkers):
            connections |= answer.workers
    worker_ids = {*accounts_by_id, *connections, *enrolled_ids, *(id_ for id_ in histories if id_ > request.after)}
    workers = [
        build_worker_status(accounts_by_id.get(id_) or WorkerAccount(id_), connections.get(id_), histories.get(id_))
        for id_ in heapq.nsmallest(request.limit, worker_ids)
    ]
    return WorkerPage(workers, answers.count(None))
