"""The source's side of the leases that their holders renew in groups. lease_table.py describes the protocol."""

from collections import defaultdict
from dataclasses import dataclass, field
from math import inf

from nobleflow.protocol.identifiers import ProcessId


@dataclass(slots=True)
class _Group:
    """The grants to one process."""

    renewed_at: float = -inf
    listed_ids: set[int] = field(default_factory=set)
    """Those that the process listed at `renewed_at`."""
    renewal_times: dict[int, float] = field(default_factory=dict)
    """Of every grant. Those of `listed_ids` are outdated."""


class Grant:
    """The promise that one renewal needs no further answer. Its owner must revoke it before dropping it."""

    __slots__ = ("_group", "_renewed_at", "renewal_id")

    def __init__(self, group: _Group, renewal_id: int, now: float) -> None:
        self._group = group
        self.renewal_id = renewal_id
        """0 once it is revoked."""
        self._renewed_at = group.renewal_times[renewal_id] = now

    @property
    def renewed_at(self) -> float:
        group = self._group
        if self.renewal_id in group.listed_ids:
            return group.renewed_at
        return group.renewal_times.get(self.renewal_id, self._renewed_at)

    def revoke(self) -> None:
        """Make the holder renew individually again."""
        self._renewed_at = self.renewed_at
        self._group.listed_ids.discard(self.renewal_id)
        self._group.renewal_times.pop(self.renewal_id, None)
        self.renewal_id = 0


class GrantTable:
    def __init__(self) -> None:
        self._groups: defaultdict[ProcessId, _Group] = defaultdict(_Group)

    def __len__(self) -> int:
        return sum(len(group.renewal_times) for group in self._groups.values())

    def grant_renewal(self, holder_id: ProcessId, renewal_id: int, now: float) -> Grant:
        return Grant(self._groups[holder_id], renewal_id, now)

    def renew_group(self, holder_id: ProcessId, renewal_ids: list[int], now: float) -> list[int]:
        """Renew the granted ones among `renewal_ids`, and return the others."""
        group = self._groups[holder_id]
        listed_ids = group.renewal_times.keys() & renewal_ids
        for renewal_id in group.listed_ids - listed_ids:
            group.renewal_times[renewal_id] = group.renewed_at
        group.listed_ids, group.renewed_at = listed_ids, now
        return [] if len(listed_ids) == len(renewal_ids) else sorted(set(renewal_ids) - listed_ids)
