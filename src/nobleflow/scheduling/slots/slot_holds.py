"""Finds and keeps a slot for each request of this process, from its arrival to its acceptance.

A hold is a job that is not prepared yet. It is leased from its registry like any job, and a handoff may take it.
"""

from dataclasses import dataclass, field
from math import inf
from random import Random
from typing import Protocol

from msgspec.structs import replace

from nobleflow.cluster.lease import LEASE_TIMEOUT_SECONDS, RENEWAL_INTERVAL_SECONDS
from nobleflow.cluster.outbox import Outbox
from nobleflow.protocol.identifiers import ProcessId
from nobleflow.scheduling.expiring_set import ExpiringSet
from nobleflow.scheduling.messages import Denial, JobReport, OfferSlot, Priority, RenewJob, RequestSlot, StopJob
from nobleflow.scheduling.slots.allocator import SlotAllocator
from nobleflow.scheduling.slots.remote_pools import RemotePoolCache

MAX_WAIT_SECONDS = 2.0
"""How long a wallet below its share waits for a slot that a heavier wallet must give up."""
MAX_WAITING_REQUESTS_PER_WALLET = 16
_MAX_ASKED_POOLS = 5
_OFFER_TIMEOUT_SECONDS = 0.15
_RETRY_SECONDS = 0.1
_DENIAL_MEMORY_SECONDS = 0.1
_SILENCE_MEMORY_SECONDS = 1.0
_HOLD_TIMEOUT_SECONDS = LEASE_TIMEOUT_SECONDS - RENEWAL_INTERVAL_SECONDS
"""A hold is given up here before its registry gives it up."""
_ALL_WALLETS = ""


class HoldListener(Protocol):
    def handle_hold(self, receipt: str, now: float) -> None:
        """A slot is held. Called again for each one that replaces a lost hold."""

    def handle_denial(self, receipt: str) -> None: ...


@dataclass(slots=True)
class Hold:
    request: RequestSlot
    wait_until: float
    registry_id: ProcessId | None = None
    """The process that holds the slot or, without an `offer`, the one whose answer is awaited."""
    offer: OfferSlot | None = None
    deadline: float = inf
    denials: dict[ProcessId, Denial | None] = field(default_factory=dict)
    """The pools that were asked in this round. None stands for a missing answer."""


class SlotHolds:
    listener: HoldListener
    """Set after construction, because the stream layer is built on top of the pools."""

    def __init__(self, allocator: SlotAllocator, remote_pools: RemotePoolCache, outbox: Outbox, random: Random) -> None:
        self._allocator = allocator
        self._remote_pools = remote_pools
        self._outbox = outbox
        self._random = random
        self.holds: dict[str, Hold] = {}
        self._waiting_receipts: dict[str, set[str]] = {}
        """By wallet."""
        self._denied_wallets: ExpiringSet[tuple[str, str]] = ExpiringSet(_DENIAL_MEMORY_SECONDS)
        """The models and wallets for which a search has just failed, so that the next one asks no other process."""
        self._silent_process_ids: ExpiringSet[ProcessId] = ExpiringSet(_SILENCE_MEMORY_SECONDS)

    def is_denial_certain(self, model: str, wallet_id: str, now: float) -> bool:
        """Return whether a search has just failed, and this process has no slot either. Sends and stores nothing."""
        is_wallet_denied = (model, wallet_id) in self._denied_wallets
        if not is_wallet_denied and (model, _ALL_WALLETS) not in self._denied_wallets:
            return False
        denial = self._allocator.check_share(model, wallet_id, Priority.ADMISSION, now)
        return denial is not None and (is_wallet_denied or denial != "below_share")

    def start_hold(self, request: RequestSlot, now: float) -> None:
        hold = self.holds[request.receipt] = Hold(request, now + MAX_WAIT_SECONDS)
        process_id = self._allocator.select_emptier_pool(request)
        if process_id is None or process_id in self._silent_process_ids:
            self._start_round(hold, now)
        else:
            self._ask_pool(hold, process_id, now)

    def take_slot(self, receipt: str) -> tuple[ProcessId, OfferSlot] | None:
        """Hand the slot over to the caller, or return None while there is none."""
        hold = self.holds[receipt]
        if hold.registry_id is None or hold.offer is None:
            return None
        del self.holds[receipt]
        return hold.registry_id, hold.offer

    def release_hold(self, receipt: str) -> None:
        if hold := self.holds.pop(receipt, None):
            self._stop_waiting(hold)
            self._release_slot(hold)

    def receive_message(self, sender_id: ProcessId, message: OfferSlot | JobReport, now: float) -> bool:
        """Return False if the message concerns no hold."""
        hold = self.holds.get(message.receipt)
        if hold is None:
            return False
        if message.worker_id is None:
            if hold.offer is None and sender_id == hold.registry_id and isinstance(message, OfferSlot):
                hold.denials[sender_id] = message.denial
                self._ask_next_pool(hold, now)
        elif hold.offer is None:
            # A report can overtake its offer. The job of an offer that was lost ends with its lease.
            if isinstance(message, OfferSlot):
                self._use_offer(hold, sender_id, message, now)
        elif (sender_id, message.worker_id) != (hold.registry_id, hold.offer.worker_id):
            self._outbox.send(sender_id, StopJob(message.receipt, message.worker_id, 0))
        elif isinstance(message, JobReport):
            if message.condition != "healthy":
                self._start_round(hold, now)
            elif sender_id != self._outbox.local_id:
                hold.deadline = now + _HOLD_TIMEOUT_SECONDS
                self._outbox.send(sender_id, RenewJob(message.receipt, message.worker_id, 0))
        return True

    def check_timeouts(self, read_at: float, now: float) -> None:
        self._denied_wallets.remove_expired(now)
        self._silent_process_ids.remove_expired(now)
        for hold in [hold for hold in self.holds.values() if read_at > hold.deadline]:
            self._expire_deadline(hold, now)

    def handle_link_reset(self, process_id: ProcessId, now: float) -> None:
        for hold in [hold for hold in self.holds.values() if hold.registry_id == process_id]:
            self._expire_deadline(hold, now)

    def _expire_deadline(self, hold: Hold, now: float) -> None:
        if hold.registry_id is not None:
            self._silent_process_ids.add(hold.registry_id, now)
        if hold.registry_id is not None and hold.offer is None:
            self._ask_next_pool(hold, now)
        else:
            self._start_round(hold, now)

    def _start_round(self, hold: Hold, now: float) -> None:
        self._release_slot(hold)
        hold.denials.clear()
        self._ask_next_pool(hold, now)

    def _ask_next_pool(self, hold: Hold, now: float) -> None:
        """Prefer a free slot here, then an advertised one, then one that must be preempted, then any pool's answer."""
        request, local_id = hold.request, self._outbox.local_id
        offer = self._allocator.hold_slot(request, local_id, now, may_preempt=False)
        process_id = None if offer.worker_id else self._select_pool(hold)
        if offer.worker_id is None and not (process_id and self._advertises_free_slot(request.model, process_id)):
            offer = self._allocator.hold_slot(request, local_id, now)
        if offer.worker_id is not None:
            self._use_offer(hold, local_id, offer, now)
        elif process_id is not None:
            self._ask_pool(hold, process_id, now)
        else:
            self._finish_round(hold, {offer.denial, *hold.denials.values()}, now)

    def _ask_pool(self, hold: Hold, process_id: ProcessId, now: float) -> None:
        hold.registry_id, hold.deadline = process_id, now + _OFFER_TIMEOUT_SECONDS
        hold.denials[process_id] = None
        self._outbox.send(process_id, hold.request)

    def _advertises_free_slot(self, model: str, process_id: ProcessId) -> bool:
        load = self._remote_pools.get_pools(model).loads[process_id]
        return load.spare_slot_count > load.preemptible_slot_count

    def _select_pool(self, hold: Hold) -> ProcessId | None:
        if len(hold.denials) == _MAX_ASKED_POOLS:
            return None
        loads = self._remote_pools.get_pools(hold.request.model).loads
        process_ids = [id_ for id_ in loads if id_ not in hold.denials and id_ not in self._silent_process_ids]
        weights = [loads[id_].spare_slot_count for id_ in process_ids]
        return self._random.choices(process_ids, weights if any(weights) else None)[0] if process_ids else None

    def _finish_round(self, hold: Hold, denials: set[Denial | None], now: float) -> None:
        request = hold.request
        if "queued" in denials and request.avoids_prefill_queue:
            hold.request = replace(request, avoids_prefill_queue=False)
            self._start_round(hold, now)
            return
        if "below_share" in denials and now < hold.wait_until:
            receipts = self._waiting_receipts.setdefault(request.wallet_id, set())
            if request.receipt in receipts or len(receipts) < MAX_WAITING_REQUESTS_PER_WALLET:
                receipts.add(request.receipt)
                hold.registry_id, hold.deadline = None, now + _RETRY_SECONDS
                return
        is_full_for_all = denials <= {"full", None}
        self._denied_wallets.add((request.model, _ALL_WALLETS if is_full_for_all else request.wallet_id), now)
        self.release_hold(request.receipt)
        self.listener.handle_denial(request.receipt)

    def _use_offer(self, hold: Hold, registry_id: ProcessId, offer: OfferSlot, now: float) -> None:
        self._stop_waiting(hold)
        hold.registry_id, hold.offer = registry_id, offer
        hold.deadline = inf if registry_id == self._outbox.local_id else now + _HOLD_TIMEOUT_SECONDS
        self.listener.handle_hold(offer.receipt, now)

    def _release_slot(self, hold: Hold) -> None:
        """The worker is not asked again, so that the `StopJob` cannot reach a later hold."""
        if hold.registry_id is not None and hold.offer is not None and hold.offer.worker_id is not None:
            request, worker_id = hold.request, hold.offer.worker_id
            self._outbox.send(hold.registry_id, StopJob(request.receipt, worker_id, 0))
            hold.request = replace(request, excluded_worker_ids=(*request.excluded_worker_ids, worker_id))
        hold.registry_id = hold.offer = None

    def _stop_waiting(self, hold: Hold) -> None:
        if receipts := self._waiting_receipts.get(hold.request.wallet_id):
            receipts.discard(hold.request.receipt)
            if not receipts:
                del self._waiting_receipts[hold.request.wallet_id]
