"""Which worker has each recent prompt cached, and how often prompts are continued. See journal/conversations.md."""

from collections import OrderedDict
from collections.abc import Collection, Iterator
from itertools import repeat
from math import inf

from msgspec import Struct

from nobleflow.cluster.interface import MembershipView
from nobleflow.cluster.outbox import Outbox
from nobleflow.protocol.identifiers import ProcessId, is_same_router
from nobleflow.protocol.streams import NewStream
from nobleflow.protocol.versions import ClusterVersion
from nobleflow.protocol.worker import MAX_CACHE_ENTRY_AGE_SECONDS
from nobleflow.scheduling.caches.keys import list_prefix_keys
from nobleflow.scheduling.messages import CacheChange, PromptLabel, RequestSlot, UpdateCacheIndex

MAX_INDEXED_PROMPTS = 1 << 17
MIN_HIT_TOKENS = 128
"""Fewer are prefilled so quickly that spreading the load matters more."""
_SIBLING_UPDATE_SECONDS = 0.5
_OTHER_UPDATE_SECONDS = 2.0
"""Each update may cost a frame of its own, so a loaded process collects them for this long."""
_REUSE_WINDOW_TURNS = 500
_PRIOR_TURNS = 20


class Holder(Struct, gc=False):
    registry_id: ProcessId
    worker_id: str
    token_count: int
    """0 once the entry is removed. The prompt stays known, so that reuse is measured also while nothing is saved."""
    is_later_turn: bool
    added_at: float


class ReuseRatio:
    """The share of recent turns that a later one has continued."""

    def __init__(self, prior_ratio: float) -> None:
        self._turn_count, self._continued_count = float(_PRIOR_TURNS), prior_ratio * _PRIOR_TURNS

    def record_turn(self) -> None:
        decay_factor = 1 - 1 / _REUSE_WINDOW_TURNS
        self._turn_count = self._turn_count * decay_factor + 1
        self._continued_count *= decay_factor

    def record_continuation(self) -> None:
        self._continued_count = min(self._continued_count + 1, self._turn_count)

    def compute_ratio(self) -> float:
        return self._continued_count / self._turn_count


class CacheIndex:
    """It covers the workers of this router, and the entries that this router's streams have left on other workers."""

    def __init__(self, outbox: Outbox, membership: MembershipView, cluster_version: ClusterVersion) -> None:
        self._outbox = outbox
        self._membership = membership
        self._cluster_version = cluster_version
        self._holders: OrderedDict[tuple[str, int], Holder] = OrderedDict()
        """By wallet and key, the oldest first. Placement must not reveal another wallet's prompt."""
        self._reuse_ratios = ReuseRatio(0.4), ReuseRatio(0.7)
        """Of first turns, and of later ones."""
        self.later_turn_share = 0.0
        """Of the recent new streams on workers with a cache, those that continued a known prompt."""
        self._unsent_changes: list[tuple[ProcessId, CacheChange]] = []
        """With the leader of each entry's stream."""
        self._unsent_batches: dict[ProcessId, list[CacheChange]] = {}
        self._next_sibling_update_at = self._next_other_update_at = -inf

    # For leaders and pools.

    def find_conversation_key(self, request: NewStream, excluded_worker_ids: Collection[str] = ()) -> int:
        """Return the key of the longest cached prefix, or 0."""
        keys = list_prefix_keys(request.generation_request) if self._holders else []
        for name in self._find_known_prompts(request.wallet_id, keys):
            if self._is_usable(self._holders[name], excluded_worker_ids):
                return name[1]
        return 0

    def _find_known_prompts(self, wallet_id: str, keys: list[int]) -> Iterator[tuple[str, int]]:
        """The longest is first."""
        return filter(self._holders.__contains__, zip(repeat(wallet_id), reversed(keys)))

    def find_holder(self, request: RequestSlot) -> Holder | None:
        holder = self._holders.get((request.wallet_id, request.conversation_key)) if request.conversation_key else None
        return holder if holder and self._is_usable(holder, request.excluded_worker_ids) else None

    def _is_usable(self, holder: Holder, excluded_worker_ids: Collection[str]) -> bool:
        if holder.token_count < MIN_HIT_TOKENS or holder.worker_id in excluded_worker_ids:
            return False
        peer = self._membership.get_peer(holder.registry_id)
        return holder.registry_id == self._outbox.local_id or (peer is not None and peer.is_alive)

    # For registries.

    def label_prompt(self, wallet_id: str, generation_request: bytes, *, is_new_turn: bool) -> PromptLabel | None:
        """A stream's first job `is_new_turn`, and counts toward the reuse ratios."""
        if not (keys := list_prefix_keys(generation_request)):
            return None
        previous = next(map(self._holders.__getitem__, self._find_known_prompts(wallet_id, keys)), None)
        if is_new_turn:
            self.later_turn_share += ((previous is not None) - self.later_turn_share) / _REUSE_WINDOW_TURNS
            self._reuse_ratios[previous is not None].record_turn()
            if previous:
                self._reuse_ratios[previous.is_later_turn].record_continuation()
        return PromptLabel(wallet_id, keys[-1], previous is not None)

    def predict_reuse_probability(self, label: PromptLabel) -> float:
        return self._reuse_ratios[label.is_later_turn].compute_ratio()

    def publish_change(self, change: CacheChange, leader_id: ProcessId, now: float) -> None:
        """The leader learns of an entry at once, because a client that keeps its connection returns there."""
        self._apply_change(self._outbox.local_id, change, now)
        if self._cluster_version.allows_type(UpdateCacheIndex):
            self._unsent_changes.append((leader_id, change))
            if change.token_count and leader_id != self._outbox.local_id:
                self._outbox.send(leader_id, UpdateCacheIndex([change]))

    def receive_update(self, sender_id: ProcessId, update: UpdateCacheIndex, now: float) -> None:
        for change in update.changes:
            self._apply_change(sender_id, change, now)

    def _apply_change(self, registry_id: ProcessId, change: CacheChange, now: float) -> None:
        """A standby or a replaced worker leaves a shorter context of the same prompt, which replaces no holder."""
        label = change.label
        key = label.wallet_id, label.key
        holder = self._holders.get(key)
        if holder and holder.worker_id == change.worker_id and not change.token_count:
            holder.token_count = 0
        elif change.token_count > (holder.token_count if holder and holder.worker_id != change.worker_id else 0):
            self._holders[key] = Holder(registry_id, change.worker_id, change.token_count, label.is_later_turn, now)
            self._holders.move_to_end(key)
            if len(self._holders) > MAX_INDEXED_PROMPTS:
                self._holders.popitem(last=False)

    def remove_expired_prompts(self, now: float) -> None:
        holders = self._holders
        while holders and next(iter(holders.values())).added_at < now - MAX_CACHE_ENTRY_AGE_SECONDS:
            holders.popitem(last=False)

    def send_changes(self, now: float, *, is_loaded: bool, has_spare_cpu: bool) -> None:
        """This router's processes get all changes, and another router's get those of its streams.

        With few streams, a load balancer's bound often sends a turn to another router. So while a relay costs nothing
        that is scarce, the neighbors' routers get all changes too.
        """
        if not (self._unsent_changes or self._unsent_batches) or (is_loaded and now < self._next_sibling_update_at):
            return
        self._next_sibling_update_at = now + _SIBLING_UPDATE_SECONDS
        local_id, changes, self._unsent_changes = self._outbox.local_id, self._unsent_changes, []
        for leader_id, change in changes:
            if not is_same_router(leader_id, local_id):
                self._unsent_batches.setdefault(leader_id, []).append(change)
        if changes:
            neighbors = self._membership.list_neighbors() if has_spare_cpu else []
            neighbor_ids = [peer.info.process_id for peer in neighbors]
            self._send_to_routers([local_id, *neighbor_ids], [change for _, change in changes])
        if not is_loaded or now >= self._next_other_update_at:
            self._next_other_update_at = now + _OTHER_UPDATE_SECONDS
            for leader_id, batch in self._unsent_batches.items():
                self._send_to_routers([leader_id], batch)
            self._unsent_batches.clear()

    def _send_to_routers(self, process_ids: list[ProcessId], changes: list[CacheChange]) -> None:
        for peer in self._membership.list_peers():
            if peer.is_alive and any(is_same_router(peer.info.process_id, other_id) for other_id in process_ids):
                self._outbox.send(peer.info.process_id, UpdateCacheIndex(changes))
