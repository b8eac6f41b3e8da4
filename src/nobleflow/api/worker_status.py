"""Joins a worker's account in the ledger with what the routers know of it."""

import time

from msgspec.structs import asdict

from nobleflow.protocol.ledger import WorkerAccount
from nobleflow.protocol.standing import QuarantineStatus, WorkerConnectionStatus, WorkerStatus
from nobleflow.scheduling.trust.history import WorkerHistory
from nobleflow.scheduling.workers.session import WorkerSession


def build_worker_status(
    account: WorkerAccount, connection: WorkerConnectionStatus | None, history: WorkerHistory | None
) -> WorkerStatus:
    status = WorkerStatus(**asdict(account), connection=connection)
    if history and history.quarantine_count:
        remaining_seconds = round(max(0.0, history.quarantined_until - time.monotonic()), 1)
        status.quarantine = QuarantineStatus(history.quarantine_count, remaining_seconds, history.quarantine_cause)
    return status


def describe_session(session: WorkerSession, router_id: str) -> WorkerConnectionStatus:
    worker, estimates = session.worker, session.worker.estimates
    return WorkerConnectionStatus(
        router_id=router_id,
        model=session.pool.model.name,
        slot_count=worker.slot_count,
        used_slot_count=worker.used_slot_count,
        decode_tokens_per_second=round(1 / max(estimates.decode_step_seconds, 1e-9), 1),
        prefill_tokens_per_second=round(1 / max(estimates.seconds_per_work, 1e-9), 1),
        round_trip_seconds=round(estimates.round_trip_seconds, 4),
        declared_slot_count=worker.declared_slot_count,
        max_slots=worker.max_slots,
        gap_count=worker.history.count_recent_gaps(time.monotonic()),
    )
