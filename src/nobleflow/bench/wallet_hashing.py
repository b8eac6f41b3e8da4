"""`router_choice = "wallet_hash"`: one load balancer with rendezvous hashing and a bound on each router's load.

It runs on the schedule, with predicted durations, so its choices do not depend on the number of load processes.
journal/conversation-workloads.md compares it with live counts.
"""

import heapq
from typing import Any

import numpy as np
from numpy.typing import NDArray

from nobleflow.bench.draws import create_generator
from nobleflow.bench.workload import Fleet, Workload
from nobleflow.protocol.generation import compute_prefill_work
from nobleflow.worker.simulated import BATCH_COST_RATIO

MAX_LOAD_RATIO = 1.05
"""A router with more than this times the mean number of open streams is skipped."""


def choose_router_indexes(
    workload: Workload, requests: NDArray[Any], router_ids: list[str], wallet_count: int
) -> NDArray[np.int64]:
    """Return the router of each request's first attempt. `requests` are ordered by arrival time."""
    scores = np.array(
        [create_generator(workload, f"hash {router_id}").random(wallet_count, np.float32) for router_id in router_ids]
    )
    preferred_indexes = scores.argmax(axis=0)[requests["wallet_index"]]
    open_counts = [0] * len(router_ids)
    open_streams: list[tuple[float, int]] = []
    router_indexes = []
    end_times = predict_end_times(workload.fleet, requests)
    columns = requests["arrival_time"], end_times, requests["wallet_index"], preferred_indexes
    for arrival_time, end_time, wallet_index, index in zip(*(column.tolist() for column in columns), strict=True):
        while open_streams and open_streams[0][0] <= arrival_time:
            open_counts[heapq.heappop(open_streams)[1]] -= 1
        max_count = MAX_LOAD_RATIO * len(open_streams) / len(router_ids)
        if open_counts[index] > max_count:
            index = next(other for other in (-scores[:, wallet_index]).argsort() if open_counts[other] <= max_count)
        open_counts[index] += 1
        heapq.heappush(open_streams, (end_time, index))
        router_indexes.append(index)
    return np.array(router_indexes, np.int64)


def predict_end_times(fleet: Fleet, requests: NDArray[Any]) -> NDArray[np.float64]:
    """Assume a worker with the fleet's mean speeds, no cache hit, and all slots in use."""
    prefill_speed = sum(item.share * item.prefill_tokens_per_s for item in fleet.classes)
    decode_speed = sum(
        item.share * item.decode_tokens_per_s / (1 + BATCH_COST_RATIO * (item.slots - 1)) for item in fleet.classes
    )
    prefill_seconds = compute_prefill_work(requests["prompt_token_count"]) / prefill_speed  # type: ignore[arg-type]
    return np.asarray(requests["arrival_time"] + prefill_seconds + requests["answer_token_count"] / decode_speed)
