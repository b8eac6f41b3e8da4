"""The model's input: the product's own constants, and the schedule that `nobleflow bench` draws for a workload."""

from random import Random

import numpy as np
from msgspec.structs import asdict

from nobleflow.bench.schedule import BEHAVIOURS, RequestPlan, build_schedule, get_position_index
from nobleflow.bench.workload import WorkerDrop, WorkerOutage
from nobleflow.protocol.generation import compute_prefill_work
from nobleflow.scheduling.handoff import candidates, standby
from nobleflow.scheduling.policy import load_sharing, losses, placement, standbys
from nobleflow.scheduling.slots import pool
from nobleflow.scheduling.workers import worker_state

REVIEW_SECONDS = 0.25
GOSSIP_SECONDS = 0.5
PROBES_PER_POOL_SECOND = 20
MODE_INDEXES = {"close": 0, "reset": 0, "silent": 1, "hang": 2, "notice": 3}
_MODULES = candidates, load_sharing, losses, placement, pool, standby, standbys, worker_state


def find_storm(workload):
    """Return the fault during which workers are probed: `storm`, or else the first that drops workers."""
    faults = [fault for fault in workload.faults if isinstance(fault, WorkerDrop)]
    return min(faults, key=lambda fault: fault.name != "storm")


def read_policy(config):
    """Return the settings, and the scheduler's constants by their names in lower case."""
    constants = {name: value for module in _MODULES for name, value in vars(module).items() if name.isupper()}
    return {name.strip("_").lower(): value for name, value in constants.items()} | asdict(config)


def build_input(workload, config, *, scale, pool_count):
    """Return the parameters that follow from the workload, and the commands for main.cpp."""
    schedule = build_schedule(workload, scale=scale, router_ids=[], ledger_ids=[], id_prefix="")
    random, storm = Random(workload.seed), find_storm(workload)
    storm_end = min(storm.start_s + storm.spread_s, workload.duration_s)
    drops = [
        (plan.index, event)
        for plan in schedule.workers
        for event in plan.fault_events
        if isinstance(event.fault, WorkerDrop)
    ]
    commands = list(_list_reviews(workload, config, schedule.workers))
    for index, event in drops:
        commands.append((event.start_time, event.fault.name.partition("-")[0], index, MODE_INDEXES[event.mode]))
        commands.append((event.end_time, "connect", index))
    for _ in range(round(PROBES_PER_POOL_SECOND * pool_count * (storm_end - storm.start_s))):
        time = random.uniform(max(storm.start_s, workload.warmup_s), storm_end)
        commands.append((time, "probe", random.randrange(len(schedule.workers))))
    for plan in map(RequestPlan._make, schedule.requests.tolist()):
        behaviour = BEHAVIOURS[plan.behaviour_index]
        answer_token_count = 1 + plan.trigger_offset if behaviour == "cancel" else plan.answer_token_count
        pool_index = get_position_index(plan.position, pool_count)
        values = pool_index, plan.prompt_token_count, answer_token_count, int(behaviour == "normal")
        commands.append((plan.arrival_time, "request", *values, int(plan.is_priority)))
    lines = [(pool_count, len(schedule.workers))]
    lines += [_describe_worker(workload, plan, pool_count) for plan in schedule.workers]
    lines += [(name, time, *values) for time, name, *values in sorted(commands)]
    parameters = {
        "prefill_chunk_tokens": workload.fleet.prefill_chunk_tokens,
        "warmup_s": workload.warmup_s,
        "duration_s": workload.duration_s,
        "typical_prefill_work": np.exp(
            np.log([compute_prefill_work(count) for count in schedule.requests["prompt_token_count"].tolist()]).mean()
        ),
    }
    return parameters, "\n".join(" ".join(map(str, line)) for line in lines)


def _describe_worker(workload, plan, pool_count):
    worker_class = plan.worker_class
    return (
        get_position_index(plan.position, pool_count),
        1 / (worker_class.prefill_tokens_per_s * plan.speed_factor),
        1 / (worker_class.decode_tokens_per_s * plan.speed_factor),
        plan.rtt_seconds + 2 * workload.fleet.jitter_ms / 1000,
        worker_class.slots,
        worker_class.standby_slots,
    )


def _list_loss_times(workers):
    """A hung worker stays connected, so it does not count."""
    for event in (event for plan in workers for event in plan.fault_events):
        if event.mode == "silent" or isinstance(event.fault, WorkerOutage):
            if event.start_time + losses.SILENT_LOSS_SECONDS < event.end_time:
                yield event.start_time + losses.SILENT_LOSS_SECONDS
        elif event.mode not in (None, "hang"):
            yield event.start_time + (event.fault.notice_s if event.mode == "notice" else 0)


def _list_reviews(workload, config, workers):
    """The alarm is the product's, and depends only on the schedule."""
    monitor, mode = losses.LossMonitor(config.usual_loss_share_per_minute), config.warm_standbys
    loss_times = sorted(_list_loss_times(workers))
    for time in np.arange(0, workload.duration_s, REVIEW_SECONDS).tolist():
        known_until = time - GOSSIP_SECONDS
        while loss_times and loss_times[0] <= known_until:
            monitor.record_loss(loss_times.pop(0))
        is_alarm = monitor.update_alarm(monitor.compute_score(known_until), len(workers), known_until)
        lends_ordinary_slots = mode == "always" or (mode == "during_losses" and is_alarm)
        yield time, "review", int(is_alarm), int(mode != "never"), int(lends_ordinary_slots)
