"""Frames that are valid but extreme, in any order, neither stop a router nor take a correct worker's streams."""

import sys
from math import isfinite
from random import Random
from typing import get_args

import pytest

from nobleflow.dataplane.prefills import MAX_PREFILL_TOKENS_PER_SECOND
from nobleflow.protocol import worker as frames
from nobleflow.protocol.generation import SIMULATED_MODEL
from nobleflow.protocol.identifiers import build_receipt, parse_receipt
from nobleflow.router.core.config import CoreConfig
from tests.simulation.cluster.cluster import SimulatedCluster

COUNTS = [0, 1, 2, 20, 3000, 4095, 131_071, (1 << 31) - 1]
SECONDS = [0, 1e-6, 0.02, 4294]
SPEEDS = [0.01, 40, 2000, 1e9]
MAX_ITEM_COUNT = (frames.MAX_WORKER_FRAME_BYTES - frames.REPORT_HEADER.size) // frames.ITEM_HEADER.size


class RawWorker:
    """Takes the place of a worker's agent."""

    def __init__(self, cluster, router):
        self.worker, self.router = cluster.add_worker(router=router, round_trip_seconds=0.2), router
        self.worker.agent.close()
        self.worker.has_misbehaved = True
        self.positions = {}
        """By receipt, the epoch and the next offset."""

    def connect(self, hello):
        self.link = self.worker.dial(self.router.url, self)
        self.link.send_frame(hello)

    def handle_data(self, data):
        frame = frames.decode_router_frame(data)
        if isinstance(frame, frames.Prepare):
            self.positions[frame.receipt] = 0, len(frame.prefix_token_ids)
        elif isinstance(frame, frames.Assign):
            self.positions[frame.receipt] = frame.epoch, frame.next_offset

    def handle_open(self):
        pass

    def handle_close(self, reason):
        self.link = None


class ExtremeWorker(RawWorker):
    def __init__(self, cluster, random):
        super().__init__(cluster, random.choice(cluster.routers))
        self._cluster, self._random, self.link = cluster, random, None

    def send_random_frame(self):
        choose = self._random.choice
        self.worker.round_trip_seconds = choose([0, 0, 0.3])
        if self.link is None or self._random.random() < 0.005:
            self.connect(self._draw_hello())
        elif not self.positions or self._random.random() < 0.6:
            self.link.send_frame(self._draw_report())
        else:
            handle, receipt = choose(list(enumerate(self.positions))[-3:])
            options = {
                60: frames.Accepted(
                    receipt, handle, choose([20, 3000, choose(COUNTS)]), choose([0, 0, choose(COUNTS)])
                ),
                2: frames.Refused(receipt, choose(get_args(frames.RefusalReason)), choose(COUNTS)),
                1: frames.Claim(receipt, choose(COUNTS)),
                0.5: choose([frames.Notice(), frames.Moved()]),
            }
            self.link.send_frame(self._random.choices(list(options.values()), list(options))[0])

    def handle_data(self, data):
        super().handle_data(data)
        if isinstance(ping := frames.decode_router_frame(data), frames.Ping) and self.link:
            self.link.send_frame(frames.Report([], 0, 0, [], ping.sequence, self._random.choice(SECONDS)))

    def _draw_hello(self):
        choose = self._random.choice
        receipts = dict.fromkeys([*self.positions, *self._cluster.checker.token_ids]) if choose([0, 0, 1]) else {}
        jobs = [
            frames.JobStatus(receipt, choose([index, 0]), *self._random.choices(COUNTS, k=3), choose([False, True]))
            for index, receipt in enumerate(receipts)
        ]
        speeds = choose(SPEEDS), choose(SPEEDS), choose(COUNTS[1:])
        return build_hello(choose([1, 64]), *speeds, choose(COUNTS), jobs, choose([0, 64]))

    def _draw_report(self):
        choose, runs, prefills = self._random.choice, [], []
        for handle, (receipt, (epoch, offset)) in list(enumerate(self.positions.items()))[-3:]:
            positions = choose([[], [], [choose(COUNTS)], [(1 << 32) - 1], range(choose([20, 3000]))])
            prefills += [frames.PrefillProgress(handle, position) for position in positions]
            if self._random.random() < 0.3:
                token_ids = [7] * choose([0, 1, 1, 1, 1, 5, frames.MAX_RUN_TOKENS])
                reason = choose(frames.FINISH_REASONS) if self._random.random() < 0.1 else None
                runs.append(frames.JobRun(handle, epoch, offset, token_ids, reason, None if epoch else offset))
                self.positions[receipt] = epoch, offset + len(token_ids) * bool(epoch)
        return frames.Report(runs, self._random.getrandbits(16), choose(SECONDS), prefills[:4000])


def build_hello(*fields):
    return frames.Hello(frames.PROTOCOL_VERSION, SIMULATED_MODEL.name, SIMULATED_MODEL.fingerprint, *fields)


@pytest.mark.parametrize("seed", range(16))
def test_random_extreme_frames_leave_the_predictions_finite_and_the_cluster_serving(seed):
    random = Random(seed)
    config = CoreConfig(warm_standbys=random.choice(["always", "never"]), warm_standby_seconds=0.003, reserve_share=0.3)
    cluster = SimulatedCluster(seed=seed, config=config).start(2)
    workers = [ExtremeWorker(cluster, random) for _ in range(4)]
    for step in range(400):
        for worker in workers:
            worker.send_random_frame()
        if step % 15 == 14:
            cluster.open_stream(answer_length=20, prompt_length=random.choice([1, 20, 3000]))
        cluster.advance_time(0.02)
        for process in cluster.list_processes():
            for session in process.core.get_worker_sessions().values():
                seconds = session.worker.predict_first_token_seconds(1000, process.machine.monotonic())
                assert isfinite(seconds) and seconds > 0
                assert session.worker.estimates.seconds_per_work >= 1 / MAX_PREFILL_TOKENS_PER_SECOND
    assert any(worker.positions for worker in workers)
    for worker in workers:
        if worker.link:
            worker.link.close()
        worker.worker.restart()

    cluster.run_until(lambda: all(client.is_finished for client in cluster.clients), timeout_seconds=90)
    client = cluster.open_stream(answer_length=5)
    cluster.run_until(lambda: client.is_finished)
    assert client.end == ("stop", 5)


def count_calls_for_invented_jobs(job_count):
    """Return the Python calls, which stand for CPU time, that a Hello and ten full reports add to a cluster's."""
    cluster = SimulatedCluster().start(1)
    client = cluster.open_stream(answer_length=1)
    cluster.run_until(lambda: client.is_finished)
    segment_id = parse_receipt(client.receipt).segment_id
    segment_id = bytes([segment_id[0] ^ 1, *segment_id[1:]])
    jobs = [
        frames.JobStatus(build_receipt(segment_id, index, ""), index, 0, 0, 10**6, False) for index in range(job_count)
    ]
    worker, call_count = RawWorker(cluster, cluster.routers[0]), 0
    worker.connect(build_hello(64, 2000, 40, 512, 9, jobs))
    for start in range(0, 10 * MAX_ITEM_COUNT, MAX_ITEM_COUNT):
        prefills = [frames.PrefillProgress(index % 256, index) for index in range(start, start + MAX_ITEM_COUNT)]
        worker.link.send_frame(frames.Report([], 0, 0, prefills))

    def count_call(_frame, event, _argument):
        nonlocal call_count
        call_count += event == "call"

    sys.setprofile(count_call)
    try:
        cluster.advance_time(0.3)
    finally:
        sys.setprofile(None)
    assert len(cluster.routers[0].processes[0].core.get_worker_sessions()["worker1"].worker.jobs) == job_count
    return call_count


def test_invented_jobs_and_their_prefill_items_cost_a_few_calls_for_each_job():
    calls_per_job = (
        count_calls_for_invented_jobs(frames.MAX_JOBS) - count_calls_for_invented_jobs(0)
    ) / frames.MAX_JOBS
    assert calls_per_job < 500
