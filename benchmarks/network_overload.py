"""Limits the packet rate of every real router for a few seconds, and shows whether the cluster recovers. Needs root.

    python -m benchmarks.network_overload --slowdown 8

As in `overload_recovery`, a router's normal capacity is five times its calm rate. See journal/overload.md.
"""

import argparse
import asyncio
import json
import tempfile
import time
from math import inf
from pathlib import Path
from statistics import fmean, median

from msgspec.structs import replace

from nobleflow.bench.checker import check_history
from nobleflow.bench.history import PARTITION_COUNT, RequestRecord, read_stream_records
from nobleflow.bench.host import HostOptions, run_host
from nobleflow.bench.server_monitor import MonitoredNode
from nobleflow.bench.settings import RunSettings, read_cluster_description
from nobleflow.bench.workload import read_workload
from nobleflow.localcluster import ClusterConfig, LocalCluster
from nobleflow.network.event_loop import run_event_loop

CAPACITY_RATIO = 5
STARTUP_SECONDS = 12
WINDOW_SECONDS = 15
FAULT_START_SECONDS = 30
FAULT_SECONDS = 6
RECOVERY_SECONDS = 15
BACK_SECONDS = FAULT_START_SECONDS + FAULT_SECONDS + RECOVERY_SECONDS


def count_packets(router):
    [line] = [line for line in Path(f"/proc/{router.pid}/net/dev").read_text().splitlines() if "eth0" in line]
    return int(line.split()[2]) + int(line.split()[10])


async def limit_routers(cluster, packets_per_second):
    """One limit for both directions of each router, with a burst of 50 ms."""
    rate = f"rate over {round(packets_per_second)}/second burst {round(packets_per_second / 20)} packets"
    limits = "".join(f"limit router{index} {{ {rate}; }}; " for index in range(len(cluster.routers)))
    rules = "".join(
        f'ip {field} {router.host} limit name "router{index}" drop; '
        for index, router in enumerate(cluster.routers)
        for field in ("saddr", "daddr")
    )
    table = f"table bridge overload {{ {limits} chain forward {{ type filter hook forward priority 0; {rules}}}; }}"
    await cluster._network._switch.run_script(f"nft 'flush ruleset; {table}'")


async def inject_fault(cluster, start_time, slowdown):
    await asyncio.sleep(start_time + FAULT_START_SECONDS - 5 - time.time())
    start_count = sum(map(count_packets, cluster.routers))
    await asyncio.sleep(5)
    calm_rate = (sum(map(count_packets, cluster.routers)) - start_count) / 5 / len(cluster.routers)
    await limit_routers(cluster, CAPACITY_RATIO * calm_rate / slowdown)
    await asyncio.sleep(FAULT_SECONDS)
    await limit_routers(cluster, CAPACITY_RATIO * calm_rate)


async def run_load(directory, options):
    workload = read_workload(Path(__file__).parents[1] / "workloads/hedged-clients.toml")
    workload = replace(
        workload,
        seed=options.seed,
        duration_s=BACK_SECONDS + WINDOW_SECONDS,
        warmup_s=FAULT_START_SECONDS - WINDOW_SECONDS,
        faults=[],
        clients=replace(workload.clients, slow_share=0, abandon_share=0),
        requests=replace(workload.requests, answer_tokens=replace(workload.requests.answer_tokens, max=800)),
    )
    config = ClusterConfig(directory=directory / "cluster", router_count=options.routers, tls=True, network_faults=True)
    async with LocalCluster(config) as cluster:
        settings = RunSettings(
            workload_name="network-overload",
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
            inject_fault(cluster, start_time, options.slowdown),
        )


def describe_requests(requests, start_seconds, end_seconds):
    requests = [request for request in requests if start_seconds <= request.scheduled_at < end_seconds]
    waits = [
        min(response.first_token_at or inf for response in request.responses) - request.scheduled_at
        for request in requests
        if request.get_receipt()
    ]
    # The fault stalls the streams that started before it, so only earlier stalls count for those.
    stalls = [
        request.stall_seconds
        for request in requests
        if request.get_receipt() and (start_seconds >= FAULT_START_SECONDS or request.stall_ended_at < end_seconds)
    ]
    return {
        "seconds": [start_seconds, end_seconds],
        "accepted_share": round(len(waits) / len(requests), 3),
        "first_token_seconds": round(median(waits or [inf]), 3),
        "stall_seconds": round(fmean(stalls or [inf]), 3),
        "connections_per_request": round(fmean(len(request.responses) for request in requests), 2),
    }


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--slowdown", type=float, default=8)
    parser.add_argument("--routers", type=int, default=5)
    parser.add_argument("--scale", type=float, default=0.007)
    parser.add_argument("--seed", type=int, default=1)
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as name:
        directory = Path(name)
        run_event_loop(run_load(directory, options))
        records = (record for index in range(PARTITION_COUNT) for record in read_stream_records(directory, index))
        requests = [record for record in records if isinstance(record, RequestRecord)]
        fault_end_seconds = FAULT_START_SECONDS + FAULT_SECONDS
        for window in [
            (FAULT_START_SECONDS - WINDOW_SECONDS, FAULT_START_SECONDS),
            (FAULT_START_SECONDS, fault_end_seconds),
            *((start, start + 5) for start in range(fault_end_seconds, BACK_SECONDS, 5)),
            (BACK_SECONDS, BACK_SECONDS + WINDOW_SECONDS),
        ]:
            print(json.dumps(describe_requests(requests, *window)))
        print("violations, which count the fault's silences:", check_history(directory).violation_counts_by_rule)


if __name__ == "__main__":
    main()
