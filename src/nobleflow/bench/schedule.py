"""Every draw of a run, made in advance from the seed: requests, wallets, the fleet and the faults.

Each subject has its own random generator, so editing one section of a workload leaves the other draws unchanged.
"""

import hashlib
import math
import zlib
from dataclasses import dataclass, field
from typing import Any, NamedTuple, get_args

import numpy as np
from numpy.random import Generator
from numpy.typing import NDArray

from nobleflow.bench.workload import (
    AnyNodeFault,
    AnyWorkerFault,
    Behaviour,
    Distribution,
    DropMode,
    Flood,
    LogNormal,
    NodeFault,
    WorkerClass,
    WorkerDrop,
    WorkerFault,
    Workload,
    WorkloadError,
)

BEHAVIOURS: tuple[Behaviour, ...] = get_args(Behaviour)
MAX_SCHEDULED_ITEMS = 50_000_000

REQUEST_DTYPE = np.dtype(
    [
        ("index", "u4"),
        ("arrival_time", "f8"),
        ("position", "f8"),
        ("wallet_index", "u4"),
        ("prompt_token_count", "u4"),
        ("answer_token_count", "u4"),
        ("max_tokens", "u4"),
        ("rtt_seconds", "f4"),
        ("behaviour_index", "u1"),
        ("trigger_offset", "u4"),
        ("delay_seconds", "f4"),
        ("resets", "?"),
        ("flood_number", "u1"),
    ]
)
"""`delay_seconds` is that of the duplicate or the resume. For `position`, see `get_position_index`.
`flood_number` is 0, or counts the workload's floods from 1."""


class RequestPlan(NamedTuple):
    """One row of REQUEST_DTYPE."""

    request_index: int
    arrival_time: float
    position: float
    wallet_index: int
    prompt_token_count: int
    answer_token_count: int
    max_tokens: int
    rtt_seconds: float
    behaviour_index: int
    trigger_offset: int
    delay_seconds: float
    resets: bool
    flood_number: int


@dataclass(frozen=True, slots=True)
class WorkerFaultEvent:
    fault: AnyWorkerFault
    start_time: float
    end_time: float
    mode: DropMode | None


@dataclass(frozen=True, slots=True)
class NodeFaultEvent:
    fault: AnyNodeFault
    start_time: float
    end_time: float
    node_ids: list[str]


@dataclass(frozen=True, slots=True)
class WorkerPlan:
    index: int
    worker_id: str
    position: float
    worker_class: WorkerClass
    speed_factor: float
    rtt_seconds: float
    fault_events: list[WorkerFaultEvent] = field(default_factory=list)


@dataclass(frozen=True, slots=True)
class Schedule:
    requests: NDArray[Any]
    """Rows of REQUEST_DTYPE, by arrival time."""
    wallet_balances: NDArray[np.int64]
    """By wallet index, which is the rank minus 1. The wallets of the floods follow."""
    workers: list[WorkerPlan]
    node_fault_events: list[NodeFaultEvent]


def get_position_index(position: float, count: int) -> int:
    """Map a position in [0, 1) to one of `count` routers or load hosts.

    A client or worker has one position for both, so with equal counts, host `i` makes its first connections to
    router `i` only, while each request's router stays uniformly random.
    """
    return int(position * count)


def build_wallet_id(id_prefix: str, wallet_index: int) -> str:
    return f"{id_prefix}-{hashlib.blake2s(wallet_index.to_bytes(4), digest_size=8).hexdigest()}"


def build_schedule(
    workload: Workload, *, scale: float, router_ids: list[str], ledger_ids: list[str], id_prefix: str
) -> Schedule:
    wallet_balances = _draw_wallet_balances(workload, scale)
    workers = _draw_workers(workload, scale, id_prefix)
    _draw_worker_faults(workload, scale, workers)
    requests = _draw_requests(workload, scale, len(wallet_balances))
    for flood_number, flood in enumerate(workload.floods, 1):
        rows = _draw_flood_requests(workload, scale, flood)
        rows["index"] += len(requests)
        rows["wallet_index"], rows["flood_number"] = len(wallet_balances), flood_number
        requests, wallet_balances = np.append(requests, rows), np.append(wallet_balances, flood.balance_tokens)
    return Schedule(
        requests=requests[requests["arrival_time"].argsort(kind="stable")],
        wallet_balances=wallet_balances,
        workers=workers,
        node_fault_events=draw_node_faults(workload, router_ids, ledger_ids),
    )


def _create_generator(workload: Workload, subject: str) -> Generator:
    return np.random.default_rng([workload.seed, zlib.crc32(subject.encode())])


def _scale_count(name: str, count: float, scale: float) -> int:
    if not count * scale <= MAX_SCHEDULED_ITEMS:
        raise WorkloadError(f"{scale=} gives {count * scale:.3g} {name}, and the limit is {MAX_SCHEDULED_ITEMS}")
    return max(1, round(count * scale))


def _draw_values(generator: Generator, distribution: Distribution, count: int) -> NDArray[np.float64]:
    if not isinstance(distribution, LogNormal):
        return np.full(count, float(distribution))
    values = distribution.median * np.exp(distribution.sigma * generator.standard_normal(count))
    return np.clip(values, distribution.min, distribution.max)


def _draw_arrival_times(workload: Workload, scale: float) -> NDArray[np.float64]:
    """Thin a Poisson process of the highest rate down to the interpolated rate."""
    generator = _create_generator(workload, "arrivals")
    point_times, rates = np.array(workload.requests.rate_per_s, float).T
    highest_rate = rates.max()
    _scale_count("requests", highest_rate * workload.duration_s, scale)
    count = generator.poisson(highest_rate * workload.duration_s * scale)
    times = np.sort(generator.uniform(0, workload.duration_s, count))
    return np.compress(generator.random(count) * highest_rate < np.interp(times, point_times, rates), times)


def _draw_requests(workload: Workload, scale: float, wallet_count: int) -> NDArray[Any]:
    arrival_times = _draw_arrival_times(workload, scale)
    count = len(arrival_times)
    generator = _create_generator(workload, "requests")
    lengths, clients = workload.requests, workload.clients
    rows = np.zeros(count, REQUEST_DTYPE)
    rows["index"] = np.arange(count)
    rows["arrival_time"] = arrival_times
    rows["position"] = generator.random(count)
    weights = np.arange(1.0, wallet_count + 1) ** -workload.wallets.zipf_exponent
    rows["wallet_index"] = generator.choice(wallet_count, count, p=weights / weights.sum())
    rows["prompt_token_count"] = _draw_values(generator, lengths.prompt_tokens, count).round()
    rows["max_tokens"] = np.minimum(
        round(lengths.answer_tokens.max), lengths.context_tokens - rows["prompt_token_count"]
    )
    answer_token_counts = _draw_values(generator, lengths.answer_tokens, count).round()
    rows["answer_token_count"] = np.minimum(answer_token_counts, rows["max_tokens"])
    rows["rtt_seconds"] = _draw_values(generator, clients.rtt_ms, count) / 1000
    shares = [getattr(clients, f"{behaviour}_share") for behaviour in BEHAVIOURS[1:]]
    rows["behaviour_index"] = generator.choice(len(BEHAVIOURS), count, p=[max(0, 1 - sum(shares)), *shares])
    rows["trigger_offset"] = generator.integers(0, rows["answer_token_count"])
    rows["delay_seconds"] = np.where(
        rows["behaviour_index"] == BEHAVIOURS.index("duplicate"),
        generator.random(count),
        _draw_values(generator, clients.resume_delay_s, count),
    )
    rows["resets"] = generator.random(count) < 0.5
    return rows


def _draw_flood_requests(workload: Workload, scale: float, flood: Flood) -> NDArray[Any]:
    generator = _create_generator(workload, f"flood {flood.name}")
    count = _scale_count("requests", flood.rate_per_s * flood.duration_s, scale)
    arrival_times = generator.uniform(flood.start_s, flood.start_s + flood.duration_s, count)
    arrival_times = arrival_times[arrival_times < workload.duration_s]
    count = len(arrival_times)
    rows = np.zeros(count, REQUEST_DTYPE)
    rows["index"] = np.arange(count)
    rows["arrival_time"] = arrival_times
    rows["position"] = generator.random(count)
    rows["prompt_token_count"] = flood.prompt_tokens
    rows["max_tokens"] = rows["answer_token_count"] = flood.answer_tokens
    rows["rtt_seconds"] = _draw_values(generator, workload.clients.rtt_ms, count) / 1000
    rows["behaviour_index"] = BEHAVIOURS.index("abandon" if flood.abandons else "normal")
    rows["trigger_offset"], rows["resets"] = 1, True
    return rows


def _draw_wallet_balances(workload: Workload, scale: float) -> NDArray[np.int64]:
    wallets = workload.wallets
    balances = np.full(_scale_count("wallets", wallets.count, scale), max(1, round(wallets.balance_tokens * scale)))
    low_balances = balances[wallets.low_balance_stride - 1 :: wallets.low_balance_stride]
    generator = _create_generator(workload, "wallets")
    low_balances[:] = _draw_values(generator, wallets.low_balance_tokens, len(low_balances)).round()
    return balances


def _draw_workers(workload: Workload, scale: float, id_prefix: str) -> list[WorkerPlan]:
    fleet = workload.fleet
    count = _scale_count("workers", fleet.count, scale)
    generator = _create_generator(workload, "fleet")
    quotas = np.array([worker_class.share for worker_class in fleet.classes]) * count
    class_counts = np.floor(quotas).astype(int)
    class_counts[np.argsort(class_counts - quotas, kind="stable")[: count - class_counts.sum()]] += 1
    class_indexes = generator.permutation(np.repeat(np.arange(len(quotas)), class_counts))
    speed_factors = np.exp(fleet.speed_sigma * generator.standard_normal(count))
    rtts = _draw_values(generator, fleet.rtt_ms, count) / 1000
    return [
        WorkerPlan(
            index=index,
            worker_id=f"{id_prefix}-worker-{index}",
            position=(index + 0.5) / count,
            worker_class=fleet.classes[class_indexes[index]],
            speed_factor=float(speed_factors[index]),
            rtt_seconds=float(rtts[index]),
        )
        for index in range(count)
    ]


def _draw_worker_faults(workload: Workload, scale: float, workers: list[WorkerPlan]) -> None:
    """Append each event, in order of time, to a random worker that has no active fault."""
    events = []
    for fault in workload.faults:
        if not isinstance(fault, WorkerFault):
            continue
        generator = _create_generator(workload, f"fault {fault.name}")
        count = _scale_count("fault events", fault.count, scale)
        start_times = generator.uniform(fault.start_s, fault.start_s + fault.spread_s, count).tolist()
        for start_time, duration in zip(start_times, _draw_values(generator, fault.duration_s, count), strict=True):
            mode = None
            if isinstance(fault, WorkerDrop):
                modes = sorted(fault.modes)
                weights = np.array([fault.modes[name] for name in modes])
                mode = modes[generator.choice(len(modes), p=weights / weights.sum())]
                duration += (fault.notice_s or 0) if mode == "notice" else 0
            events.append(WorkerFaultEvent(fault, start_time, start_time + float(duration), mode))
    generator = _create_generator(workload, "fault targets")
    class_names = np.array([worker.worker_class.name for worker in workers])
    class_masks = {worker_class.name: class_names == worker_class.name for worker_class in workload.fleet.classes}
    recovery_times = np.full(len(workers), -math.inf)
    for event in sorted(events, key=lambda event: event.start_time):
        is_candidate = recovery_times < event.start_time
        if event.fault.worker_class is not None:
            is_candidate &= class_masks[event.fault.worker_class]
        candidates = np.flatnonzero(is_candidate)
        if len(candidates) and event.start_time < workload.duration_s:
            index = candidates[generator.integers(len(candidates))]
            recovery_times[index] = event.end_time
            workers[index].fault_events.append(event)


def draw_node_faults(workload: Workload, router_ids: list[str], ledger_ids: list[str]) -> list[NodeFaultEvent]:
    timed_faults: list[tuple[float, float, AnyNodeFault]] = []
    for fault in workload.faults:
        if isinstance(fault, NodeFault):
            generator = _create_generator(workload, f"fault {fault.name}")
            durations = _draw_values(generator, fault.duration_s, _scale_count("fault events", fault.count, 1))
            for index, duration in enumerate(durations.tolist()):
                timed_faults.append((fault.start_s + index * fault.spread_s / fault.count, duration, fault))
    generator = _create_generator(workload, "node order")
    ids_by_role = {"router": router_ids, "ledger": ledger_ids}
    orders = {
        role: [node_ids[index] for index in generator.permutation(len(node_ids))]
        for role, node_ids in ids_by_role.items()
    }
    events = []
    for start_time, duration, fault in sorted(timed_faults, key=lambda item: item[0]):
        if start_time < workload.duration_s:
            role = fault.kind.partition("_")[0]
            if fault.zone_index is None:
                target_ids = orders[role][: max(1, math.floor(fault.node_share * len(orders[role])))]
                orders[role] = orders[role][len(target_ids) :] + target_ids
            else:
                target_ids = ids_by_role[role][fault.zone_index :: workload.zone_count]
            if target_ids:
                events.append(NodeFaultEvent(fault, start_time, start_time + duration, target_ids))
    return events
