"""Slows one of eight real routers, with TLS, and prints the stalls of the other routers' streams. Needs root.

    taskset -c 1-7 python -m benchmarks.slow_router loss --workload storm --slow-cpu 0

`--slow-cpu` must be outside the command's own CPUs. Compare with the fault `none`. See journal/slow-routers.md.

A router needs 65% of its CPU at the peak, and so 130% at half speed. At the default scale it needs 0.145 cores, and the
default of `--cpu-share` gives the same shortage.
"""

import argparse
import asyncio
import contextlib
import shutil
import tempfile
import time
from pathlib import Path

import msgspec
from msgspec.structs import replace

from benchmarks.slow_router import faults
from benchmarks.slow_router.stalls import collect_stalls, describe_stalls
from nobleflow.bench.host import HostOptions, run_host
from nobleflow.bench.run import evaluate_history
from nobleflow.bench.server_monitor import MonitoredNode
from nobleflow.bench.settings import RunSettings, read_cluster_description
from nobleflow.bench.workload import read_workload
from nobleflow.localcluster import ClusterConfig, LocalCluster
from nobleflow.network.event_loop import run_event_loop

WORKLOAD_DIRECTORY = Path(__file__).parents[2] / "workloads"
ROUTER_IDS = [f"router-{index}" for index in range(8)]
SLOW_INDEX = 3
KILLED_INDEX = 1
"""Its first follower is the slow router."""
KILL_SECONDS = 45
STARTUP_SECONDS = 8
FAULT_START_SECONDS = 20
DRAIN_SECONDS = 20
"""The fault outlasts the requests by this long, and ends before the final reads."""
REPORTED_KEYS = (
    "valid",
    "violation_counts_by_router",
    "unplanned_exit_count",
    "interrupted_streams",
    "overload_rejection_ratio",
    "rejections",
    "time_to_first_token_seconds",
    "added_latency_seconds",
    "false_handoffs_per_1000_streams",
    "discarded_worker_time_ratio",
    "mean_stream_duration_seconds",
    "relayed_stream_ratio",
    "redirected_stream_ratio",
    "server_cpu_microseconds_per_token",
)


def build_workload(options):
    """All have the requests, the fleet and the Wi-Fi outages of `short-storm`, with answers of up to 800 tokens.

    The storm has three times its rate of losses, for enough samples, and its workers return after 15 s. `crash` kills
    a router that has the slow one as its successor.
    """
    workload = read_workload(WORKLOAD_DIRECTORY / "short-storm.toml")
    named_faults, seconds = {fault.name: fault for fault in workload.faults}, options.duration
    scheduled_faults = [
        replace(fault, spread_s=seconds, count=round(fault.count * seconds / fault.spread_s))
        for fault in (named_faults["churn"], named_faults["wifi"])
    ]
    if options.workload == "storm":
        storm, storm_seconds = named_faults["storm"], seconds - FAULT_START_SECONDS
        count = round(3 * storm.count * storm_seconds / storm.spread_s)
        scheduled_faults.append(
            replace(storm, start_s=FAULT_START_SECONDS, spread_s=storm_seconds, count=count, duration_s=15.0)
        )
    if options.workload == "crash":
        crash = read_workload(WORKLOAD_DIRECTORY / "storm-with-router-crash.toml").faults[-1]
        scheduled_faults.append(replace(crash, start_s=KILL_SECONDS, zone_index=KILLED_INDEX))
    return replace(
        workload,
        zone_count=len(ROUTER_IDS),  # It only selects the killed router. The cluster has no zones.
        seed=options.seed,
        duration_s=seconds,
        warmup_s=FAULT_START_SECONDS,
        faults=scheduled_faults,
        clients=replace(workload.clients, slow_share=0, abandon_share=0),
        requests=replace(workload.requests, answer_tokens=replace(workload.requests.answer_tokens, max=800)),
    )


async def inject_fault(cluster, start_time, options):
    router = cluster.routers[SLOW_INDEX]
    await asyncio.sleep(start_time + FAULT_START_SECONDS - time.time())
    async with contextlib.AsyncExitStack() as stack:
        if options.fault == "half-speed":
            stack.enter_context(faults.slow_down_router(router, options.slow_cpu, options.cpu_share))
        elif options.fault == "stutter":
            stack.enter_context(faults.stutter_router(router, options.slow_cpu, options.seed))
        elif options.fault == "loss":
            await stack.enter_async_context(faults.drop_packets(cluster, router))
        await asyncio.sleep(start_time + options.duration + DRAIN_SECONDS - time.time())


async def run_load(directory, cluster_directory, workload, options):
    config = ClusterConfig(directory=cluster_directory, router_count=len(ROUTER_IDS), tls=True, network_faults=True)
    async with LocalCluster(config) as cluster:
        settings = RunSettings(
            workload_name=f"slow-router-{options.workload}",
            workload=workload,
            scale=options.scale,
            cluster=read_cluster_description(cluster.cluster_file),
            secrets=cluster.secrets,
            api="native",
        )
        nodes = [MonitoredNode(node, node.kind, None) for node in (*cluster.routers, *cluster.ledger_nodes)]
        start_time = time.time() + STARTUP_SECONDS
        await asyncio.gather(
            run_host(settings, HostOptions(history_directory=directory, start_unix_time=start_time), cluster, nodes),
            inject_fault(cluster, start_time, options),
        )
    shutil.move(config.directory / "logs", directory)


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("fault", choices=["none", "half-speed", "stutter", "loss"])
    parser.add_argument("--workload", choices=["calm", "storm", "crash"], default="calm")
    parser.add_argument("--slow-cpu", type=int, default=0)
    parser.add_argument("--cpu-share", type=float, default=0.11, help="of a core, for the router at half speed")
    parser.add_argument("--scale", type=float, default=0.014)
    parser.add_argument("--duration", type=float, default=60)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--history", type=Path, help="keeps the history and the logs in this new directory")
    options = parser.parse_args()
    workload = build_workload(options)
    with tempfile.TemporaryDirectory() as name:
        directory = options.history or Path(name, "history")
        directory.mkdir()
        run_event_loop(run_load(directory, Path(name, "cluster"), workload, options))
        report = evaluate_history(directory, workload, {}, [directory / "report.json"])
        groups = collect_stalls(directory, ROUTER_IDS[SLOW_INDEX], FAULT_START_SECONDS)
    result = {"fault": options.fault, "workload": options.workload, "seed": options.seed}
    result |= {key: getattr(report, key) for key in REPORTED_KEYS}
    print(
        msgspec.json.encode(
            result | {"stalls": {name: describe_stalls(rows) for name, rows in groups.items()}}
        ).decode()
    )


if __name__ == "__main__":
    main()
