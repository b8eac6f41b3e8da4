"""Moves workers away from a process that cannot reach their streams' leaders, or that has no quorum."""

from collections.abc import Callable, Collection
from itertools import count, islice
from math import inf
from typing import Protocol

from nobleflow.cluster.interface import MembershipView, ProcessInfo
from nobleflow.cluster.reachability import Reachability
from nobleflow.protocol.identifiers import is_same_router
from nobleflow.protocol.timeouts import REPLACEMENT_TIMEOUT_SECONDS
from nobleflow.scheduling.config import REATTACHMENT_TIMEOUT_SECONDS
from nobleflow.scheduling.messages import Priority
from nobleflow.scheduling.workers.context import SessionContext
from nobleflow.scheduling.workers.inquiries import InquirySender
from nobleflow.scheduling.workers.job import Job
from nobleflow.scheduling.workers.session import WorkerSession

_MOVE_AFTER_SEARCH_SECONDS = 0.8
"""Longer than an election, so a leader that stays unreachable from here is beyond a partition."""
_MOVE_AFTER_REPLAY_SECONDS = 8.0
"""The same while every member answers probes. The leader is then replaying, and a move would only cost a handshake."""
_MAX_LEADER_SILENCE_SECONDS = REATTACHMENT_TIMEOUT_SECONDS / 2
"""Earlier delays lengthen this process's timeouts, but not the time for which the leader waits."""
_MAX_MOVING_SECONDS = REATTACHMENT_TIMEOUT_SECONDS + REPLACEMENT_TIMEOUT_SECONDS
"""By then any leader has replaced the job. Further moves would only keep the worker's other slots unusable."""
_MOVE_AFTER_QUORUM_LOSS_SECONDS = 3.0
_IDLE_MOVE_INTERVAL_SECONDS = 5.0
_IDLE_MOVES_PER_CHECK = 5


class WorkerMover(Protocol):
    def __call__(
        self, session: WorkerSession, router_url: str | None, now: float, *, prefers_spare: bool = False
    ) -> None: ...


class Evacuation:
    def __init__(
        self,
        context: SessionContext,
        membership: MembershipView,
        reachability: Reachability,
        inquiries: InquirySender,
        move_worker: WorkerMover,
        get_session: Callable[[Job], WorkerSession],
    ) -> None:
        self._context = context
        self._membership = membership
        self._reachability = reachability
        self._inquiries = inquiries
        self._move_worker = move_worker
        self._get_session = get_session
        self._quorum_lost_at = inf
        self._move_indexes = count()

    def check_search(self, job: Job, now: float) -> None:
        """`job` has no leader."""
        is_partitioned = self._reachability.has_unreachable_member(job.receipt)
        timeout_seconds = _MOVE_AFTER_SEARCH_SECONDS if is_partitioned else _MOVE_AFTER_REPLAY_SECONDS
        outbox = self._context.outbox
        timeout_seconds *= outbox.get_timeout_factor(outbox.find_members(job.receipt))
        has_timed_out = job.lease.get_search_seconds(now) > timeout_seconds
        if has_timed_out or (is_partitioned and self._reachability.is_cut_off(job.receipt)):
            self._move_job(job, now)

    def check_silent_leaders(self, read_at: float, now: float) -> None:
        """Unless frames are still arriving late, a long silence of a leader that is not slow is a partition."""
        congestion, silent_since = self._membership.congestion, read_at - _MAX_LEADER_SILENCE_SECONDS
        if congestion.max_timeout_factor > 2 and congestion.delayed_at < silent_since:
            for job in self._context.leases.list_silent_holders(silent_since):
                if job.epoch and job.lease.source_id not in congestion.slow_ids:
                    self._move_job(job, now)

    def check_quorum(
        self, sessions: Collection[WorkerSession], now: float, *, has_quorum: bool, is_in_minority: bool
    ) -> None:
        """No lease moves a worker without a job. It keeps its connection until another router accepts it."""
        self._quorum_lost_at = inf if has_quorum and not is_in_minority else min(self._quorum_lost_at, now)
        if now - self._quorum_lost_at > _MOVE_AFTER_QUORUM_LOSS_SECONDS * self._context.outbox.timeout_factor:
            due_sessions = (
                session
                for session in sessions
                if not session.worker.jobs and now >= session.next_move_at + _IDLE_MOVE_INTERVAL_SECONDS
            )
            for session in list(islice(due_sessions, _IDLE_MOVES_PER_CHECK)):
                peers = (peer for peer in self._membership.list_peers() if self._serves_worker(peer.info, session))
                # The routers of a minority that has a quorum would accept each other's workers.
                if has_quorum and (
                    urls := [item.info.worker_url for item in peers if not (item.is_alive or item.is_retired)]
                ):
                    self._move_worker(session, urls[next(self._move_indexes) % len(urls)], now)
                elif not has_quorum and next(peers, None):
                    self._move_worker(session, None, now)
                else:
                    session.next_move_at = now

    def _move_job(self, job: Job, now: float) -> None:
        session = self._get_session(job)
        worker = session.worker
        confirmed_at = job.lease.confirmed_at if job.lease.confirmed_at > worker.connected_at else -inf
        moving_seconds = worker.history.record_search(job.receipt, confirmed_at, now)
        has_returned = moving_seconds > now - worker.connected_at
        if moving_seconds > _MAX_MOVING_SECONDS:
            return
        # A restored job has no priority. But by then the other side has kept the worker, if the job has a reader.
        is_unread = job.priority is Priority.UNREAD or moving_seconds > 2 * REATTACHMENT_TIMEOUT_SECONDS
        if (session.was_requested and confirmed_at == -inf) or (
            (has_returned or is_unread) and self._has_jobs_on_both_sides(session, job, now, includes_unread=is_unread)
        ):
            self._inquiries.record_absence(session, job, now)
            return
        members = self._reachability.list_serving_routers(job.receipt)
        # A router without the worker's model accepts it only until its jobs have ended.
        slow_ids = self._membership.congestion.slow_ids
        members.sort(key=lambda info: (not self._serves_worker(info, session), info.process_id in slow_ids))
        # A worker that is still re-attaching may have left a partition to the same side, so it is sent to a member.
        is_reattaching = now - worker.connected_at <= REATTACHMENT_TIMEOUT_SECONDS
        is_spare_cut_off = self._reachability.is_on_same_side(session.advertised_urls.spare_url)
        url = members[0].worker_url if members else None
        self._move_worker(session, url, now, prefers_spare=not (is_reattaching or is_spare_cut_off))

    def _has_jobs_on_both_sides(self, session: WorkerSession, job: Job, now: float, *, includes_unread: bool) -> bool:
        """Each side of a partition would send such a worker to the other, until both had replaced it."""
        return self._reachability.is_cut_off(job.receipt) and any(
            other.epoch
            and (includes_unread or other.priority is not Priority.UNREAD)
            and other.lease.get_search_seconds(now) <= _MOVE_AFTER_SEARCH_SECONDS
            and not self._reachability.is_cut_off(other.receipt)
            for other in session.worker.jobs.values()
        )

    def _serves_worker(self, info: ProcessInfo, session: WorkerSession) -> bool:
        """Whether it is another router's process, and had the worker's model when it was last heard."""
        peer = self._membership.get_peer(info.process_id)
        is_remote = not is_same_router(info.process_id, self._context.outbox.local_id)
        return is_remote and peer is not None and session.pool.key in peer.load.pools
