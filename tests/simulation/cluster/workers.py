"""Workers: the production agent and generator, on connections that can be held, cut or filtered."""

from functools import partial
from random import Random

from nobleflow.bench.load.stale_agent import StaleWorkerAgent
from nobleflow.protocol.credentials import HIGHEST_MAX_SLOTS
from nobleflow.protocol.generation import SIMULATED_MODEL
from nobleflow.protocol.worker import REPORT_TAG, SPARE_FRAME, decode_router_frame, encode_frame
from nobleflow.worker.inquiry import InquiryConnection
from nobleflow.worker.interface import GeneratorProfile, WorkerObserver
from nobleflow.worker.simulated import SimulatedGenerator
from nobleflow.worker.simulated_cache import SimulatedCache
from nobleflow.worker.spare import SpareConnection
from tests.simulation.cluster.events import Machine, OrderedChannel
from tests.support.worker_frames import decode_worker_frame

MAX_JITTER_SECONDS = 0.015


class WorkerLink:
    """Both ends of one WebSocket: the agent's Connection, and through `RouterEnd` the pool's WorkerConnection."""

    def __init__(self, worker, process, listener):
        self.process = process
        self._worker = worker
        self._agent_listener = listener
        self._pool_listener = None
        self.is_urgent = False
        self._unread_input = []
        self._is_spare = isinstance(listener, SpareConnection)
        self._awaits_inquiry = isinstance(listener, InquiryConnection)
        self._is_agent_open = self._is_router_open = True
        self._upstream = OrderedChannel(process.machine, partial(worker.draw_delay, process.router))
        self._downstream = OrderedChannel(worker.machine, partial(worker.draw_delay, process.router))
        if process.refuses_connections:
            self.reset()
        else:
            self._upstream.send(process.admit_handshake, self._accept)

    def send(self, data):
        if data == SPARE_FRAME:
            return
        if self._awaits_inquiry:
            self._awaits_inquiry = False
        elif self._is_spare:
            self._is_spare = False
            self._worker.dial_times.append(self._worker.cluster.events.now)
        if not self._worker.behavior:
            self._send_upstream(self._receive_at_router, data)
            return
        frames = [decode_worker_frame(data)]
        for trait in self._worker.behavior:
            frames = [result for frame in frames for result in trait.filter_sent(self._worker, frame)]
        for frame in frames:
            self.send_frame(frame)

    def send_frame(self, frame):
        self._send_upstream(self._receive_at_router, encode_frame(frame))

    def cut(self):
        """Both ends see a reset, and the frames on their way to the agent are lost."""
        self._send_upstream(self._close_at_router)
        self._worker.machine.run_event(self._close_at_agent)

    def close(self):
        self._is_agent_open = False
        if not self._worker.is_silent:
            self._send_upstream(self._close_at_router)

    def reset(self):
        self._is_router_open = False
        self.process.connections.pop(self, None)
        self._downstream.send(self._close_at_agent)

    def send_to_agent(self, frame):
        if self._is_router_open:
            self._downstream.send(self._call_agent, self._receive_at_agent, encode_frame(frame))

    def _send_upstream(self, callback, *arguments):
        self._upstream.send(self._arrive_at_router, partial(callback, *arguments), callback == self._close_at_router)

    def _arrive_at_router(self, receive, is_close):
        self._unread_input.append(receive)
        self._arrived_at = self.process.machine.monotonic()
        if self.is_urgent or is_close or not self.worker_handle:  # A connection is urgent until its Hello.
            self.read_socket()
            self.process.core.handle_urgent_input()
        else:
            self.process.receive_worker_input(self)

    @property
    def worker_handle(self):
        return self._pool_listener.worker_handle if self._pool_listener else 0

    def read_socket(self, worker_row=None):
        if self._unread_input and worker_row is not None and worker_row.handle:
            worker_row.arrived_at = self._arrived_at
        while self._unread_input:
            self._unread_input.pop(0)()

    def _accept(self):
        self.process.connections[self] = None
        self._pool_listener = self.process.core.attach_worker(
            self._worker.worker_id, RouterEnd(self, self._worker.max_slots)
        )
        self._downstream.send(self._call_agent, self._agent_listener.handle_open)

    def _receive_at_router(self, data):
        if self._is_router_open:
            if data[0] == REPORT_TAG:
                self._pool_listener.receive_report(data)
            else:
                self._pool_listener.receive_frame(decode_worker_frame(data))

    def _receive_at_agent(self, data):
        self._worker.link = self
        if not self._worker.behavior:
            self._agent_listener.handle_data(data)
            return
        frames = [decode_router_frame(data)]
        for trait in self._worker.behavior:
            frames = [result for frame in frames for result in trait.filter_received(self._worker, frame)]
        for frame in frames:
            self._agent_listener.handle_data(encode_frame(frame))

    def _close_at_router(self):
        self.reset()
        if listener := self._pool_listener:
            self._pool_listener = None
            listener.handle_disconnect()

    def _call_agent(self, method, *arguments):
        if self._is_agent_open:
            method(*arguments)

    def _close_at_agent(self):
        if self._is_agent_open:
            self._is_agent_open = False
            self._agent_listener.handle_close("reset")


class RouterEnd:
    def __init__(self, link, max_slots):
        self.max_slots = max_slots
        self.credential_id = self.secret_id = ""
        self.send_frame = link.send_to_agent
        self.close = link.reset
        self.set_urgent = partial(setattr, link, "is_urgent")


class Worker(WorkerObserver):
    def __init__(self, cluster, worker_id, profile, round_trip_seconds):
        self.cluster = cluster
        self.worker_id = worker_id
        self.profile = profile
        self.max_slots = HIGHEST_MAX_SLOTS
        self.cache_tokens = None
        """The size of its host cache, or None if it keeps no context."""
        self.round_trip_seconds = round_trip_seconds
        self.router_urls = [router.url for router in cluster.routers]
        self.outage_until = 0.0
        self.draw_loss_delay = lambda router: 0.0
        self.claim_results = []
        self.removed_jobs = []
        self.simulated_jobs = []
        """The removed jobs again, with the time of each token."""
        self.dial_times = []
        """When it began to connect, or to use its spare connection."""
        self.spare_routers = []
        self.inquired_routers = []
        self.behavior = []
        """The traits that filter its frames. See behaviors.py."""
        self.has_misbehaved = False
        self.link = None
        """The connection that was dialed last, or that delivered the last frame."""
        self.random = Random(cluster.random.getrandbits(64))

    def start(self):
        self.is_silent = False
        self.machine = Machine(self.cluster.events)
        speeds = {"save_tokens_per_second": 40_000, "restore_tokens_per_second": 40_000}
        cache = None
        if self.cache_tokens is not None:
            cache = SimulatedCache(host_token_count=self.cache_tokens, clock=self.machine, **speeds)
        self.generator = SimulatedGenerator(
            self.profile,
            clock=self.machine,
            timers=self.machine,
            random=self.random,
            get_answer_length=lambda request: request.seed,
            record_job=self.simulated_jobs.append,
            cache=cache,
        )
        self.agent = StaleWorkerAgent(
            self.generator,
            router_urls=self.router_urls,
            dialer=self,
            clock=self.machine,
            timers=self.machine,
            random=self.random,
            observer=self,
        )
        self.agent.start()

    def restart(self, behavior=()):
        self.drop()
        self.behavior = behavior
        self.has_misbehaved |= bool(behavior)
        self.start()
        for trait in behavior:
            trait.start(self)

    def drop(self, *, is_silent=False):
        self.is_silent = is_silent
        self.agent.close()
        self.machine.is_running = False

    def pause(self):
        self.machine.is_paused = True

    def wake(self):
        self.agent.ignore_stops()
        self.machine.resume()

    def list_jobs(self):
        return [*self.removed_jobs, *self.agent.jobs.values()]

    def dial(self, url, listener):
        routers = self.cluster.routers + self.cluster.lost_routers
        router = next(router for router in routers if f"{url}/".startswith(f"{router.url}/"))
        if isinstance(listener, SpareConnection):
            (self.inquired_routers if isinstance(listener, InquiryConnection) else self.spare_routers).append(router)
            return WorkerLink(self, router.select_process(), listener)
        self.dial_times.append(self.cluster.events.now)
        self.link = WorkerLink(self, router.select_process(), listener)
        return self.link

    def draw_delay(self, router):
        held_seconds = max(0.0, self.outage_until - self.cluster.events.now) + self.draw_loss_delay(router)
        return held_seconds + self.round_trip_seconds / 2 + min(self.random.expovariate(300), MAX_JITTER_SECONDS)

    def handle_job_removed(self, job):
        self.removed_jobs.append(job)

    def handle_claim_result(self, result):
        self.claim_results.append((result.receipt, result.epoch, result.status, result.amount))


def build_profile(
    slot_count=2, prefill_tokens_per_second=2000, decode_tokens_per_second=20, chunk_tokens=512, **fields
):
    model = SIMULATED_MODEL
    return GeneratorProfile(
        model.name,
        model.fingerprint,
        slot_count,
        prefill_tokens_per_second,
        decode_tokens_per_second,
        chunk_tokens,
        **fields,
    )
