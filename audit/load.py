"""One host's clients and workers, run against a cluster whose faults are unknown to it."""

import asyncio
import contextlib
import gc
import itertools
import signal
import time
from dataclasses import dataclass
from pathlib import Path
from random import Random

import aiohttp

from audit.client import BEHAVIOR_WEIGHTS, StreamClient
from audit.commands import LedgerCommands, read_admin_token
from audit.faulty_worker import FaultyWorker
from audit.http_api import RouterApi
from audit.records import (
    CHANGING_MODEL,
    MAIN_MODEL,
    MODEL_FINGERPRINT,
    OTHER_FINGERPRINT,
    SCARCE_MODEL,
    FinalStream,
    HostRecord,
    Reading,
    Request,
    ResponseCall,
    WalletRecord,
    WorkerRecord,
    write_record,
)
from audit.responses_client import run_response_call
from audit.tokens import format_worker_id
from audit.worker import SLOT_COUNT, Worker

# The model, whether the worker is honest, and its fingerprint.
WORKER_KINDS = [
    *[(MAIN_MODEL, True, MODEL_FINGERPRINT)] * 8,
    *[(MAIN_MODEL, False, MODEL_FINGERPRINT)] * 10,
    *[(SCARCE_MODEL, True, MODEL_FINGERPRINT)] * 3,
    *[(CHANGING_MODEL, False, MODEL_FINGERPRINT), (CHANGING_MODEL, False, OTHER_FINGERPRINT)] * 3,
]
SCARCE_PERIOD_SECONDS = 50
# Within each period: an outage that a replacement ends in time, and one that must interrupt.
SCARCE_OUTAGES = [(10, 16), (28, 46)]
RECOVERY_TIMEOUT_SECONDS = 150
RESPONSES_USER_COUNT = 15


@dataclass
class LoadOptions:
    router_urls: list[str]
    worker_urls: list[str]
    ledger_addresses: str
    secrets_file: Path
    output_directory: Path
    seed: int
    duration: float
    host_index: int
    client_count: int
    resume_window_seconds: float
    final_read_delay_seconds: float


class Load:
    def __init__(self, options: LoadOptions, session: aiohttp.ClientSession) -> None:
        self.options = options
        self.run_id = f"audit{options.seed}"
        self.random = Random(f"{options.seed}/{options.host_index}")
        self.api = RouterApi(session, options.router_urls, self.create_random())
        self.ledger = LedgerCommands(options.ledger_addresses, options.secrets_file)
        self.admin_token = read_admin_token(options.secrets_file)
        self.record = HostRecord(options.resume_window_seconds)
        self.api_keys: dict[str, str] = {}
        self.workers: list[Worker] = []
        self.delivered_counts: dict[str, int] = {}
        self.request_indexes = itertools.count()
        self.crash_event = asyncio.Event()
        self.end_time = 0.0

    def create_random(self) -> Random:
        return Random(self.random.getrandbits(64))

    async def run_load(self) -> None:
        options = self.options
        await asyncio.gather(self.create_wallets(), *map(self.create_worker, range(len(WORKER_KINDS))))
        asyncio.get_running_loop().add_signal_handler(signal.SIGUSR1, self.crash_faulty_workers)
        self.end_time = time.time() + options.duration
        print(f"load started at {time.time():.1f}", flush=True)
        async with asyncio.TaskGroup() as tasks:
            background_tasks = [tasks.create_task(self.run_worker(worker)) for worker in self.workers]
            background_tasks.append(tasks.create_task(self.record_own_stalls()))
            deposits = tasks.create_task(self.make_deposits())
            timeout_seconds = options.duration + options.resume_window_seconds + RECOVERY_TIMEOUT_SECONDS
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(timeout_seconds):
                    await self.run_clients()
                    await self.wait_for_settlements()
                    await deposits
            for task in [*background_tasks, deposits]:
                task.cancel()
        await asyncio.sleep(options.final_read_delay_seconds)
        try:
            await self.record_final_state()
        finally:
            write_record(options.output_directory / f"host-{options.host_index}.msgpack.gz", self.record)

    async def create_wallets(self) -> None:
        for name, balance in [("rich", 10**9), ("poor", 1500), ("responses", 10**9)]:
            wallet_id = f"{self.run_id}-h{self.options.host_index}-{name}"
            wallet = await self.ledger.run("wallet", "create", wallet_id, "--balance", balance)
            if (wallet["balance"], wallet["deposited"]) != (balance, balance):
                raise SystemExit(f"{wallet_id=} was used by an earlier run: choose another --seed")
            self.api_keys[wallet_id] = (await self.ledger.run("key", "create", wallet_id))["api_key"]
            self.record.wallets.append(WalletRecord(wallet_id, balance))
        self.record.responses_wallet_id = wallet_id
        while (answer := await self.api.fetch_json("/v1/models", self.api_keys[wallet_id]))[0] in (0, 503):
            await asyncio.sleep(0.2)
        self.record.prices = {model["id"]: model.get("price", {}) for model in answer[1]["data"]}

    async def create_worker(self, worker_index: int) -> None:
        random = self.create_random()
        worker_id = format_worker_id(self.run_id, self.options.host_index, worker_index)
        credential = (await self.ledger.run("volunteer", "enroll", worker_id, "--max-slots", 2 * SLOT_COUNT))[
            "credential"
        ]
        record = WorkerRecord(worker_id, *WORKER_KINDS[worker_index])
        arguments = (record, credential, self.options.worker_urls, random)
        self.record.workers.append(record)
        self.workers.append(
            Worker(*arguments) if record.is_honest else FaultyWorker(*arguments, self.workers, self.delivered_counts)
        )

    def crash_faulty_workers(self) -> None:
        """Lose their tokens together with the routers' memory, so that only the journal can restore a prefix."""
        self.crash_event.set()
        self.crash_event = asyncio.Event()

    async def run_worker(self, worker: Worker) -> None:
        while time.time() < self.end_time and (isinstance(worker, FaultyWorker) or worker.record.model == SCARCE_MODEL):
            if isinstance(worker, FaultyWorker):
                triggers, outage_seconds = [worker.misbehave(), self.crash_event.wait()], worker.random.uniform(0, 3)
            else:
                # Wall-clock time aligns the outages of all hosts.
                delay_seconds, outage_seconds = min(
                    ((start - time.time()) % SCARCE_PERIOD_SECONDS, end - start) for start, end in SCARCE_OUTAGES
                )
                triggers = [asyncio.sleep(delay_seconds)]
            async with asyncio.TaskGroup() as tasks:
                running_tasks = [tasks.create_task(coroutine) for coroutine in [worker.serve(), *triggers]]
                await asyncio.wait(running_tasks, return_when=asyncio.FIRST_COMPLETED)
                for task in running_tasks:
                    task.cancel()
            await asyncio.sleep(outage_seconds)
        await worker.serve()

    async def record_own_stalls(self) -> None:
        while True:
            due_time = time.time() + 0.02
            await asyncio.sleep(0.02)
            if time.time() - due_time > 0.05:
                self.record.own_stalls.append((due_time, time.time()))

    async def make_deposits(self) -> None:
        wallet = self.record.wallets[1]
        while time.time() < self.end_time:
            await self.ledger.run("wallet", "deposit", wallet.wallet_id, 1500, "--deposit-id", f"d{wallet.deposited}")
            wallet.deposited += 1500
            for _ in range(20):
                await asyncio.sleep(0.25)
                status, sample = await self.api.fetch_json("/v1/wallet", self.api_keys[wallet.wallet_id])
                if status == 200:
                    wallet.samples.append(sample)
                if time.time() > self.end_time:
                    break

    async def run_clients(self) -> None:
        rich_wallet, poor_wallet, _ = (wallet.wallet_id for wallet in self.record.wallets)
        users = [(rich_wallet, MAIN_MODEL)] * self.options.client_count
        users += [(poor_wallet, MAIN_MODEL)] * 8 + [(rich_wallet, SCARCE_MODEL)] * 5
        users += [(rich_wallet, CHANGING_MODEL)] * 10
        async with asyncio.TaskGroup() as tasks:
            for _ in range(RESPONSES_USER_COUNT):
                tasks.create_task(self.run_responses_user(self.create_random()))
            for wallet_id, model in users:
                tasks.create_task(self.run_user(tasks, wallet_id, model, self.create_random()))

    async def run_user(self, tasks: asyncio.TaskGroup, wallet_id: str, model: str, random: Random) -> None:
        await asyncio.sleep(random.uniform(1, 4))
        while time.time() < self.end_time:
            behavior = random.choices(list(BEHAVIOR_WEIGHTS), list(BEHAVIOR_WEIGHTS.values()))[0]
            max_tokens = random.choice([1, 5, 20, 60, 60, 150, 150, 400])
            if model == SCARCE_MODEL:
                behavior, max_tokens = "read", 150
            elif behavior in ("disconnect", "half_open", "abandon"):
                max_tokens = 400
            request_index = next(self.request_indexes)
            prompt = [self.options.host_index, request_index, random.randint(max_tokens // 2, max_tokens * 2)]
            key = None if behavior == "keyless" else f"request-{request_index}"
            request = Request(wallet_id, model, prompt, max_tokens, behavior, key)
            self.record.requests.append(request)
            client_random = Random(random.getrandbits(64))
            client = StreamClient(self.api, self.api_keys[wallet_id], request, client_random, self.delivered_counts)
            await client.read_answer()
            tasks.create_task(client.follow_to_settlement())
            await asyncio.sleep(0 if request.receipt else 0.5)

    async def run_responses_user(self, random: Random) -> None:
        api_key = self.api_keys[self.record.responses_wallet_id]
        await asyncio.sleep(random.uniform(1, 4))
        while time.time() < self.end_time:
            prompt = f"question-{self.options.host_index}-{next(self.request_indexes)}"
            call = ResponseCall(prompt, random.choice([16, 25, 60]), is_background=random.random() < 0.25)
            self.record.response_calls.append(call)
            await run_response_call(self.api, api_key, call, should_delete=random.random() < 0.3)

    async def wait_for_settlements(self) -> None:
        """Wait for all hosts' streams, because this host's workers may be serving them."""
        while any(row["wallet_id"].startswith(f"{self.run_id}-") for row in await self.ledger.list_receipts("--open")):
            await asyncio.sleep(2)

    async def record_final_state(self) -> None:
        record = self.record
        rows = await self.ledger.list_receipts()
        record.ledger_receipts = {row["receipt"]: row for row in rows if row["wallet_id"].startswith(f"{self.run_id}-")}
        wallet_ids = {request.receipt: request.wallet_id for request in record.requests if request.receipt}
        wallet_ids |= {row["receipt"]: row["wallet_id"] for row in rows if row["wallet_id"] in self.api_keys}
        pending = iter(wallet_ids.items())
        deadline = time.time() + 60

        async def read_pending_streams() -> None:
            for receipt, wallet_id in pending:
                tokens = self.api_keys[wallet_id], self.admin_token
                record.final_streams[receipt] = await read_final_stream(self.api, receipt, *tokens, deadline)

        async def read_earnings(worker: WorkerRecord) -> None:
            worker.earnings = (await self.ledger.run("volunteer", "earnings", worker.worker_id))["earnings"]

        await asyncio.gather(*(read_pending_streams() for _ in range(16)), *map(read_earnings, record.workers))
        for wallet in record.wallets:
            wallet.final = await self.ledger.run("wallet", "show", wallet.wallet_id)
            # A wrong clock may have dated a receipt 300 days back.
            usage = await self.ledger.run("usage", "--wallet-id", wallet.wallet_id, "--hours", "10000")
            record.usage[wallet.wallet_id] = usage["total"]
        record.ledger_audit = await self.ledger.run("ledger", "audit", allowed_codes=(0, 4))


async def read_final_stream(
    api: RouterApi, receipt: str, api_key: str, admin_token: str, deadline: float
) -> FinalStream:
    while True:
        reading = Reading("final", api.choose_router(), 0, time.time())
        await api.read_events(
            reading,
            f"/v1/streams/{receipt}",
            {"Authorization": f"Bearer {api_key}"},
            should_disconnect=lambda current, _: time.time() - current.start_time > 10,
        )
        status, details = await api.fetch_json(f"/admin/streams/{receipt}", admin_token)
        if (reading.end and status == 200) or reading.status in (404, 410) or time.time() > deadline:
            return FinalStream(reading, details if status == 200 else None)
        await asyncio.sleep(0.5)


async def run_load(options: LoadOptions) -> None:
    gc.set_threshold(700, 10, 10**6)  # A full collection of the record would stall the clients and workers.
    options.output_directory.mkdir(parents=True, exist_ok=True)
    # Odd hosts reuse a connection for the requests of different wallets, as a load balancer does.
    connector = aiohttp.TCPConnector(limit=0, force_close=options.host_index % 2 == 0)
    async with aiohttp.ClientSession(connector=connector, timeout=aiohttp.ClientTimeout()) as session:
        await Load(options, session).run_load()
