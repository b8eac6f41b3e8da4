"""Volunteers who join with an invitation and then lie, and the product's auditor, which is killed and paused."""

import asyncio
import signal
import time
from random import Random

from audit.applications.models import SIMULATED_MODEL
from audit.applications.records import ApplicationRecord, Join
from audit.applications.workers import ProductProcess, create_worker_process
from audit.commands import LedgerCommands
from audit.http_api import RouterApi
from audit.load import LoadOptions
from audit.records import WorkerRecord

INVITED_COUNT = 40
CONCURRENT_LIAR_COUNT = 2
LIFETIME_SECONDS = 25
BACKLOG_TIMEOUT_SECONDS = 40
REVERSAL_SECONDS = 10  # No command shows whether a reversal is complete.


class Volunteers:
    def __init__(self, options: LoadOptions, record: ApplicationRecord, api: RouterApi, random: Random) -> None:
        self.options = options
        self.record = record
        self.random = random
        worker_port_urls = [url.replace("ws", "http").removesuffix("/v1/worker") for url in options.worker_urls]
        self.worker_api = RouterApi(api.session, worker_port_urls, random)
        self.ledger = LedgerCommands(options.ledger_addresses, options.secrets_file)
        self.credentials: asyncio.Queue[tuple[str, str]] = asyncio.Queue()

    async def join_in_waves(self, invitation: str, end_time: float) -> None:
        """Twice as many volunteers try as the invitation allows. Each sends its request twice at once."""

        async def join(secret: str) -> None:
            headers = {"Nobleflow-Join-Secret": secret}
            answer = await self.worker_api.fetch_until_answered(
                "/v1/worker", invitation, method="POST", headers=headers
            )
            is_new = all(other.secret != secret for other in self.record.joins)
            self.record.joins.append(Join(secret, answer.get("worker_id", ""), answer.get("error", {}).get("code", "")))
            if is_new and "credential" in answer:
                self.credentials.put_nowait((answer["worker_id"], answer["credential"]))

        wave_size = 7  # The last slots are contended, because it does not divide INVITED_COUNT.
        wave_count = 2 * INVITED_COUNT // wave_size
        interval_seconds = (end_time - time.time()) / wave_count
        async with asyncio.TaskGroup() as tasks:
            for _ in range(wave_count):
                for secret in [self.random.randbytes(32).hex() for _ in range(wave_size)] * 2:
                    tasks.create_task(join(secret))
                await asyncio.sleep(interval_seconds)

    async def run_liars(self, end_time: float) -> None:
        """A `late` liar is honest in its first process."""
        while time.time() < end_time - LIFETIME_SECONDS:
            worker_id, credential = await self.credentials.get()
            self.record.workers.append(worker := WorkerRecord(worker_id, SIMULATED_MODEL, is_honest=False))
            kind = self.record.lies[worker_id] = self.random.choice(["garbage", "garbage", "early_stop", "late"])
            for lie in ["", "garbage"] if kind == "late" else [kind]:
                options = ["--router", ",".join(self.options.worker_urls), *["--simulated-lie", lie] * bool(lie)]
                process = create_worker_process(worker, credential, options, self.options.output_directory)
                if lie == "garbage":
                    self.record.garbage_times[worker_id] = time.time()
                lifetime_seconds = min(LIFETIME_SECONDS, end_time - time.time())
                await process.run_until(asyncio.sleep(lifetime_seconds, signal.SIGKILL), [])

    async def run_auditor(self, end_time: float) -> None:
        options = self.options
        arguments = ["auditor", "--simulate", "--router-url", ",".join(options.router_urls)]
        arguments += ["--ledger-addresses", options.ledger_addresses, "--secrets-file", str(options.secrets_file)]
        process = ProductProcess(arguments, {}, options.output_directory / "auditor.log", self.record.auditor_faults)
        while True:
            await process.run_until(process.misbehave(self.random, [0.8, 3, 12], end_time), self.record.worker_exits)

    async def record_audits(self, worker_ids: list[str]) -> None:
        """Wait until the auditor has scored these workers' samples, and has reversed their streams."""
        deadline = time.time() + BACKLOG_TIMEOUT_SECONDS

        async def record_audit(worker_id: str) -> None:
            while True:
                audit = self.record.audits[worker_id] = await self.ledger.run("audit", "show", worker_id)
                if not audit["pending_receipts"] or time.time() > deadline:
                    return
                await asyncio.sleep(2)

        await asyncio.gather(*map(record_audit, worker_ids))
        await asyncio.sleep(REVERSAL_SECONDS if worker_ids else 0)
