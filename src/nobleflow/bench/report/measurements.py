"""Loads a history's samples and time series."""

import multiprocessing
from collections import defaultdict
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass
from functools import partial
from pathlib import Path

import numpy as np
from numpy.typing import ArrayLike, NDArray

from nobleflow.bench.history import (
    PARTITION_COUNT,
    FaultRecord,
    IncidentRecord,
    LoadSample,
    RunRecord,
    ServerSample,
    WorkerRecord,
    choose_reader_count,
    read_global_records,
    read_run_record,
)
from nobleflow.bench.report.attribution import FaultIndex
from nobleflow.bench.report.samples import Samples, collect_samples

_MAX_PROCESS_COUNT = 8


@dataclass(frozen=True)
class Measurements:
    run: RunRecord
    samples: Samples
    faults: list[FaultRecord]
    load_samples: dict[str, list[LoadSample]]
    """By load process."""
    server_samples: dict[int, list[ServerSample]]
    """By host."""
    incidents: list[IncidentRecord]

    def list_roles(self) -> list[str]:
        return sorted({role for samples in self.server_samples.values() for role in samples[-1].cpu_seconds})

    def get_token_counts(self, times: ArrayLike) -> NDArray[np.float64]:
        """Return how many tokens the clients had received at each of `times`."""
        total = np.zeros(np.shape(times))
        for samples in self.load_samples.values():
            counts = np.cumsum([0, *(sample.token_count for sample in samples)])
            total += np.interp(np.asarray(times), [0, *(sample.ended_at for sample in samples)], counts)
        return total

    def get_cpu_seconds(self, role: str, times: ArrayLike) -> NDArray[np.float64]:
        return self._sum_over_hosts(lambda sample: sample.cpu_seconds.get(role, 0.0), times)

    def get_written_bytes(self, role: str, times: ArrayLike) -> NDArray[np.float64]:
        return self._sum_over_hosts(lambda sample: sample.written_bytes.get(role, 0.0), times)

    def _sum_over_hosts(self, get_value: Callable[[ServerSample], float], times: ArrayLike) -> NDArray[np.float64]:
        total = np.zeros(np.shape(times))
        for samples in self.server_samples.values():
            values = [get_value(sample) for sample in samples]
            total += np.interp(np.asarray(times), [sample.sampled_at for sample in samples], values)
        return total


def load_measurements(directory: Path) -> Measurements:
    measurements = Measurements(read_run_record(directory), Samples(), [], defaultdict(list), defaultdict(list), [])
    workers = []
    for record in read_global_records(directory):
        if isinstance(record, LoadSample):
            measurements.load_samples[record.writer_name].append(record)
        elif isinstance(record, ServerSample):
            measurements.server_samples[record.host_index].append(record)
        elif isinstance(record, FaultRecord):
            measurements.faults.append(record)
        elif isinstance(record, IncidentRecord):
            measurements.incidents.append(record)
        elif isinstance(record, WorkerRecord):
            workers.append(record)
    collect = partial(collect_samples, directory, measurements.run, FaultIndex(measurements.faults, workers))
    process_count = min(choose_reader_count(directory), _MAX_PROCESS_COUNT)
    with ProcessPoolExecutor(process_count, multiprocessing.get_context("spawn")) as pool:
        for samples in pool.map(collect, range(PARTITION_COUNT), chunksize=PARTITION_COUNT // _MAX_PROCESS_COUNT):
            measurements.samples.merge(samples)
    return measurements
