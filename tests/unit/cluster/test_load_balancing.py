"""The balancing rule in a closed loop: real gossip, and processes whose busy ratio follows their streams."""

from statistics import fmean, pstdev

import pytest
from msgspec.structs import replace

from nobleflow.cluster.interface import PoolLoad, ProcessLoad
from nobleflow.cluster.load_balancing import compute_worker_weights
from tests.unit.cluster.gossip_simulation import GossipCluster

SAMPLE_SECONDS = 0.25
STREAM_SECONDS = 15
STREAM_COUNT = 600
"""Of each process, without balancing."""
FIXED_COST_SHARE = 0.25


class LoadedCluster(GossipCluster):
    def __init__(self, router_count, process_count, busy_ratio):
        super().__init__(router_count, process_count)
        self.process_count = process_count
        self.costs = dict.fromkeys(self.processes, busy_ratio)
        """The busy ratio of each process at STREAM_COUNT."""
        self.stream_counts = dict.fromkeys(self.processes, STREAM_COUNT)
        self.shifted_count = 0
        for process in self.processes.values():
            process.pools = {"model": PoolLoad(100, 10, 10)}

    def run_load(self, seconds):
        """Return the demanded busy ratios of each process, one for each sample."""
        history = {address: [] for address in self.processes}
        for _ in range(round(seconds / SAMPLE_SECONDS)):
            for address, process in self.processes.items():
                for _ in range(self._draw_count(STREAM_COUNT * SAMPLE_SECONDS / STREAM_SECONDS)):
                    self._start_stream(process)
                count = self.stream_counts[address]
                count = self.stream_counts[address] = count - self._draw_count(count * SAMPLE_SECONDS / STREAM_SECONDS)
                ratio = self.costs[address] * (FIXED_COST_SHARE + (1 - FIXED_COST_SHARE) * count / STREAM_COUNT)
                history[address].append(ratio)
                process.membership.balancer.record_busy_ratio(min(self.random.gauss(ratio, 0.04), 1.0), count)
            self.advance_time(SAMPLE_SECONDS)
        return history

    def _draw_count(self, mean):
        return max(round(self.random.gauss(mean, mean**0.5)), 0)

    def _start_stream(self, first_process):
        process = self._pass_connection(first_process)
        if url := process.membership.balancer.redirects.select_target():
            process = self._pass_connection(self.processes[f"{url}:{self.random.randrange(self.process_count)}"])
        self.stream_counts[process.info.peer_address] += 1
        self.shifted_count += process is not first_process

    def _pass_connection(self, process):
        index = process.membership.balancer.client_connections.select_target()
        return process if index is None else self.processes[f"{process.info.router_id}:{index}"]

    def start_process(self, router_id, process_index=0, **options):
        return super().start_process(router_id, process_index, client_url=router_id, **options)


@pytest.mark.parametrize("slow_addresses", [["r0:0", "r0:1", "r0:2", "r0:3"], ["r0:2"]])
def test_slow_router_or_process_settles_below_saturation_and_takes_its_clients_back(slow_addresses):
    cluster = LoadedCluster(4, 4, 0.6)
    cluster.costs |= dict.fromkeys(slow_addresses, 1.2)

    cluster.run_load(30)
    history = cluster.run_load(40)

    for address in slow_addresses:
        assert 0.8 < fmean(history[address]) < 0.9, "it sheds what is needed, and no more"
        assert pstdev(history[address]) < 0.03
    assert max(map(max, history.values())) < 0.97
    if len(slow_addresses) == 1:
        assert not any(process.membership.balancer.redirects.share for process in cluster.processes.values())

    cluster.costs |= dict.fromkeys(slow_addresses, 0.6)
    cluster.run_load(10)
    cluster.shifted_count = 0
    cluster.run_load(10)
    assert cluster.shifted_count < 10


@pytest.mark.parametrize(("busy_ratio", "slow_ratio", "max_share"), [(0.3, 0.6, 0.0), (0.85, 0.85, 0.005)])
def test_lightly_or_equally_loaded_routers_keep_their_clients(busy_ratio, slow_ratio, max_share):
    cluster = LoadedCluster(4, 4, busy_ratio)
    cluster.costs |= {f"r0:{index}": slow_ratio for index in range(4)}
    cluster.run_load(10)
    cluster.shifted_count = 0

    cluster.run_load(30)

    assert cluster.shifted_count <= max_share * 16 * STREAM_COUNT * 30 / STREAM_SECONDS


def test_no_client_is_sent_to_a_router_without_a_slot_or_to_a_dead_sibling():
    cluster = LoadedCluster(3, 3, 0.5)
    cluster.costs |= {"r0:0": 3.0, "r0:1": 0.7, "r0:2": 0.7}
    for index in range(3):
        cluster.processes[f"r1:{index}"].pools = {"model": PoolLoad(0, 0, 0)}
    cluster.run_load(5)
    balancer = cluster.processes["r0:0"].membership.balancer
    del cluster.processes["r0:1"]
    cluster.advance_time(3)

    balancer.record_busy_ratio(1.0, STREAM_COUNT)

    assert {balancer.client_connections.select_target() for _ in range(100)} == {None, 2}
    assert {balancer.redirects.select_target() for _ in range(100)} == {None, "r2"}


def test_router_with_a_backlog_sheds_although_the_others_are_nearly_full():
    cluster = LoadedCluster(3, 1, 0.93)
    cluster.run_load(10)
    balancer = cluster.processes["r0:0"].membership.balancer

    for queued_count, expected_shares in [(0, (0, 0.1)), (100, (0.5, 0.7))]:
        for _ in range(40):
            balancer.record_busy_ratio(1.0, STREAM_COUNT, queued_count)
        assert expected_shares[0] <= balancer.redirects.share <= expected_shares[1]


def test_process_that_is_busy_without_clients_sheds_none():
    cluster = LoadedCluster(3, 2, 0.3)
    cluster.run_load(3)
    balancer = cluster.processes["r0:0"].membership.balancer

    for _ in range(40):
        balancer.record_busy_ratio(1.0, 20)

    assert balancer.busy_ratio > 0.95
    assert balancer.mean_shed_share == 0


def test_workers_follow_only_the_clients_that_were_shifted():
    load = ProcessLoad(busy_ratio=0.5, mean_reader_count=700)
    slow_load = ProcessLoad(busy_ratio=0.85, mean_shed_share=0.5, mean_reader_count=300)

    assert compute_worker_weights([slow_load, load, load, load]) == pytest.approx([0.5, 7 / 6, 7 / 6, 7 / 6])
    assert compute_worker_weights([replace(slow_load, mean_shed_share=0), load, load]) == [1, 1, 1]
    assert compute_worker_weights([replace(slow_load, mean_reader_count=2100), load, load]) == [1, 1, 1]
    assert compute_worker_weights([slow_load, load, ProcessLoad()]) == [1, 1, 1], "a peer has an earlier release"


def test_process_passes_every_client_to_a_sibling_during_a_takeover_and_keeps_its_workers():
    cluster = LoadedCluster(3, 4, 0.6)
    cluster.run_load(10)
    balancer = cluster.processes["r0:0"].membership.balancer

    balancer.divert_clients(1.0)
    for _ in range(5):
        assert {balancer.client_connections.select_target() for _ in range(100)} == {1, 2, 3}
        cluster.run_load(SAMPLE_SECONDS)

    assert balancer.client_connections.share == 0
    assert balancer.mean_shed_share == 0
