"""A worker that lends its steady state to native code behaves exactly like the product's."""

import contextlib
from random import Random

import msgspec
import pytest
from bench_fastpath import TimerGroup, TimerQueue

from nobleflow.bench.load.offload import LendingGenerator, OffloadingAgent
from nobleflow.bench.load.stale_agent import StaleWorkerAgent
from nobleflow.protocol.generation import GenerationRequest
from nobleflow.protocol.worker import (
    Assign,
    Extend,
    Move,
    Ping,
    Prepare,
    Report,
    SendWindow,
    Stop,
    Welcome,
    encode_frame,
)
from nobleflow.worker.interface import GeneratorProfile
from nobleflow.worker.simulated import SimulatedGenerator
from nobleflow.worker.simulated_cache import SimulatedCache
from tests.unit.worker.support import FakeConnection


class PlainGenerator(SimulatedGenerator):
    _generate_tokens = LendingGenerator._generate_tokens


class ScriptedWorker:
    """An agent on virtual time, and a router that sends it random frames."""

    def __init__(self, seed, *, offloads, has_cache):
        self.now = 100.0
        self.connections, self.records = [], []
        self.native_frame_count = 0
        self._random = Random(seed)
        self._queue = TimerQueue(self.monotonic)
        self._timers = TimerGroup(self._queue)
        self._hold_seconds = self._random.choice([0.0, 0.021, 0.061, 0.2])
        self._connection = None
        speeds = self._random.uniform(500, 4000), self._random.uniform(5, 200)
        slot_count, extra_slots = (2, {"extra_sequence_count": 3}) if has_cache else (4, {"standby_slot_count": 1})
        cache = SimulatedCache(
            host_token_count=3000, save_tokens_per_second=9000, restore_tokens_per_second=20_000, clock=self
        )
        shared = {"clock": self, "timers": self._timers}
        self._generator = (LendingGenerator if offloads else PlainGenerator)(
            GeneratorProfile(
                "model", "fingerprint", slot_count, *speeds, 512, shared_context_tokens=1200 * slot_count, **extra_slots
            ),
            cache=cache if has_cache else None,
            random=Random(seed),
            record_job=self.records.append,
            **shared,
        )
        options = {"router_urls": ["ws://a", "ws://b"], "dialer": self, "random": Random(seed), **shared}
        if offloads:
            self._agent = OffloadingAgent(self._generator, get_destination=lambda: self._send_natively, **options)
        else:
            self._agent = StaleWorkerAgent(self._generator, **options)
        self._recall = self._agent.offloader if offloads else contextlib.nullcontext()

    def monotonic(self):
        return self.now

    def dial(self, url, listener):
        connection = FakeConnection(url, listener, self)
        self.connections.append(connection)
        self._timers.call_later(self._random.uniform(0.01, 0.2), lambda: self._welcome(connection))
        return connection

    def run(self, action_count):
        self._agent.start()
        self._send_ping(1)
        actions = {
            self._prepare_job: 8,
            self._assign_job: 8,
            self._extend_job: 2,
            self._stop_job: 4,
            self._change_hold: 1,
            self._reconnect: 1,
            self._inject_fault: 1,
        }
        for _ in range(action_count):
            self._advance(self._random.expovariate(2))
            if self._agent.is_connected:
                self._random.choices(list(actions), list(actions.values()))[0]()
        self._agent.close()

    def _advance(self, seconds):
        end_time = self.now + seconds
        while (due_time := self._queue.get_next_due_time()) <= end_time:
            self.now = max(self.now, due_time)
            self._queue.run_until(due_time)
        self.now = end_time

    def _send_natively(self, data):
        self.native_frame_count += 1
        self._connection.send(data)

    def _welcome(self, connection):
        if not connection.is_closed:
            connection.open()
            self._connection = connection
            connection.deliver(Welcome("worker-1", connection.url, [], reads_cache_reports=True))
            self._timers.call_later(self._random.uniform(0.05, 0.5), self._reattach_jobs)

    def _reattach_jobs(self):
        for job in list(self._agent.jobs.values()):
            if job.epoch and self._agent.is_connected:
                self._connection.deliver(Assign(job.receipt, job.epoch, 0, [], len(job.prefix_token_ids)))

    def _send_ping(self, sequence):
        if self._agent.is_connected:
            window = SendWindow(0.1, self._random.uniform(0, 0.1), self._random.uniform(0, 0.04))
            self._connection.deliver(Ping(sequence, self._hold_seconds, 0.7, self._random.choice([None, window])))
        self._timers.call_later(self._random.uniform(0.4, 0.6), lambda: self._send_ping(sequence + 1))

    def _choose_job(self):
        return self._random.choice(list(self._agent.jobs.values()) or [None])

    def _prepare_job(self):
        random = self._random
        request = GenerationRequest(prompt_token_ids=[7] * random.randint(1, 1500), ignore_eos=True)
        receipt, is_standby = f"job-{random.getrandbits(32)}", random.random() < 0.2
        self._connection.deliver(
            Prepare(
                receipt, msgspec.Raw(encode_frame(request)), random.randint(1, 400), [], 0.2, is_standby, b"scope", 0.9
            )
        )
        if not is_standby:
            self._connection.deliver(Assign(receipt, 1, 0, [], 0))

    def _assign_job(self):
        if job := self._choose_job():
            offset = len(job.prefix_token_ids)
            self._connection.deliver(Assign(job.receipt, job.epoch or 2, offset, [], offset))

    def _extend_job(self):
        for job in [job for job in self._agent.jobs.values() if not job.epoch]:
            token_ids = [5] * self._random.choice([0, 3])
            self._connection.deliver(Extend(job.receipt, 0, token_ids, self._random.random() < 0.7))

    def _stop_job(self):
        if job := self._choose_job():
            self._connection.deliver(Stop(job.receipt))

    def _change_hold(self):
        self._hold_seconds = self._random.uniform(0, 0.12)

    def _reconnect(self):
        self._connection.disconnect() if self._random.random() < 0.5 else self._connection.deliver(Move(None))

    def _inject_fault(self):
        with self._recall:
            self._generator.slowdown_factor = self._random.choice([1.0, 3.0])
            if self._random.random() < 0.5:
                self._generator.suspend()
        self._advance(self._random.uniform(0, 1))
        with self._recall:
            self._generator.slowdown_factor = 1.0
            self._generator.resume()
            self._agent.ignore_stops()


def split_observations(worker):
    """Return everything that a router or the recorder sees: the exact values, and those with rounding errors."""
    values, numbers = [], []
    for connection in worker.connections:
        for time, frame in connection.timed_frames:
            numbers.append(time)
            if isinstance(frame, Report):
                numbers += [frame.step_seconds, frame.ping_delay_seconds]
                frame = msgspec.structs.replace(frame, step_seconds=0, ping_delay_seconds=0)
            values.append(frame)
    for record in worker.records:
        values.append(list(record.job.token_ids[: record.job.sent_count]))
        numbers += [record.prefill_seconds, record.decode_seconds, *record.emit_times]
    return values, numbers


@pytest.mark.parametrize("seed", range(24))
@pytest.mark.parametrize("has_cache", [False, True])
def test_offloading_changes_no_frame_and_no_time(seed, has_cache):
    plain, offloading = (ScriptedWorker(seed, offloads=offloads, has_cache=has_cache) for offloads in (False, True))
    plain.run(200)
    offloading.run(200)

    expected_values, expected_numbers = split_observations(plain)
    values, numbers = split_observations(offloading)
    assert values == expected_values
    assert numbers == pytest.approx(expected_numbers, abs=2e-6)
    assert offloading.native_frame_count > 300
