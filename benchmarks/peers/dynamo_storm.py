"""Runs a workload's requests and worker faults against Dynamo, and measures them as `nobleflow bench` does."""

import asyncio
import math
import pickle
import time
from collections import Counter, defaultdict
from collections.abc import Sequence
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass, field
from multiprocessing import get_context
from pathlib import Path

import msgspec
import numpy as np

from benchmarks.peers.client import stream_completion
from benchmarks.peers.dynamo_deployment import DynamoDeployment
from benchmarks.peers.lag import LagLog
from benchmarks.peers.processes import ProcessGroup
from benchmarks.peers.storm_records import FleetPlan, JobEvent, compute_digest
from nobleflow.bench.schedule import RequestPlan, Schedule, WorkerFaultEvent, build_schedule
from nobleflow.bench.workload import UNAFFECTED, Workload
from nobleflow.network.event_loop import configure_server_process, run_event_loop
from nobleflow.protocol.simulated_model import WORD_TOKEN_COUNT

CLIENT_PROCESS_COUNT = 6
STREAM_TIMEOUT_SECONDS = 240
DISCOVERY_SECONDS = 8


@dataclass(frozen=True)
class DynamoSettings:
    router_mode: str
    timeout_seconds: int
    inhibition_seconds: int
    sends_keepalives: bool


@dataclass
class Answer:
    plan: RequestPlan
    context_token_ids: list[int]
    error: str | None = None
    first_token_at: float = math.inf
    last_token_at: float = math.inf
    stall_seconds: float = 0.0

    def add_tokens(self, token_ids: list[int], now: float) -> None:
        self.context_token_ids += token_ids
        self.first_token_at = min(self.first_token_at, now)
        self.stall_seconds = max(self.stall_seconds, now - self.last_token_at)
        self.last_token_at = now


@dataclass
class StormResult:
    stall_seconds: dict[str, list[float]] = field(default_factory=lambda: defaultdict(list))
    first_token_p99_seconds: float = 0.0
    counts: Counter[str] = field(default_factory=Counter)


async def run_dynamo_storm(
    workload: Workload, scale: float, settings: DynamoSettings, directory: Path, cpus: Sequence[int]
) -> StormResult:
    schedule = build_schedule(workload, scale=scale, router_ids=[], ledger_ids=[], id_prefix="storm")
    plans = [RequestPlan(*row) for row in schedule.requests.tolist()]
    assert len(plans) <= WORD_TOKEN_COUNT, f"{scale=} is too large: a prompt's first token must hold the request index"
    fleet = FleetPlan(
        workers=schedule.workers,
        prefill_chunk_tokens=workload.fleet.prefill_chunk_tokens,
        jitter_seconds=workload.fleet.jitter_ms / 1000,
        sends_keepalives=settings.sends_keepalives,
        event_file=directory / "jobs.jsonl",
        start_time_file=directory / "start-time",
        lag_log=LagLog(directory / "lags.txt", workload.warmup_s, workload.duration_s),
    )
    async with ProcessGroup(directory) as processes:
        fleet.start_time_file.touch()
        (directory / "fleet.pickle").write_bytes(pickle.dumps(fleet))
        deployment = DynamoDeployment(processes)
        await deployment.start_discovery(cpus)
        workers = deployment.start_workers("fleet", "dynamo_fleet", [directory / "fleet.pickle"], cpus)
        await processes.wait_for_log(workers, "ready", len(fleet.workers))
        port = processes.ports.allocate_ports()
        environment = {
            "DYN_HTTP_BACKEND_STREAM_TIMEOUT_SECS": settings.timeout_seconds,
            "DYN_RUNTIME_INHIBITED_DURATION_SECS": settings.inhibition_seconds,
            "DYN_TCP_REQUEST_TIMEOUT": 1,
            "DYN_RUNTIME_NUM_WORKER_THREADS": 8,
        }
        deployment.start_frontend(port, cpus, [f"--router-mode={settings.router_mode}"], environment)
        await processes.wait_for_port(port)
        start_time = time.monotonic() + DISCOVERY_SECONDS
        fleet.start_time_file.write_text(str(start_time))
        with ProcessPoolExecutor(CLIENT_PROCESS_COUNT, get_context("spawn")) as pool:
            futures = [
                pool.submit(run_client_process, plans[index::CLIENT_PROCESS_COUNT], port, start_time, fleet.lag_log)
                for index in range(CLIENT_PROCESS_COUNT)
            ]
            answers = [answer for future in futures for answer in await asyncio.wrap_future(future)]
    events = msgspec.json.Decoder(JobEvent).decode_lines(fleet.event_file.read_bytes())
    measured_answers = [answer for answer in answers if answer.plan.arrival_time >= workload.warmup_s]
    result = summarize_answers(measured_answers, events, schedule, start_time)
    result.counts["late_processes"] = fleet.lag_log.count_late_processes()
    result.counts["invalid_runs"] = int(result.counts["late_processes"] > 0)
    return result


def run_client_process(plans: list[RequestPlan], port: int, start_time: float, lag_log: LagLog) -> list[Answer]:
    async def request_answer(plan: RequestPlan) -> Answer:
        await asyncio.sleep(start_time + plan.arrival_time + 1.5 * plan.rtt_seconds - time.monotonic())
        prompt = np.random.default_rng(plan.request_index).integers(0, WORD_TOKEN_COUNT, plan.prompt_token_count)
        prompt[0] = plan.request_index
        answer = Answer(plan, prompt.tolist())
        seed = plan.prompt_token_count + plan.answer_token_count
        try:
            async with asyncio.timeout(STREAM_TIMEOUT_SECONDS):
                answer.error = await stream_completion(
                    port, "unused", prompt.tolist(), plan.max_tokens, seed, answer.add_tokens
                )
        except TimeoutError:
            answer.error = f"no end within {STREAM_TIMEOUT_SECONDS=}"
        return answer

    async def request_answers() -> list[Answer]:
        lag_task = asyncio.create_task(lag_log.record_lags(f"client-{plans[0].request_index}", start_time))
        answers = await asyncio.gather(*map(request_answer, plans))
        await lag_task
        return answers

    configure_server_process()
    return run_event_loop(request_answers())


def summarize_answers(
    answers: list[Answer], events: list[JobEvent], schedule: Schedule, start_time: float
) -> StormResult:
    """A stream that fails after its first token is interrupted, and an infinite stall. An earlier one is rejected."""
    events_by_request = defaultdict(list)
    for event in events:
        events_by_request[event.request_index].append(event)
    result = StormResult()
    first_token_seconds = []
    for answer in answers:
        plan, context = answer.plan, answer.context_token_ids
        result.counts["requests"] += 1
        if answer.first_token_at == math.inf:
            result.counts["rejected"] += 1
            continue
        first_token_seconds.append(answer.first_token_at - start_time + plan.rtt_seconds / 2 - plan.arrival_time)
        job_events = events_by_request[plan.request_index]
        starts = [event for event in job_events if event.context_digest is not None]
        faults_by_job = [list_job_faults(start, job_events, schedule, start_time) for start in starts]
        result.counts["false_handoffs"] += sum(not any(fault.mode for fault in faults) for faults in faults_by_job[:-1])
        is_complete = len(context) == plan.prompt_token_count + plan.answer_token_count
        has_exact_prefixes = all(
            start.context_digest == compute_digest(context[: start.context_token_count]) for start in starts
        )
        result.counts["interrupted"] += answer.error is not None
        result.counts["violations"] += not has_exact_prefixes or (answer.error is None and not is_complete)
        for name in {event.fault.name for faults in faults_by_job for event in faults} or (UNAFFECTED,):
            result.stall_seconds[name].append(math.inf if answer.error else answer.stall_seconds)
    result.first_token_p99_seconds = float(np.percentile(first_token_seconds, 99, method="inverted_cdf"))
    return result


def list_job_faults(
    start: JobEvent, job_events: list[JobEvent], schedule: Schedule, start_time: float
) -> list[WorkerFaultEvent]:
    """Return the faults of the job's worker that were active before the job was removed or replaced."""
    end_times = [
        event.time
        for event in job_events
        if event.time > start.time and (event.context_digest is not None or event.worker_index == start.worker_index)
    ]
    faults = []
    for fault in schedule.workers[start.worker_index].fault_events:
        if (
            start.time - start_time < fault.end_time
            and fault.start_time <= min(end_times, default=math.inf) - start_time
        ):
            faults.append(fault)
            # The job was lost with its process, so later faults did not touch it.
            if fault.mode is not None:
                break
    return faults
