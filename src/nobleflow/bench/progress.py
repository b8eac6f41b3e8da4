"""The progress lines of a run, on standard error."""

import asyncio
import itertools
import sys
import time
from collections import Counter
from collections.abc import Mapping

from nobleflow.bench.coordinator import Progress
from nobleflow.bench.workload import Workload

PROGRESS_INTERVAL_SECONDS = 5


def print_status(message: str) -> None:
    print(message, file=sys.stderr, flush=True)


async def print_progress(progress: Mapping[str, Progress], workload: Workload, start_time: float) -> None:
    print_status(
        f"{'time':>6} {'phase':<7} {'tokens/s':>10} {'open':>7} {'accepted':>9} {'rejected':>8} {'retries':>7} "
        f"{'handoffs':>8} {'interrupted':>11} {'read':>8} {'load CPU':>8} {'lag':>7}"
    )
    for now in itertools.count(PROGRESS_INTERVAL_SECONDS, PROGRESS_INTERVAL_SECONDS):
        await asyncio.sleep(start_time + now + 0.3 - time.monotonic())
        if not progress:
            continue
        samples = [entry.sample for entry in progress.values()]
        counts: Counter[str] = sum((Counter(entry.counts) for entry in progress.values()), Counter())
        phase = "warmup" if now <= workload.warmup_s else "measure" if now <= workload.duration_s else "drain"
        print_status(
            f"{now:>5}s {phase:<7} {sum(sample.token_count for sample in samples):>10,} "
            f"{sum(entry.open_request_count for entry in progress.values()):>7,} {counts['accepted']:>9,} "
            f"{counts['rejected']:>8,} {counts['retries']:>7,} {counts['handoffs']:>8,} {counts['interrupted']:>11,} "
            f"{counts['reads']:>8,} {max(sample.cpu_seconds for sample in samples):>8.0%} "
            f"{max(sample.max_lag_seconds for sample in samples) * 1000:>5.0f}ms"
        )
