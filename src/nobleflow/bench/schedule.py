"""Every draw of a run, made in advance from the seed: requests, wallets, the fleet and the faults."""

import hashlib
import math
from collections.abc import Sequence
from dataclasses import dataclass, field
from typing import Any, NamedTuple, get_args

import numpy as np
from numpy.random import Generator
from numpy.typing import NDArray

from nobleflow.bench.conversations import draw_turns
from nobleflow.bench.draws import (
    create_generator,
    draw_answer_lengths,
    draw_arrival_times,
    draw_values,
    draw_wallet_indexes,
    scale_count,
)
from nobleflow.bench.wallet_hashing import choose_router_indexes
from nobleflow.bench.workload import (
    AnyNodeFault,
    AnyWorkerFault,
    Behaviour,
    Clients,
    DropMode,
    Flood,
    NodeFault,
    WorkerClass,
    WorkerDrop,
    WorkerFault,
    Workload,
)

BEHAVIOURS: tuple[Behaviour, ...] = get_args(Behaviour)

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
        ("reuses_connection", "?"),
        ("is_priority", "?"),
        ("is_constrained", "?"),
        ("conversation_index", "u4"),
        ("turn_index", "u4"),
        ("has_next_turn", "?"),
        ("system_token_count", "u4"),
    ]
)
"""`delay_seconds` is that of the duplicate or the resume. For `position`, see `get_position_index`.
`flood_number` is 0, or counts the workload's floods from 1. `turn_index` also counts the turns before time 0, which
are not sent. `has_next_turn` is set if the schedule holds a later turn of the conversation."""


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
    reuses_connection: bool
    is_priority: bool
    is_constrained: bool
    conversation_index: int
    turn_index: int
    has_next_turn: bool
    system_token_count: int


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

    @property
    def prefill_tokens_per_second(self) -> float:
        return self.worker_class.prefill_tokens_per_s * self.speed_factor

    @property
    def decode_tokens_per_second(self) -> float:
        return self.worker_class.decode_tokens_per_s * self.speed_factor


@dataclass(frozen=True, slots=True)
class Schedule:
    requests: NDArray[Any]
    """Rows of REQUEST_DTYPE, by arrival time."""
    wallet_balances: NDArray[np.int64]
    """By wallet index, which is the rank minus 1. The wallets of the floods follow."""
    workers: list[WorkerPlan]
    node_fault_events: list[NodeFaultEvent]


def get_position_index(position: float, count: int) -> int:
    """Map a position in [0, 1) to one of `count` routers.

    The position of a client or worker also chooses its load host, so with equal counts and shares, host `i` makes its
    first connections to router `i` only, while each request's router stays uniformly random.
    """
    return int(position * count)


def get_position_range(load_shares: Sequence[float], host_index: int) -> tuple[float, float]:
    """Return the half-open range of the positions whose clients and workers run on a host."""
    return sum(load_shares[:host_index]) / sum(load_shares), sum(load_shares[: host_index + 1]) / sum(load_shares)


def divide_requests(
    requests: NDArray[Any], position_range: tuple[float, float], process_count: int
) -> list[NDArray[Any]]:
    """Return the requests of each load process of a host.

    A later turn repeats the previous answer, so it stays with the first turn that the schedule has of its conversation.
    """
    _, indexes, inverse = np.unique(requests["conversation_index"], return_index=True, return_inverse=True)
    first_indexes = indexes[inverse]
    positions = requests["position"][first_indexes]
    is_own = (position_range[0] <= positions) & (positions < position_range[1])
    ranks = np.cumsum(is_own & (first_indexes == np.arange(len(requests))))[first_indexes] - 1
    return [requests[is_own & (ranks % process_count == index)] for index in range(process_count)]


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
        rows["conversation_index"] = rows["index"]
        rows["wallet_index"], rows["flood_number"] = len(wallet_balances), flood_number
        requests, wallet_balances = np.append(requests, rows), np.append(wallet_balances, flood.balance_tokens)
    requests = requests[requests["arrival_time"].argsort(kind="stable")]
    if workload.clients.router_choice == "wallet_hash":
        router_indexes = choose_router_indexes(workload, requests, router_ids, len(wallet_balances))
        requests["position"] = (router_indexes + requests["position"]) / len(router_ids)
    return Schedule(
        requests=requests,
        wallet_balances=wallet_balances,
        workers=workers,
        node_fault_events=draw_node_faults(workload, router_ids, ledger_ids),
    )


def _create_rows(generator: Generator, arrival_times: NDArray[np.float64]) -> NDArray[Any]:
    rows = np.zeros(len(arrival_times), REQUEST_DTYPE)
    rows["index"] = rows["conversation_index"] = np.arange(len(rows))
    rows["arrival_time"] = arrival_times
    rows["position"] = generator.random(len(rows))
    return rows


def _draw_requests(workload: Workload, scale: float, wallet_count: int) -> NDArray[Any]:
    generator = create_generator(workload, "requests")
    if workload.conversations is None:
        rows = _create_rows(generator, draw_arrival_times(workload, scale))
        rows["wallet_index"] = draw_wallet_indexes(generator, workload, wallet_count, len(rows))
        rows["prompt_token_count"] = draw_values(generator, workload.requests.prompt_tokens, len(rows)).round()
        rows["max_tokens"], rows["answer_token_count"] = draw_answer_lengths(
            generator, workload, rows["prompt_token_count"]
        )
    else:
        turns = draw_turns(workload, workload.conversations, scale, wallet_count)
        rows = _create_rows(generator, turns["arrival_time"])
        rows[list(turns.dtype.names or ())] = turns
    _draw_clients(generator, workload.clients, rows)
    return rows


def _draw_clients(generator: Generator, clients: Clients, rows: NDArray[Any]) -> None:
    count = len(rows)
    rows["rtt_seconds"] = draw_values(generator, clients.rtt_ms, count) / 1000
    shares = [getattr(clients, f"{behaviour}_share") for behaviour in BEHAVIOURS[1:]]
    rows["behaviour_index"] = generator.choice(len(BEHAVIOURS), count, p=[max(0, 1 - sum(shares)), *shares])
    rows["trigger_offset"] = generator.integers(0, rows["answer_token_count"])
    rows["delay_seconds"] = np.where(
        rows["behaviour_index"] == BEHAVIOURS.index("duplicate"),
        generator.random(count),
        draw_values(generator, clients.resume_delay_s, count),
    )
    rows["resets"] = generator.random(count) < 0.5
    rows["reuses_connection"] = generator.random(count) < clients.connection_reuse_share
    rows["is_priority"] = generator.random(count) < clients.priority_share
    if clients.constrained_share:
        rows["is_constrained"] = generator.random(count) < clients.constrained_share


def _draw_flood_requests(workload: Workload, scale: float, flood: Flood) -> NDArray[Any]:
    generator = create_generator(workload, f"flood {flood.name}")
    count = scale_count("requests", flood.rate_per_s * flood.duration_s, scale)
    arrival_times = generator.uniform(flood.start_s, flood.start_s + flood.duration_s, count)
    rows = _create_rows(generator, arrival_times[arrival_times < workload.duration_s])
    rows["prompt_token_count"] = flood.prompt_tokens
    rows["max_tokens"] = rows["answer_token_count"] = flood.answer_tokens
    rows["rtt_seconds"] = draw_values(generator, workload.clients.rtt_ms, len(rows)) / 1000
    rows["behaviour_index"] = BEHAVIOURS.index("abandon" if flood.abandons else "normal")
    rows["trigger_offset"], rows["resets"] = 1, True
    return rows


def _draw_wallet_balances(workload: Workload, scale: float) -> NDArray[np.int64]:
    wallets = workload.wallets
    balances = np.full(scale_count("wallets", wallets.count, scale), max(1, round(wallets.balance_tokens * scale)))
    low_balances = balances[wallets.low_balance_stride - 1 :: wallets.low_balance_stride]
    generator = create_generator(workload, "wallets")
    low_balances[:] = draw_values(generator, wallets.low_balance_tokens, len(low_balances)).round()
    return balances


def _draw_workers(workload: Workload, scale: float, id_prefix: str) -> list[WorkerPlan]:
    fleet = workload.fleet
    count = scale_count("workers", fleet.count, scale)
    generator = create_generator(workload, "fleet")
    quotas = np.array([worker_class.share for worker_class in fleet.classes]) * count
    class_counts = np.floor(quotas).astype(int)
    class_counts[np.argsort(class_counts - quotas, kind="stable")[: count - class_counts.sum()]] += 1
    class_indexes = generator.permutation(np.repeat(np.arange(len(quotas)), class_counts))
    speed_factors = np.exp(fleet.speed_sigma * generator.standard_normal(count))
    rtts = draw_values(generator, fleet.rtt_ms, count) / 1000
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
    events, target_masks = [], {}
    for fault in workload.faults:
        if not isinstance(fault, WorkerFault):
            continue
        target_masks[fault.name] = _draw_target_mask(workload, fault, workers)
        generator = create_generator(workload, f"fault {fault.name}")
        count = scale_count("fault events", fault.count, scale)
        start_times = generator.uniform(fault.start_s, fault.start_s + fault.spread_s, count).tolist()
        for start_time, duration in zip(start_times, draw_values(generator, fault.duration_s, count), strict=True):
            mode = None
            if isinstance(fault, WorkerDrop):
                modes = sorted(fault.modes)
                weights = np.array([fault.modes[name] for name in modes])
                mode = modes[generator.choice(len(modes), p=weights / weights.sum())]
                duration += (fault.notice_s or 0) if mode == "notice" else 0
            events.append(WorkerFaultEvent(fault, start_time, start_time + float(duration), mode))
    generator = create_generator(workload, "fault targets")
    recovery_times = np.full(len(workers), -math.inf)
    for event in sorted(events, key=lambda event: event.start_time):
        candidates = np.flatnonzero((recovery_times < event.start_time) & target_masks[event.fault.name])
        if len(candidates) and event.start_time < workload.duration_s:
            index = candidates[generator.integers(len(candidates))]
            recovery_times[index] = event.end_time
            workers[index].fault_events.append(event)


def _draw_target_mask(workload: Workload, fault: WorkerFault, workers: list[WorkerPlan]) -> NDArray[np.bool_]:
    """Return, by worker index, whether events of `fault` may fall on that worker."""
    mask = np.array([fault.worker_class in (None, worker.worker_class.name) for worker in workers])
    indexes = create_generator(workload, f"workers of fault {fault.name}").permutation(np.flatnonzero(mask))
    mask[indexes[max(1, round(fault.worker_share * len(indexes))) :]] = False
    return mask


def draw_node_faults(workload: Workload, router_ids: list[str], ledger_ids: list[str]) -> list[NodeFaultEvent]:
    timed_faults: list[tuple[float, float, AnyNodeFault]] = []
    for fault in workload.faults:
        if isinstance(fault, NodeFault):
            generator = create_generator(workload, f"fault {fault.name}")
            durations = draw_values(generator, fault.duration_s, scale_count("fault events", fault.count, 1))
            for index, duration in enumerate(durations.tolist()):
                timed_faults.append((fault.start_s + index * fault.spread_s / fault.count, duration, fault))
    generator = create_generator(workload, "node order")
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
