"""A workload's fleet as Dynamo workers, one process each, with the product's simulated generator and its faults.

Usage: python -m benchmarks.peers.dynamo_fleet MODEL_DIRECTORY PLAN_FILE
"""

import asyncio
import contextlib
import math
import os
import pickle
import signal
import socket
import struct
import sys
import time
from collections.abc import AsyncIterator, Callable
from functools import partial
from multiprocessing import get_context
from pathlib import Path
from random import Random

import msgspec
import uvloop
from dynamo.llm.exceptions import EngineShutdown

from benchmarks.peers.dynamo_endpoint import Message, start_endpoint
from benchmarks.peers.storm_records import FleetPlan, JobEvent, compute_digest
from nobleflow.bench.schedule import WorkerFaultEvent, WorkerPlan
from nobleflow.bench.workload import WorkerDrop
from nobleflow.protocol.generation import SIMULATED_MODEL, GenerationRequest
from nobleflow.worker.interface import GeneratorProfile
from nobleflow.worker.job import Job
from nobleflow.worker.simulated import SimulatedGenerator

CPUS_PER_WORKER = 4
KEEPALIVE_INTERVAL_SECONDS = 0.2
HANG_DETECTION_SECONDS = 3.0
"""A hung worker leaves discovery after this time. It stands in for Dynamo's health check and an orchestrator."""


class DelayLine:
    """One direction of the worker's network: half the round trip and an exponential jitter, in order."""

    def __init__(self, delay_seconds: float, jitter_seconds: float) -> None:
        self.outage_end_time = 0.0
        self._delay_seconds = delay_seconds
        self._jitter_seconds = jitter_seconds
        self._random = Random()
        self._queue: asyncio.Queue[tuple[float, Callable[[], object]]] = asyncio.Queue()
        self._task = asyncio.create_task(self._deliver_messages())

    def transmit(self, callback: Callable[[], object]) -> None:
        jitter_seconds = -self._jitter_seconds * math.log(1 - self._random.random())
        self._queue.put_nowait((time.monotonic() + self._delay_seconds + jitter_seconds, callback))

    async def wait_for_transit(self) -> None:
        arrival = asyncio.Event()
        self.transmit(arrival.set)
        await arrival.wait()

    async def _deliver_messages(self) -> None:
        while True:
            due_time, callback = await self._queue.get()
            while (delay_seconds := max(due_time, self.outage_end_time) - time.monotonic()) > 0.001:
                await asyncio.sleep(delay_seconds)
            callback()


class FleetWorker:
    """One worker from its start to its next drop. It is the GeneratorListener."""

    def __init__(self, fleet: FleetPlan, plan: WorkerPlan) -> None:
        self._fleet = fleet
        self._plan = plan
        self._inbound = DelayLine(plan.rtt_seconds / 2, fleet.jitter_seconds)
        self._outbound = DelayLine(plan.rtt_seconds / 2, fleet.jitter_seconds)
        self._outputs: dict[Job, asyncio.Queue[Message]] = {}
        self._is_departing = False
        self._event_file = fleet.event_file.open("ab", buffering=0)
        profile = GeneratorProfile(
            model=SIMULATED_MODEL.name,
            model_fingerprint=SIMULATED_MODEL.fingerprint,
            slot_count=plan.worker_class.slots,
            prefill_tokens_per_second=plan.worker_class.prefill_tokens_per_s * plan.speed_factor,
            decode_tokens_per_second=plan.worker_class.decode_tokens_per_s * plan.speed_factor,
            prefill_chunk_tokens=fleet.prefill_chunk_tokens,
        )
        self._generator = SimulatedGenerator(profile, clock=time, timers=asyncio.get_running_loop(), random=Random())
        self._generator.start(self)

    async def serve_until_drop(self, model_directory: str, joined_at: float) -> None:
        endpoint = await start_endpoint(model_directory, self._generate_tokens)
        keepalive_task = asyncio.create_task(self._send_keepalives())
        start_time = await self._fleet.wait_for_start_time()
        lag_task = asyncio.create_task(self._fleet.lag_log.record_lags(f"worker-{self._plan.index}", start_time))
        for event in self._plan.fault_events:
            if event.start_time < joined_at:
                continue
            await asyncio.sleep(start_time + event.start_time - time.monotonic())
            if not isinstance(event.fault, WorkerDrop):
                self._inbound.outage_end_time = self._outbound.outage_end_time = start_time + event.end_time
                continue
            if event.mode == "hang":
                self._generator.suspend()
                await asyncio.sleep(HANG_DETECTION_SECONDS)
                await endpoint.unregister_endpoint_instance()
                await asyncio.sleep(start_time + event.end_time - time.monotonic())
            elif event.mode == "notice":
                self._is_departing = True
                await asyncio.gather(endpoint.unregister_endpoint_instance(), asyncio.sleep(event.fault.notice_s))
            self._generator.suspend()
            self._outbound.transmit(partial(_leave_network, event))
            break
        await asyncio.gather(keepalive_task, lag_task)

    def handle_job_accepted(self, job: Job) -> None:
        pass

    def handle_step(self, has_tokens: bool, is_urgent: bool) -> None:
        messages = []
        for job, outputs in list(self._outputs.items()):
            if len(job.token_ids) > job.sent_count:
                message: Message = {"token_ids": job.token_ids[job.sent_count :]}
                job.sent_count = len(job.token_ids)
                if job.finish_reason:
                    message["finish_reason"] = "stop"
                    self._remove_job(job)
                messages.append((outputs, message))
        if messages:
            self._outbound.transmit(partial(_deliver_messages, messages))

    async def _generate_tokens(self, request: Message) -> AsyncIterator[Message]:
        """The request's seed is the length of its prompt plus its answer, so a migrated request needs no state."""
        await self._inbound.wait_for_transit()
        if self._is_departing or len(self._outputs) >= self._plan.worker_class.slots:
            await self._outbound.wait_for_transit()
            raise EngineShutdown("the worker has no free slot")
        context_token_ids = request["token_ids"]
        token_count = request["sampling_options"]["seed"] - len(context_token_ids)
        generation_request = GenerationRequest(prompt_token_ids=context_token_ids, ignore_eos=True)
        job = Job("", 0, generation_request, token_count, [], epoch=1, decodes=True)
        outputs = self._outputs[job] = asyncio.Queue()
        self._record_event(job, compute_digest(context_token_ids))
        self._generator.prepare_job(job)
        self._generator.update_job(job)
        try:
            while "finish_reason" not in (message := await outputs.get()):
                yield message
            yield message
        finally:
            self._remove_job(job)

    async def _send_keepalives(self) -> None:
        """Send empty outputs to requests that wait for a step that is on time. Dynamo's own workers send none."""
        while True:
            await asyncio.sleep(KEEPALIVE_INTERVAL_SECONDS)
            remaining_seconds = self._generator.step_end_time - time.monotonic()
            if self._fleet.sends_keepalives and remaining_seconds > 0:
                is_long_step = remaining_seconds > KEEPALIVE_INTERVAL_SECONDS
                queues = [outputs for job, outputs in self._outputs.items() if is_long_step or not job.token_ids]
                self._outbound.transmit(partial(_deliver_messages, [(queue, {"token_ids": []}) for queue in queues]))

    def _remove_job(self, job: Job) -> None:
        if self._outputs.pop(job, None) is not None:
            self._generator.remove_job(job)
            self._record_event(job, None)

    def _record_event(self, job: Job, context_digest: int | None) -> None:
        context = job.request.prompt_token_ids
        event = JobEvent(context[0], self._plan.index, time.monotonic(), len(context), context_digest)
        self._event_file.write(msgspec.json.encode(event) + b"\n")


def _deliver_messages(messages: list[tuple["asyncio.Queue[Message]", Message]]) -> None:
    for outputs, message in messages:
        outputs.put_nowait(message)


def _leave_network(event: WorkerFaultEvent) -> None:
    if event.mode == "silent":
        os.kill(os.getpid(), signal.SIGSTOP)
    if event.mode in ("reset", "hang"):
        for descriptor in map(int, os.listdir("/proc/self/fd")):
            with contextlib.suppress(OSError), socket.fromfd(descriptor, socket.AF_INET, socket.SOCK_STREAM) as copy:
                copy.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
    os._exit(0)


def start_worker_process(model_directory: str, fleet: FleetPlan, plan: WorkerPlan, joined_at: float) -> None:
    async def serve_requests() -> None:
        # Dynamo starts a thread for each usable CPU, and the whole fleet's would exhaust the process ids.
        cpus = sorted(os.sched_getaffinity(0))
        os.sched_setaffinity(0, Random(plan.index).sample(cpus, min(len(cpus), CPUS_PER_WORKER)))
        await FleetWorker(fleet, plan).serve_until_drop(model_directory, joined_at)

    get_context("fork").Process(target=lambda: uvloop.run(serve_requests())).start()


def run_fleet(model_directory: str, fleet: FleetPlan) -> None:
    for plan in fleet.workers:
        start_worker_process(model_directory, fleet, plan, 0.0)
    start_time = asyncio.run(fleet.wait_for_start_time())
    recoveries = [(event.end_time, plan.index) for plan in fleet.workers for event in plan.fault_events if event.mode]
    for end_time, index in sorted(recoveries):
        time.sleep(max(0.0, start_time + end_time - time.monotonic()))
        start_worker_process(model_directory, fleet, fleet.workers[index], end_time)
    signal.pause()


if __name__ == "__main__":
    run_fleet(sys.argv[1], pickle.loads(Path(sys.argv[2]).read_bytes()))
