"""Workers of a model that this process does not serve. They stay only while they have jobs and no better router."""

from collections.abc import Mapping
from dataclasses import dataclass
from random import Random

from nobleflow.cluster.interface import MembershipView
from nobleflow.cluster.pool_load import matches_pool_key
from nobleflow.protocol.generation import compute_fingerprint_digest
from nobleflow.scheduling.trust.history import HistoryTable
from nobleflow.scheduling.workers.evacuation import WorkerMover
from nobleflow.scheduling.workers.inquiries import InquirySender
from nobleflow.scheduling.workers.session import WorkerSession

_TOPIC = "guest_move"
_ARRIVAL_TOPIC = "guest_arrival"
_ARRIVAL_SECONDS = 1.0
"""By then every process has the announcement of the move."""
_IDLE_SECONDS = 1.5
"""A guest learns its pay in this time."""
_FIRST_SEARCH_SECONDS = 3.0
"""By then the router that the guest has left is no longer listed, if it is draining, dead or cut off."""
_SEARCH_INTERVAL_SECONDS = 0.5


@dataclass(slots=True)
class _Guest:
    model: str
    fingerprint_digest: bytes
    idle_deadline: float
    next_search_at: float


class UnservedModelWorkers:
    def __init__(
        self,
        membership: MembershipView,
        histories: HistoryTable,
        inquiries: InquirySender,
        move_worker: WorkerMover,
        random: Random,
    ) -> None:
        self._membership = membership
        self._inquiries = inquiries
        self._move_worker = move_worker
        self._random = random
        self._guests: dict[WorkerSession, _Guest] = {}
        self._histories = histories
        self._moved_worker_ids: list[bytes] = []
        """Announced by other processes. A worker that is sent back may return to any of them."""
        membership.subscribe_to_topic(_TOPIC, self._moved_worker_ids.append)
        self._pending_worker_ids: dict[str, None] = {}
        """Those whose last move is not known to have succeeded."""
        membership.subscribe_to_topic(_ARRIVAL_TOPIC, lambda payload: self._complete_move(payload.decode()))

    def add_session(self, session: WorkerSession, model: str, fingerprint: str, now: float) -> None:
        digest = compute_fingerprint_digest(fingerprint)
        self._guests[session] = _Guest(model, digest, now + _IDLE_SECONDS, now + _FIRST_SEARCH_SECONDS)

    def remove_session(self, session: WorkerSession) -> None:
        self._guests.pop(session, None)

    def check_sessions(self, sessions: Mapping[str, WorkerSession], now: float) -> list[WorkerSession]:
        """Move busy guests to routers that can offer their free slots. Return the idle ones, which must be closed."""
        while self._moved_worker_ids:
            self._record_move(self._moved_worker_ids.pop().decode(), now)
        self._check_moves(sessions, now)
        for session, guest in self._guests.items():
            if session.worker.jobs:
                guest.idle_deadline = now + _IDLE_SECONDS
                if now >= guest.next_search_at and _reaches_all_leaders(session):
                    guest.next_search_at = now + _SEARCH_INTERVAL_SECONDS
                    self._move_guest(session, guest, now)
        return [session for session, guest in self._guests.items() if now > guest.idle_deadline]

    def _record_move(self, worker_id: str, now: float) -> None:
        self._histories.get_history(worker_id).record_guest_move(now)
        self._pending_worker_ids[worker_id] = None

    def _complete_move(self, worker_id: str) -> None:
        self._histories.get_history(worker_id).clear_guest_move()
        self._pending_worker_ids.pop(worker_id, None)

    def _check_moves(self, sessions: Mapping[str, WorkerSession], now: float) -> None:
        """Only a failed move delays the next. One has succeeded once the leaders of all jobs answer at its target."""
        for worker_id in list(self._pending_worker_ids):
            if self._histories.get_history(worker_id).allows_guest_move(now):
                self._complete_move(worker_id)
            elif (
                (session := sessions.get(worker_id))
                and session not in self._guests
                and now > session.worker.connected_at + _ARRIVAL_SECONDS
                and _reaches_all_leaders(session)
            ):
                self._complete_move(worker_id)
                self._membership.announce_to_peers(_ARRIVAL_TOPIC, worker_id.encode())

    def _move_guest(self, session: WorkerSession, guest: _Guest, now: float) -> None:
        """After a move that is not known to have succeeded, the target must first confirm that the next one will."""
        targets = [
            (peer.info.worker_url, key)
            for peer in self._membership.list_serving_peers()
            for key in peer.load.pools
            if matches_pool_key(key, guest.model, guest.fingerprint_digest)
        ]
        if not targets:
            return
        url, pool_key = self._random.choice(targets)
        if session.worker.history.allows_guest_move(now):
            self._record_move(session.worker.worker_id, now)
            self._membership.announce_to_peers(_TOPIC, session.worker.worker_id.encode())
            self._move_worker(session, url, now)
        else:
            self._inquiries.offer_guest(session, url, pool_key, now)


def _reaches_all_leaders(session: WorkerSession) -> bool:
    return all(job.lease.source_id is not None for job in session.worker.jobs.values())
