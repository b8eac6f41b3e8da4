"""What the storm's driver and its Dynamo workers exchange through files. Times are monotonic."""

import asyncio
import zlib
from array import array
from collections.abc import Sequence
from dataclasses import dataclass
from pathlib import Path

from msgspec import Struct

from benchmarks.peers.lag import LagLog
from nobleflow.bench.schedule import WorkerPlan


@dataclass(frozen=True, kw_only=True)
class FleetPlan:
    workers: list[WorkerPlan]
    prefill_chunk_tokens: int
    jitter_seconds: float
    sends_keepalives: bool
    event_file: Path
    start_time_file: Path
    lag_log: LagLog

    async def wait_for_start_time(self) -> float:
        while not (text := self.start_time_file.read_text()):
            await asyncio.sleep(0.5)
        return float(text)


class JobEvent(Struct, array_like=True):
    """A worker started a job, or removed it if `context_digest` is None."""

    request_index: int
    worker_index: int
    time: float
    context_token_count: int
    context_digest: int | None


def compute_digest(token_ids: Sequence[int]) -> int:
    return zlib.crc32(array("I", token_ids))
