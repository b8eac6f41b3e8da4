"""Which connections a full table closes to admit new ones."""

from collections import Counter
from collections.abc import Reversible
from heapq import nlargest

from nobleflow.connections.connection import Connection


def select_evicted_connections(connections: Reversible[Connection], count: int) -> list[Connection]:
    """Return the oldest evictable connections of the causes that have the most. `connections` is oldest first."""
    cause_counts: Counter[int] = Counter()
    ranks: dict[Connection, tuple[int, int]] = {}
    for connection in reversed(connections):
        if connection.protocol is not None and connection.protocol.is_evictable():
            cause_counts[connection.row.cause_handle] += 1
            ranks[connection] = cause_counts[connection.row.cause_handle], len(ranks)
    return nlargest(count, ranks, key=ranks.__getitem__)
