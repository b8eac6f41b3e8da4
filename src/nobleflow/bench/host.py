"""One host's part of a run: its load processes, its server nodes' faults and their resource use.

A run on one machine is a run with one host. Host 0 also coordinates, funds the wallets and holds the history.
"""

import asyncio
import contextlib
import math
import multiprocessing
import time
from collections.abc import Sequence
from dataclasses import dataclass
from multiprocessing.process import BaseProcess
from pathlib import Path

import aiohttp
import numpy as np

from nobleflow.bench.coordinator import (
    Coordinator,
    CoordinatorClient,
    CoordinatorLink,
    HostRegistration,
    derive_coordinator_token,
)
from nobleflow.bench.history import (
    DEFAULT_RESUME_WINDOW_SECONDS,
    DEFAULT_RETENTION_SECONDS,
    HistoryWriter,
    RunRecord,
    write_run_record,
)
from nobleflow.bench.load.process import ProcessPlan, run_load_process
from nobleflow.bench.node_faults import NodeController, NodeFaultInjector, build_fault_record
from nobleflow.bench.progress import print_progress, print_status
from nobleflow.bench.schedule import Schedule, build_schedule, build_wallet_id, divide_requests, get_position_range
from nobleflow.bench.server_monitor import MonitoredNode, ServerMonitor
from nobleflow.bench.settings import BenchError, RunSettings, get_first_error
from nobleflow.network.addresses import format_address

WORKERS_PER_PROCESS = 500
"""About 40,000 tokens/s with the evening peak's fleet."""
SAMPLED_STREAM_COUNT = 1500
MIN_SAMPLE_PERIOD = 8
READY_TIMEOUT_SECONDS = 180.0
_POLL_INTERVAL_SECONDS = 0.1


@dataclass(frozen=True, kw_only=True)
class HostOptions:
    history_directory: Path
    process_count: int | None = None
    """None chooses it from the size of the fleet."""
    host_index: int = 0
    host_count: int = 1
    load_shares: tuple[float, ...] = (1.0,)
    """The relative load of each host. The hosts without an entry only run and measure server nodes."""
    coordinator_address: tuple[str, int] = ("127.0.0.1", 0)
    start_unix_time: float | None = None


async def run_host(
    settings: RunSettings, options: HostOptions, controller: NodeController, nodes: Sequence[MonitoredNode]
) -> None:
    """Return when the whole history is in the directory of host 0."""
    token = derive_coordinator_token(settings.secrets)
    digest = f"{settings.compute_digest()} {options.host_count} {options.load_shares}"
    async with contextlib.AsyncExitStack() as stack:
        coordinator, url = None, f"http://{format_address(*options.coordinator_address)}"
        if options.host_index == 0:
            coordinator = Coordinator(
                token=token,
                host_count=options.host_count,
                settings_digest=digest,
                history_directory=options.history_directory,
                start_unix_time=options.start_unix_time,
            )
            stack.push_async_callback(coordinator.stop)
            url = await coordinator.start(*options.coordinator_address)
        client = CoordinatorClient(CoordinatorLink(url, token), f"host-{options.host_index}")
        await stack.enter_async_context(client)
        host = _Host(settings, options, client, coordinator, nodes)
        stack.callback(host.kill_processes)
        try:
            await host.run(digest, NodeFaultInjector(controller, [monitored.node for monitored in nodes]))
        except ExceptionGroup as group:
            raise get_first_error(group) from None


class _Host:
    def __init__(
        self,
        settings: RunSettings,
        options: HostOptions,
        client: CoordinatorClient,
        coordinator: Coordinator | None,
        nodes: Sequence[MonitoredNode],
    ) -> None:
        self._settings = settings
        self._options = options
        self._client = client
        self._coordinator = coordinator
        self._nodes = nodes
        self._processes: list[BaseProcess] = []

    def kill_processes(self) -> None:
        for process in self._processes:
            if process.is_alive():
                process.kill()
                process.join()

    async def run(self, settings_digest: str, injector: NodeFaultInjector) -> None:
        settings, options, client = self._settings, self._options, self._client
        process_count = self._choose_process_count()
        id_prefix = await client.register_host(HostRegistration(options.host_index, process_count, settings_digest))
        schedule = await asyncio.to_thread(
            build_schedule,
            settings.workload,
            scale=settings.scale,
            router_ids=settings.router_ids,
            ledger_ids=settings.ledger_ids,
            id_prefix=id_prefix,
        )
        await self._wait_for_routers()
        with contextlib.closing(HistoryWriter(options.history_directory, f"host-{options.host_index}")) as history:
            async with asyncio.TaskGroup() as group:
                await self._start_processes(schedule, id_prefix, process_count)
                group.create_task(self._watch_processes())
                if self._coordinator is not None:
                    self._record_run(schedule, history)
                    await self._fund_wallets(schedule, id_prefix)
                start_time = await client.wait_for_start()
                monitor = ServerMonitor(self._nodes, options.host_index, history)
                tasks = [
                    group.create_task(monitor.run(start_time)),
                    group.create_task(injector.run(schedule.node_fault_events, start_time)),
                ]
                if self._coordinator is not None:
                    print_status(f"time 0 is Unix time {time.time() + start_time - time.monotonic():.3f}")
                    progress = self._coordinator.progress
                    tasks.append(group.create_task(print_progress(progress, settings.workload, start_time)))
                await self._wait_for_run_end(start_time)
                for task in tasks:
                    task.cancel()
            monitor.record_incidents(start_time)
        if self._coordinator is None:
            await client.upload_history(options.history_directory)
        await client.wait_at_barrier("collected")

    async def _wait_for_run_end(self, start_time: float) -> None:
        client = self._client
        # Waiting at a barrier that is far in the future is how a host learns that another has failed.
        await client.wait_at_barrier("drained", start_time + self._settings.workload.duration_s - time.monotonic())
        if self._settings.workload.audit:
            await client.wait_at_barrier("ended")
        await client.wait_at_barrier("settled")
        while any(process.exitcode is None for process in self._processes):
            await asyncio.sleep(_POLL_INTERVAL_SECONDS)

    def _choose_process_count(self) -> int:
        options = self._options
        if options.host_index >= len(options.load_shares):
            return 0
        start, end = get_position_range(options.load_shares, options.host_index)
        worker_count = round(self._settings.workload.fleet.count * self._settings.scale * (end - start), 6)
        return options.process_count or min(math.ceil(worker_count / WORKERS_PER_PROCESS), multiprocessing.cpu_count())

    async def _start_processes(self, schedule: Schedule, id_prefix: str, process_count: int) -> None:
        host_index, host_count = self._options.host_index, len(self._options.load_shares)
        start, end = get_position_range(self._options.load_shares, host_index)
        requests = divide_requests(schedule.requests, (start, end), process_count)
        workers = [plan for plan in schedule.workers if start <= plan.position < end]
        wallet_indexes = np.unique(schedule.requests["wallet_index"])[host_index::host_count]
        for index in range(process_count):
            own_wallet_indexes = wallet_indexes[index::process_count]
            own_balances = schedule.wallet_balances[own_wallet_indexes]
            plan = ProcessPlan(
                name=f"load-{host_index}-{index}",
                process_index=index,
                process_count=process_count,
                settings=self._settings,
                id_prefix=id_prefix,
                coordinator=self._client.link,
                history_directory=self._options.history_directory,
                sample_period=max(MIN_SAMPLE_PERIOD, len(schedule.requests) // SAMPLED_STREAM_COUNT),
                requests=requests[index],
                workers=workers[index::process_count],
                initial_balances=dict(zip(own_wallet_indexes.tolist(), own_balances.tolist(), strict=True)),
            )
            process = multiprocessing.get_context("spawn").Process(
                target=run_load_process, args=(plan,), name=plan.name, daemon=True
            )
            self._processes.append(process)
        # Each start blocks until the new interpreter has imported its modules and read the plan.
        await asyncio.gather(*(asyncio.to_thread(process.start) for process in self._processes))

    async def _watch_processes(self) -> None:
        while any(process.exitcode != 0 for process in self._processes):
            for process in self._processes:
                if process.exitcode:
                    await self._client.raise_if_failed()
                    raise BenchError(f"process {process.name} exited with code {process.exitcode}")
            await asyncio.sleep(_POLL_INTERVAL_SECONDS)

    async def _wait_for_routers(self) -> None:
        deadline = time.monotonic() + READY_TIMEOUT_SECONDS
        connector = aiohttp.TCPConnector(ssl=self._settings.cluster.create_tls_context() or True)
        async with aiohttp.ClientSession(connector=connector, timeout=aiohttp.ClientTimeout(total=5)) as session:
            for router in self._settings.cluster.routers:
                while reason := await _find_unready_reason(session, router.url):
                    for node, _, _ in self._nodes:
                        if not node.is_running:
                            raise BenchError(f"{node.node_id} exited; {node.log_file} ends:\n{node.read_log_tail()}")
                    await self._client.raise_if_failed()
                    if time.monotonic() > deadline:
                        raise BenchError(f"{router.id} is not ready after {READY_TIMEOUT_SECONDS:g} s: {reason}")
                    await asyncio.sleep(5 * _POLL_INTERVAL_SECONDS)

    def _record_run(self, schedule: Schedule, history: HistoryWriter) -> None:
        settings, workload, cluster = self._settings, self._settings.workload, self._settings.cluster
        run = RunRecord(
            workload_name=settings.workload_name,
            seed=workload.seed,
            scale=settings.scale,
            duration_seconds=workload.duration_s,
            warmup_seconds=workload.warmup_s,
            idle_timeout_seconds=workload.clients.idle_timeout_s,
            router_ids=settings.router_ids,
            ledger_ids=settings.ledger_ids,
            jitter_seconds=workload.fleet.jitter_ms / 1000,
            resume_window_seconds=cluster.find_router_seconds("resume-window-seconds", DEFAULT_RESUME_WINDOW_SECONDS),
            retention_seconds=cluster.find_router_seconds("retention-seconds", DEFAULT_RETENTION_SECONDS),
            price=cluster.find_price(),
            has_text_prompts=settings.api != "native",
        )
        write_run_record(self._options.history_directory, run)
        print_status(f"{len(schedule.requests):,} requests, {len(schedule.workers):,} workers, seed {workload.seed}")
        for event in schedule.node_fault_events:
            history.write_global_record(build_fault_record(event))

    async def _fund_wallets(self, schedule: Schedule, id_prefix: str) -> None:
        wallet_ids_by_balance: dict[int, list[str]] = {}
        for index, balance in enumerate(schedule.wallet_balances.tolist()):
            wallet_ids_by_balance.setdefault(balance, []).append(build_wallet_id(id_prefix, index))
        groups = iter(wallet_ids_by_balance.items())

        async def create_wallets() -> None:
            for balance, wallet_ids in groups:
                await ledger.create_wallets(wallet_ids, balance)

        async with self._settings.create_ledger_client() as ledger, asyncio.TaskGroup() as group:
            for _ in range(64):
                group.create_task(create_wallets())


async def _find_unready_reason(session: aiohttp.ClientSession, url: str) -> str | None:
    try:
        async with session.get(f"{url}/readyz") as response:
            return None if response.ok else await response.text()
    except (aiohttp.ClientError, TimeoutError) as error:
        return repr(error)
