"""Offers this process's workers to the routers that it cannot reach. See journal/workers-across-partitions.md.

A worker that writes for a reader stays on its side of a partition, and any other goes to a side that needs it. Only
workers reach both sides, so each carries its own offer as an inquiry. inquiry_responder.py decides at the other end.
"""

from collections import defaultdict
from collections.abc import Collection, Mapping
from math import inf
from random import Random
from typing import Annotated, ClassVar

from msgspec import Meta, Struct, msgpack

from nobleflow.cluster.interface import ProcessInfo
from nobleflow.cluster.reachability import Reachability
from nobleflow.protocol.versions import ClusterVersion
from nobleflow.protocol.worker import MAX_SLOTS, Inquire, Name
from nobleflow.scheduling.config import REATTACHMENT_TIMEOUT_SECONDS
from nobleflow.scheduling.messages import Priority
from nobleflow.scheduling.slots.directory import PoolDirectory
from nobleflow.scheduling.workers.job import Job
from nobleflow.scheduling.workers.session import WorkerSession

ROUND_SECONDS = 0.5
_URGENT_SECONDS = 10.0
"""A router that has been silent for less is asked in every round, because a partition causes handoffs."""
_ROUTER_INTERVAL_SECONDS = 2.0
"""Between two inquiries to any other silent router, which is probably down."""
_MIN_CONNECTION_SECONDS = 2.0
"""By then every search on this side has had time to find a worker that has just arrived."""
_MAX_INQUIRIES_PER_ROUND = 16
"""Each costs its target a handshake."""
_SPARE_WORKERS_PER_STREAM = 3
"""They stay for the handoffs of a side without the ledger, because a worker behind a load balancer cannot return."""


class WorkerOffer(Struct, array_like=True, gc=False):
    """The payload of an inquiry. The worker can forge it, which affects only that worker."""

    min_cluster_version: ClassVar[int] = 3

    pool_keys: list[str]
    """The pools in which it has a free slot, that of its model first."""
    receipts: Annotated[list[Name], Meta(max_length=MAX_SLOTS)]
    """Its jobs whose leaders the target may reach."""
    is_available: bool
    """It writes for no reader at its present router, so it may leave."""
    seeks_ledger: bool = False
    """Its present router lacks the ledger, so it can give the worker no new stream."""
    needs_all_leaders: bool = False
    """The worker is a guest. It may move only if the target reaches the leaders of all `receipts`."""


class InquirySender:
    def __init__(
        self, reachability: Reachability, directory: PoolDirectory, cluster_version: ClusterVersion, random: Random
    ) -> None:
        self._reachability = reachability
        self._directory = directory
        self._cluster_version = cluster_version
        self._random = random
        self._schedule: dict[int, tuple[float, float]] = {}
        """By router key: since when it has been unreachable, and when its next inquiry is due."""
        self._last_sessions: list[WorkerSession] = []
        self._last_target: ProcessInfo | None = None
        self._absences: dict[WorkerSession, set[str]] = {}
        """The receipts that each worker's next inquiry reports."""
        self._report_allowance = _MAX_INQUIRIES_PER_ROUND

    def record_absence(self, session: WorkerSession, job: Job, now: float) -> None:
        """The worker stays although `job` has no leader here. That leader must recall it, or stop waiting for it."""
        if job.epoch and job.lease.get_search_seconds(now) < REATTACHMENT_TIMEOUT_SECONDS:
            self._absences.setdefault(session, set()).add(job.receipt)

    def report_absences(self, now: float) -> None:
        """Call it after all jobs have been checked, because any of them may still move the worker."""
        for session, kept_receipts in list(self._absences.items()):
            if session.is_closed or now < session.next_move_at or not self._relays_offers(session):
                del self._absences[session]
            elif self._report_allowance and self._may_inquire(session, now):
                receipts = self._list_cut_off_receipts(session)
                is_available = _is_available(session, receipts)
                if is_available or any(map(_has_reader, session.worker.jobs.values())):
                    del self._absences[session]
                    self._report_absence(session, sorted(kept_receipts.intersection(receipts)), is_available, now)

    def _report_absence(self, session: WorkerSession, receipts: list[str], is_available: bool, now: float) -> None:
        if receipts and (targets := self._reachability.list_serving_routers(self._random.choice(receipts))):
            self._report_allowance -= 1
            offer = WorkerOffer([], receipts, is_available)
            self._send_offer(session, self._random.choice(targets).worker_url, offer, now)

    def offer_guest(self, session: WorkerSession, router_url: str, pool_key: str, now: float) -> None:
        if self._report_allowance and self._may_inquire(session, now - _ROUTER_INTERVAL_SECONDS):
            self._report_allowance -= 1
            offer = WorkerOffer([pool_key], list(session.worker.jobs)[:MAX_SLOTS], True, needs_all_leaders=True)
            self._send_offer(session, router_url, offer, now)

    def start_round(
        self, sessions: Collection[WorkerSession], targets: Mapping[int, ProcessInfo], now: float, *, has_ledger: bool
    ) -> None:
        """Offer one worker of each kind to one of `targets`, and ever more for as long as that router takes them."""
        self._report_allowance = _MAX_INQUIRIES_PER_ROUND
        self._schedule = {key: self._schedule.get(key, (now, -inf)) for key in targets}
        moved_count = sum(session.is_closed for session in self._last_sessions)
        self._last_sessions = []
        if not (moved_count and self._last_target):
            self._last_target = self._select_target(targets, now)
        if (target := self._last_target) is None:
            return
        for group in self._group_available_workers(sessions, now):
            spare_count = _SPARE_WORKERS_PER_STREAM * self._directory.count_used_slots(group[0].pool.key)
            surplus_count = len(group) - spare_count
            count = min(len(group), 1 + 2 * moved_count, _MAX_INQUIRIES_PER_ROUND)
            for index, session in enumerate(self._random.sample(group, count)):
                receipts, pool_keys = self._list_cut_off_receipts(session), list_free_pool_keys(session)
                is_idle = len(session.worker.jobs) == len(receipts)
                offer = WorkerOffer(pool_keys, receipts, True, is_idle and not has_ledger and index < surplus_count)
                self._send_offer(session, target.worker_url, offer, now)
                self._last_sessions.append(session)

    def _select_target(self, targets: Mapping[int, ProcessInfo], now: float) -> ProcessInfo | None:
        due_keys = [key for key, (_, due_time) in self._schedule.items() if due_time <= now]
        if not due_keys:
            return None
        key = min(due_keys, key=lambda key: (self._schedule[key][1], self._random.random()))
        silent_since = self._schedule[key][0]
        self._schedule[key] = silent_since, now + _ROUTER_INTERVAL_SECONDS * (now > silent_since + _URGENT_SECONDS)
        return targets[key]

    def _group_available_workers(self, sessions: Collection[WorkerSession], now: float) -> list[list[WorkerSession]]:
        """A rare capability, or a job that the other side may be waiting for, makes a group of its own."""
        groups: defaultdict[tuple[object, ...], list[WorkerSession]] = defaultdict(list)
        for session in sessions:
            if now > session.worker.connected_at + _MIN_CONNECTION_SECONDS and self._may_inquire(session, now):
                receipts = self._list_cut_off_receipts(session)
                if (receipts or session.worker.free_slot_count) and _is_available(session, receipts):
                    groups[bool(receipts), session.pool.key, *session.worker.capabilities].append(session)
        return list(groups.values())

    def _list_cut_off_receipts(self, session: WorkerSession) -> list[str]:
        searching_receipts = (receipt for receipt, job in session.worker.jobs.items() if job.lease.source_id is None)
        return list(filter(self._reachability.is_cut_off, searching_receipts))[:MAX_SLOTS]

    def _may_inquire(self, session: WorkerSession, now: float) -> bool:
        return now >= max(session.next_move_at, session.inquired_at + ROUND_SECONDS) and self._relays_offers(session)

    def _relays_offers(self, session: WorkerSession) -> bool:
        return session.hello.relays_inquiries and self._cluster_version.allows_type(WorkerOffer)

    def _send_offer(self, session: WorkerSession, router_url: str, offer: WorkerOffer, now: float) -> None:
        session.inquired_at = now
        session.connection.send_frame(Inquire(router_url, msgpack.encode(offer)))


def list_free_pool_keys(session: WorkerSession) -> list[str]:
    worker, pool = session.worker, session.pool
    capable_keys = (item.key for item in pool.capable_pools.values() if worker.worker_id in item.workers)
    return [pool.key, *capable_keys] if worker.free_slot_count else []


def _is_available(session: WorkerSession, cut_off_receipts: Collection[str]) -> bool:
    jobs = session.worker.jobs.values()
    return all(job.priority is Priority.UNREAD or job.receipt in cut_off_receipts for job in jobs)


def _has_reader(job: Job) -> bool:
    """Nothing is known about a restored job until its leader has classified it."""
    return job.lease.source_id is not None and job.priority is Priority.HANDOFF
