"""Injects overlapping random faults into the ledger nodes, also during their recovery. Needs root.

Usage: python -m benchmarks.ledger_fault_soak DIRECTORY [--seed 1] [--rounds 10]

In each round at most one disk loses data. After it, the cluster must recover by itself. At the end the ledger must
hold exactly what it acknowledged.
"""

import argparse
import asyncio
import contextlib
import signal
import sys
import time
from pathlib import Path
from random import Random

import psutil

from benchmarks.ledger_load import LedgerLoad, wait_until_fully_replicated
from nobleflow.localcluster import ClusterConfig, LocalCluster
from nobleflow.localcluster.disk import DiskState
from nobleflow.localcluster.network import Isolation
from nobleflow.localcluster.node import LedgerNode
from nobleflow.localcluster.process_tree import signal_processes
from nobleflow.network.event_loop import run_event_loop

ACTIONS = ("kill", "kill", "power_loss", "stop", "pause", "pause", "pause_child", "partition", "partition_outbound")
DURATIONS_SECONDS = (0.1, 0.5, 0.6, 1.2, 2, 5, 12, 25)
"""Two end during a failover, and the longest exceeds the timeout of a hung service."""
ISOLATIONS: dict[str, Isolation] = {"partition": "peers", "partition_outbound": "peers_outbound"}


async def pause_child(node: LedgerNode, random: Random, duration_seconds: float) -> None:
    """Pause only the supervisor, the ledger service, or one process of PostgreSQL."""
    with contextlib.suppress(psutil.Error):
        supervisor = psutil.Process(node.pid)
        descendants = supervisor.children(recursive=True)
        services = [process for process in supervisor.children() if "serve" in process.cmdline()]
        servers = [process for process in descendants if process.name() == "postgres"]
        process = random.choice(random.choice([[supervisor], services, servers]) or [supervisor])
        signal_processes([process], signal.SIGSTOP)
        await asyncio.sleep(duration_seconds)
        signal_processes([process], signal.SIGCONT)


async def run_round(cluster: LocalCluster, random: Random) -> None:
    """Give each node its own sequence of faults."""
    unreliable_node = random.choice(cluster.ledger_nodes)

    async def inject_faults(node_index: int, random: Random) -> None:
        node = cluster.ledger_nodes[node_index]
        for _ in range(random.randint(0, 3)):
            await asyncio.sleep(random.uniform(0, random.choice([1, 7])))
            action, duration_seconds = random.choice(ACTIONS), random.choice(DURATIONS_SECONDS)
            disks: list[DiskState] = ["snapshot", "empty"] if node is unreliable_node else ["intact"]
            disk = random.choice(disks)
            print(f"{time.strftime('%X')} {node.node_id} {action} {duration_seconds=} {disk=}", flush=True)
            if action == "pause":
                node.pause()
                await asyncio.sleep(duration_seconds)
                node.resume()
            elif action == "pause_child":
                await pause_child(node, random, duration_seconds)
            elif action in ISOLATIONS:
                partition = await cluster.partition([node], ISOLATIONS[action])
                await asyncio.sleep(duration_seconds)
                await partition.heal()
            else:
                if action == "stop":
                    node.send_signal(signal.SIGTERM)
                    await node.wait_for_exit()
                await cluster.kill([node], power_loss=action == "power_loss")
                await asyncio.sleep(duration_seconds)
                await cluster.restart(node, disk=disk)

    await asyncio.gather(*(inject_faults(index, Random(random.random())) for index in range(3)))


async def run_soak(directory: Path, seed: int, round_count: int) -> list[str]:
    random = Random(seed)
    config = ClusterConfig(
        directory=directory, ledger="postgres", router_count=0, network_faults=True, disk_faults=True
    )
    async with LocalCluster(config) as cluster:
        load = LedgerLoad(cluster, operations_per_second=500)
        async with load.run():
            for node in cluster.ledger_nodes:
                await cluster.save_snapshot(node)
            for round_index in range(round_count):
                await run_round(cluster, random)
                start_time = time.monotonic()
                await load.wait_for_progress(2)
                await wait_until_fully_replicated(cluster)
                print(f"{round_index=} recovered after {time.monotonic() - start_time:.1f} s", flush=True)
                # A node's snapshot is from one of the earlier rounds, in which it may have been the primary.
                await cluster.save_snapshot(random.choice(cluster.ledger_nodes))
                await wait_until_fully_replicated(cluster)
        return await load.find_violations()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("directory", type=Path)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--rounds", type=int, default=10)
    arguments = parser.parse_args()
    violations = run_event_loop(run_soak(arguments.directory, arguments.seed, arguments.rounds))
    print(f"violation_count={len(violations)}", *violations[:10], sep="\n")
    sys.exit(bool(violations))


if __name__ == "__main__":
    main()
