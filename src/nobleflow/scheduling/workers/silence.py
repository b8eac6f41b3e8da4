"""Tells a silent worker from a router that has lost the workers' network, by whether it still hears another worker."""

from collections.abc import Collection
from math import inf

from nobleflow.protocol.worker import PING_INTERVAL_SECONDS
from nobleflow.scheduling.config import REATTACHMENT_TIMEOUT_SECONDS
from nobleflow.scheduling.workers.session import WorkerSession
from nobleflow.scheduling.workers.worker_state import WorkerState


class SilenceReview:
    def __init__(self) -> None:
        self._sessions: dict[WorkerSession, None] = {}
        """Those whose silence is not confirmed yet."""

    def add_session(self, session: WorkerSession) -> None:
        self._sessions[session] = None

    def confirm_silences(self, sessions: Collection[WorkerSession], now: float) -> None:
        """If no other worker is heard, the silent ones have the time of a router's failure to reach another router."""
        if not self._sessions:
            return
        pending = [session for session in self._sessions if not session.is_closed and session.worker.is_silent]
        self._sessions = {}
        witness_heard_at = _find_last_healthy_worker_time(sessions, [session.worker for session in pending])
        for session in pending:
            worker = session.worker
            is_confirmed = (
                witness_heard_at > worker.suspected_at
                or now > worker.row.heard_at + REATTACHMENT_TIMEOUT_SECONDS
                or not any(other is not session and _was_connected(other.worker, worker) for other in sessions)
            )
            if is_confirmed:
                worker.is_silence_confirmed = True
                session.jobs.publish_condition(now)
            else:
                self._sessions[session] = None


def _find_last_healthy_worker_time(sessions: Collection[WorkerSession], silent_workers: list[WorkerState]) -> float:
    """Return when a worker was last heard that did not fall silent with the others, or any time that confirms all."""
    first_heard_at = min((worker.row.heard_at for worker in silent_workers), default=0.0)
    last_suspected_at = max((worker.suspected_at for worker in silent_workers), default=0.0)
    heard_at = -inf
    for session in sessions:
        if session.worker.suspected_at < first_heard_at:
            heard_at = max(heard_at, session.worker.row.heard_at)
            if heard_at > last_suspected_at:
                break
    return heard_at


def _was_connected(other: WorkerState, worker: WorkerState) -> bool:
    """Whether `other` still reported when `worker` fell silent."""
    return other.row.heard_at > worker.row.heard_at - 2 * PING_INTERVAL_SECONDS
