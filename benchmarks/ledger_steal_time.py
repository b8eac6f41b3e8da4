"""Measures the latency of three replicated ledger nodes whose primary loses half of each core's time.

    python -m benchmarks.ledger_steal_time DIRECTORY --primary-cpus 0-3 --standby-cpus 4-7 8-11 --load-cpus 12-15

The load is that of `ledger_throughput`, and goes through `--rates` without a pause. Settlements follow a change of the
rate 10 to 20 s later, so each line has the rate that was really offered. DIRECTORY keeps the ledger for later runs.
It needs root, for real-time scheduling. See journal/ledger-steal-time.md.
"""

import argparse
import asyncio
import contextlib
import multiprocessing
import os
import sys
import time
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path
from random import Random

import numpy
import psutil

from benchmarks.ledger_load import wait_until_fully_replicated
from benchmarks.ledger_throughput import (
    INITIAL_BALANCE,
    LOAD_PROCESS_COUNT,
    WARM_UP_SECONDS,
    Step,
    read_cpu_seconds,
    run_load_process,
)
from nobleflow.ledger.client import LEDGER_SERVICE, LedgerClient
from nobleflow.localcluster import ClusterConfig, LocalCluster
from nobleflow.localcluster.process_tree import list_processes
from nobleflow.network.event_loop import run_event_loop
from nobleflow.network.link import LinkOptions
from nobleflow.protocol.ledger import Audit
from nobleflow.protocol.versions import SUPPORTED_VERSIONS

CLIENT_COUNT = 64
MIN_SLICE_SECONDS, MAX_SLICE_SECONDS = 0.01, 0.05


def parse_cpu_range(text: str) -> list[int]:
    first, _, last = text.partition("-")
    return list(range(int(first), int(last or first) + 1))


def steal_cpu_time(cpu: int, start_time: float, end_time: float) -> None:
    """All CPUs have the same slices, or the kernel would move a thread to a free one, which a guest's cannot do."""
    os.sched_setaffinity(0, {cpu})
    os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(1))
    random = Random(start_time)
    while start_time < end_time:
        slice_seconds = random.uniform(MIN_SLICE_SECONDS, MAX_SLICE_SECONDS)
        time.sleep(max(start_time - time.monotonic(), 0))
        while time.monotonic() < start_time + slice_seconds:
            pass
        start_time += 2 * slice_seconds


def pin_node(leader_pid: int, cpus: list[int]) -> None:
    """On a single CPU the WAL receiver gets priority, or each replay of the service would delay a commit by 30 ms."""
    for process in list_processes(leader_pid):
        with contextlib.suppress(ProcessLookupError, psutil.NoSuchProcess):
            if len(cpus) == 1 and "walreceiver" in " ".join(process.cmdline()):
                os.sched_setscheduler(process.pid, os.SCHED_FIFO, os.sched_param(1))
            for thread in process.threads():
                os.sched_setaffinity(thread.id, cpus)


async def prepare_ledger(cluster: LocalCluster, wallet_count: int) -> None:
    """The link raises the ledger to the newest cluster version."""
    options = LinkOptions(LEDGER_SERVICE, cluster.secrets, cluster.tls_context)
    async with LedgerClient(cluster.ledger_addresses, options) as client:
        options.cluster_version.raise_to(SUPPORTED_VERSIONS.newest)
        if await client.get_wallets([f"wallet-{wallet_count - 1}"]) == [None]:
            await client.create_wallets([f"wallet-{index}" for index in range(wallet_count)], INITIAL_BALANCE)


async def measure_rates(cluster: LocalCluster, arguments: argparse.Namespace) -> int:
    """Print one line for each rate, and return the credits that the clients saw charged."""
    nodes = await wait_until_fully_replicated(cluster)
    for node, cpus in zip(nodes, [arguments.primary_cpus, *arguments.standby_cpus], strict=True):
        pin_node(node.pid, cpus)
    service = next(process for process in list_processes(nodes[0].pid) if "serve" in process.cmdline())
    print(f"the primary is {nodes[0].node_id}, and its service has pid={service.pid}")
    first_rate, *later_rates = (rate / LOAD_PROCESS_COUNT for rate in arguments.rates)
    step = Step(
        cluster.ledger_addresses,
        cluster.secrets,
        cluster.directory.tls_directory / "ca.pem",
        CLIENT_COUNT // LOAD_PROCESS_COUNT,
        arguments.wallets,
        first_rate,
        start_time=time.monotonic() + 5,
        measured_seconds=arguments.seconds,
        starts_checkpoint=False,
        has_prices=True,
        load_cores=arguments.load_cpus,
        later_rates=later_rates,
    )
    bounds = step.start_time + WARM_UP_SECONDS + arguments.seconds * numpy.arange(len(arguments.rates) + 1)
    stolen_cpus = arguments.primary_cpus if arguments.steal else []
    with ProcessPoolExecutor(LOAD_PROCESS_COUNT + len(stolen_cpus), multiprocessing.get_context("spawn")) as pool:
        futures = [pool.submit(run_load_process, step) for _ in range(LOAD_PROCESS_COUNT)]
        steal_futures = [pool.submit(steal_cpu_time, cpu, float(bounds[0]) - 2, bounds[-1] + 1) for cpu in stolen_cpus]
        cpu_seconds = []
        for bound in bounds:
            await asyncio.sleep(bound - time.monotonic())
            host_seconds = numpy.mean([psutil.cpu_times(percpu=True)[cpu].steal for cpu in arguments.primary_cpus])
            node_seconds = [node.read_usage().cpu_seconds for node in nodes]
            cpu_seconds.append([read_cpu_seconds(service), *node_seconds, host_seconds])
        await asyncio.gather(*map(asyncio.wrap_future, steal_futures))
        results = await asyncio.gather(*map(asyncio.wrap_future, futures))
    latencies = numpy.concatenate([result.latencies for result in results])
    rate_indexes = numpy.digitize(numpy.concatenate([result.scheduled_times for result in results]), bounds) - 1
    for index, cores in enumerate(numpy.diff(cpu_seconds, axis=0) / arguments.seconds):
        p50, p99, worst = 1000 * numpy.quantile(samples := latencies[rate_indexes == index], [0.5, 0.99, 1])
        print(
            f"offered {len(samples) / arguments.seconds:,.0f}/s, p50/p99/max {p50:.0f}/{p99:.0f}/{worst:.0f} ms,"
            f" cores: service {cores[0]:.3f}, rest of the primary {cores[1] - cores[0]:.3f},"
            f" standbys {cores[2]:.2f} and {cores[3]:.2f}; the real host stole {cores[4]:.1%}"
        )
    assert (await wait_until_fully_replicated(cluster))[0] is nodes[0], "the primary changed"
    return sum(result.charged for result in results)


async def run_benchmark(arguments: argparse.Namespace) -> None:
    config = ClusterConfig(
        directory=arguments.directory,
        router_count=0,
        ledger="postgres",
        base_port=arguments.base_port,
        ledger_options={"postgres_parameter": arguments.postgres_parameters},
        tls=True,
    )
    async with LocalCluster(config) as cluster:
        await prepare_ledger(cluster, arguments.wallets)
        os.sched_setaffinity(0, arguments.load_cpus)
        before = await cluster.ledger_client.execute(Audit(), None) if arguments.audit else None
        charged = await measure_rates(cluster, arguments)
        if before:
            after = await cluster.ledger_client.execute(Audit(), None)
            assert not after.violations and before.balances - after.balances == charged, (before, after, charged)
            print(f"the audit of {after.settled_receipt_count:,} receipts balances, with {charged:,} credits charged")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("directory", type=Path)
    parser.add_argument("--primary-cpus", type=parse_cpu_range, required=True)
    parser.add_argument("--standby-cpus", type=parse_cpu_range, nargs=2, required=True)
    parser.add_argument("--load-cpus", type=parse_cpu_range, required=True)
    parser.add_argument("--rates", type=int, nargs="+", default=[8000], help="operations per second")
    parser.add_argument("--seconds", type=float, default=60, help="the measured time at each rate")
    parser.add_argument("--wallets", type=int, default=1_000_000)
    parser.add_argument("--postgres-parameters", nargs="*", default=["checkpoint_timeout=60s"], metavar="NAME=VALUE")
    parser.add_argument("--base-port", type=int, default=24000)
    parser.add_argument("--steal", action=argparse.BooleanOptionalAction, default=True)
    parser.add_argument("--audit", action=argparse.BooleanOptionalAction, default=True, help="before and after")
    sys.stdout.reconfigure(line_buffering=True)
    run_event_loop(run_benchmark(parser.parse_args()))


if __name__ == "__main__":
    main()
