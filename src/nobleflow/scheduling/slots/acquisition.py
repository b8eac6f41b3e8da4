"""Acquires a slot for a stream of this process, for any purpose. policy/priorities.py has what differs between them.

    ask a cache's holder -> ask this process's pool -> ask a wave of other pools -> ... -> pause and repeat, or fail

The first offer ends an acquisition. A wave follows when the previous one is answered or late, and is as wide as all
before it, so a round over n pools takes log n round trips. Neighbors come first: a message to them costs no frame.
"""

from collections.abc import Callable, Collection
from dataclasses import dataclass, field
from itertools import islice
from math import inf
from random import Random
from typing import Protocol

from msgspec.structs import replace

from nobleflow.cluster.membership import CYCLE_SECONDS
from nobleflow.cluster.outbox import Outbox
from nobleflow.cluster.pool_load import PoolLoad
from nobleflow.protocol.identifiers import ProcessId
from nobleflow.scheduling.messages import Denial, OfferSlot, Priority, RequestSlot
from nobleflow.scheduling.policy.priorities import POLICIES, SlotPolicy
from nobleflow.scheduling.slots.allocator import SlotAllocator
from nobleflow.scheduling.slots.directory import PoolDirectory, iterate_loads, read_loads
from nobleflow.scheduling.slots.pool import EXHAUSTION_SECONDS

_OFFER_TIMEOUT_SECONDS = 0.15
_DENIAL_MEMORY_SECONDS = CYCLE_SECONDS
"""A pool that was full or did not answer gets no request of that priority until gossip can have a newer load."""
_COMPARED_POOL_COUNT = 4
_FRONT_COUNT = 8
_REPEATS_PER_SECOND = 500
"""Behind the first `_FRONT_COUNT` that fail, the waiting acquisitions share this rate. See journal/slot-searches.md."""
_MIN_REVIEW_SECONDS = 0.02
_SELECTIVE_POOL_COUNT = 8
"""A round that declines slow slots asks only so many other pools, because all have such slots or none does."""
_SELECTIVE_SECONDS = 6.0
"""Until its stream has stalled for this long, a handoff declines a slow slot in a busy pool.

Prefill queues shorten meanwhile, and better slots become free. See journal/mass-loss.md.
"""


class SlotSeeker(Protocol):
    def use_slot(self, registry_id: ProcessId, offer: OfferSlot, now: float) -> None: ...


DenialHandler = Callable[[str, Collection[Denial], float], None]
"""Gets the receipt, the reasons of all pools and the time."""


@dataclass(slots=True)
class _Acquisition:
    request: RequestSlot
    policy: SlotPolicy
    seeker: SlotSeeker
    handle_denials: DenialHandler | None
    started_at: float
    selective_until: float
    denials: dict[ProcessId, Denial | None] = field(default_factory=dict)
    """The pools that this round has asked, with None until they answer."""
    awaited_ids: set[ProcessId] = field(default_factory=set)
    next_wave_at: float = -inf
    advanced_at: float = -inf
    holder_registry_id: ProcessId | None = None
    """Set while that pool is asked for the worker that has the context in its cache."""


class SlotAcquirer:
    def __init__(
        self,
        allocator: SlotAllocator,
        directory: PoolDirectory,
        outbox: Outbox,
        random: Random,
        has_time: Callable[[], bool],
    ) -> None:
        """After `has_time` has returned False, call `advance_queued` in the next pass of the event loop."""
        self._has_time = has_time
        self._allocator = allocator
        self._directory = directory
        self._outbox = outbox
        self._random = random
        self.acquisitions: dict[str, _Acquisition] = {}
        """By receipt."""
        self._skipped_until: dict[tuple[ProcessId, str, Priority], float] = {}
        self._unanswered_ids: set[ProcessId] = set()
        self._renewal_registry_ids: dict[str, ProcessId] = {}
        """By pool key, the process that gets the next priority stream, because its offer `needs_renewal_stream`."""
        self._queued_acquisitions: list[_Acquisition] = []
        self._reviewed_at = -inf
        self._deferred_read_at: float | None = None
        """Set while the queue has the rest of a review that ran out of time. No other one starts before its end."""

    def start_acquisition(
        self,
        request: RequestSlot,
        seeker: SlotSeeker,
        now: float,
        handle_denials: DenialHandler | None = None,
        *,
        stalled_since: float = -inf,
    ) -> None:
        """Replace the stream's acquisition, if any, and continue its round.

        One that repeats until it succeeds is queued, so that the streams of a lost worker are placed by their rank.
        Any other may end during this call.
        """
        previous = self.cancel_acquisition(request.receipt)
        policy, pool = POLICIES[request.priority], self._directory.find_local_pool(request.pool_key)
        acquisition = _Acquisition(request, policy, seeker, handle_denials, now, stalled_since + _SELECTIVE_SECONDS)
        if previous:
            acquisition.started_at, acquisition.denials = previous.started_at, previous.denials
        self.acquisitions[request.receipt] = acquisition
        if pool and policy.limits_admission and request.expects_success:
            pool.add_demand(request.receipt, now)
        if policy.retry_seconds is not None:
            self._queued_acquisitions.append(acquisition)
            self._outbox.request_flush()
        elif (process_id := self._take_renewal_registry(request)) is not None:
            self._send_wave(acquisition, [process_id], now)
        elif (process_id := self._find_holder_registry(request)) is not None:
            acquisition.holder_registry_id, acquisition.next_wave_at = process_id, now + _OFFER_TIMEOUT_SECONDS
            self._outbox.send(process_id, replace(request, needs_cache_holder=True))
        elif pool and (process_id := pool.select_emptier_pool(request, self._random)):
            self._send_wave(acquisition, [process_id], now)
        else:
            self._advance(acquisition, now)

    def cancel_acquisition(self, receipt: str) -> _Acquisition | None:
        acquisition = self.acquisitions.pop(receipt, None)
        if acquisition and (pool := self._directory.find_local_pool(acquisition.request.pool_key)):
            pool.remove_demand(receipt)
        return acquisition

    def request_quicker_slots(self, request: RequestSlot) -> None:
        """Ask the neighbors once, for a stream that has a slot. Their offers belong to no acquisition."""
        loads = self._directory.get_neighbor_loads(request.pool_key)
        process_ids = [*self._sample_pools(loads, request, len(loads)), self._find_holder_registry(request)]
        for process_id in dict.fromkeys(process_ids):
            if process_id is not None:
                self._outbox.send(process_id, request)

    def _take_renewal_registry(self, request: RequestSlot) -> ProcessId | None:
        is_new_priority_stream = request.is_priority and request.priority is Priority.ADMISSION
        return self._renewal_registry_ids.pop(request.pool_key, None) if is_new_priority_stream else None

    def _find_holder_registry(self, request: RequestSlot) -> ProcessId | None:
        holder = self._directory.cache_index.find_holder(request)
        is_remote = holder is not None and holder.registry_id != self._outbox.local_id
        return holder.registry_id if holder and is_remote and self._directory.is_reliable(holder.registry_id) else None

    def receive_offer(self, sender_id: ProcessId, offer: OfferSlot, now: float) -> bool:
        """Return False if the offer holds a slot that no acquisition needs."""
        acquisition = self.acquisitions.get(offer.receipt)
        if acquisition is None or offer.priority != acquisition.request.priority:
            return offer.worker_id is None
        if offer.needs_renewal_stream:
            self._renewal_registry_ids[acquisition.request.pool_key] = sender_id
        if offer.worker_id in acquisition.request.excluded_worker_ids:
            return False
        if offer.worker_id is not None:
            self._complete(acquisition, sender_id, offer, now)
        elif sender_id == acquisition.holder_registry_id:
            acquisition.next_wave_at = -inf
            self._advance(acquisition, now)
        elif sender_id in acquisition.denials:
            acquisition.awaited_ids.discard(sender_id)
            acquisition.denials[sender_id] = offer.denial
            if offer.denial == "full":
                self._skip_pool(sender_id, acquisition.request, now)
            if not acquisition.awaited_ids:
                acquisition.next_wave_at = -inf
                self._advance(acquisition, now)
        return True

    def awaits_offer(self, receipt: str, registry_id: ProcessId) -> bool:
        return (acquisition := self.acquisitions.get(receipt)) is not None and registry_id in acquisition.awaited_ids

    def list_required_requests(self, *, started_before: float) -> list[RequestSlot]:
        """Return those of accepted streams that have no other slot to wait for."""
        return [
            acquisition.request
            for acquisition in self.acquisitions.values()
            if acquisition.policy.uses_headroom and acquisition.started_at < started_before
        ]

    def take_unanswered_ids(self) -> set[ProcessId]:
        """Return the pools that have not answered a request in time since the last call."""
        process_ids, self._unanswered_ids = self._unanswered_ids, set()
        return process_ids

    def advance_queued(self, now: float) -> None:
        """Those that already wait precede the new ones, unless many do and they have just been repeated."""
        if self._deferred_read_at is not None:
            self._advance_due(self._queued_acquisitions, self._deferred_read_at, now)
        elif queued := self._queued_acquisitions:
            is_crowded = len(self.acquisitions) - len(queued) > _FRONT_COUNT
            if is_crowded and now < self._reviewed_at + _MIN_REVIEW_SECONDS:
                self._advance_due(queued, now, now)
            else:
                self.check_timeouts(now, now)

    def check_timeouts(self, read_at: float, now: float) -> None:
        """Every answer that arrived before `read_at` has been received."""
        if self._deferred_read_at is None:
            self._reviewed_at = now
            self._advance_due(self.acquisitions.values(), read_at, now)

    def _advance_due(self, acquisitions: Collection[_Acquisition], read_at: float, now: float) -> None:
        if self._deferred_read_at is not None and not self._has_time():
            return
        self._queued_acquisitions, self._deferred_read_at, failure_count = [], None, 0
        repeated_before = now - len(self.acquisitions) / _REPEATS_PER_SECOND
        ranked_acquisitions = sorted(acquisitions, key=_rank_acquisition)
        for index, acquisition in enumerate(ranked_acquisitions):
            policy, receipt = acquisition.policy, acquisition.request.receipt
            if failure_count >= _FRONT_COUNT and policy.retry_seconds and acquisition.advanced_at > repeated_before:
                continue
            is_due = policy.limits_admission or read_at >= acquisition.next_wave_at
            if is_due and self.acquisitions.get(receipt) is acquisition:
                if not self._has_time():
                    self._queued_acquisitions += ranked_acquisitions[index:]
                    self._deferred_read_at = read_at
                    return
                self._advance(acquisition, now)
                failure_count += receipt in self.acquisitions

    def _advance(self, acquisition: _Acquisition, now: float) -> None:
        acquisition.holder_registry_id, acquisition.advanced_at = None, now
        selective_until = max(acquisition.started_at + EXHAUSTION_SECONDS, acquisition.selective_until)
        if acquisition.request.is_stalling and now > selective_until:
            acquisition.request = replace(acquisition.request, avoids_contention=False)
        request, policy, local_id = acquisition.request, acquisition.policy, self._outbox.local_id
        grant_slot = self._allocator.grant_slot
        is_starved = now - acquisition.started_at > _OFFER_TIMEOUT_SECONDS
        offer = grant_slot(
            request, local_id, now, may_preempt=not policy.borrows_before_preempting, is_starved=is_starved
        )
        wave: dict[ProcessId, PoolLoad] = {}
        if offer.worker_id is None:
            if now < acquisition.next_wave_at:
                return
            self._unanswered_ids |= acquisition.awaited_ids
            for process_id in acquisition.awaited_ids:
                self._skip_pool(process_id, request, now)
            wave = self._select_wave(acquisition, now)
            has_free_slot = any(load.available_slot_count > load.preemptible_slot_count for load in wave.values())
            if policy.borrows_before_preempting and not has_free_slot:
                offer = grant_slot(request, local_id, now)
        if offer.worker_id is not None:
            self._complete(acquisition, local_id, offer, now)
        elif wave:
            self._send_wave(acquisition, wave, now)
        elif policy.retry_seconds is not None:
            acquisition.denials, acquisition.awaited_ids = {}, set()
            acquisition.next_wave_at = now if request.needs_proven_worker else now + policy.retry_seconds
            is_last_resort = policy.limits_admission and not request.needs_proven_worker
            acquisition.request = replace(request, is_last_resort=is_last_resort, needs_proven_worker=False)
        elif None in acquisition.denials.values() and now < acquisition.started_at + EXHAUSTION_SECONDS:
            acquisition.next_wave_at = acquisition.started_at + EXHAUSTION_SECONDS
        else:
            self.cancel_acquisition(request.receipt)
            if acquisition.handle_denials:
                denials = {denial or "full" for denial in (offer.denial, *acquisition.denials.values())}
                acquisition.handle_denials(request.receipt, denials, now)

    def _complete(self, acquisition: _Acquisition, registry_id: ProcessId, offer: OfferSlot, now: float) -> None:
        self.cancel_acquisition(offer.receipt)
        acquisition.seeker.use_slot(registry_id, offer, now)

    def _send_wave(self, acquisition: _Acquisition, process_ids: Collection[ProcessId], now: float) -> None:
        acquisition.awaited_ids, acquisition.next_wave_at = set(process_ids), now + _OFFER_TIMEOUT_SECONDS
        for process_id in process_ids:
            acquisition.denials[process_id] = None
            self._outbox.send(process_id, acquisition.request)

    def _select_wave(self, acquisition: _Acquisition, now: float) -> dict[ProcessId, PoolLoad]:
        """Return neighbors that advertise a slot, or else other pools that do, or else pools that may have one."""
        request, policy, asked_count = acquisition.request, acquisition.policy, len(acquisition.denials)
        max_pool_count = _SELECTIVE_POOL_COUNT if request.is_stalling and request.avoids_contention else inf
        width = int(min(max(1, asked_count), min(policy.max_pool_count, max_pool_count) - asked_count))
        if width <= 0:
            return {}
        loads = self._directory.get_neighbor_loads(request.pool_key)
        loads = {id_: load for id_, load in loads.items() if self._may_ask(acquisition, id_, now)}
        wave = self._sample_pools(loads, request, width)
        # If neighbors keep denying what they advertise, the whole neighborhood is probably full.
        if (wave and asked_count < policy.max_pool_count / 4) or not policy.leaves_neighborhood:
            return wave
        peers = self._directory.list_peers_with_slots(request.pool_key)
        peers = [peer for peer in peers if self._may_ask(acquisition, peer.info.process_id, now)]
        peers = self._directory.select_reliable_peers(peers) or peers
        # Reading a load costs far more than listing its peer.
        peers = self._random.sample(peers, min(len(peers), _COMPARED_POOL_COUNT * (width + 1)))
        distant_loads = read_loads(peers, request.pool_key)
        wave = self._sample_pools(distant_loads, request, width) or dict(list((loads | distant_loads).items())[:width])
        return wave if wave or policy.retry_seconds is not None else self._select_remaining_pools(acquisition, width)

    def _select_remaining_pools(self, acquisition: _Acquisition, count: int) -> dict[ProcessId, PoolLoad]:
        """An acquisition that is not repeated cannot wait until gossip shows a slot that has just become free."""
        pool_key = acquisition.request.pool_key
        peers = [
            peer
            for peer in self._directory.list_serving_peers(pool_key)
            if peer.info.process_id not in acquisition.denials
        ]
        start = self._random.randrange(len(peers)) if len(peers) > count else 0
        peers = peers[start:] + peers[:start]
        if loads := dict(islice(iterate_loads(peers, pool_key), count)):
            return loads
        return {peer.info.process_id: peer.load.pools[pool_key] for peer in peers[:count]}  # A worker may have moved.

    def _sample_pools(
        self, loads: dict[ProcessId, PoolLoad], request: RequestSlot, count: int
    ) -> dict[ProcessId, PoolLoad]:
        """Sample without replacement, weighted by the advertised slots (Efraimidis and Spirakis)."""
        weights = {id_: _count_advertised_slots(load, request) for id_, load in loads.items()}
        keys = sorted((self._random.expovariate(weight), id_) for id_, weight in weights.items() if weight)
        return {id_: loads[id_] for _, id_ in keys[:count]}

    def _may_ask(self, acquisition: _Acquisition, process_id: ProcessId, now: float) -> bool:
        key = process_id, acquisition.request.pool_key, acquisition.request.priority
        return process_id not in acquisition.denials and now >= self._skipped_until.get(key, -inf)

    def _skip_pool(self, process_id: ProcessId, request: RequestSlot, now: float) -> None:
        if POLICIES[request.priority].retry_seconds is not None:  # Any other would fail without having asked it.
            self._skipped_until[process_id, request.pool_key, request.priority] = now + _DENIAL_MEMORY_SECONDS


def _count_advertised_slots(load: PoolLoad, request: RequestSlot) -> float:
    """All slots that must be preempted count less than one that is free."""
    if request.priority is Priority.STANDBY:
        token_count = inf if request.is_priority else request.context_token_count
        return load.available_slot_count * (0 < load.min_standby_tokens <= token_count)
    if POLICIES[request.priority].uses_headroom:
        return load.free_slot_count + load.preemptible_slot_count / (1 + load.slot_count)
    return load.available_slot_count


def _rank_acquisition(acquisition: _Acquisition) -> tuple[int, float, int]:
    """Older ones come first, but those of about the same age go by length."""
    request = acquisition.request
    return request.priority, acquisition.started_at // _DENIAL_MEMORY_SECONDS, -request.context_token_count
