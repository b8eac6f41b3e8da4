"""The faults and load generator delays of a run, which decide when the time limits apply."""

import math
from collections import defaultdict
from collections.abc import Iterable, Sequence

from nobleflow.bench.history import FaultRecord, GlobalRecord, LoadSample

RECOVERY_SECONDS = 10.0
"""How long a fault counts after its end: a node must restart, and TCP must retransmit."""


class Timeline:
    def __init__(self, records: Iterable[GlobalRecord]) -> None:
        self._router_faults: list[FaultRecord] = []
        self._faults_by_target: dict[str, list[FaultRecord]] = defaultdict(list)
        self._lag_by_second: dict[int, float] = {}
        for record in records:
            if isinstance(record, FaultRecord):
                if record.kind.startswith("router_"):
                    self._router_faults.append(record)
                for target_id in record.target_ids:
                    self._faults_by_target[target_id].append(record)
            elif isinstance(record, LoadSample):
                second = math.floor(record.ended_at)
                self._lag_by_second[second] = max(self._lag_by_second.get(second, 0.0), record.max_lag_seconds)

    def has_router_fault(self, start_time: float, end_time: float) -> bool:
        return _has_overlap(self._router_faults, start_time, end_time)

    def has_fault_on(self, target_id: str, start_time: float, end_time: float) -> bool:
        return _has_overlap(self._faults_by_target.get(target_id, ()), start_time, end_time)

    def has_outage_on(self, worker_id: str, start_time: float, end_time: float) -> bool:
        """Return whether a fault other than a drop may have delayed the worker's frames."""
        faults = self._faults_by_target.get(worker_id, ())
        return _has_overlap((fault for fault in faults if fault.kind != "worker_drop"), start_time, end_time)

    def list_faults_on(self, target_id: str) -> Sequence[FaultRecord]:
        return self._faults_by_target.get(target_id, ())

    def get_load_lag(self, start_time: float, end_time: float) -> float:
        """Return how late a load process may have timed an event of this interval."""
        seconds = range(math.floor(start_time), math.floor(end_time) + 3)
        return max((self._lag_by_second.get(second, 0.0) for second in seconds), default=0.0)


def _has_overlap(faults: Iterable[FaultRecord], start_time: float, end_time: float) -> bool:
    return any(fault.started_at <= end_time and start_time <= fault.ended_at + RECOVERY_SECONDS for fault in faults)
