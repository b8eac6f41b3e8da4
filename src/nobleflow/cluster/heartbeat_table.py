"""The latest heartbeat and load of every process, in arrays, so that a round of gossip runs no loop over them."""

from collections.abc import Iterable
from typing import Any, NamedTuple

import numpy as np
from msgspec.structs import astuple, fields
from numpy.typing import NDArray

from nobleflow.cluster.interface import ProcessInfo, ProcessLoad
from nobleflow.cluster.messages import Heartbeats
from nobleflow.cluster.pool_load import PoolLoad
from nobleflow.protocol.identifiers import ProcessId

_INTEGER, _FLOAT = np.dtype("<i8"), np.dtype("<f4")
_PROCESS_KEY = ""
_IS_RETIRED, _IS_SERVING, _ACCEPTS_SEGMENTS, _STREAM_COUNT, _IS_DRAINING = range(5)
_BUSY_RATIO, _MEAN_SHED_SHARE, _MEAN_READER_COUNT, _HAS_SLOW_DISK = range(5, 9)
_SECRETS_DIGEST, _LATE_SCORE, _IS_SLOW, _HAS_LONG_SYNCS, _PROCESS_COLUMN_COUNT = range(9, 14)
_POOL_FIELDS = fields(PoolLoad)
"""They follow a first column that is 1 if the process has the pool, even an empty one."""
_SLOT_COLUMNS = [1 + PoolLoad.__struct_fields__.index(name) for name in ("free_slot_count", "preemptible_slot_count")]
_RETIREMENT_VERSION_STEP = 1000
"""Exceeds the number of last heartbeats that only other processes have seen."""


class UnknownBoot(NamedTuple):
    process_id: ProcessId
    version: int
    age_seconds: float


class HeartbeatTable:
    """Rows are sorted by process id. The row of this process is never alive, so every query is about the others."""

    def __init__(self, info: ProcessInfo, version: int) -> None:
        self.own_secrets_digest = 0
        """It has at most 24 bits, which a column holds exactly."""
        self._own_id = info.process_id
        self._rows = {info.process_id: 0}
        self._process_ids = np.array([info.process_id], _INTEGER)
        self._boot_ids = np.array([info.boot_id], _INTEGER)
        self._versions = np.array([version], _INTEGER)
        self._times: NDArray[np.float64] = np.zeros(1)
        """When each heartbeat was produced, on this process's monotonic clock."""
        self._reset_times: NDArray[np.float64] = np.zeros(1)
        """When the link to each was last reset."""
        self._is_alive: NDArray[np.bool_] = np.zeros(1, bool)
        self._loads: dict[str, NDArray[np.float32]] = {_PROCESS_KEY: np.zeros((1, _PROCESS_COLUMN_COUNT), _FLOAT)}
        self._pool_sums: dict[str, PoolLoad] = {}
        """Until another process's row changes."""

    # Rows.

    def add_boots(self, infos: list[ProcessInfo], heartbeat_time: float) -> None:
        """Accept the heartbeats of these boots from now on. A new process is dead, at version 0."""
        self._resize_table({*self._rows, *(info.process_id for info in infos)})
        rows = [self._rows[info.process_id] for info in infos]
        self._boot_ids[rows] = [info.boot_id for info in infos]
        self._times[rows] = self._reset_times[rows] = heartbeat_time

    def remove_processes(self, process_ids: list[ProcessId]) -> None:
        self._resize_table(self._rows.keys() - process_ids)

    def _resize_table(self, process_ids: set[ProcessId]) -> None:
        new_ids = np.sort(np.fromiter(process_ids, _INTEGER))
        _, old_rows, new_rows = np.intersect1d(self._process_ids, new_ids, assume_unique=True, return_indices=True)

        def resize_array(array: NDArray[Any]) -> NDArray[Any]:
            resized = np.zeros((len(new_ids), *array.shape[1:]), array.dtype)
            resized[new_rows] = array[old_rows]
            return resized

        self._pool_sums.clear()
        self._process_ids = new_ids
        self._rows = dict(zip(new_ids.tolist(), range(len(new_ids)), strict=True))
        self._boot_ids, self._versions = resize_array(self._boot_ids), resize_array(self._versions)
        self._times, self._reset_times = resize_array(self._times), resize_array(self._reset_times)
        self._is_alive = resize_array(self._is_alive)
        self._loads = {key: resize_array(matrix) for key, matrix in self._loads.items() if not key or matrix.any()}

    # Changes.

    def renew_own_heartbeat(self, load: ProcessLoad, now: float) -> None:
        row = self._rows[self._own_id]
        self._versions[row] += 1
        self._times[row] = now
        values = {model: (True, *astuple(pool)) for model, pool in load.pools.items()}
        values[_PROCESS_KEY] = (
            *(False, load.is_serving, load.accepts_segments, load.stream_count, load.is_draining),
            *(load.busy_ratio, load.mean_shed_share, load.mean_reader_count, load.has_slow_disk),
            *(self.own_secrets_digest, load.late_score, load.is_slow, load.has_long_syncs),
        )
        self._add_models(values)
        for key, matrix in self._loads.items():
            matrix[row] = values.get(key, 0)

    def raise_own_version(self, version: int) -> None:
        self._versions[self._rows[self._own_id]] = version

    def set_alive(self, process_ids: list[ProcessId], is_alive: bool) -> None:
        self._is_alive[[self._rows[process_id] for process_id in process_ids]] = is_alive
        self._pool_sums.clear()

    def record_reset(self, process_id: ProcessId, now: float) -> None:
        """Heartbeats that it produced before `now` may still be on their way, and prove nothing."""
        self._reset_times[self._rows[process_id]] = now

    def retire_process(self, process_id: ProcessId, max_heartbeat_time: float) -> None:
        """Issue a last heartbeat for it. Should it return, its own heartbeats replace that."""
        row = self._rows[process_id]
        self._versions[row] += _RETIREMENT_VERSION_STEP
        self._times[row] = min(self._times[row], max_heartbeat_time)
        for matrix in self._loads.values():
            matrix[row] = 0
        self._loads[_PROCESS_KEY][row, _IS_RETIRED] = True
        self._pool_sums.clear()

    def merge_heartbeats(
        self, heartbeats: Heartbeats, now: float, timeout_seconds: float
    ) -> tuple[list[ProcessId], list[UnknownBoot]]:
        """Apply those of known boots. Return the dead peers that have a new and recent one, and the other boots."""
        process_ids = np.frombuffer(heartbeats.process_ids, _INTEGER)
        versions = np.frombuffer(heartbeats.versions, _INTEGER)
        ages = np.frombuffer(heartbeats.age_seconds, _FLOAT).astype(float)
        rows = self._process_ids[:-1].searchsorted(process_ids)
        is_known = self._process_ids[rows] == process_ids
        is_new = (versions > self._versions[rows]) | ~is_known
        is_known &= self._boot_ids[rows] == np.frombuffer(heartbeats.boot_ids, _INTEGER)
        [sources], [unknown] = (is_new & is_known).nonzero(), (is_new & ~is_known).nonzero()
        rows = rows[sources]
        self._versions[rows] = versions[sources]
        self._times[rows] = times = now - ages[sources]
        self._add_models(heartbeats.loads)
        self._pool_sums.clear()
        for key, matrix in self._loads.items():
            received = _read_matrix(heartbeats.loads.get(key, b""), len(process_ids), matrix.shape[1])
            matrix[rows] = received.take(sources, axis=0)
        is_alive = self._is_alive[rows]
        if not len(unknown) and np.count_nonzero(is_alive) == len(rows):
            return [], []
        is_recent = times > self._reset_times[rows].clip(now - timeout_seconds)
        revived_ids = self._process_ids[rows[is_recent & ~is_alive]].tolist()
        return (
            [process_id for process_id in revived_ids if process_id != self._own_id],
            list(map(UnknownBoot, process_ids[unknown].tolist(), versions[unknown].tolist(), ages[unknown].tolist())),
        )

    def _add_models(self, models: Iterable[str]) -> None:
        for model in models:
            if model not in self._loads:
                self._loads[model] = np.zeros((len(self._rows), 1 + len(_POOL_FIELDS)), _FLOAT)

    # Queries.

    def build_heartbeats(self, now: float, process_ids: Iterable[ProcessId] | None = None) -> Heartbeats:
        """Return those of `process_ids`, or all."""
        rows = slice(None) if process_ids is None else np.array([self._rows[key] for key in process_ids])
        return Heartbeats(
            self._process_ids[rows].tobytes(),
            self._boot_ids[rows].tobytes(),
            self._versions[rows].tobytes(),
            (now - self._times[rows]).astype(_FLOAT).tobytes(),
            {key: matrix[rows].tobytes() for key, matrix in self._loads.items()},
        )

    def get_version(self, process_id: ProcessId) -> int:
        """Return 0 for a process that has sent no heartbeat, or is forgotten."""
        row = self._rows.get(process_id)
        return 0 if row is None else int(self._versions.item(row))

    def get_heartbeat_time(self, process_id: ProcessId) -> float:
        return self._times.item(self._rows[process_id])

    def get_secrets_digest(self, process_id: ProcessId) -> int:
        return int(self._loads[_PROCESS_KEY].item(self._rows[process_id], _SECRETS_DIGEST))

    def build_load(self, process_id: ProcessId) -> ProcessLoad:
        row = self._rows[process_id]
        values = {key: matrix[row].tolist() for key, matrix in self._loads.items()}
        process = values.pop(_PROCESS_KEY)
        pools = {model: _build_pool_load(pool[1:]) for model, pool in values.items() if pool[0]}
        return ProcessLoad(
            bool(process[_IS_SERVING]),
            bool(process[_ACCEPTS_SEGMENTS]),
            int(process[_STREAM_COUNT]),
            pools,
            bool(process[_IS_DRAINING]),
            process[_BUSY_RATIO],
            process[_MEAN_SHED_SHARE],
            process[_MEAN_READER_COUNT],
            bool(process[_HAS_SLOW_DISK]),
            process[_LATE_SCORE],
            bool(process[_IS_SLOW]),
            bool(process[_HAS_LONG_SYNCS]),
        )

    def sum_pool_loads(self, model: str) -> PoolLoad:
        matrix = self._loads.get(model)
        if matrix is None:
            return _build_pool_load([0] * len(_POOL_FIELDS))
        if model not in self._pool_sums:
            sums = np.einsum("i,ij", self._is_alive.astype(_FLOAT), matrix)
            self._pool_sums[model] = _build_pool_load(sums[1:].tolist())
        return self._pool_sums[model]

    def list_ids_with_slots(self, model: str) -> list[ProcessId]:
        matrix = self._loads.get(model)
        return [] if matrix is None else self._list_ids(self._is_alive & matrix[:, _SLOT_COLUMNS].any(axis=1))

    def list_serving_ids(self, model: str | None) -> list[ProcessId]:
        is_serving = self._is_alive & (self._loads[_PROCESS_KEY][:, _IS_SERVING] > 0)
        if model is not None:
            is_serving &= model in self._loads and self._loads[model][:, 0] > 0
        return self._list_ids(is_serving)

    def list_slow_ids(self) -> list[ProcessId]:
        return self._list_ids(self._is_alive & (self._loads[_PROCESS_KEY][:, _IS_SLOW] > 0))

    def has_tolerated_slow_disk(self, *, needs_long_syncs: bool = False) -> bool:
        """Return whether a live peer accepts segments although its disk is slow."""
        loads = self._loads[_PROCESS_KEY]
        is_slow = loads[:, _HAS_SLOW_DISK] * (loads[:, _HAS_LONG_SYNCS] if needs_long_syncs else 1)
        return bool((self._is_alive & (is_slow * loads[:, _ACCEPTS_SEGMENTS] > 0)).any())

    def list_retired_ids(self) -> list[ProcessId]:
        return self._list_ids(self._loads[_PROCESS_KEY][:, _IS_RETIRED] > 0)

    def list_silent_ids(self, since: float) -> list[ProcessId]:
        return [process_id for process_id in self._list_ids(self._times < since) if process_id != self._own_id]

    def _list_ids(self, mask: NDArray[np.bool_]) -> list[ProcessId]:
        process_ids: list[ProcessId] = self._process_ids[mask].tolist()
        return process_ids


def _read_matrix(data: bytes, row_count: int, column_count: int) -> NDArray[Any]:
    """Ignore the columns that a later release has added, and read those that an earlier one lacks as 0."""
    matrix = np.frombuffer(data, _FLOAT).reshape(row_count, -1)
    missing_count = column_count - matrix.shape[1]
    return np.pad(matrix, ((0, 0), (0, missing_count))) if missing_count > 0 else matrix[:, :column_count]


def _build_pool_load(values: list[float]) -> PoolLoad:
    return PoolLoad(*[field.type(value) for field, value in zip(_POOL_FIELDS, values, strict=True)])
