"""Kills one busy process of a simulated cluster with finite CPUs, and prints the stalls and its successors' work.

    python -m benchmarks.takeover --routers 48 --streams 1000

Only that process has streams. All others are charged the CPU time of a load, in two bursts per tick. The figures depend
only on the seed. See journal/takeover-work.md.
"""

import argparse
import gc
import json
import logging
from collections import Counter

from benchmarks.cluster_scale import print_stalls
from nobleflow.router.core import router_core
from nobleflow.router.core.load import compute_batching_share
from nobleflow.streams.leader.stream_leader import StreamLeader
from tests.simulation.cluster import capacity
from tests.simulation.cluster.steady_load import StallClient, SteadyLoad

STREAMS_PER_WORKER = 2
REQUESTS_PER_SECOND = 400
ROUND_TRIPS_PER_RECONNECTION = 3
RESUMPTION_SECONDS = 100e-6
"""The new leader's work for each stream before its first message."""
MESSAGE_SECONDS, FRAME_SECONDS, STREAM_CHECK_SECONDS = 70e-6, 50e-6, 25e-6
"""From a profile of the real code. See journal/takeover-work.md."""


class DistantClient(StallClient):
    def __init__(self, load, request, process):
        self._round_trip_seconds = load.draw_lognormal(0.05, 0.6, 0.01, 0.3)
        super().__init__(load, request, process)

    def reconnect(self):
        super().reconnect(ROUND_TRIPS_PER_RECONNECTION * self._round_trip_seconds)


def charge_background_load(process, utilization):
    core, machine = process.core, process.machine

    def charge_tick():
        half_seconds = core._ticks.tick_seconds / 2
        machine.charge_cpu(utilization * half_seconds)
        machine.call_later(half_seconds, machine.charge_cpu, utilization * half_seconds)

    def charge_resumption(segment_id, _):
        machine.charge_cpu(RESUMPTION_SECONDS * len(core._table.get_segment(segment_id).streams))

    capacity.call_before(core._ticks, "_read_input", charge_tick)
    capacity.call_before(core._table, "start_leading", charge_resumption)


def charge_stream_checks(processes):
    machines = {id(process.core._leader_context): process.machine for process in processes}
    capacity.call_before(
        StreamLeader,
        "check_timeouts",
        lambda leader, *_: machines[id(leader._context)].charge_cpu(STREAM_CHECK_SECONDS),
    )


def start_load(options):
    cluster = capacity.LimitedCluster(seed=options.seed, router_count=options.routers).start()
    load, victim = SteadyLoad(cluster), cluster.routers[0]
    load.resuming_client_share = 0
    for _ in range(options.streams // STREAMS_PER_WORKER):
        round_trip_seconds = load.draw_lognormal(0.05, 0.6, 0.01, 0.3)
        cluster.add_worker(
            router=victim,
            round_trip_seconds=round_trip_seconds,
            slot_count=4,
            prefill_tokens_per_second=5000,
            decode_tokens_per_second=40,
        )
    cluster.advance_time(3)
    clients = []
    while load.counts["accepted"] < options.streams:
        wallet_id = load.random.choice(load.wallet_ids)
        request = cluster.build_request(wallet_id=wallet_id, answer_length=2000, max_tokens=2000, prompt_length=50)
        clients.append(DistantClient(load, request, victim.processes[0]))
        cluster.advance_time(1 / REQUESTS_PER_SECOND)
        if len(clients) == round(options.sealed_share * options.streams):
            victim.processes[0].core._allocator.seal_segment()
    cluster.advance_time(1 + cluster.random.random() / 4)
    return cluster, [client for client in clients if client.token_time]


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--routers", type=int, default=48)
    parser.add_argument("--streams", type=int, default=1000)
    parser.add_argument("--utilization", type=float, default=0.6, help="of every process, before the kill")
    parser.add_argument("--first-slowdown", type=float, default=1.0, help="of the first follower's CPU")
    parser.add_argument("--hide-busy-ratios", action="store_true", help="so that the first follower takes over")
    parser.add_argument("--sealed-share", type=float, default=0.0, help="of the streams, in the previous segment")
    parser.add_argument("--seed", type=int, default=1)
    options = parser.parse_args()
    logging.disable()
    gc.disable()
    capacity.STREAM_WEIGHT, capacity.MESSAGE_SECONDS, capacity.FRAME_SECONDS = 1, MESSAGE_SECONDS, FRAME_SECONDS
    router_core.compute_batching_share = lambda _: compute_batching_share(options.streams)
    router_core.rebalance_workers = lambda *_: None
    cluster, clients = start_load(options)
    survivors = [router.processes[0] for router in cluster.routers[1:]]
    first_id = cluster.routers[0].processes[0].core._allocator._followers[0].process_id
    for process in survivors:
        process.machine.slowdown = options.first_slowdown if process.info.process_id == first_id else 1
        if not options.hide_busy_ratios:
            process._membership.balancer.busy_ratio = options.utilization * process.machine.slowdown
        charge_background_load(process, options.utilization)
    charge_stream_checks(survivors)
    for client in clients:
        client.longest_stall_seconds = 0.0
    cluster.routers[0].kill()
    for second in (1, 2):
        cpu_seconds = Counter({process: -process.machine.cpu_seconds for process in survivors})
        cluster.network.process_frame_counts.clear()
        cluster.advance_time(1)
        cpu_seconds.update({process: process.machine.cpu_seconds for process in survivors})
        frame_counts = cluster.network.process_frame_counts
        result = {
            "second": second,
            "busiest_cpu": [round(seconds, 2) for _, seconds in cpu_seconds.most_common(4)],
            "busiest_frames": [count for _, count in frame_counts.most_common(4)],
            "frames": frame_counts.total() // 2,
        }
        print(json.dumps(result))
    cluster.run_until(lambda: all(client.token_time > cluster.events.now - 1 for client in clients))
    print_stalls("kill", clients)


if __name__ == "__main__":
    main()
