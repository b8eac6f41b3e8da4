"""Finds slots for the streams that this process leads: in its own pools first, then in every other pool."""

from dataclasses import dataclass
from math import inf
from random import Random
from typing import Protocol

from nobleflow.cluster.outbox import Outbox
from nobleflow.protocol.identifiers import ProcessId
from nobleflow.scheduling.messages import OfferSlot, Priority, RequestSlot
from nobleflow.scheduling.slots.remote_pools import RemotePoolCache
from nobleflow.scheduling.workers.registry import WorkerRegistry

_OFFER_TIMEOUT_SECONDS = 0.15
_DENIAL_MEMORY_SECONDS = 0.25
_SWEEP_SECONDS = 4.0
"""A search that finds no advertised slot asks every pool within this time, because gossip can be stale."""
_MAX_SWEEP_INTERVAL_SECONDS = 0.2
_OPTIONAL_INTERVAL_SECONDS = 0.5
_AGE_CLASS_SECONDS = 0.25
_SCARCITY_SECONDS = 0.1
"""Long enough for several other pools to answer."""
_COMPARED_POOL_COUNT = 4


class SlotSeeker(Protocol):
    def build_slot_request(self) -> RequestSlot: ...

    def use_slot(self, registry_id: ProcessId, offer: OfferSlot, now: float) -> None: ...


@dataclass(slots=True)
class _Search:
    seeker: SlotSeeker
    request: RequestSlot
    started_at: float
    sweep_index: int
    is_demand: bool
    """Whether admission keeps a slot free for this search."""
    asked_process_ids: set[ProcessId]
    """The advertised pools that got a request in this round. A changed query continues the round."""
    next_request_at: float = -inf
    awaits_advertised_offer: bool = False


class SlotSearch:
    def __init__(self, registry: WorkerRegistry, remote_pools: RemotePoolCache, outbox: Outbox, random: Random) -> None:
        self._registry = registry
        self._remote_pools = remote_pools
        self._outbox = outbox
        self._random = random
        self._searches: dict[str, _Search] = {}
        self._denied_until: dict[ProcessId, float] = {}
        self._has_new_searches = False

    def has_busy_workers(self, model: str) -> bool:
        """Return whether any stream in the cluster holds a slot of `model`, which it will free when it ends."""
        local_pool = self._registry.pools.get(model)
        loads = self._remote_pools.get_pools(model).loads.values()
        return bool(local_pool and local_pool.used_slot_count) or any(load.used_slot_count for load in loads)

    def compute_burst_factor(self, model: str, now: float) -> float:
        pool = self._registry.pools.get(model)
        return pool.compute_burst_factor(now) if pool else 1.0

    def _add_demand(self, model: str, count: int) -> None:
        if pool := self._registry.pools.get(model):
            pool.demand_count += count

    def start_search(self, seeker: SlotSeeker, now: float, *, is_demand: bool) -> None:
        """Queue the stream. Streams that queue together are placed together, handoffs and long contexts first."""
        request = seeker.build_slot_request()
        previous = self._searches.get(request.receipt)
        asked_ids = previous.asked_process_ids if previous else set()
        self.cancel_search(request.receipt)
        sweep_index = self._random.getrandbits(30)
        self._searches[request.receipt] = _Search(seeker, request, now, sweep_index, is_demand, asked_ids)
        self._add_demand(request.model, int(is_demand))
        self._has_new_searches = True
        self._outbox.request_flush()

    def cancel_search(self, receipt: str) -> None:
        if (search := self._searches.pop(receipt, None)) and search.is_demand:
            self._add_demand(search.request.model, -1)

    def receive_offer(self, sender_id: ProcessId, offer: OfferSlot, now: float) -> bool:
        """Return False if the offer holds a slot that no search needs."""
        search = self._searches.get(offer.receipt)
        if offer.worker_id is None:
            if search and search.request.priority == Priority.RESUMPTION:
                return True  # The wallet's share was the limit, so the pool may still have a slot for a handoff.
            self._denied_until[sender_id] = now + _DENIAL_MEMORY_SECONDS
            if search and search.awaits_advertised_offer:
                self._request_remote_slot(search, now)
            return True
        if search is None or offer.worker_id in search.request.excluded_worker_ids:
            return False
        self.cancel_search(offer.receipt)
        search.seeker.use_slot(sender_id, offer, now)
        return True

    def request_quicker_slots(self, request: RequestSlot) -> None:
        process_ids = list(self._remote_pools.get_pools(request.model).slot_weights)
        for process_id in self._random.sample(process_ids, min(len(process_ids), _COMPARED_POOL_COUNT)):
            self._outbox.send(process_id, request)

    def place_new_searches(self, now: float) -> None:
        if self._has_new_searches:
            self._place_searches(now)

    def check_timeouts(self, now: float) -> None:
        if self._searches:
            self._place_searches(now)

    def _place_searches(self, now: float) -> None:
        self._has_new_searches = False
        for search in sorted(self._searches.values(), key=_rank_search):
            if search.request.priority == Priority.OPTIONAL and now < search.next_request_at:
                continue
            slots, request = self._registry.slots, search.request
            offer = slots.hold_slot(request, self._outbox.local_id, now)
            is_starved = offer.worker_id is None and request.is_stalling and now - search.started_at > _SCARCITY_SECONDS
            if is_starved and slots.preempt_first_prefill(request, now):
                offer = slots.hold_slot(request, self._outbox.local_id, now)
            if offer.worker_id is not None:
                self.cancel_search(search.request.receipt)
                search.seeker.use_slot(self._outbox.local_id, offer, now)
            elif now >= search.next_request_at:
                self._request_remote_slot(search, now)

    def _request_remote_slot(self, search: _Search, now: float) -> None:
        pools = self._remote_pools.get_pools(search.request.model)
        advertised_ids = [id_ for id_ in pools.slot_weights if now >= self._denied_until.get(id_, -inf)]
        is_optional = search.request.priority == Priority.OPTIONAL
        search.awaits_advertised_offer = bool(advertised_ids) and not is_optional
        if advertised_ids:
            process_id = self._select_pool(search, advertised_ids, pools.slot_weights)
            interval_seconds = _OFFER_TIMEOUT_SECONDS
        elif pools.loads:
            search.sweep_index += 1
            process_id = list(pools.loads)[search.sweep_index % len(pools.loads)]
            interval_seconds = min(_SWEEP_SECONDS / len(pools.loads), _MAX_SWEEP_INTERVAL_SECONDS)
        else:
            return
        search.next_request_at = now + (_OPTIONAL_INTERVAL_SECONDS if is_optional else interval_seconds)
        self._outbox.send(process_id, search.request)

    def _select_pool(self, search: _Search, process_ids: list[ProcessId], weights: dict[ProcessId, float]) -> ProcessId:
        """Sample without replacement. Workers declare the slots in `weights`, so those decide only the order."""
        if search.asked_process_ids.issuperset(process_ids):
            search.asked_process_ids.clear()
        unasked_ids = [id_ for id_ in process_ids if id_ not in search.asked_process_ids]
        [process_id] = self._random.choices(unasked_ids, [weights[id_] for id_ in unasked_ids])
        search.asked_process_ids.add(process_id)
        return process_id


def _rank_search(search: _Search) -> tuple[int, float, int]:
    """Older searches come first, but those of about the same age go by length."""
    return search.request.priority, search.started_at // _AGE_CLASS_SECONDS, -search.request.context_token_count
