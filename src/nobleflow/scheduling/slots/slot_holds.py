"""Keeps a slot for each request of this process, from its arrival to its acceptance.

A hold is a job that is not prepared yet. It is leased from its registry like any job, and a handoff may take it.
"""

from collections.abc import Collection
from dataclasses import dataclass
from math import inf
from typing import Protocol

from msgspec.structs import replace

from nobleflow.cluster.outbox import Outbox
from nobleflow.cluster.pool_load import build_pool_key
from nobleflow.protocol.identifiers import ProcessId
from nobleflow.protocol.streams import NewStream
from nobleflow.protocol.timeouts import LEASE_TIMEOUT_SECONDS, RENEWAL_INTERVAL_SECONDS
from nobleflow.scheduling.caches.keys import count_uncached_bytes
from nobleflow.scheduling.expiring_set import ExpiringSet
from nobleflow.scheduling.messages import Denial, JobReport, OfferSlot, Priority, RenewJob, RequestSlot, StopJob
from nobleflow.scheduling.policy.priorities import RETRY_SECONDS
from nobleflow.scheduling.slots.acquisition import SlotAcquirer
from nobleflow.scheduling.slots.directory import PoolDirectory

MAX_WAIT_SECONDS = 2.0
"""How long a request waits for a slot that a heavier wallet must give up, or whose worker is late."""
MAX_WAITING_REQUESTS_PER_WALLET = 16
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
    slot: tuple[ProcessId, OfferSlot] | None = None
    """With its registry."""
    deadline: float = inf
    """For the renewal of a remote slot, or for the next attempt of a request that waits."""


class SlotHolds:
    """Implements SlotSeeker."""

    listener: HoldListener
    """Set after construction, because the stream layer is built on top of the pools."""

    def __init__(self, acquirer: SlotAcquirer, directory: PoolDirectory, outbox: Outbox) -> None:
        self._acquirer = acquirer
        self._directory = directory
        self._outbox = outbox
        self.holds: dict[str, Hold] = {}
        self._waiting_receipts: dict[str, set[str]] = {}
        """By wallet."""
        self._denied_wallets: ExpiringSet[tuple[str, str]] = ExpiringSet(RETRY_SECONDS)
        """The pool keys and wallets that were just denied everywhere, so the next request asks no other process."""

    def is_denial_certain(self, request: NewStream, now: float) -> bool:
        """Return whether a search has just failed, and this process has no slot either. Sends and stores nothing."""
        pool_key = build_pool_key(request.model, request.model_version)
        is_wallet_denied = (pool_key, request.wallet_id) in self._denied_wallets
        if not is_wallet_denied and (pool_key, _ALL_WALLETS) not in self._denied_wallets:
            return False
        if (pool := self._directory.find_parent_pool(pool_key)) is None:
            return False  # `models` has changed while the request waited.
        if not is_wallet_denied and self._directory.cache_index.find_conversation_key(request):
            return False  # It may get an extra sequence.
        denial = pool.check_share(request.wallet_id, Priority.ADMISSION, now)
        return denial is not None and (is_wallet_denied or denial != "below_share")

    def start_hold(self, receipt: str, request: NewStream, now: float) -> None:
        key = self._directory.cache_index.find_conversation_key(request)
        slot_request = RequestSlot(
            receipt,
            build_pool_key(request.model, request.model_version),
            request.prompt_token_estimate,
            Priority.ADMISSION,
            wallet_id=request.wallet_id,
            avoids_contention=True,
            conversation_key=key,
            max_context_token_count=request.prompt_token_estimate + request.max_tokens,
            is_priority=request.is_priority,
            max_uncached_token_count=count_uncached_bytes(request.generation_request, key) if key else 0,
        )
        hold = self.holds[receipt] = Hold(slot_request, now + MAX_WAIT_SECONDS)
        self._acquire_slot(hold, now)

    def take_slot(self, receipt: str) -> tuple[ProcessId, OfferSlot] | None:
        """Hand the slot over to the caller, or return None while there is none."""
        return self.holds.pop(receipt).slot if self.holds[receipt].slot else None

    def release_hold(self, receipt: str) -> None:
        if hold := self.holds.pop(receipt, None):
            self._acquirer.cancel_acquisition(receipt)
            self._stop_waiting(hold)
            self._release_slot(hold)

    def receive_report(self, sender_id: ProcessId, report: JobReport, now: float) -> bool:
        """Return False if the report concerns no hold."""
        hold = self.holds.get(report.receipt)
        if hold is None or hold.slot is None:
            return hold is not None  # A report can overtake its offer. The job of a lost offer ends with its lease.
        if (sender_id, report.worker_id) != (hold.slot[0], hold.slot[1].worker_id):
            self._outbox.send(sender_id, StopJob(report.receipt, report.worker_id, 0))
        elif report.condition != "healthy":
            self._acquire_slot(hold, now)
        elif sender_id != self._outbox.local_id:
            hold.deadline = now + _HOLD_TIMEOUT_SECONDS
            self._outbox.send(sender_id, RenewJob(report.receipt, report.worker_id, 0))
        return True

    def has_slot(self, registry_id: ProcessId, offer: OfferSlot) -> bool:
        hold = self.holds.get(offer.receipt)
        return hold is not None and hold.slot == (registry_id, offer)

    def has_remote_slot(self, receipt: str) -> bool:
        slot = self.holds[receipt].slot
        return slot is not None and slot[0] != self._outbox.local_id

    def check_timeouts(self, read_at: float, now: float) -> None:
        self._denied_wallets.remove_expired(now)
        for hold in [hold for hold in self.holds.values() if read_at > hold.deadline]:
            self._acquire_slot(hold, now)

    def handle_link_reset(self, process_id: ProcessId, now: float) -> None:
        for hold in [hold for hold in self.holds.values() if hold.slot and hold.slot[0] == process_id]:
            self._acquire_slot(hold, now)

    def use_slot(self, registry_id: ProcessId, offer: OfferSlot, now: float) -> None:
        hold = self.holds[offer.receipt]
        self._stop_waiting(hold)
        hold.slot = registry_id, offer
        hold.deadline = inf if registry_id == self._outbox.local_id else now + _HOLD_TIMEOUT_SECONDS
        self.listener.handle_hold(offer.receipt, now)

    def _acquire_slot(self, hold: Hold, now: float) -> None:
        self._release_slot(hold)
        self._acquirer.start_acquisition(hold.request, self, now, self._handle_denials)

    def _handle_denials(self, receipt: str, denials: Collection[Denial], now: float) -> None:
        hold = self.holds[receipt]
        request = hold.request
        if "contended" in denials and request.avoids_contention:
            hold.request = replace(request, avoids_contention=False)
            self._acquire_slot(hold, now)
            return
        has_late_worker = "suspected" in denials or ("unsuitable" in denials and request.excluded_worker_ids)
        if (has_late_worker or "below_share" in denials) and now < hold.wait_until:
            receipts = self._waiting_receipts.setdefault(request.wallet_id, set())
            if receipt in receipts or len(receipts) < MAX_WAITING_REQUESTS_PER_WALLET:
                receipts.add(receipt)
                hold.request, hold.deadline = replace(request, excluded_worker_ids=()), now + RETRY_SECONDS
                return
        is_full_for_all = all(denial == "full" for denial in denials)
        self._denied_wallets.add((request.pool_key, _ALL_WALLETS if is_full_for_all else request.wallet_id), now)
        self.release_hold(receipt)
        self.listener.handle_denial(receipt)

    def _release_slot(self, hold: Hold) -> None:
        """The worker is not asked again in this round, so that the `StopJob` cannot reach a later hold."""
        if hold.slot and (worker_id := hold.slot[1].worker_id):
            self._outbox.send(hold.slot[0], StopJob(hold.request.receipt, worker_id, 0))
            hold.request = replace(hold.request, excluded_worker_ids=(*hold.request.excluded_worker_ids, worker_id))
        hold.slot, hold.deadline = None, inf

    def _stop_waiting(self, hold: Hold) -> None:
        if receipts := self._waiting_receipts.get(hold.request.wallet_id):
            receipts.discard(hold.request.receipt)
            if not receipts:
                del self._waiting_receipts[hold.request.wallet_id]
