"""Keeps a copy that may lack a confirmed deletion from being served. See journal/erasure-recovery.md.

Two holders store each deletion, so a holder that was absent learns it from either of the others. That fails if one of
them has lost its disk. The copy is then suspended until another intact holder, or every holder, has answered.

An old disk looks intact, and two silent holders may run beyond a partition. So a copy is stale after a start, and
whenever holders on two routers are silent. It stays so until they, or one that is not stale, have answered. Its reads
meanwhile ask the ledger, which records every deletion. Once only one router's holders are silent, the ledger's list of
the segment's deletions replaces their answers.

One silent holder can give a copy to any other silent router, and confirm a deletion with it. So reads also ask the
ledger while a holder and another router are silent.
They may not know that router, but every holder knows the segment's first members. So while two of those are silent, a
deletion is not confirmed without all holders.

Retired holders are exempt from that. Without the ledger, a copy is served despite them, unless two of them may have
confirmed a deletion before their retirement.
"""

from collections.abc import Callable, Iterable, Mapping
from functools import partial
from math import inf

from nobleflow.journal.archive_store import ArchiveStore
from nobleflow.journal.context import Context
from nobleflow.journal.erasures import CopyTrust, Erasures, build_bitmap
from nobleflow.journal.messages import ErasureQuery, ErasureReply, SegmentDeleted
from nobleflow.journal.replica import Replica
from nobleflow.protocol.clock import Clock
from nobleflow.protocol.identifiers import (
    MAX_PROCESSES_PER_ROUTER,
    ProcessId,
    SegmentId,
    build_process_id,
    count_routers,
    get_segment_members,
)

QUERY_INTERVAL_SECONDS = 0.25
MIN_STALL_SECONDS = 2.0
"""After a longer stall, the peers may have reset their links and dropped an announcement."""
RECENTLY_ALIVE_SECONDS = 5.0
"""Peers that fall silent within this time of each other are awaited, so a lost disk among them suspends the copy."""
FETCH_DELAY_SECONDS = 3.0
"""After a change of the live peers. Those that start together answer each other sooner, without the ledger."""
MAX_PENDING_FETCHES = 32


class ErasureRecovery:
    def __init__(
        self,
        context: Context,
        store: ArchiveStore,
        replicas: Mapping[SegmentId, Replica],
        clock: Clock,
        list_alive_peers: Callable[[], Iterable[ProcessId]],
        is_peer_retired: Callable[[ProcessId], bool],
        list_dead_peers: Callable[[], Iterable[ProcessId]],
    ) -> None:
        self._context = context
        self._store = store
        self._replicas = replicas
        self._clock = clock
        self._list_alive_peers = list_alive_peers
        self._is_peer_retired = is_peer_retired
        self._list_dead_peers = list_dead_peers
        self._unverified_ids = store.catalog.unverified_ids
        self._awaited_ids = {key: set(self._list_peers(key)) for key in (*replicas, *store.catalog.markers)}
        """For each segment whose deletions this process may have missed, the holders that have not answered since."""
        self._stale_ids = {key: set(context.list_other_holders(key)) for key in self._awaited_ids}
        """The same, but former members count, and the answer of a stale holder does not stand for the others."""
        self._exempt_ids: dict[SegmentId, set[ProcessId]] = {}
        """Those of `_stale_ids` that are retired, and whose deletions from before the retirement this copy has."""
        self._pending_fetches: dict[SegmentId, bool] = {}
        """For each segment whose deletions the ledger is listing, whether that list will end the staleness."""
        self._fetch_time = inf
        self._alive_ids: set[ProcessId] = set()
        self._failure_times: dict[ProcessId, float] = {}
        self._checked_at = clock.monotonic()
        self._query_time = 0.0

    def check_timeouts(self) -> None:
        self._detect_stall()
        new_ids = sorted(self._unverified_ids.keys() - self._awaited_ids.keys()) if self._unverified_ids else []
        self._awaited_ids.update({key: set(self._list_peers(key)) for key in new_ids})
        self._stale_ids.update({key: set(self._context.list_other_holders(key)) for key in new_ids})
        self._exempt_ids.update({key: set() for key in new_ids})
        if self._context.clock.now >= self._query_time:
            self._query_time = self._context.clock.now + QUERY_INTERVAL_SECONDS
            self._update_alive_peers(set(self._list_alive_peers()))
            self._review_silent_holders()
            self._awaited_ids = {key: value for key, value in self._awaited_ids.items() if self._has_copy(key)}
            for segment_id in self._unverified_ids.keys() - self._awaited_ids.keys():
                self.accept_copy(segment_id)
            self._stale_ids = {key: value for key, value in self._stale_ids.items() if self._has_copy(key)}
            self._exempt_ids = {key: value for key, value in self._exempt_ids.items() if key in self._stale_ids}
            stale_ids = (key for key, peer_ids in self._stale_ids.items() if not peer_ids.isdisjoint(self._alive_ids))
            self._send_queries(dict.fromkeys((*self._awaited_ids, *stale_ids)))
            if self._context.clock.now >= self._fetch_time:
                self._fetch_deletions()
        else:
            self._send_queries(new_ids)

    def may_lack_deletions(self, segment_id: SegmentId, *, includes_retired: bool) -> bool:
        self._detect_stall()
        retired_ids = self._store.catalog.retired_ids
        if any(includes_retired or key not in retired_ids for key in self._stale_ids.get(segment_id, ())):
            return True
        if self._may_lack_retired_deletions(segment_id):
            return True
        holder_ids = [
            key for key in self._list_silent_holders(segment_id) if includes_retired or key not in retired_ids
        ]
        if not holder_ids:
            return False
        dead_ids = (key for key in self._list_dead_peers() if includes_retired or not self._is_peer_retired(key))
        return count_routers((*holder_ids, *dead_ids)) > 1

    def can_confirm_deletion(self, segment_id: SegmentId) -> bool:
        silent_ids = self._list_silent_holders(segment_id).difference(self._store.catalog.retired_ids)
        return count_routers(silent_ids.intersection(get_segment_members(segment_id))) <= 1

    def retire_holders(self, router_id: str) -> list[ProcessId]:
        """Mark the router's silent holders as removed by an operator, and return them."""
        process_ids = [build_process_id(router_id, index) for index in range(MAX_PROCESSES_PER_ROUTER)]
        self._review_silent_holders(process_ids)
        return [key for key in self._store.catalog.retired_ids if key in process_ids]

    def accept_copy(self, segment_id: SegmentId) -> None:
        """Wait for no further holder."""
        self._awaited_ids.pop(segment_id, None)
        self._store.set_trust(segment_id, "verified")

    def receive_query(self, sender: ProcessId, query: ErasureQuery) -> None:
        self._detect_stall()
        reply = ErasureReply(query.boot_id, [], retired_ids=self._store.catalog.retired_ids)
        for segment_id, trust in query.segments:
            if self._store.get_phase(segment_id) == "deleted":
                self._context.send_message(sender, SegmentDeleted(segment_id))
                continue
            self._check_loss(sender, segment_id, trust)
            reply.segments.append((segment_id, self._get_trust(segment_id), self._store.get_erasures(segment_id)))
        reply.stale_ids = [key for key, trust, _ in reply.segments if trust != "verified" or key in self._stale_ids]
        self._context.send_message(sender, reply)

    def receive_reply(self, sender: ProcessId, reply: ErasureReply) -> None:
        if reply.querier_boot_id != self._context.member.boot_id:
            return
        if set(reply.retired_ids).difference(self._store.catalog.retired_ids):
            self._review_silent_holders(reply.retired_ids)
        sender_stale_ids = set(reply.stale_ids)
        for segment_id, trust, erasures in reply.segments:
            if self._has_copy(segment_id):
                self._store.add_erasures(segment_id, erasures)
            is_former_member = sender not in self._list_peers(segment_id)
            if (silent_ids := self._stale_ids.get(segment_id)) is not None:
                silent_ids.discard(sender)
                if not silent_ids or not (is_former_member or segment_id in sender_stale_ids):
                    del self._stale_ids[segment_id]
                self._update_staleness(segment_id)
            if is_former_member or (awaited_ids := self._awaited_ids.get(segment_id)) is None:
                continue
            are_both_intact = trust == "suspended" and self._get_trust(segment_id) in ("verified", "suspended")
            is_last_answer = awaited_ids.intersection(self._list_peers(segment_id)) <= {sender}
            if trust == "verified" or are_both_intact or is_last_answer:
                self.accept_copy(segment_id)
            else:
                self._check_loss(sender, segment_id, trust)
                awaited_ids.discard(sender)

    def _fetch_deletions(self) -> None:
        for segment_id, peer_ids in self._stale_ids.items():
            if len(self._pending_fetches) >= MAX_PENDING_FETCHES:
                return
            if segment_id in self._pending_fetches or not peer_ids.isdisjoint(self._alive_ids):
                continue
            ends_staleness = count_routers(self._list_silent_holders(segment_id)) <= 1
            if ends_staleness or self._may_lack_retired_deletions(segment_id):
                self._pending_fetches[segment_id] = ends_staleness
                retired_ids = peer_ids.intersection(self._store.catalog.retired_ids)
                self._context.observer.fetch_deletions(
                    segment_id, partial(self._receive_deletions, segment_id, peer_ids, retired_ids)
                )

    def _receive_deletions(
        self, segment_id: SegmentId, peer_ids: set[ProcessId], retired_ids: set[ProcessId], item_indexes: list[int]
    ) -> None:
        """`peer_ids` is the value of `_stale_ids` at the request. A copy that was created since then has another."""
        self._detect_stall()
        if self._has_copy(segment_id):
            self._store.add_erasures(segment_id, Erasures(deleted=build_bitmap(item_indexes)))
        ends_staleness = self._pending_fetches.pop(segment_id)
        if self._stale_ids.get(segment_id) is peer_ids:
            self._exempt_ids.setdefault(segment_id, set()).update(retired_ids)
            if ends_staleness:
                del self._stale_ids[segment_id]

    def _may_lack_retired_deletions(self, segment_id: SegmentId) -> bool:
        """Return whether retired holders on two routers may be the only ones that have stored a deletion."""
        retired_ids = self._stale_ids.get(segment_id, set()).intersection(self._store.catalog.retired_ids)
        return count_routers(retired_ids.difference(self._exempt_ids.get(segment_id, ()))) > 1

    def _check_loss(self, sender: ProcessId, segment_id: SegmentId, sender_trust: CopyTrust) -> None:
        is_awaited = sender in self._awaited_ids.get(segment_id, ())
        if sender_trust == "lost" and is_awaited and self._get_trust(segment_id) == "verified":
            self._store.set_trust(segment_id, "suspended")

    def _detect_stall(self) -> None:
        checked_at, self._checked_at = self._checked_at, self._clock.monotonic()
        if self._checked_at - checked_at > MIN_STALL_SECONDS:
            self._update_alive_peers(set())
            self._review_silent_holders()

    def _review_silent_holders(self, reported_retired_ids: Iterable[ProcessId] = ()) -> None:
        catalog = self._store.catalog
        segment_ids = *self._replicas, *catalog.markers
        silent_ids = {key for segment_id in segment_ids for key in self._list_silent_holders(segment_id)}
        known_retired_ids = {*catalog.retired_ids, *reported_retired_ids}
        retired_ids = sorted(key for key in silent_ids if key in known_retired_ids or self._is_peer_retired(key))
        if retired_ids != catalog.retired_ids:
            catalog.retired_ids = retired_ids
            for exempt_ids in self._exempt_ids.values():
                exempt_ids.intersection_update(retired_ids)
            self._store.writer.write_catalog()
        if silent_ids:
            for segment_id in segment_ids:
                self._update_staleness(segment_id)

    def _update_staleness(self, segment_id: SegmentId) -> None:
        """Holders on two routers can confirm a deletion. If that takes a retired one, only its answer is missing."""
        silent_ids = self._list_silent_holders(segment_id)
        if count_routers(silent_ids) > 1:
            retired_ids = silent_ids.intersection(self._store.catalog.retired_ids)
            missing_ids = silent_ids if count_routers(silent_ids - retired_ids) > 1 else retired_ids
            stale_ids = self._stale_ids.setdefault(segment_id, set())
            self._exempt_ids.setdefault(segment_id, set()).update(retired_ids - stale_ids)
            stale_ids.update(missing_ids)
            if segment_id in self._pending_fetches:
                self._pending_fetches[segment_id] = False

    def _list_silent_holders(self, segment_id: SegmentId) -> set[ProcessId]:
        return set(self._context.list_other_holders(segment_id)) - self._alive_ids

    def _update_alive_peers(self, alive_ids: set[ProcessId]) -> None:
        if alive_ids != self._alive_ids:
            self._fetch_time = self._context.clock.now + FETCH_DELAY_SECONDS
        failed_ids, self._alive_ids = self._alive_ids - alive_ids, alive_ids
        if not failed_ids:
            return
        now = self._context.clock.now
        self._failure_times.update(dict.fromkeys(failed_ids, now))
        for segment_id in (*self._replicas, *self._store.catalog.markers):
            silent_ids = {
                key
                for key in self._list_peers(segment_id)
                if key not in alive_ids and now - self._failure_times.get(key, -inf) < RECENTLY_ALIVE_SECONDS
            }
            if len(silent_ids) > 1:
                self._awaited_ids.setdefault(segment_id, set()).update(silent_ids)

    def _send_queries(self, segment_ids: Iterable[SegmentId]) -> None:
        segments_by_peer: dict[ProcessId, list[tuple[SegmentId, CopyTrust]]] = {}
        for segment_id in segment_ids:
            for peer_id in filter(self._alive_ids.__contains__, self._context.list_other_holders(segment_id)):
                segments_by_peer.setdefault(peer_id, []).append((segment_id, self._get_trust(segment_id)))
        for peer_id, segments in segments_by_peer.items():
            self._context.send_message(peer_id, ErasureQuery(self._context.member.boot_id, segments))

    def _list_peers(self, segment_id: SegmentId) -> list[ProcessId]:
        replica = self._replicas.get(segment_id)
        return replica.peer_ids if replica else self._context.list_other_holders(segment_id)

    def _has_copy(self, segment_id: SegmentId) -> bool:
        return segment_id in self._replicas or segment_id in self._store.catalog.markers

    def _get_trust(self, segment_id: SegmentId) -> CopyTrust:
        if not self._has_copy(segment_id):
            return self._store.initial_trust
        return self._unverified_ids.get(segment_id, "verified")
