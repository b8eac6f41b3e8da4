"""Sends a few new streams from a fuller pool to emptier ones, so that every pool has slots for warm standbys.

Pools get equal shares of the requests but unequal shares of the workers. The tokens of such a stream are relayed, so
this is done only while standbys need the slots. See journal/storm-tail.md.
"""

from collections.abc import Collection

from nobleflow.cluster.pool_load import PoolLoad

_TOLERATED_DIFFERENCE = 0.007
_AMPLE_AVAILABLE_RATIO = 0.35
"""A pool with this ratio of available slots has room for all its standbys."""
_GAIN = 12.0
"""The share of new streams that is sent away, for each unit by which the average pool's ratio is higher."""
_MAX_SHARE = 0.3


def compute_exported_shares(local_load: PoolLoad, neighbor_loads: Collection[PoolLoad]) -> list[float]:
    """Return the share of new streams for which each neighbor is asked first."""
    min_ratio = _compute_available_ratio(local_load) + _TOLERATED_DIFFERENCE
    shares = [
        _GAIN * max(0, _compute_available_ratio(load) - min_ratio) / (len(neighbor_loads) + 1)
        for load in neighbor_loads
    ]
    return [share / max(1, sum(shares) / _MAX_SHARE) for share in shares]


def _compute_available_ratio(load: PoolLoad) -> float:
    return min(load.available_slot_count / max(1, load.free_slot_count + load.used_slot_count), _AMPLE_AVAILABLE_RATIO)
