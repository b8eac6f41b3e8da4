"""The applications' users, their workers, and an operator who uses the management API, all in one process."""

import asyncio
import contextlib
import gc
import json
import signal
import time
from random import Random

import aiohttp
import httpx2
import openai

from audit.applications.models import SCRIPTED_FINGERPRINT, SCRIPTED_MODEL, SIMULATED_MODEL
from audit.applications.records import RECORD_FILE_NAME, ApplicationRecord, BudgetChange, Call, KeyRecord
from audit.applications.sdk_client import read_response
from audit.applications.users import PLAIN_KEY_ID, SMALL_WALLET_KEY_ID, User
from audit.applications.volunteers import CONCURRENT_LIAR_COUNT, INVITED_COUNT, Volunteers
from audit.applications.workers import FaultyScriptedWorker, ScriptedWorker, create_worker_process
from audit.commands import read_admin_token
from audit.http_api import RouterApi
from audit.load import RECOVERY_TIMEOUT_SECONDS, LoadOptions, read_final_stream
from audit.records import JsonObject, WalletRecord, WorkerRecord, write_record
from audit.tokens import format_worker_id
from audit.worker import SLOT_COUNT, Worker

BUDGET_STEP = 4000
SMALL_DEPOSIT = 2500
LOST_RESPONSE_RATIO = 0.1
UPGRADE_LOST_RESPONSE_RATIO = 0.3  # Routers of both releases serve for only about 30 s.
# The key's id, its wallet, its number of users, and its limits. Only the first three exist at cluster version 1.
KEYS = [
    ("open", "first", 12, {}),
    (PLAIN_KEY_ID, "first", 4, {}),
    (SMALL_WALLET_KEY_ID, "small", 4, {}),
    ("budget", "first", 5, {"budget": BUDGET_STEP}),
    ("models", "second", 2, {"models": [SCRIPTED_MODEL]}),
    ("requests", "second", 3, {"requests_per_minute": 12}),
    ("tokens", "second", 3, {"tokens_per_minute": 2500}),
]
SCRIPTED_HONESTY = [True] * 3 + [False] * 6
# In an upgrade, the first process stays on the earlier release, and the next two are upgraded.
PROCESS_HONESTY = [True] * 3 + [False] * 2


class ApplicationLoad:
    def __init__(
        self, options: LoadOptions, proxy_url: str, session: aiohttp.ClientSession, *, has_audits: bool
    ) -> None:
        self.options = options
        self.has_audits = has_audits
        self.proxy_url = proxy_url
        self.run_id = f"apps{options.seed}"
        self.random = Random(f"{options.seed}/applications")
        self.api = RouterApi(session, options.router_urls, self.create_random())
        self.management_token = json.loads(options.secrets_file.read_text())["management_tokens"][0]
        self.record = ApplicationRecord()
        self.api_keys: dict[str, str] = {}  # One of each wallet.
        self.volunteers = Volunteers(options, self.record, self.api, self.create_random())
        self.features_event = asyncio.Event()
        self.end_time = 0.0

    def create_random(self) -> Random:
        return Random(self.random.getrandbits(64))

    async def manage(self, path: str, body: JsonObject | None = None, method: str = "POST") -> JsonObject:
        return await self.api.fetch_until_answered(
            f"/management/v1{path}", self.management_token, method="GET" if body is None else method, body=body
        )

    async def list_pages(self, path: str, name: str) -> list[JsonObject]:
        items, cursor = [], ""
        while True:
            page = await self.manage(f"{path}&limit=500{cursor}")
            items += page[name]
            if len(page[name]) < 500 or page.get("next", "") is None:
                return items
            cursor = f"&after={page['next']}" if "next" in page else f"&before={items[-1]['receipt']}"

    def enable_features(self) -> None:
        self.record.features_time = time.time()
        self.features_event.set()

    async def run_load(self) -> None:
        options = self.options
        asyncio.get_running_loop().add_signal_handler(signal.SIGUSR2, self.enable_features)
        for name, balance in [("first", 10**9), ("second", 10**9), ("small", SMALL_DEPOSIT)]:
            self.record.wallets.append(wallet := WalletRecord(f"{self.run_id}-{name}", balance))
            await self.manage("/wallets", {"wallet_id": wallet.wallet_id, "balance": balance})
        self.end_time = float("inf")
        async with asyncio.TaskGroup() as tasks:
            self.worker_tasks = await self.start_workers(tasks)
            await self.wait_for_models()
            self.end_time = time.time() + options.duration
            print(f"load started at {time.time():.1f}", flush=True)
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(options.duration + RECOVERY_TIMEOUT_SECONDS):
                    async with asyncio.TaskGroup() as self.tasks:
                        for key in KEYS:
                            self.tasks.create_task(self.run_key(*key))
                        self.tasks.create_task(self.make_deposits(self.record.wallets[-1]))
                        self.tasks.create_task(self.make_payouts())
                        self.tasks.create_task(self.invite_volunteers(tasks))
                    await self.wait_for_settlements()
                    await self.wait_for_audits()
            for task in self.worker_tasks:
                task.cancel()
        try:
            await self.record_final_state()
        finally:
            write_record(options.output_directory / RECORD_FILE_NAME, self.record)

    async def wait_for_models(self) -> None:
        key = await self.manage(f"/wallets/{self.record.wallets[0].wallet_id}/keys", {"key_id": "probe"})
        for _ in range(60):
            service = await self.api.fetch_until_answered("/v1/service", key["api_key"])
            if {SCRIPTED_MODEL, SIMULATED_MODEL} <= set(service["online_models"]):
                break
            await asyncio.sleep(0.5)

    async def start_workers(self, tasks: asyncio.TaskGroup) -> list[asyncio.Task]:
        kinds = [(SCRIPTED_MODEL, is_honest) for is_honest in SCRIPTED_HONESTY]
        kinds += [(SIMULATED_MODEL, is_honest) for is_honest in PROCESS_HONESTY]
        records = self.record.workers = [
            WorkerRecord(format_worker_id(self.run_id, 0, index), *kind, SCRIPTED_FINGERPRINT)
            for index, kind in enumerate(kinds)
        ]
        body = {"worker_ids": [record.worker_id for record in records], "max_slots": 2 * SLOT_COUNT}
        credentials = (await self.manage("/volunteers", body))["credentials"]
        workers: list[Worker] = []
        coroutines = []
        for index, (record, entry) in enumerate(zip(records, credentials, strict=True)):
            if record.model == SIMULATED_MODEL:
                coroutines.append(self.run_worker_process(record, entry["credential"], index - len(workers)))
                continue
            arguments = (record, entry["credential"], self.options.worker_urls, self.create_random())
            worker = ScriptedWorker(*arguments) if record.is_honest else FaultyScriptedWorker(*arguments, workers, {})
            worker.cache_scopes = self.record.cache_scopes
            workers.append(worker)
            coroutines.append(self.run_scripted_worker(worker))
        return list(map(tasks.create_task, coroutines))

    async def run_scripted_worker(self, worker: Worker) -> None:
        while isinstance(worker, FaultyScriptedWorker) and time.time() < self.end_time:
            async with asyncio.TaskGroup() as tasks:
                service = tasks.create_task(worker.serve())
                await worker.misbehave()
                service.cancel()
            await asyncio.sleep(worker.random.uniform(0, 3))
        await worker.serve()

    async def run_worker_process(self, record: WorkerRecord, credential: str, index: int) -> None:
        """Odd ones connect only through the proxy."""
        options = ["--router", ",".join(self.options.worker_urls)]
        if index % 2:
            options = ["--router", self.proxy_url.replace("http", "ws") + "/v1/worker", "--no-discovery"]
        worker = create_worker_process(record, credential, options, self.options.output_directory)
        random, exits = self.create_random(), self.record.worker_exits

        async def wait_for_upgrade() -> int:
            await self.features_event.wait()
            await asyncio.sleep(3 * index)
            return signal.SIGTERM

        if record.is_honest and index:
            await worker.run_until(wait_for_upgrade(), exits)
        while not record.is_honest:
            await worker.run_until(worker.misbehave(random, [0.8, 3, 12, 30], self.end_time), exits)
        await worker.run_until(asyncio.Future(), exits)

    async def invite_volunteers(self, background_tasks: asyncio.TaskGroup) -> None:
        if not await self.wait_for_features():
            return
        body = {"invitation_id": self.run_id, "max_volunteers": INVITED_COUNT, "max_slots": 2 * SLOT_COUNT}
        invitation = (await self.manage("/invitations", body))["invitation"]
        if self.has_audits:
            self.worker_tasks.append(background_tasks.create_task(self.volunteers.run_auditor(self.end_time)))
            for _ in range(CONCURRENT_LIAR_COUNT):
                self.worker_tasks.append(background_tasks.create_task(self.volunteers.run_liars(self.end_time)))
        await self.volunteers.join_in_waves(invitation, self.end_time)
        self.record.invitation = await self.manage(f"/invitations/{self.run_id}")

    async def wait_for_audits(self) -> None:
        """`audit show` fails for a worker that has never served an audited model."""
        worker_ids = [worker.worker_id for worker in self.record.workers]
        await self.volunteers.record_audits(
            [worker_id for worker_id in worker_ids if (await self.manage(f"/volunteers/{worker_id}"))["audit_state"]]
        )

    async def wait_for_features(self) -> bool:
        while not self.record.features_time and time.time() < self.end_time:
            await asyncio.sleep(0.2)
        return bool(self.record.features_time)

    async def run_key(self, key_id: str, wallet_name: str, user_count: int, limits: JsonObject) -> None:
        if limits and not await self.wait_for_features():
            return
        key = KeyRecord(f"{self.run_id}-{wallet_name}", key_id, limits)
        body = {"key_id": key_id} | ({"limits": limits} if limits else {})
        api_key = self.api_keys[key.wallet_id] = (await self.manage(f"/wallets/{key.wallet_id}/keys", body))["api_key"]
        self.record.keys.append(key)
        if "budget" in limits:
            key.budget_changes.append(BudgetChange(limits["budget"], 0, time.time()))
            self.tasks.create_task(self.raise_budget(key))

        async def run_user(user: User) -> None:
            await asyncio.sleep(user.random.uniform(0, 3))
            while time.time() < self.end_time:
                await user.hold_conversation(self.end_time)

        def follow_call(call: Call) -> None:
            self.tasks.create_task(self.follow_call(call, api_key))

        network = openai.DefaultAsyncHttpxClient(event_hooks={"response": [self.record_response, self.lose_response]})
        async with openai.AsyncOpenAI(base_url=f"{self.proxy_url}/v1", api_key=api_key, http_client=network) as sdk:
            users = [
                User(self.record, key, sdk, self.api, self.create_random(), follow_call) for _ in range(user_count)
            ]
            await asyncio.gather(*map(run_user, users))

    async def record_response(self, response: httpx2.Response) -> None:
        """HAProxy's own errors are HTML."""
        is_from_router = response.headers.get("Content-Type", "").startswith(("application/json", "text/event-stream"))
        if response.request.method == "POST" and is_from_router:
            call_id = json.loads(response.request.content)["user"]
            self.record.router_responses.setdefault(call_id, []).append(response.headers.get("X-Request-Id", ""))

    async def lose_response(self, response: httpx2.Response) -> None:
        """Fail as the network between an SDK and the proxy can, so that the SDK retries an answer that is charged."""
        request = response.request
        can_retry = request.method == "POST" and int(request.headers["X-Stainless-Retry-Count"]) < 2
        lost_ratio = LOST_RESPONSE_RATIO if self.record.features_time else UPGRADE_LOST_RESPONSE_RATIO
        if can_retry and response.status_code == 200 and self.random.random() < lost_ratio:
            await asyncio.sleep(self.random.choice([0, 0.5, 1.5]))
            raise httpx2.ReadError("the response was lost", request=request)

    async def follow_call(self, call: Call, api_key: str) -> None:
        """Record the first settlement that a router shows, and the answer as another API shows it."""
        receipt = call.answers[-1].receipt
        while receipt and call.settlement.get("state") != "settled" and "error" not in call.settlement:
            await asyncio.sleep(1)
            call.settlement = await self.api.fetch_until_answered(f"/v1/receipts/{receipt}", api_key)
            call.settlement_time = time.time()
        if call.answers[-1].finish_reason:
            response = await self.api.fetch_until_answered(f"/v1/responses/{receipt}", api_key)
            call.reread = read_response(response if "id" in response else {"id": "", "output": [], "status": ""})

    async def raise_budget(self, key: KeyRecord) -> None:
        path = f"/wallets/{key.wallet_id}/keys/{key.key_id}"
        while time.time() < self.end_time:
            key.samples.append(await self.manage(path))
            await asyncio.sleep(0.3)
            if time.time() > key.budget_changes[-1].confirmed_time + 15:
                key.budget_changes.append(
                    change := BudgetChange(key.budget_changes[-1].budget + BUDGET_STEP, time.time())
                )
                await self.manage(f"{path}/limits", {"budget": change.budget}, "PUT")
                change.confirmed_time = time.time()

    async def make_deposits(self, wallet: WalletRecord) -> None:
        while time.time() < self.end_time:
            wallet.samples.append(await self.manage(f"/wallets/{wallet.wallet_id}"))
            await asyncio.sleep(0.3)
            if len(wallet.samples) % 30 == 0:
                body = {"deposit_id": f"d{wallet.deposited}", "amount": SMALL_DEPOSIT}
                await self.manage(f"/wallets/{wallet.wallet_id}/deposits", body)
                wallet.deposited += SMALL_DEPOSIT

    async def make_payouts(self) -> None:
        """Send each bulk payout twice. Some of its amounts exceed the worker's balance."""
        random = self.create_random()
        while await self.wait_for_features() and time.time() < self.end_time:
            payouts = [{"worker_id": item.worker_id, "amount": random.randint(1, 900)} for item in self.record.workers]
            body = {"payout_id": f"p{len(self.record.payouts)}", "payouts": payouts}
            self.record.payouts += (await self.manage("/payouts", body))["payouts"]
            await asyncio.sleep(3)
            self.record.payout_repeats += (await self.manage("/payouts", body))["payouts"]

    async def wait_for_settlements(self) -> None:
        for wallet in self.record.wallets:
            while (await self.manage(f"/wallets/{wallet.wallet_id}"))["open_reservation_count"]:
                await asyncio.sleep(1)
        await asyncio.sleep(3)  # The refund of a retry follows the settlement.

    async def record_final_state(self) -> None:
        record, admin_token = self.record, read_admin_token(self.options.secrets_file)
        for wallet in record.wallets:
            rows = await self.list_pages(f"/receipts?wallet_id={wallet.wallet_id}", "receipts")
            record.ledger_receipts |= {row["receipt"]: row for row in rows}
            wallet.final = await self.manage(f"/wallets/{wallet.wallet_id}")
            if record.features_time:
                path = f"/usage?wallet_id={wallet.wallet_id}&since=0&group_by=wallet,key,user,model"
                record.usage_rows += await self.list_pages(path, "rows")
        for key in record.keys:
            key.final = await self.manage(f"/wallets/{key.wallet_id}/keys/{key.key_id}")
        for worker in record.workers:
            record.volunteers[worker.worker_id] = await self.manage(f"/volunteers/{worker.worker_id}")
        record.clawbacks = (await self.manage("/transfers?kind=clawback&limit=1000"))["transfers"]
        pending, deadline = iter(record.ledger_receipts.items()), time.time() + 60

        async def read_pending_streams() -> None:
            for receipt, row in pending:
                tokens = self.api_keys[row["wallet_id"]], admin_token
                record.final_streams[receipt] = await read_final_stream(self.api, receipt, *tokens, deadline)

        await asyncio.gather(*(read_pending_streams() for _ in range(8)))


async def run_application_load(options: LoadOptions, proxy_url: str, *, has_audits: bool) -> None:
    gc.set_threshold(700, 10, 10**6)  # A full collection of the record would stall the users and workers.
    async with aiohttp.ClientSession(
        connector=aiohttp.TCPConnector(limit=0), timeout=aiohttp.ClientTimeout()
    ) as session:
        await ApplicationLoad(options, proxy_url, session, has_audits=has_audits).run_load()
