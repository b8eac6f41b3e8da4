"""Runs a workload's requests and worker faults through the production cores, agents and generators."""

import gc
import json
import logging
import pkgutil
from collections import Counter, defaultdict
from itertools import pairwise
from math import inf

import msgspec
from msgspec.structs import replace

from nobleflow.bench.schedule import BEHAVIOURS, RequestPlan, build_schedule, get_position_index
from nobleflow.bench.workload import WorkerDrop, WorkerOutage, WorkerSlowdown
from nobleflow.dataplane.readers import TokenFormat
from nobleflow.ledger.rules import apply_operation
from nobleflow.protocol.credentials import DEFAULT_MAX_SLOTS
from nobleflow.protocol.generation import SIMULATED_MODEL, GenerationRequest
from nobleflow.protocol.streams import NewStream
from nobleflow.protocol.timeouts import START_TIMEOUT_SECONDS
from nobleflow.router.core.config import CoreConfig
from tests.simulation.cluster.cluster import SimulatedCluster
from tests.simulation.cluster.lossy_machines import LossyMachine
from tests.simulation.cluster.slow_routers import start_lasting_fault
from tests.simulation.fleet.scenarios import build_scenario

ONSET_SECONDS = 10
DRAIN_SECONDS = 5
"""The run continues for this long without requests or faults, so that the last stalls end."""
_ONE_BYTE_PER_TOKEN = TokenFormat(template=b".", is_per_token=True)


class FleetClient:
    """Implements StreamSink. It skips HTTP, and records only times."""

    is_resumable = has_sent_receipt = True
    is_call_attempt = False
    first_reader_id = None

    def __init__(self, run, plan):
        self._run, self._events, self.plan = run, run.cluster.events, plan
        self.receipt = self.outcome = self.first_token_at = self.ended_at = self._token_at = None
        self.token_count = self.stall_seconds = 0
        self.fault_names, self.dropped_worker_ids = set(), set()
        self.writers = []
        """The epoch, the start offset and the worker's id of each job that has ended."""
        self.behaviour = BEHAVIOURS[plan.behaviour_index]
        self._leave_offset = plan.trigger_offset if self.behaviour in ("resume", "abandon", "cancel") else inf
        prompt = GenerationRequest(prompt_token_ids=[1] * plan.prompt_token_count, seed=plan.answer_token_count)
        request = NewStream(
            wallet_id=f"wallet{plan.wallet_index}",
            key_id="key",
            model=SIMULATED_MODEL.name,
            generation_request=msgspec.msgpack.encode(prompt),
            prompt_token_estimate=plan.prompt_token_count,
            max_tokens=plan.max_tokens,
            service_tier="priority" if plan.is_priority else None,
        )
        self.requested_at = self._events.now
        self.router = run.cluster.random.choice(run.cluster.routers)
        self._service = self.router.select_process().core.stream_service
        self._reader = self._service.create_stream(request, self)

    def get_start_timeout(self):
        return START_TIMEOUT_SECONDS

    def get_phases_ms(self):
        return 0, 0

    def is_connected(self):
        return True

    def verify_client(self, callback):
        callback()

    def verify_response(self, callback):
        return True

    def start(self, info, output):
        self.receipt = info.receipt
        self._run.clients_by_receipt[info.receipt] = self
        output.connect(self._receive_tokens, b"", is_chunked=False)
        output.set_format(_ONE_BYTE_PER_TOKEN)

    def end(self, end):
        self.outcome, self.ended_at = end.reason, self._events.now
        if end.is_interrupted:
            self.stall_seconds = inf

    def fail(self, error):
        self.outcome = error.code

    def close_stall(self):
        if self._token_at and not self.outcome:
            self.stall_seconds = max(self.stall_seconds, self._events.now - self._token_at)

    def _receive_tokens(self, data):
        if not data:
            return
        now = self._events.now
        if self._token_at is None:
            self.first_token_at = self.first_token_at or now
        elif now - self._token_at > self.stall_seconds:
            self.stall_seconds = now - self._token_at
        self._token_at = now
        self.token_count += len(data)
        if self.token_count >= self._leave_offset:
            self._leave_offset = inf
            self._events.schedule(0, self._leave)

    def _leave(self):
        self._reader.close()
        self._token_at = None
        if self.behaviour == "cancel":
            self._service.query_stream(self.receipt, None, lambda *_: None, cancels=True)
        elif self.behaviour == "resume" and not self.outcome:
            read_stream = self._run.select_service().read_stream
            self._events.schedule(self.plan.delay_seconds, read_stream, self.receipt, None, self.token_count, self)


class FleetRun:
    def __init__(self, workload, config, *, scale, router_count, has_lossy_machine=False, router_fault=None):
        self.workload, self._lossy_router = workload, None
        cluster = self.cluster = SimulatedCluster(seed=workload.seed, router_count=router_count, config=config)
        cluster.ledger.apply_operation = lambda operation: apply_operation(cluster.ledger.state, operation)
        self.clients, self.clients_by_receipt = [], {}
        self._worker_seconds, self._counts = Counter(), Counter()
        schedule = build_schedule(workload, scale=scale, router_ids=[], ledger_ids=[], id_prefix="")
        for index, balance in enumerate(schedule.wallet_balances.tolist()):
            cluster.ledger.create_wallet(f"wallet{index}", balance)
        cluster.start()
        workers = [self._add_worker(plan) for plan in schedule.workers]
        cluster.advance_time(2.5)
        self.measured_from = cluster.events.now + workload.warmup_s
        for plan in map(RequestPlan._make, schedule.requests.tolist()):
            cluster.events.schedule(plan.arrival_time, self._start_client, plan)
        for worker, plan in zip(workers, schedule.workers, strict=True):
            for event in plan.fault_events:
                cluster.events.schedule(event.start_time, self._start_fault, worker, event)
        self.unreliable_workers = {w for w, plan in zip(workers, schedule.workers, strict=True) if _has_outages(plan)}
        if has_lossy_machine:
            cluster.events.schedule(workload.warmup_s - ONSET_SECONDS, self._start_packet_loss, workers, schedule)
        if router_fault:
            router = self._lossy_router = cluster.routers[0]
            cluster.events.schedule(workload.warmup_s, start_lasting_fault, cluster, router, router_fault, 3600)

    def _start_packet_loss(self, workers, schedule):
        """Half of the first router's workers leave it, as they do when it sheds load."""
        routers, plans = self.cluster.routers, zip(workers, schedule.workers, strict=True)
        local_workers = [worker for worker, plan in plans if not get_position_index(plan.position, len(routers))]
        self._lossy_router, self.unreliable_workers = routers[0], set(local_workers)
        LossyMachine(self.cluster, routers[0], local_workers)
        for worker in local_workers[::2]:
            worker.agent._link.move(self.cluster.random.choice(routers[1:]).url)

    def select_service(self):
        return self.cluster.random.choice(self.cluster.routers).select_process().core.stream_service

    def run_workload(self):
        """Return the samples and the counts of the time after the warm-up."""
        token_counts = [0]
        for second in range(round(self.workload.duration_s) + DRAIN_SECONDS):
            self.cluster.advance_time(1)
            token_counts.append(sum(client.token_count for client in self.clients))
            self._collect_jobs(is_measured=second >= self.workload.warmup_s)
        samples, counts = defaultdict(list), self._counts + self._worker_seconds
        start = round(self.workload.warmup_s)
        worst_rate = min(token_counts[second + 5] - token_counts[second] for second in range(start, start + 15)) / 5
        samples["dip"].append(1 - worst_rate / ((token_counts[start] - token_counts[start - 10]) / 10))
        for client in self.clients:
            client.close_stall()
            if client.plan.flood_number:
                counts["flood_accepted"] += client.receipt is not None
                continue
            if client.router is self._lossy_router:
                samples["lossy_router"] += [client.stall_seconds] if client.requested_at >= self.measured_from else []
                continue
            for name in client.fault_names - {"wifi", "warmup"}:
                samples["priority_" * client.plan.is_priority + name.partition("-")[0]].append(client.stall_seconds)
            if "storm-onset" in client.fault_names:
                samples["onset"].append(client.stall_seconds)
            counts["interrupted"] += client.stall_seconds == inf
            if client.requested_at < self.measured_from:
                continue
            counts.update(["requests", client.outcome or "open"])
            for (_, start_offset, worker_id), (_, end_offset, next_id) in pairwise(sorted(client.writers)):
                if worker_id != next_id and worker_id not in client.dropped_worker_ids:
                    counts.update(false_handoffs=1, unpaid_tokens=end_offset - start_offset)
            if client.first_token_at:
                samples["first_token"].append(client.first_token_at - client.requested_at)
                samples["unaffected"] += [] if client.fault_names else [client.stall_seconds]
            if client.first_token_at and client.behaviour == "normal" and not client.plan.is_priority:
                # An open stream is extrapolated, because leaving it out would favour slow policies.
                seconds = (client.ended_at or self.cluster.events.now) - client.first_token_at
                seconds *= client.plan.answer_token_count / client.token_count
                samples["duration"].append(client.first_token_at - client.requested_at + seconds)
        for process in self.cluster.list_processes():
            counts["quarantines"] += process.core.histories.quarantine_counts.total()
        return dict(samples), counts

    def _collect_jobs(self, *, is_measured):
        for process in self.cluster.list_processes() if is_measured else ():
            for session in process.core.get_worker_sessions().values():
                for job in session.worker.jobs.values():
                    self._counts[
                        ("local_" if job.lease.is_local else "remote_") + ("streams" if job.epoch else "others")
                    ] += 1
        for worker in self.cluster.workers:
            for state in worker.simulated_jobs if is_measured else ():
                seconds, job = state.prefill_seconds + state.decode_seconds, state.job
                self._worker_seconds.update(worker_seconds=seconds, discarded_seconds=0 if job.epoch else seconds)
                self._counts["handoffs"] += job.epoch > 1
                self._counts.update(
                    jobs=job.epoch > 0, unreliable_jobs=job.epoch > 0 and worker in self.unreliable_workers
                )
                if job.epoch and (client := self.clients_by_receipt.get(job.receipt)):
                    client.writers.append((job.epoch, len(job.prefix_token_ids), worker.worker_id))
            for records in (worker.simulated_jobs, worker.removed_jobs, worker.claim_results):
                records.clear()

    def _start_client(self, plan):
        self.clients.append(FleetClient(self, plan))

    def _add_worker(self, plan):
        routers, worker_class = self.cluster.routers, plan.worker_class
        worker = self.cluster.add_worker(
            router=routers[get_position_index(plan.position, len(routers))],
            round_trip_seconds=plan.rtt_seconds,
            slot_count=worker_class.slots,
            prefill_tokens_per_second=worker_class.prefill_tokens_per_s * plan.speed_factor,
            decode_tokens_per_second=worker_class.decode_tokens_per_s * plan.speed_factor,
            chunk_tokens=self.workload.fleet.prefill_chunk_tokens,
        )
        worker.profile = worker.generator.profile = replace(
            worker.profile,
            standby_slot_count=worker_class.standby_slots,
            extra_sequence_count=self.workload.fleet.extra_sequences,
            shared_context_tokens=worker_class.slots * self.workload.requests.context_tokens,
        )
        worker.max_slots = DEFAULT_MAX_SLOTS
        return worker

    def _start_fault(self, worker, event):
        events, seconds = self.cluster.events, event.end_time - event.start_time
        self._mark_streams(worker, event.fault)
        if isinstance(event.fault, WorkerOutage):
            worker.outage_until = events.now + seconds
        elif isinstance(event.fault, WorkerSlowdown):
            worker.generator.slowdown_factor = event.fault.factor
            events.schedule(seconds, setattr, worker.generator, "slowdown_factor", 1)
        elif isinstance(event.fault, WorkerDrop):
            if event.mode == "hang":
                worker.generator.suspend()
            elif event.mode == "notice":
                worker.agent.give_notice()
                events.schedule(event.fault.notice_s, worker.drop)
            else:
                worker.drop(is_silent=event.mode == "silent")
            events.schedule(seconds, worker.restart)
        else:
            raise ValueError(f"the fault kind={event.fault.kind} is not simulated")

    def _mark_streams(self, worker, fault):
        fault_name, seconds = fault.name, self.cluster.events.now - self.measured_from
        if seconds < 0:
            fault_name = "warmup"
        elif fault_name == "storm" and seconds < ONSET_SECONDS:
            fault_name = "storm-onset"
        for job in worker.agent.jobs.values():
            if job.epoch and job.holds_slot and (client := self.clients_by_receipt.get(job.receipt)):
                client.fault_names.add(fault_name)
                if isinstance(fault, WorkerDrop):
                    client.dropped_worker_ids.add(worker.worker_id)


def _has_outages(plan):
    return any(isinstance(event.fault, WorkerOutage) for event in plan.fault_events)


def run_seed(options, seed):
    logging.disable()
    gc.disable()
    workload, settings = build_scenario(options.scenario)
    for name, value in (assignment.split("=") for assignment in options.set):
        module_name, _, attribute = name.rpartition(".")
        if module_name:
            module = pkgutil.resolve_name(f"nobleflow.scheduling.{module_name}")
            assert hasattr(module, attribute), f"{name=} does not exist"
            setattr(module, attribute, json.loads(value))
        else:
            settings[name] = json.loads(value)
    workload = replace(workload, seed=seed, duration_s=options.duration or workload.duration_s)
    sizes = {"scale": options.scale, "router_count": options.routers, "router_fault": options.router_fault}
    return FleetRun(workload, CoreConfig(**settings), **sizes, has_lossy_machine=options.lossy_machine).run_workload()
