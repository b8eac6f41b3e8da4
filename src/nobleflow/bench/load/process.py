"""One load process: it runs its share of the schedule, in step with the others, and writes its history."""

import asyncio
import contextlib
import gc
import itertools
import os
import sys
import time
import traceback
from dataclasses import dataclass
from pathlib import Path
from random import Random
from typing import Any

import aiohttp
from numpy.typing import NDArray

from nobleflow.bench.coordinator import CoordinatorClient, CoordinatorLink, Progress
from nobleflow.bench.history import HistoryWriter, LoadSample
from nobleflow.bench.load.client import Client
from nobleflow.bench.load.context import LoadContext
from nobleflow.bench.load.final_reads import FinalReader, SeenStream, read_wallet
from nobleflow.bench.load.job_progress import JobProgressWatcher
from nobleflow.bench.load.prompts import PromptMessage
from nobleflow.bench.load.turns import TurnSequencer
from nobleflow.bench.load.worker import SimulatedWorker
from nobleflow.bench.schedule import RequestPlan, WorkerPlan, build_wallet_id
from nobleflow.bench.settings import DRAIN_TIMEOUT_SECONDS, BenchError, RunSettings
from nobleflow.ledger.client import LedgerUnavailableError
from nobleflow.network.event_loop import configure_server_process, run_event_loop
from nobleflow.network.forking import pin_process
from nobleflow.network.huge_pages import maintain_huge_pages
from nobleflow.protocol.ledger import MAX_BULK_ITEMS, GetWorkerAudits, ListDueAudits

CONNECTIONS_PER_SECOND = 400
CONNECT_TIMEOUT_SECONDS = 120.0
WALLET_POLL_INTERVAL_SECONDS = 1.0
_POLL_INTERVAL_SECONDS = 0.05


@dataclass(frozen=True, kw_only=True)
class ProcessPlan:
    name: str
    process_index: int
    process_count: int
    """On this host."""
    settings: RunSettings
    id_prefix: str
    coordinator: CoordinatorLink
    history_directory: Path
    sample_period: int
    requests: NDArray[Any]
    workers: list[WorkerPlan]
    initial_balances: dict[int, int]
    """By wallet index: the wallets that this process reads."""


def run_load_process(plan: ProcessPlan) -> None:
    # Linux shares the CPUs among sessions, and each server node has its own. The host handles Ctrl-C.
    os.setsid()
    pin_process(plan.process_index, plan.process_count)
    configure_server_process()
    # A collection walks every prompt and takes long enough to distort stalls. Finished streams leave no cycles.
    gc.disable()
    try:
        run_event_loop(_run_plan(plan))
    except* BenchError:
        # The coordinator has the message, and the host prints it.
        os._exit(1)


async def _run_plan(plan: ProcessPlan) -> None:
    asyncio.get_running_loop().set_exception_handler(_exit_on_exception)
    settings = plan.settings
    request_timeout = aiohttp.ClientTimeout(total=settings.workload.clients.idle_timeout_s)
    connector = aiohttp.TCPConnector(limit=0, ssl=settings.cluster.create_tls_context() or True)
    async with (
        aiohttp.ClientSession(timeout=request_timeout, connector=connector) as session,
        CoordinatorClient(plan.coordinator, plan.name) as coordinator,
        asyncio.TaskGroup() as task_group,
    ):
        context = LoadContext(
            settings,
            history=HistoryWriter(plan.history_directory, plan.name),
            session=session,
            task_group=task_group,
            random=Random(f"{settings.workload.seed} {plan.name}"),
            sample_period=plan.sample_period,
        )
        await _LoadProcess(plan, context, coordinator).run()
        for task in context.tasks:
            task.cancel()


def _exit_on_exception(_: asyncio.AbstractEventLoop, details: dict[str, Any]) -> None:
    """A failed callback would leave a gap in the history. Socket errors are the ordinary result of faults."""
    error = details.get("exception")
    if error is not None and not isinstance(error, OSError):
        traceback.print_exception(error)
        sys.stderr.flush()
        os._exit(1)


class _LoadProcess:
    def __init__(self, plan: ProcessPlan, context: LoadContext, coordinator: CoordinatorClient) -> None:
        self._plan = plan
        self._context = context
        self._coordinator = coordinator
        self._workload = plan.settings.workload
        self._workers: list[SimulatedWorker] = []
        self._clients: dict[int, Client] = {}
        self._turns = TurnSequencer(self._workload.seed, self._workload.duration_s, self._start_client)
        self._streams: list[SeenStream] = []
        self._parent_pid = os.getppid()

    async def run(self) -> None:
        context, coordinator = self._context, self._coordinator
        context.start_task(maintain_huge_pages())
        await self._connect_workers()
        context.start_time = await coordinator.wait_for_start()
        for worker in self._workers:
            worker.schedule_faults()
        context.start_task(self._sample_load())
        context.start_task(self._poll_low_balances())
        await self._start_clients()
        await self._drain_clients()
        # Reads would disturb the streams of other processes, and wallets are final only when all have settled.
        await coordinator.wait_at_barrier("drained")
        reader = FinalReader(context)
        if self._workload.audit:  # Until the last verdict, a receipt may still be refunded.
            await reader.settle_streams(self._streams)
            await coordinator.wait_at_barrier("ended")
            await self._wait_for_audits()
        await reader.read_streams(self._streams)
        await coordinator.wait_at_barrier("settled")
        balances = self._plan.initial_balances
        await reader.read_wallets((self._get_wallet_id(index), balance) for index, balance in balances.items())
        await self._read_earnings()
        context.reactor.close()
        for worker in self._workers:
            worker.close()
            context.history.write_global_record(worker.record)
        context.history.close()

    def _get_wallet_id(self, wallet_index: int) -> str:
        return build_wallet_id(self._plan.id_prefix, wallet_index)

    async def _sleep_until(self, run_time: float) -> None:
        await asyncio.sleep(run_time - self._context.get_time())

    async def _connect_workers(self) -> None:
        for plan in self._plan.workers:
            self._workers.append(SimulatedWorker(self._context, plan))
            await asyncio.sleep(1 / CONNECTIONS_PER_SECOND)
        deadline = time.monotonic() + CONNECT_TIMEOUT_SECONDS
        while missing_count := sum(not worker.is_connected for worker in self._workers):
            if time.monotonic() > deadline:
                raise BenchError(f"{missing_count} workers did not connect within {CONNECT_TIMEOUT_SECONDS:g} s")
            await asyncio.sleep(_POLL_INTERVAL_SECONDS)

    async def _start_clients(self) -> None:
        for row in self._plan.requests:
            plan = RequestPlan(*row.item())
            if plan.arrival_time > self._context.get_time():
                await self._sleep_until(plan.arrival_time)
            self._turns.start_turn(plan)
        await self._sleep_until(self._workload.duration_s)

    def _start_client(self, plan: RequestPlan, prompt: list[PromptMessage]) -> None:
        wallet_id = self._get_wallet_id(plan.wallet_index)
        self._clients[plan.request_index] = Client(self._context, plan, prompt, wallet_id, self._record_client)

    async def _drain_clients(self) -> None:
        """A stream's worker may belong to any process, so the coordinator tells whether jobs still advance."""
        end_time = self._context.start_time + self._workload.duration_s
        while self._clients:
            if time.monotonic() > max(end_time, self._coordinator.job_progress_at) + DRAIN_TIMEOUT_SECONDS:
                break
            await asyncio.sleep(_POLL_INTERVAL_SECONDS)
        for client in list(self._clients.values()):
            client.stop()

    def _record_client(self, client: Client) -> None:
        record, counts = client.record, self._context.counts
        del self._clients[record.request_index]
        self._context.history.write_stream_record(record)
        end = next((response.end for response in record.responses if response.end), None)
        receipts = dict.fromkeys(response.receipt for response in record.responses if response.receipt)
        self._streams += [SeenStream(receipt, record.wallet_id, end is not None) for receipt in receipts]
        counts["rejected"] += not receipts
        counts["interrupted"] += end is not None and end.event == "interrupted"
        if client.plan.has_next_turn:
            self._turns.end_turn(client.plan, client.delivered_ids, self._context.get_time())

    async def _poll_low_balances(self) -> None:
        """Read the nearly empty wallets in turn, where a negative balance would show first."""
        stride = self._workload.wallets.low_balance_stride
        wallets = [item for item in self._plan.initial_balances.items() if (item[0] + 1) % stride == 0]
        for index, balance in itertools.cycle(wallets):
            await asyncio.sleep(WALLET_POLL_INTERVAL_SECONDS)
            read = await read_wallet(self._context, self._get_wallet_id(index), balance, is_final=False)
            if self._context.get_time() > self._workload.duration_s:
                return
            self._context.history.write_global_record(read)

    async def _wait_for_audits(self) -> None:
        deadline = time.monotonic() + DRAIN_TIMEOUT_SECONDS
        async with self._plan.settings.create_ledger_client() as ledger:
            while count := (await ledger.execute(ListDueAudits([], 1), DRAIN_TIMEOUT_SECONDS)).backlog.sample_count:
                if time.monotonic() > deadline:
                    raise BenchError(f"{count} samples have no verdict; check that an auditor runs")
                await asyncio.sleep(WALLET_POLL_INTERVAL_SECONDS)

    async def _read_earnings(self) -> None:
        records = {worker.record.worker_id: worker.record for worker in self._workers}
        with contextlib.suppress(LedgerUnavailableError):
            async with self._plan.settings.create_ledger_client() as ledger:
                accounts = await ledger.get_worker_accounts(worker_ids := list(records))
                for start in range(0, len(worker_ids) if self._workload.audit else 0, MAX_BULK_ITEMS):
                    operation = GetWorkerAudits(worker_ids[start : start + MAX_BULK_ITEMS])
                    for audit in (await ledger.execute(operation, DRAIN_TIMEOUT_SECONDS)).audits:
                        records[audit.worker_id].suspension_count = audit.suspension_count
            for record, account in zip(records.values(), accounts, strict=True):
                record.earnings, record.clawed_back = account.earnings, account.clawed_back
                record.withheld, record.audit_state = account.withheld, account.audit_state

    async def _sample_load(self) -> None:
        context = self._context
        await self._sleep_until(0)
        context.reactor.take_lag()
        previous_cpu_seconds = time.process_time()
        watcher = JobProgressWatcher(self._workload.duration_s + DRAIN_TIMEOUT_SECONDS)
        for second in itertools.count(1):
            await self._sleep_until(second)
            if os.getppid() != self._parent_pid:
                raise BenchError("the host process has exited")
            max_lag_seconds, late_seconds = context.reactor.take_lag()
            cpu_seconds = time.process_time()
            sample = LoadSample(
                self._plan.name,
                context.get_time(),
                context.token_counter.take_count(),
                max_lag_seconds,
                late_seconds,
                cpu_seconds - previous_cpu_seconds,
                context.counts.pop("local_errors", 0),
            )
            previous_cpu_seconds = cpu_seconds
            context.history.write_global_record(sample)
            jobs = (job for worker in self._workers for job in worker.jobs)
            has_job_progress = second > self._workload.duration_s and watcher.detect_progress(jobs, second)
            progress = Progress(sample, len(self._clients), context.counts, has_job_progress)
            context.start_task(self._coordinator.send_progress(progress))
