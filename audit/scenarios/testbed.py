"""Three routers and a SQLite ledger on loopback. The caller runs in private network and PID namespaces."""

import asyncio
import contextlib
import inspect
import json
import os
import signal
import ssl
import time
from collections.abc import Callable, Coroutine
from pathlib import Path
from random import Random
from typing import Any

import aiohttp

from audit.commands import NOBLEFLOW, read_admin_token, run_command
from audit.http_api import NETWORK_ERRORS, RouterApi
from audit.local import CHILD_EXIT_PATTERN
from audit.records import MAIN_MODEL, MODEL_FINGERPRINT, JsonObject, Reading, WorkerRecord
from audit.tokens import export_models
from audit.worker import SLOT_COUNT, Worker

SIMULATED_MODEL = "nobleflow-sim"
ROUTER_HOSTS = ["127.0.0.11", "127.0.0.12", "127.0.0.13"]
ROUTER_URLS = [f"http://{host}:8400" for host in ROUTER_HOSTS]
WORKER_URLS = [f"ws://{host}:8401/v1/worker" for host in ROUTER_HOSTS]
LEDGER_ADDRESS = "127.0.0.1:8430"


def build_body(max_tokens: int, text: str = "Why do tides turn?", model: str = SIMULATED_MODEL) -> JsonObject:
    messages = [{"role": "user", "content": text}]
    return {"model": model, "messages": messages, "max_tokens": max_tokens, "ignore_eos": True}


def build_headers(token: str) -> dict[str, str]:
    return {"Authorization": f"Bearer {token}"}


def is_complete(reading: Reading, max_tokens: int) -> bool:
    return reading.end == {"token_count": max_tokens, "reason": "length"}


def describe_outcome(reading: Reading) -> str:
    if reading.end:
        return reading.end.get("reason", "interrupted")
    return reading.error if reading.status in (0, 200) else str(reading.status)


def measure_longest_stall(reading: Reading, *, start_time: float = 0) -> float:
    times = [start_time or reading.start_time, *(event.time for event in reading.events if event.time > start_time)]
    return round(max(end - start for start, end in zip(times, [*times[1:], reading.close_time], strict=True)), 2)


async def wait_until(predicate: Callable[[], object], timeout_seconds: float = 30) -> bool:
    """`predicate` may be asynchronous."""
    deadline = time.time() + timeout_seconds
    while not (await result if inspect.isawaitable(result := predicate()) else result):
        if time.time() > deadline:
            return False
        await asyncio.sleep(0.2)
    return True


class Testbed:
    def __init__(self, directory: Path, session: aiohttp.ClientSession, ssl_context: ssl.SSLContext) -> None:
        self.directory = directory
        self.session = session
        self.ssl_context = ssl_context
        self.random = Random(0)
        self.api = RouterApi(session, ROUTER_URLS, self.random)
        self.worker_urls = WORKER_URLS
        self.secrets_file = directory / "secrets.json"
        self.processes: dict[str, asyncio.subprocess.Process] = {}
        self.unsignalled_servers: dict[asyncio.subprocess.Process, str] = {}
        self.tasks: list[asyncio.Task] = []
        self.worker_count = 0
        self.has_failed = False
        self.environment = os.environ | {
            "NOBLEFLOW_SECRETS_FILE": str(self.secrets_file),
            "NOBLEFLOW_LEDGER_ADDRESSES": LEDGER_ADDRESS,
        }

    def expect(self, expectation: str, condition: object, **evidence: object) -> None:
        self.has_failed |= not condition
        print(f"{'ok    ' if condition else 'FAILED'} {expectation} {evidence or ''}", flush=True)

    def expect_stall(self, subject: str, seconds: float, limit_seconds: float) -> None:
        self.expect(f"{subject}: the stall is below {limit_seconds} s", seconds < limit_seconds, seconds=seconds)

    def start_task(self, coroutine: Coroutine) -> asyncio.Task:
        self.tasks.append(asyncio.create_task(coroutine))
        return self.tasks[-1]

    async def start(self) -> None:
        await run_command("ip", "link", "set", "lo", "up")
        await run_command(*NOBLEFLOW, "secrets", "generate", self.secrets_file)
        self.admin_token = read_admin_token(self.secrets_file)
        self.management_token = (await self.run_cli("secrets", "management-token", self.secrets_file))[1].strip()
        self.models = export_models(self.directory / "vocabulary.json")
        await asyncio.gather(self.start_ledger(), *map(self.start_router, range(3)))
        await self.wait_for_health()

    async def start_process(self, name: str, *command: object) -> asyncio.subprocess.Process:
        with (self.directory / f"{name}.log").open("ab") as log:
            self.processes[name] = await asyncio.create_subprocess_exec(
                *map(str, command), stdout=log, stderr=log, env=self.environment, start_new_session=True
            )
        if name.startswith(("router-", "ledger")):
            self.unsignalled_servers[self.processes[name]] = name
        return self.processes[name]

    async def start_ledger(self) -> None:
        await self.start_process("ledger", *NOBLEFLOW, "ledger", "serve", "--data-dir", self.directory / "ledger")

    async def start_router(self, index: int, process_count: int = 1) -> None:
        name = f"router-{index}"
        await self.start_process(
            *(name, *NOBLEFLOW, "router", "--router-id", name, "--host", ROUTER_HOSTS[index]),
            *("--data-dir", self.directory / name, "--processes", process_count, "--models", self.models),
            *("--seeds", ",".join(f"{host}:8500" for host in ROUTER_HOSTS), "--simulate"),
        )

    def send_signal(self, name: str, signal_number: int) -> None:
        if signal_number not in (signal.SIGSTOP, signal.SIGCONT):
            self.unsignalled_servers.pop(self.processes[name], None)
        os.killpg(self.processes[name].pid, signal_number)

    async def stop_process(self, name: str, signal_number: int = signal.SIGTERM) -> int:
        """SIGKILL goes to the process group, and any other signal to its leader."""
        process = self.processes[name]
        self.unsignalled_servers.pop(process, None)
        (os.killpg if signal_number == signal.SIGKILL else os.kill)(process.pid, signal_number)
        return await process.wait()

    def list_unplanned_exits(self) -> list[str]:
        return CHILD_EXIT_PATTERN.findall(self.read_log("*")) + [
            f"{name} exited with code {process.returncode}"
            for process, name in self.unsignalled_servers.items()
            if process.returncode is not None
        ]

    def read_log(self, name_pattern: str) -> str:
        return "".join(path.read_text() for path in self.directory.glob(f"{name_pattern}.log"))

    async def run_cli(self, *arguments: object, **variables: str) -> tuple[int, str]:
        """Return the exit code, and stdout with stderr."""
        process = await asyncio.create_subprocess_exec(
            *map(str, [*NOBLEFLOW, *arguments]),
            stdin=asyncio.subprocess.DEVNULL,
            stdout=asyncio.subprocess.PIPE,
            stderr=asyncio.subprocess.STDOUT,
            env=self.environment
            | {"NOBLEFLOW_ROUTER_URL": ",".join(self.api.router_urls), "NOBLEFLOW_ALLOW_PLAINTEXT": "true"}
            | variables,
        )
        output, _ = await process.communicate()
        return process.returncode, output.decode()

    async def query_cli(self, *arguments: object) -> Any:
        return json.loads((await self.run_cli(*arguments, "--json"))[1])

    async def wait_for_health(self) -> None:
        async def is_healthy() -> bool:
            exit_code, output = await self.run_cli("status")
            return exit_code == 0 and all(f"router-{index}" in output for index in range(3))

        if not await wait_until(is_healthy, 90):
            raise TimeoutError(f"`status` has not exited with 0 in 90 s: {await self.run_cli('status')}")

    async def manage(self, path: str, body: object = None, method: str = "POST") -> tuple[int, Any]:
        return await self.api.fetch_json(f"/management/v1{path}", self.management_token, method=method, body=body)

    async def create_wallet(self, wallet_id: str, balance: int = 10**7) -> str:
        await self.manage("/wallets", {"wallet_id": wallet_id, "balance": balance})
        return (await self.manage(f"/wallets/{wallet_id}/keys", {"key_id": "first"}))[1]["api_key"]

    async def get_wallet(self, wallet_id: str) -> JsonObject:
        """Skip the routers that are down."""
        while (response := await self.manage(f"/wallets/{wallet_id}", method="GET"))[0] == 0:
            await asyncio.sleep(0.05)
        return response[1]

    async def wait_for_charge(self, wallet_id: str, timeout_seconds: float = 15) -> tuple[int, int]:
        """Wait until nothing is reserved, or for `timeout_seconds`. Return the charged and the reserved credits."""

        async def is_settled() -> bool:
            return (await self.get_wallet(wallet_id)).get("reserved") == 0

        await wait_until(is_settled, timeout_seconds)
        wallet = await self.get_wallet(wallet_id)
        return wallet["deposited"] - wallet["balance"], wallet["reserved"]

    async def enroll_worker(self, max_slots: int = 2 * SLOT_COUNT) -> tuple[str, str]:
        self.worker_count += 1
        worker_id = f"volunteer-w{self.worker_count}"
        status, response = await self.manage("/volunteers", {"worker_ids": [worker_id], "max_slots": max_slots})
        if "credentials" not in response:
            raise RuntimeError(f"the enrolment of {worker_id=} failed with {status=}, {response=}")
        return worker_id, response["credentials"][0]["credential"]

    async def start_workers(
        self,
        count: int,
        worker_type: type[Worker] = Worker,
        worker_urls: list[str] | None = None,
        *,
        model: str = MAIN_MODEL,
        fingerprint: str = MODEL_FINGERPRINT,
    ) -> list[Worker]:
        """Start this package's workers."""
        workers = []
        for _ in range(count):
            worker_id, credential = await self.enroll_worker()
            record = WorkerRecord(worker_id, model, worker_type is Worker, fingerprint)
            workers.append(worker_type(record, credential, worker_urls or self.worker_urls, Random(worker_id)))
            workers[-1].ssl_context = self.ssl_context
            self.start_task(workers[-1].serve())
        # The first interval ends with the first `welcome`, which a refused worker never gets.
        await wait_until(lambda: all(worker.record.disconnected_intervals for worker in workers), 10)
        await asyncio.sleep(1)
        return workers

    async def start_agents(self, count: int, *options: object, router_url: str = "") -> list[str]:
        """Start `nobleflow worker` processes, which serve SIMULATED_MODEL with 4 slots each. Return their ids."""
        worker_ids = []
        for index in range(count):
            worker_id, credential = await self.enroll_worker()
            (self.directory / f"{worker_id}.credential").write_text(credential)
            await self.start_agent(worker_id, router_url or self.worker_urls[index % 3], *options)
            worker_ids.append(worker_id)
        await wait_until(lambda: all("Connected" in self.read_log(worker_id) for worker_id in worker_ids))
        await asyncio.sleep(1)
        return worker_ids

    async def start_agent(self, worker_id: str, router_url: str, *options: object) -> None:
        await self.start_process(
            *(worker_id, *NOBLEFLOW, "worker", "--simulate", "--router", router_url, *options),
            *("--credential-file", self.directory / f"{worker_id}.credential", "--pause-dir", self.directory / "pause"),
        )

    def open_stream(
        self, api_key: str, body: JsonObject, *, router_url: str = "", close_after_tokens: int | None = None
    ) -> tuple[Reading, asyncio.Task]:
        """Start reading a new stream. The reading fills while the task runs."""
        reading = Reading("create", router_url or self.api.choose_router(), 0, time.time())

        def should_disconnect(current: Reading, _: object) -> bool:
            return close_after_tokens is not None and current.get_next_offset() >= close_after_tokens

        headers = build_headers(api_key)
        read = self.api.read_events(reading, "/v1/streams", headers, body=body, should_disconnect=should_disconnect)
        return reading, asyncio.create_task(read)

    async def read_new_stream(
        self, api_key: str, body: JsonObject, *, timeout_seconds: float = 90, **options: Any
    ) -> Reading:
        reading, task = self.open_stream(api_key, body, **options)
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(timeout_seconds):
                await task
        return reading

    async def resume_stream(self, api_key: str, receipt: str, router_url: str = "") -> Reading:
        reading = Reading("resume", router_url or self.api.choose_router(), 0, time.time(), receipt=receipt)
        await self.api.read_events(reading, f"/v1/streams/{receipt}", build_headers(api_key))
        return reading

    async def list_authors(self, receipt: str) -> list[str]:
        _, details = await self.api.fetch_json(f"/admin/streams/{receipt}", self.admin_token)
        return [assignment["worker_id"] for assignment in details["assignments"]]

    async def post_json(
        self, url: str, api_key: str, body: JsonObject, timeout_seconds: float = 60, *, idempotency_key: str = ""
    ) -> tuple[int, JsonObject]:
        """The status is 0 after a timeout or a network error."""
        headers = build_headers(api_key) | ({"Idempotency-Key": idempotency_key} if idempotency_key else {})
        try:
            async with (
                asyncio.timeout(timeout_seconds),
                self.session.post(url, headers=headers, json=body) as response,
            ):
                return response.status, await response.json()
        except NETWORK_ERRORS:
            return 0, {}
