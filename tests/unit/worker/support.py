"""A worker agent on virtual time, with connections that a test answers by hand."""

import heapq
import itertools
from collections.abc import Callable
from dataclasses import dataclass, field
from random import Random

import msgspec

from nobleflow.protocol.generation import GenerationRequest
from nobleflow.protocol.worker import (
    MAX_WORKER_FRAME_BYTES,
    PING_INTERVAL_SECONDS,
    Accepted,
    Assign,
    Hello,
    JobRun,
    Ping,
    Prepare,
    Report,
    Welcome,
    encode_frame,
)
from nobleflow.worker.agent import WorkerAgent
from nobleflow.worker.interface import GeneratorProfile, WorkerObserver
from nobleflow.worker.simulated import SimulatedGenerator
from tests.support.worker_frames import decode_worker_frame

ROUTER_URLS = ["ws://a", "ws://b", "ws://c"]


@dataclass(order=True)
class VirtualTimer:
    due_time: float
    sequence: int
    callback: Callable[[], object] | None = field(compare=False)

    def cancel(self):
        self.callback = None


class VirtualTime:
    def __init__(self):
        self.now = 100.0
        self.timers = []
        self._sequences = itertools.count()

    def monotonic(self):
        return self.now

    def time(self):
        return self.now

    def call_later(self, delay, callback):
        assert delay >= 0
        timer = VirtualTimer(self.now + delay, next(self._sequences), callback)
        heapq.heappush(self.timers, timer)
        return timer

    def advance(self, seconds, *, timer_delay_seconds=0.0):
        end_time = self.now + seconds
        while self.timers and self.timers[0].due_time <= end_time:
            timer = heapq.heappop(self.timers)
            if timer.callback:
                self.now = max(self.now, timer.due_time + timer_delay_seconds)
                timer.callback()
        self.now = max(self.now, end_time)


class FakeConnection:
    def __init__(self, url, listener, time):
        self.url = url
        self.listener = listener
        self.time = time
        self.dialed_at = time.now
        self.is_open = self.is_closed = False
        self.is_silent = False
        self.timed_frames = []
        self._receipts_by_handle = {}
        self._runs = []

    def send(self, data):
        assert self.is_open and not self.is_closed
        assert len(data) <= MAX_WORKER_FRAME_BYTES
        frame = decode_worker_frame(data)
        self.timed_frames.append((self.time.now, frame))
        if isinstance(frame, Report):
            self._runs += [(self._receipts_by_handle[run.handle], run) for run in frame.runs]
        elif isinstance(frame, Accepted | Hello):
            self._receipts_by_handle.update((job.handle, job.receipt) for job in getattr(frame, "jobs", [frame]))

    def close(self):
        self.is_closed = True

    def open(self):
        self.is_open = True
        self.listener.handle_open()

    def welcome(self, *, router_urls=(), hold_seconds=0.0, **welcome_fields):
        """Complete the handshake, then send Ping regularly until `is_silent` is set."""
        if not self.is_open:
            self.open()
        self.deliver(Welcome("worker-1", self.url, list(router_urls), **welcome_fields))
        sequences = itertools.count(1)

        def send_ping():
            if not self.is_closed:
                if not self.is_silent:
                    self.deliver(Ping(next(sequences), hold_seconds, 1.0))
                self.time.call_later(PING_INTERVAL_SECONDS, send_ping)

        send_ping()
        return self

    def deliver(self, frame):
        assert not self.is_closed
        self.listener.handle_data(encode_frame(frame))

    def disconnect(self):
        self.is_closed = True
        self.listener.handle_close("connection lost")

    def prepare(self, receipt, *, prompt_token_count=100, max_tokens=50, prefix=(), request=None, **options):
        request = request or GenerationRequest(prompt_token_ids=[7] * prompt_token_count, ignore_eos=True)
        self.deliver(Prepare(receipt, msgspec.Raw(encode_frame(request)), max_tokens, list(prefix), **options))

    def start_job(self, receipt, *, epoch=1, prefix=(), **options):
        self.prepare(receipt, prefix=prefix, **options)
        self.deliver(Assign(receipt, epoch, len(prefix), [], len(prefix)))

    @property
    def frames(self):
        return [frame for _, frame in self.timed_frames]

    def list_frames(self, frame_type):
        return [frame for frame in self.frames if isinstance(frame, frame_type)]

    def list_timed_reports(self):
        return [(time, frame) for time, frame in self.timed_frames if isinstance(frame, Report)]

    def list_runs(self, receipt) -> list[JobRun]:
        return [run for run_receipt, run in self._runs if run_receipt == receipt]

    def list_token_ids(self, receipt):
        return [token_id for run in self.list_runs(receipt) for token_id in run.token_ids]


class FakeWorker(WorkerObserver):
    """Prefills 1,000 tokens/s in chunks of 512 and decodes 40 tokens/s."""

    def __init__(
        self,
        *,
        slot_count=4,
        standby_slot_count=0,
        agent_type=WorkerAgent,
        router_urls=ROUTER_URLS,
        seed=1,
        observer=None,
        **agent_options,
    ):
        self.time = VirtualTime()
        self.connections = []
        self.records = {}
        self.claim_results = []
        self.rejections = []
        self.generator = SimulatedGenerator(
            GeneratorProfile("model", "fingerprint", slot_count, 1000.0, 40.0, 512, standby_slot_count),
            clock=self.time,
            timers=self.time,
            random=Random(seed),
            record_job=lambda state: self.records.__setitem__(state.job.receipt, state),
        )
        self.agent = agent_type(
            self.generator,
            router_urls=router_urls,
            dialer=self,
            clock=self.time,
            timers=self.time,
            random=Random(seed),
            observer=observer or self,
            **agent_options,
        )
        self.agent.start()

    def dial(self, url, listener):
        self.connections.append(FakeConnection(url, listener, self.time))
        return self.connections[-1]

    def connect(self, **options) -> FakeConnection:
        """Answer the newest attempt."""
        return self.connections[-1].welcome(**options)

    def handle_claim_result(self, result):
        self.claim_results.append((result.receipt, result.epoch, result.status, result.amount))

    def handle_rejected(self, message):
        self.rejections.append(message)
