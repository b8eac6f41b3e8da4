"""Limits how many long prompts of one wallet are with workers before any worker has accepted them.

Such a prompt can crash a tokenizer, and concurrent ones would reach every worker before the first report of harm. One
process coordinates each wallet. Its state is soft: a leader that gets no reply proceeds without a permit.
"""

from collections.abc import Mapping, Sequence
from dataclasses import dataclass, field
from math import inf
from typing import Literal
from zlib import crc32

from msgspec.structs import replace

from nobleflow.cluster.interface import MembershipView, Peer
from nobleflow.cluster.outbox import Outbox, RelayMessage
from nobleflow.protocol.identifiers import ProcessId
from nobleflow.scheduling.trust.backend_crash_limiter import MAX_HARMED_WORKERS, BackendCrashLimiter

WORKERS_PER_PERMIT = 20
"""So one wallet's unaccepted prompts endanger at most 5% of a model's workers."""
_REPEAT_SECONDS = 0.2
_REPLY_TIMEOUT_SECONDS = 0.6
_LEASE_SECONDS = 1.0

PermitState = Literal["waiting", "granted", "denied"]


class RequestPermit(RelayMessage, tag="p_request"):
    """From a stream's leader, repeated until it releases the permit."""

    receipt: str
    wallet_id: str
    pool_key: str
    request_bytes: int
    max_permit_count: int


class ReleasePermit(RelayMessage, tag="p_release"):
    receipt: str
    is_accepted: bool
    """A worker has accepted the prompt, which disproves the reports of harm."""
    delay_seconds: float = 0.0
    """For how long the worker of a stopped job may still report harm."""
    worker_ids: tuple[str, ...] = ()
    """Of those jobs. The delay ends once each has a `ReportPreparation`."""


class ReportPreparation(RelayMessage, tag="p_preparation"):
    """A worker has answered `Prepare`, or never will. From its registry, which outlasts the stream's end."""

    receipt: str
    worker_id: str
    is_harmful: bool


class PermitReply(RelayMessage, tag="p_reply"):
    receipt: str
    state: PermitState


PermitMessage = RequestPermit | ReleasePermit | ReportPreparation | PermitReply


@dataclass(slots=True)
class _Lease:
    request: RequestPermit
    leader_id: ProcessId
    expires_at: float = inf
    harmed_worker_ids: set[str] = field(default_factory=set)
    reported_worker_ids: set[str] = field(default_factory=set)
    stopped_worker_ids: tuple[str, ...] = ()
    """Set by the leader's release."""


@dataclass(slots=True)
class _Queue:
    """The leases of one wallet and pool, by receipt."""

    granted: dict[str, _Lease] = field(default_factory=dict)
    waiting: dict[str, _Lease] = field(default_factory=dict)


class PermitCoordinator:
    def __init__(self, outbox: Outbox, membership: MembershipView, crash_limiter: BackendCrashLimiter) -> None:
        self.outbox = outbox
        self._membership = membership
        self._crash_limiter = crash_limiter
        self._peers: Sequence[Peer] | None = None
        self._process_ids: list[ProcessId] = []
        self._leases: dict[str, _Lease] = {}
        self._queues: dict[tuple[str, str], _Queue] = {}
        self.local_permits: dict[str, PromptPermit] = {}
        """By receipt, those that this process's streams have requested."""

    def send_to_coordinator(self, wallet_id: str, message: PermitMessage) -> None:
        if (peers := self._membership.list_peers()) is not self._peers:
            peer_ids = [peer.info.process_id for peer in peers if peer.is_alive]
            self._peers, self._process_ids = peers, sorted([self.outbox.local_id, *peer_ids])
        self.outbox.send(self._process_ids[crc32(wallet_id.encode()) % len(self._process_ids)], message)

    def receive_message(self, sender_id: ProcessId, message: PermitMessage, now: float) -> bool:
        """Return whether the state of a local stream's permit has changed."""
        if isinstance(message, PermitReply):
            permit = self.local_permits.get(message.receipt)
            return permit is not None and permit.apply_reply(message.state, now)
        if isinstance(message, RequestPermit):
            self._renew_lease(sender_id, message, now)
        elif lease := self._leases.get(message.receipt):
            if isinstance(message, ReportPreparation):
                lease.reported_worker_ids.add(message.worker_id)
                if message.is_harmful:
                    lease.harmed_worker_ids.add(message.worker_id)
            elif message.is_accepted:
                lease.harmed_worker_ids.clear()
                self._remove_lease(lease, now)
            else:
                lease.expires_at, lease.stopped_worker_ids = now + message.delay_seconds, message.worker_ids
            if lease.stopped_worker_ids and lease.reported_worker_ids.issuperset(lease.stopped_worker_ids):
                lease.expires_at = now
        return False

    def expire_leases(self, read_at: float, now: float) -> None:
        for lease in [lease for lease in self._leases.values() if read_at > lease.expires_at]:
            self._remove_lease(lease, now)

    def _renew_lease(self, leader_id: ProcessId, request: RequestPermit, now: float) -> None:
        queue = self._queues.setdefault((request.wallet_id, request.pool_key), _Queue())
        if (lease := self._leases.get(request.receipt)) is None:
            lease = self._leases[request.receipt] = queue.waiting[request.receipt] = _Lease(request, leader_id)
        lease.request, lease.leader_id, lease.stopped_worker_ids = request, leader_id, ()
        lease.expires_at = now + _LEASE_SECONDS * self.outbox.timeout_factor
        self._grant_permits(queue)
        self._send_reply(lease, queue, now)

    def _remove_lease(self, lease: _Lease, now: float) -> None:
        request = lease.request
        del self._leases[request.receipt]
        if lease.harmed_worker_ids:
            self._crash_limiter.record_harm(
                request.wallet_id, request.request_bytes, sorted(lease.harmed_worker_ids), now
            )
        queue = self._queues[request.wallet_id, request.pool_key]
        queue.granted.pop(request.receipt, None)
        queue.waiting.pop(request.receipt, None)
        for next_lease in self._grant_permits(queue):
            self._send_reply(next_lease, queue, now)
        if not queue.granted:
            del self._queues[request.wallet_id, request.pool_key]

    def _grant_permits(self, queue: _Queue) -> list[_Lease]:
        leases = []
        while (lease := next(iter(queue.waiting.values()), None)) and (
            len(queue.granted) < lease.request.max_permit_count
        ):
            queue.granted[lease.request.receipt] = queue.waiting.pop(lease.request.receipt)
            leases.append(lease)
        return leases

    def _send_reply(self, lease: _Lease, queue: _Queue, now: float) -> None:
        request = lease.request
        worker_ids = self._crash_limiter.find_worker_ids(request.wallet_id, request.request_bytes, now)
        state: PermitState = "granted" if request.receipt in queue.granted else "waiting"
        # The two counts are not added, because the next worker may still disprove the request's own reports.
        if max(len(worker_ids), len(lease.harmed_worker_ids)) >= MAX_HARMED_WORKERS:
            state = "denied"
        self.outbox.send(lease.leader_id, PermitReply(request.receipt, state))


class PromptPermit:
    """One stream's permit, as its leader sees it."""

    def __init__(self, coordinator: PermitCoordinator, request: RequestPermit) -> None:
        self._coordinator = coordinator
        self._request = request
        self.state: PermitState | None = None
        """None until the first reply."""
        self._requested_at = self._replied_at = -inf

    def renew_request(self, worker_count: int, now: float) -> bool:
        """Return whether a request was due."""
        coordinator, request = self._coordinator, self._request
        if request.receipt not in coordinator.local_permits:
            coordinator.local_permits[request.receipt], self._replied_at = self, now
        elif now < self._requested_at + _REPEAT_SECONDS:
            return False
        # The time of the previous request is compared, so that a stall of this process is no timeout.
        unanswered_seconds = self._requested_at + _REPEAT_SECONDS - self._replied_at
        if self.state != "denied" and unanswered_seconds >= _REPLY_TIMEOUT_SECONDS * coordinator.outbox.timeout_factor:
            self.state = "granted"
        self._requested_at = now
        request = replace(request, max_permit_count=max(1, worker_count // WORKERS_PER_PERMIT))
        coordinator.send_to_coordinator(request.wallet_id, request)
        return True

    def apply_reply(self, state: PermitState, now: float) -> bool:
        previous_state, self._replied_at = self.state, now
        if previous_state in (None, "waiting") or state == "denied":
            self.state = state
        return self.state != previous_state

    def release_request(self, report_deadlines: Mapping[str, float], now: float, *, is_accepted: bool) -> None:
        """Each worker may report harm until its deadline, and its registry's message may be later than this one."""
        request = self._request
        if self._coordinator.local_permits.pop(request.receipt, None):
            worker_ids = tuple(worker_id for worker_id, deadline in report_deadlines.items() if deadline > now)
            report_deadline = max(report_deadlines.values(), default=now)
            delay_seconds = max(report_deadline - now, _REPEAT_SECONDS if self.state == "granted" else 0.0)
            release = ReleasePermit(request.receipt, is_accepted, delay_seconds, worker_ids)
            self._coordinator.send_to_coordinator(request.wallet_id, release)
            self.state = None
