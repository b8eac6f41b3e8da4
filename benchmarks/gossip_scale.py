"""Measures the membership protocol of simulated clusters: the age of loads, failure detection and the cost of messages.

    python -m benchmarks.gossip_scale 64 256 1024

Each argument is a number of processes, four to a router. Only the CPU times depend on the machine.
See journal/gossip-topology.md.
"""

import argparse
import gc
import json
import logging
import time
from collections import defaultdict
from statistics import median, quantiles
from unittest.mock import patch

from nobleflow.cluster.membership import Membership
from tests.unit.cluster.gossip_simulation import GossipCluster

PROCESSES_PER_ROUTER = 4
OBSERVER_COUNT = 64
STEP_SECONDS = 0.02


def measure_seconds_until(cluster, predicate, step_seconds=STEP_SECONDS):
    start_time = cluster.now
    while not predicate():
        cluster.advance_time(step_seconds)
    return round(cluster.now - start_time, 2)


def measure_cluster(process_count):
    cluster = GossipCluster(process_count // PROCESSES_PER_ROUTER, PROCESSES_PER_ROUTER)
    result = {"formation_seconds": measure_seconds_until(cluster, cluster.is_converged, 1)}
    cluster.advance_time(2)
    observers = cluster.random.sample(list(cluster.processes.values()), min(process_count, OBSERVER_COUNT))
    result["load_age_p99_seconds"] = round(quantiles(cluster.list_staleness_seconds(observers), n=100)[-1], 2)

    failed_ids = [cluster.processes.pop(f"r2:{index}").info.process_id for index in range(PROCESSES_PER_ROUTER)]
    views = [process.membership.get_peer(key) for process in cluster.processes.values() for key in failed_ids]
    result["silent_failure_noticed_by_all_seconds"] = measure_seconds_until(
        cluster, lambda: not any(peer.is_alive for peer in views)
    )
    cluster.introduction_count = 0
    cluster.advance_time(2)
    result["dials_of_the_dead_router_per_second"] = cluster.introduction_count / 2
    for index in range(PROCESSES_PER_ROUTER):
        cluster.start_process("r2", index)
    result["restart_noticed_by_all_seconds"] = measure_seconds_until(
        cluster, lambda: all(peer.is_alive for peer in views)
    )
    return result


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("process_counts", type=int, nargs="+")
    receive_message, durations = Membership.receive_message, defaultdict(list)

    def receive_timed_message(membership, sender, message):
        start_seconds = time.thread_time()
        receive_message(membership, sender, message)
        durations[type(message).__name__].append(1000 * (time.thread_time() - start_seconds))

    logging.disable()
    gc.disable()
    for process_count in parser.parse_args().process_counts:
        durations.clear()
        with patch.object(Membership, "receive_message", receive_timed_message):
            result = measure_cluster(process_count)
        costs = {name: [round(median(values), 2), round(max(values), 2)] for name, values in durations.items()}
        print(json.dumps({"process_count": process_count, **result, "median_and_max_milliseconds": costs}), flush=True)
        gc.collect()


if __name__ == "__main__":
    main()
