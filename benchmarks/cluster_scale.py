"""Counts what each router process sends as a simulated cluster grows, at a constant load per process.

    python -m benchmarks.cluster_scale --routers 16 --processes 4 --workers 280

The production cores run through a calm phase, a storm that drops 5% of the workers in 45 s, and the kill of a router
in that storm. Each phase prints one line of JSON, whose rates are per process and second. The counts depend only on the
seed. 280 workers carry about 540 streams. See journal/cells.md.

That load takes about a CPU second for each process and simulated second. For larger clusters, use `--workers 10
--emulated-workers 280`: each process then has the tick and the resuming clients of the full load,
which cause nearly all of its frames, but few of the other streams.
"""

import argparse
import gc
import json
import logging
from collections import Counter
from statistics import mean, quantiles

from nobleflow.router.core import router_core
from nobleflow.router.core.config import CoreConfig
from nobleflow.router.core.load import compute_batching_share
from tests.simulation.cluster.cluster import SimulatedCluster
from tests.simulation.cluster.steady_load import SteadyLoad

CHURN_PER_WORKER_SECOND = 1 / 14_400
STORM_DROPS_PER_WORKER_SECOND = 0.05 / 45
OUTAGES_PER_WORKER_SECOND = 1 / 1200


class ScaleRun:
    def __init__(self, options):
        self.cluster = SimulatedCluster(
            seed=options.seed,
            router_count=options.routers,
            process_count=options.processes,
            zone_count=options.zones,
            config=CoreConfig(max_flush_interval_seconds=options.tick_seconds),
        ).start()
        self.load = SteadyLoad(self.cluster)
        if options.emulated_workers:
            self._emulate_load(options.emulated_workers / options.workers)
        self.load.add_workers(options.workers * options.routers * options.processes)
        self.affected_clients = []
        worker_count = len(self.cluster.workers)
        self.load.start_requests()
        self.load.repeat_at_rate(lambda: worker_count * CHURN_PER_WORKER_SECOND, self._drop_worker)
        self.load.repeat_at_rate(lambda: worker_count * OUTAGES_PER_WORKER_SECOND, self._start_outage)

    def run_phase(self, name, seconds):
        cluster, samples = self.cluster, Counter()
        cluster.network.counts.clear()
        cluster.network.frame_counts.clear()
        cluster.network.distant_frame_counts.clear()
        cluster.network.process_frame_counts.clear()
        self.load.counts.clear()
        cores = [process.core for process in cluster.list_processes() if process.machine.is_running]
        busiest_ratio = 0.0
        for _ in range(seconds):
            cluster.advance_time(1)
            stream_counts = [core.get_load().stream_count for core in cores]
            busiest_ratio = max(busiest_ratio, max(stream_counts) / mean(stream_counts))
            samples["streams"] += sum(stream_counts)
            samples["remote_jobs"] += sum(len(core._sessions.leases) for core in cores)
            samples["remote_readers"] += sum(len(core._reader_registry.leases) for core in cores)
            for worker in cluster.workers:
                worker.simulated_jobs.clear()
                worker.removed_jobs.clear()
        totals = {**samples, **cluster.network.counts, "tokens": self.load.counts["tokens"]}
        rates = {key: round(total / len(cores) / seconds, 1) for key, total in totals.items()}
        requests = {key: self.load.counts[key] for key in ("accepted", "rejected", "interrupted")}
        distant_counts = cluster.network.distant_frame_counts
        frames = {
            "neighbors": compute_rates(cluster.network.frame_counts - distant_counts, len(cores) * seconds),
            "others": compute_rates(distant_counts, len(cores) * seconds),
        }
        result = {
            "phase": name,
            **rates,
            **self._compute_peak_frame_rates(seconds),
            "busiest_ratio": round(busiest_ratio, 2),
            **requests,
        }
        print(json.dumps({**result, "frames_by_first_message": frames}), flush=True)
        gc.collect()

    def start_storm(self):
        self.affected_clients.clear()
        self.load.repeat_at_rate(lambda: len(self.cluster.workers) * STORM_DROPS_PER_WORKER_SECOND, self._drop_worker)

    def kill_router(self):
        router = self.cluster.routers[-1]
        clients = (self.load.clients.get(receipt) for process in router.processes for receipt in process.core._streams)
        router.kill()
        clients = [client for client in clients if client and client.token_time and not client.is_finished]
        for client in clients:
            client.longest_stall_seconds = 0.0
        return clients

    def _emulate_load(self, factor):
        self.load.resuming_client_share *= factor
        router_core.compute_batching_share = lambda stream_count: compute_batching_share(factor * stream_count)

    def _compute_peak_frame_rates(self, seconds):
        """These count the received frames too."""
        counts = self.cluster.network.process_frame_counts
        rates = [
            [counts[item.info.process_id] // seconds for item in router.processes]
            for router in self.cluster.routers
            if router.is_running
        ]
        return {"busiest_process_frames": max(map(max, rates)), "busiest_router_frames": max(map(sum, rates))}

    def _drop_worker(self):
        self.affected_clients += self.load.drop_worker(self.cluster.random.choice(self.cluster.workers))

    def _start_outage(self):
        seconds = self.load.draw_lognormal(0.3, 0.8, 0.05, 3)
        self.cluster.random.choice(self.cluster.workers).outage_until = self.cluster.events.now + seconds


def compute_rates(counts, process_seconds):
    rates = {kind.__name__: round(count / process_seconds, 1) for kind, count in counts.most_common(14)}
    return {"all": round(counts.total() / process_seconds, 1), **rates}


def print_stalls(name, clients):
    if len(clients) > 1:
        cuts = quantiles((client.longest_stall_seconds for client in clients), n=100, method="inclusive")
        percentiles = {f"p{percent}": round(cuts[percent - 1], 2) for percent in (50, 90, 99)}
        print(json.dumps({"stall_seconds": name, "count": len(clients), **percentiles}), flush=True)


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--routers", type=int, default=16)
    parser.add_argument("--processes", type=int, default=4, help="per router")
    parser.add_argument("--workers", type=int, default=40, help="per process")
    parser.add_argument("--emulated-workers", type=int, help="per process")
    parser.add_argument("--zones", type=int, default=1)
    parser.add_argument("--tick-seconds", type=float, default=CoreConfig().max_flush_interval_seconds)
    parser.add_argument("--seed", type=int, default=1)
    options = parser.parse_args()
    logging.disable()
    gc.disable()
    print(json.dumps(vars(options)), flush=True)
    run = ScaleRun(options)
    run.run_phase("warmup", 7)
    run.run_phase("calm", 3)
    run.start_storm()
    run.run_phase("start of the storm", 10)
    run.run_phase("storm", 4)
    storm_clients = run.affected_clients.copy()
    killed_clients = run.kill_router()
    run.run_phase("0 to 2 s after the kill", 2)
    run.run_phase("2 to 6 s after the kill", 4)
    print_stalls("storm", storm_clients)
    print_stalls("kill", killed_clients)


if __name__ == "__main__":
    main()
