"""Sends a few new streams from a fuller pool to emptier ones, so that every pool has slots for warm standbys.

Pools get equal shares of the requests but unequal shares of the workers. The tokens of such a stream are relayed, so
this is done only while standbys need the slots. See journal/storm-tail.md.
"""

from collections.abc import Mapping
from random import Random

from nobleflow.cluster.interface import PoolLoad
from nobleflow.protocol.identifiers import ProcessId

_TOLERATED_DIFFERENCE = 0.007
_AMPLE_SPARE_RATIO = 0.35
"""A pool with this ratio of spare slots has room for all its standbys."""
_GAIN = 12.0
"""The share of new streams that is sent away, for each unit by which the average pool's spare ratio is higher."""
_MAX_SHARE = 0.3


class LoadSharing:
    def __init__(self) -> None:
        self._weights: dict[ProcessId, float] = {}
        self._share = 0.0

    def compare_pools(self, local_load: PoolLoad, remote_loads: Mapping[ProcessId, PoolLoad]) -> None:
        min_ratio = _compute_spare_ratio(local_load) + _TOLERATED_DIFFERENCE
        differences = {id_: _compute_spare_ratio(load) - min_ratio for id_, load in remote_loads.items()}
        self._weights = {id_: difference for id_, difference in differences.items() if difference > 0}
        self._share = min(_GAIN * sum(self._weights.values()) / (len(remote_loads) + 1), _MAX_SHARE)

    def select_pool(self, random: Random) -> ProcessId | None:
        """Return the process to ask first for a new stream's slot, or None for this one."""
        if not self._share or random.random() >= self._share:
            return None
        return random.choices(list(self._weights), list(self._weights.values()))[0]


def _compute_spare_ratio(load: PoolLoad) -> float:
    return min(load.spare_slot_count / max(1, load.free_slot_count + load.used_slot_count), _AMPLE_SPARE_RATIO)
