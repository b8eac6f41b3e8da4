"""Overloads a simulated cluster whose CPUs and networks are finite, and shows whether it recovers.

    python -m benchmarks.overload_recovery kill

It prints one line for every few seconds, with rates per process. The last line compares the requests before the fault
with those that start from 15 s after it: `is_back` is 1 if no figure is over 10% worse. See journal/overload.md.
"""

import argparse
import gc
import json
import logging
from collections import Counter
from math import inf
from statistics import fmean, median

from benchmarks.cluster_scale import print_stalls
from tests.simulation.cluster.capacity import LimitedCluster
from tests.simulation.cluster.steady_load import SteadyLoad

PHASE_SECONDS = 3
WINDOW_PHASE_COUNT = 5
RECOVERY_PHASE_COUNT = 5


def count_totals(cluster, load):
    processes = cluster.list_processes()
    totals = Counter(cluster.counts) + load.counts
    totals["frames"] = cluster.network.counts["frames"]
    totals["packets"] = sum(interface.packet_count for interface in cluster.interfaces.values())
    totals["cpu_percent"] = 100 * sum(process.machine.cpu_seconds for process in processes)
    totals["takeovers"] = sum(process.core.metrics.takeover_count for process in processes)
    totals["handoffs"] = sum(sum(process.core.metrics.handoff_counts.values()) for process in processes)
    return totals


def run_phases(name, phase_count, cluster, load):
    for _ in range(phase_count):
        before = count_totals(cluster, load)
        cluster.advance_time(PHASE_SECONDS)
        divisor = PHASE_SECONDS * len(cluster.list_processes())
        rates = {key: round(count / divisor, 1) for key, count in (count_totals(cluster, load) - before).items()}
        print(json.dumps({"phase": name, "tokens": 0, **dict(sorted(rates.items()))}), flush=True)
        gc.collect()


def measure_window(name, cluster, load):
    """Return the accepted share, the median time to the first token, and the mean of the streams' longest stalls."""
    start_time, counts = cluster.events.now, Counter(load.counts)
    run_phases(name, WINDOW_PHASE_COUNT, cluster, load)
    counts, end_time = load.counts - counts, cluster.events.now - PHASE_SECONDS
    clients = [client for client in load.clients.values() if start_time < client.started_at < end_time]
    return {
        "accepted_share": counts["accepted"] / max(counts["accepted"] + counts["rejected"], 1),
        "first_token_seconds": median([client.first_token_seconds or inf for client in clients] or [inf]),
        "stall_seconds": fmean(
            [client.longest_stall_seconds for client in clients if client.first_token_seconds] or [inf]
        ),
    }


def print_comparison(before, after, interrupted_count):
    is_back = after["accepted_share"] >= 0.9 * before["accepted_share"] and all(
        after[key] <= 1.1 * before[key] for key in ("first_token_seconds", "stall_seconds")
    )
    figures = {key: [round(before[key], 3), round(after[key], 3)] for key in before}
    print(json.dumps({"is_back": int(is_back), **figures, "interrupted": interrupted_count}))


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("fault", choices=["kill", "cpu", "network"], help="a kill lasts, and the others end")
    parser.add_argument("--fault-seconds", type=int, default=9, help=f"a multiple of {PHASE_SECONDS}")
    parser.add_argument("--faulty-routers", type=int, default=1)
    parser.add_argument("--slowdown", type=float, default=4, help="of the faulty routers' CPU or network")
    parser.add_argument("--routers", type=int, default=8)
    parser.add_argument("--processes", type=int, default=2, help="per router")
    parser.add_argument("--workers", type=int, default=36, help="per process")
    parser.add_argument("--seed", type=int, default=1)
    options = parser.parse_args()
    logging.disable()
    gc.disable()
    cluster = LimitedCluster(seed=options.seed, router_count=options.routers, process_count=options.processes).start()
    load = SteadyLoad(cluster)
    load.add_workers(options.workers * options.routers * options.processes)
    load.start_requests()
    cluster.advance_time(6)
    for router in cluster.routers:
        cluster.limit_router(router)
    before = measure_window("before", cluster, load)
    clients = [client for client in load.clients.values() if not client.is_finished]
    for client in clients:
        client.longest_stall_seconds = 0.0
    for phase, slowdown, phase_count in (
        ("fault", options.slowdown, options.fault_seconds // PHASE_SECONDS),
        ("recovery", 1, RECOVERY_PHASE_COUNT),
    ):
        for router in cluster.routers[: options.faulty_routers]:
            if options.fault == "kill":
                router.kill()
            else:
                cluster.limit_router(router, **{f"{options.fault}_slowdown": slowdown})
        run_phases(phase, phase_count, cluster, load)
    after = measure_window("after", cluster, load)
    for client in clients:
        if client.token_time and not client.is_finished:
            client.longest_stall_seconds = max(client.longest_stall_seconds, cluster.events.now - client.token_time)
    print_stalls("open at the fault", clients)
    print_comparison(before, after, load.counts["interrupted"])


if __name__ == "__main__":
    main()
