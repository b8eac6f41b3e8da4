"""The leases that one process holds with others, at a cost per source and not per stream.

Each renewal states its holder's whole level, and has an id. A source that has nothing left to do about it *grants* that
id in its answer. The lease then joins a group, which one list of ids renews. It leaves the group when the holder sends
another renewal, or when the source refuses the id, so a lost message is still repeated.
See journal/reconnect-storms.md.
"""

from collections.abc import Callable
from dataclasses import dataclass, field
from itertools import count
from math import inf
from typing import Generic, TypeVar

from msgspec import Struct

from nobleflow.cluster.lease import SourceLease, has_lease_expired
from nobleflow.cluster.outbox import Outbox
from nobleflow.protocol.identifiers import ProcessId, SegmentId
from nobleflow.protocol.timeouts import RENEWAL_INTERVAL_SECONDS

SEARCHES_PER_CHECK = 2
"""Further searches are repeated less often. A member announces its takeover to every process that has asked it."""

Holder = TypeVar("Holder")


@dataclass(slots=True)
class _Group(Generic[Holder]):
    confirmed_at: float
    members: dict[int, tuple[SourceLease, Holder]] = field(default_factory=dict)
    """By renewal id."""


class LeaseTable(Generic[Holder]):
    def __init__(self, outbox: Outbox, build_group_renewal: Callable[[list[int]], Struct], boot_id: int) -> None:
        self._outbox = outbox
        self._build_group_renewal = build_group_renewal
        self.ungrouped: dict[SourceLease, Holder] = {}
        """The leases with a remote or unknown source that their holders must renew."""
        self._groups: dict[ProcessId, _Group[Holder]] = {}
        self._renewal_ids = count(1 + boot_id)
        self._next_group_renewal_at = -inf
        self._search_count = 0

    def __len__(self) -> int:
        return len(self.ungrouped) + sum(len(group.members) for group in self._groups.values())

    def add_lease(self, lease: SourceLease, holder: Holder) -> None:
        if not lease.is_local:
            self.ungrouped[lease] = holder

    def remove_lease(self, lease: SourceLease) -> None:
        self._leave_group(lease)
        self.ungrouped.pop(lease, None)

    def start_search(self, lease: SourceLease, holder: Holder, now: float) -> None:
        self._leave_group(lease)
        self.ungrouped[lease] = holder
        self._outbox.leader_hints.remove_process(lease.source_id)
        lease.start_search(now)

    def start_renewal(self, lease: SourceLease) -> int:
        """Return the id of the renewal that the holder is about to send; 0 for a local source."""
        if lease.is_local:
            return 0
        self._leave_group(lease)
        lease.renewal_id = next(self._renewal_ids)
        return lease.renewal_id

    def confirm_lease(
        self, lease: SourceLease, source_id: ProcessId, granted_id: int, now: float, *, is_leader: bool = True
    ) -> None:
        """Apply an answer from the lease's source, or from any member if it has none. `granted_id` may be 0."""
        if is_leader and lease.source_id is None and lease.segment_id:
            self._outbox.leader_hints.record_leader(lease.segment_id, source_id, now)
        lease.confirm(self._outbox, source_id, now)
        if lease.is_local:
            self.ungrouped.pop(lease, None)
        elif granted_id and granted_id == lease.renewal_id and lease in self.ungrouped:
            group = self._groups.setdefault(source_id, _Group(now))
            group.members[granted_id] = lease, self.ungrouped.pop(lease)

    def confirm_group(self, source_id: ProcessId, refused_ids: list[int], now: float) -> None:
        if group := self._groups.get(source_id):
            for renewal_id in refused_ids:
                if member := group.members.get(renewal_id):
                    self._leave_group(member[0])
            group.confirmed_at = now

    def list_holders(self, source_id: ProcessId) -> list[Holder]:
        group = self._groups.get(source_id)
        members = (*self.ungrouped.items(), *(group.members.values() if group else ()))
        return [holder for lease, holder in members if lease.source_id == source_id]

    def list_silent_holders(self, since: float) -> list[Holder]:
        """Return those whose source has not answered after `since`."""
        groups = (group for group in self._groups.values() if group.confirmed_at < since)
        members = (*self.ungrouped.items(), *(member for group in groups for member in group.members.values()))
        return [holder for lease, holder in members if lease.source_id is not None and lease.confirmed_at < since]

    def list_searching_holders(self, segment_id: SegmentId) -> list[Holder]:
        return [
            holder
            for lease, holder in self.ungrouped.items()
            if lease.source_id is None and lease.segment_id == segment_id
        ]

    def check_timeouts(self, now: float) -> list[Holder]:
        """Renew the groups, and return the holders whose renewal is due. Those of a silent source begin to search."""
        self._search_count = 0
        for source_id, group in list(self._groups.items()):
            if has_lease_expired(self._outbox, source_id, now - group.confirmed_at):
                for lease, _ in list(group.members.values()):
                    self._leave_group(lease)
        if now >= self._next_group_renewal_at:
            self._next_group_renewal_at = now + RENEWAL_INTERVAL_SECONDS
            for source_id, group in self._groups.items():
                self._outbox.send(source_id, self._build_group_renewal(list(group.members)))
        return [
            holder
            for lease, holder in self.ungrouped.items()
            if (lease.source_id is not None or now >= lease.next_send_at) and lease.is_renewal_due(self._outbox, now)
        ]

    def skip_renewal(self, lease: SourceLease, now: float) -> bool:
        """Return whether a due renewal is left out, because too many leases are searching."""
        self._search_count += lease.source_id is None
        return self._search_count > SEARCHES_PER_CHECK and lease.skip_search(self._outbox, now)

    def _leave_group(self, lease: SourceLease) -> None:
        if lease.source_id not in self._groups:
            return
        group = self._groups[lease.source_id]
        if member := group.members.pop(lease.renewal_id, None):
            self.ungrouped[lease] = member[1]
            lease.confirmed_at = max(lease.confirmed_at, group.confirmed_at)
            if not group.members:
                del self._groups[lease.source_id]
