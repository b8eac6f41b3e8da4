"""Overloads a simulated cluster whose CPUs and networks are finite, and shows whether it recovers.

    python -m benchmarks.overload_recovery kill

It prints one line for every few seconds, with rates per process. See journal/overload.md.
"""

import argparse
import gc
import json
import logging
from collections import Counter

from benchmarks.cluster_scale import print_stalls
from tests.simulation.cluster.capacity import LimitedCluster
from tests.simulation.cluster.steady_load import SteadyLoad

PHASE_SECONDS = 3
FAULT_PHASE_COUNT = 3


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


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("fault", choices=["kill", "cpu", "network"], help="a kill lasts, and the others end after 9 s")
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
    run_phases("before", 1, cluster, load)
    clients = [client for client in load.clients.values() if not client.is_finished]
    for client in clients:
        client.longest_stall_seconds = 0.0
    for phase, slowdown, phase_count in (("fault", options.slowdown, FAULT_PHASE_COUNT), ("after", 1, 6)):
        for router in cluster.routers[: options.faulty_routers]:
            if options.fault == "kill":
                router.kill()
            else:
                cluster.limit_router(router, **{f"{options.fault}_slowdown": slowdown})
        run_phases(phase, phase_count, cluster, load)
    for client in clients:
        if client.token_time and not client.is_finished:
            client.longest_stall_seconds = max(client.longest_stall_seconds, cluster.events.now - client.token_time)
    print_stalls("open at the fault", clients)


if __name__ == "__main__":
    main()
