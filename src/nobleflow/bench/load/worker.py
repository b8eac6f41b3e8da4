"""A simulated volunteer's machine: the product's agent and generator, and the faults that the schedule gives it."""

import time
from collections.abc import Callable, Iterable
from functools import partial

from bench_fastpath import TimerGroup, WebSocket

from nobleflow.bench.history import FaultRecord, WorkerRecord
from nobleflow.bench.load.chat_api import retokenize_answer
from nobleflow.bench.load.context import LoadContext
from nobleflow.bench.load.misbehaviour import MisbehavingAgent, MisbehavingGenerator
from nobleflow.bench.load.worker_network import CloseMode, WorkerNetwork
from nobleflow.bench.load.worker_recorder import WorkerRecorder
from nobleflow.bench.schedule import WorkerFaultEvent, WorkerPlan, get_position_index
from nobleflow.bench.workload import WorkerDrop, WorkerMisbehaviour, WorkerOutage, WorkerPause, WorkerSlowdown
from nobleflow.protocol.credentials import compute_max_slots, sign_worker_credential
from nobleflow.protocol.generation import AUDITABLE, GRAMMAR, SIMULATED_MODEL
from nobleflow.worker.interface import GeneratorProfile
from nobleflow.worker.job import Job
from nobleflow.worker.simulated_cache import SimulatedCache

PLAIN_WORKER_PERIOD = 200
"""One worker in this many offloads nothing, so the product's code sends all of its frames."""


class SimulatedWorker:
    def __init__(self, context: LoadContext, plan: WorkerPlan) -> None:
        self._context = context
        self._plan = plan
        self._timers = TimerGroup(context.reactor.timer_queue)
        self._is_asleep = False
        max_slots = compute_max_slots(plan.worker_class.slots)
        credential = sign_worker_credential(context.settings.secrets, plan.worker_id, max_slots=max_slots)
        self._network = WorkerNetwork(context, credential, plan.rtt_seconds)
        self.record = WorkerRecord(
            worker_id=plan.worker_id,
            class_name=plan.worker_class.name,
            slot_count=plan.worker_class.slots,
            rtt_seconds=plan.rtt_seconds,
            prefill_tokens_per_second=plan.prefill_tokens_per_second,
            decode_tokens_per_second=plan.decode_tokens_per_second,
            lie=plan.worker_class.lie,
        )
        self._recorder = WorkerRecorder(context, self.record, self._network)
        routers = context.settings.cluster.routers
        self._start_agent([routers[get_position_index(plan.position, len(routers))].worker_url])

    @property
    def is_connected(self) -> bool:
        return self._agent.is_connected

    @property
    def jobs(self) -> Iterable[Job]:
        """Their tokens may lack those of the steps that native code runs."""
        return self._agent.jobs.values()

    def schedule_faults(self) -> None:
        timers, start_time = self._context.timers, self._context.start_time
        for event in self._plan.fault_events:
            timers.call_at(start_time + event.start_time, partial(self._run_recalled, self._start_fault, event))
            if event.mode == "notice":
                assert isinstance(event.fault, WorkerDrop) and event.fault.notice_s is not None
                timers.call_at(start_time + event.start_time + event.fault.notice_s, partial(self._leave, "close"))
            timers.call_at(start_time + event.end_time, partial(self._run_recalled, self._end_fault, event))

    def close(self) -> None:
        """Record the remaining jobs."""
        self._agent.close()

    def _start_agent(self, router_urls: list[str]) -> None:
        context, plan = self._context, self._plan
        profile = GeneratorProfile(
            model=SIMULATED_MODEL.name,
            model_fingerprint=SIMULATED_MODEL.fingerprint,
            slot_count=plan.worker_class.slots,
            prefill_tokens_per_second=plan.prefill_tokens_per_second,
            decode_tokens_per_second=plan.decode_tokens_per_second,
            prefill_chunk_tokens=context.settings.workload.fleet.prefill_chunk_tokens,
            standby_slot_count=plan.worker_class.standby_slots,
            extra_sequence_count=context.settings.workload.fleet.extra_sequences,
            shared_context_tokens=plan.worker_class.slots * context.settings.workload.requests.context_tokens,
            capabilities=(GRAMMAR, AUDITABLE) if context.settings.workload.clients.constrained_share else (AUDITABLE,),
        )
        self._generator = MisbehavingGenerator(
            profile,
            clock=time,
            timers=self._timers,
            random=context.random,
            get_answer_length=lambda request: request.seed or 1,
            record_job=self._recorder.record_job,
            cache=self._create_cache(),
        )
        self._generator.lie = plan.worker_class.lie
        self._agent = MisbehavingAgent(
            self._generator,
            get_destination=self._get_report_socket,
            router_urls=router_urls,
            dialer=self._network,
            clock=time,
            timers=self._timers,
            random=context.random,
            observer=self._recorder,
        )
        self._agent.recorder = self._recorder
        self._agent.declared_speed_factor = plan.worker_class.declared_speed_factor
        self._agent.tokenizes_messages = context.settings.api != "native"
        self._agent.start()

    def _create_cache(self) -> SimulatedCache | None:
        settings = self._context.settings
        if (speeds := settings.workload.fleet.cache) is None:
            return None
        return SimulatedCache(
            host_token_count=self._plan.worker_class.cache_tokens,
            save_tokens_per_second=speeds.save_tokens_per_s,
            restore_tokens_per_second=speeds.restore_tokens_per_s,
            clock=time,
            retokenize_answer=retokenize_answer if settings.api != "native" else None,
        )

    def _get_report_socket(self) -> WebSocket | None:
        """Return None if nothing may be offloaded. Native code would make up for the steps of a sleep on waking."""
        is_plain = self._plan.index % PLAIN_WORKER_PERIOD == 0
        return None if is_plain or self._is_asleep else self._network.report_socket

    def _run_recalled(self, action: Callable[[WorkerFaultEvent], None], event: WorkerFaultEvent) -> None:
        with self._agent.offloader:
            action(event)

    def _leave(self, close_mode: CloseMode) -> None:
        self._network.close_mode, self._recorder.is_losing_jobs = close_mode, True
        self._agent.close()
        self._network.close_mode, self._recorder.is_losing_jobs = "close", False
        self._recorder.end_session()

    def _start_fault(self, event: WorkerFaultEvent) -> None:
        context, fault = self._context, event.fault
        variant = fault.behaviour if isinstance(fault, WorkerMisbehaviour) else event.mode or ""
        context.history.write_global_record(
            FaultRecord(fault.name, fault.kind, variant, [self.record.worker_id], context.get_time(), event.end_time)
        )
        if isinstance(fault, WorkerPause):
            self._is_asleep = True
            self._timers.hold()
            self._network.start_sleep()
        elif isinstance(fault, WorkerOutage):
            self._network.start_outage()
        elif isinstance(fault, WorkerSlowdown):
            self._generator.slowdown_factor = fault.factor
        elif isinstance(fault, WorkerMisbehaviour):
            self._agent.set_misbehaviour(fault.behaviour)
            self.record.has_refused_falsely |= fault.behaviour == "false_refusal"
        elif event.mode == "hang":
            self._generator.suspend()
            self._recorder.record_hang(self._agent.jobs.values())
        elif event.mode == "notice":
            self._agent.give_notice()
        elif event.mode is not None:
            self._leave(event.mode)

    def _end_fault(self, event: WorkerFaultEvent) -> None:
        if isinstance(event.fault, WorkerPause):
            self._agent.ignore_stops()
            self._network.end_sleep()
            self._timers.release()
            self._is_asleep = False
        elif isinstance(event.fault, WorkerOutage):
            self._network.end_outage()
        elif isinstance(event.fault, WorkerSlowdown):
            self._generator.slowdown_factor = 1.0
        elif isinstance(event.fault, WorkerMisbehaviour):
            self._agent.set_misbehaviour(None)
        else:
            if event.mode == "hang":
                self._leave("reset")
            self._start_agent([router.worker_url for router in self._context.settings.cluster.routers])
