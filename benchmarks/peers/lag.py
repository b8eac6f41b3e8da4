"""Applies the limits of `nobleflow bench` on lateness to the processes that drive Dynamo."""

import asyncio
import time
from collections import defaultdict
from dataclasses import dataclass
from pathlib import Path
from random import random

from nobleflow.bench.lag_limits import LATE_THRESHOLD_SECONDS, MAX_LAG_SECONDS, MAX_LATE_RATIO

SAMPLE_INTERVAL_SECONDS = 0.1


@dataclass(frozen=True)
class LagLog:
    """The times of the measurement window are relative to the run's start."""

    path: Path
    window_start: float
    window_end: float

    async def record_lags(self, process_name: str, start_time: float) -> None:
        """Append each late sample of this event loop to the file, until the window ends."""
        # Processes that sampled at the same instant would delay each other.
        due_time = max(time.monotonic(), start_time + self.window_start) + random() * SAMPLE_INTERVAL_SECONDS
        while (due_time := due_time + SAMPLE_INTERVAL_SECONDS) < start_time + self.window_end:
            await asyncio.sleep(due_time - time.monotonic())
            if (lag_seconds := time.monotonic() - due_time) > LATE_THRESHOLD_SECONDS:
                with self.path.open("a") as file:
                    print(process_name, lag_seconds, file=file)

    def count_late_processes(self) -> int:
        lags_by_process = defaultdict(list)
        for line in self.path.read_text().splitlines() if self.path.exists() else []:
            process_name, lag_seconds = line.split()
            lags_by_process[process_name].append(float(lag_seconds))
        max_late_count = MAX_LATE_RATIO * (self.window_end - self.window_start) / SAMPLE_INTERVAL_SECONDS
        return sum(len(lags) > max_late_count or max(lags) > MAX_LAG_SECONDS for lags in lags_by_process.values())
