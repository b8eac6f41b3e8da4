"""A worker that crashes, sleeps, hangs and sends frames that routers must ignore."""

import asyncio
import time
from random import Random

from audit.records import WorkerRecord
from audit.tokens import FORBIDDEN_BIT
from audit.worker import HANDLE_COUNT, Frame, Item, Job, Worker


class FaultyWorker(Worker):
    def __init__(
        self,
        record: WorkerRecord,
        credential: str,
        worker_urls: list[str],
        random: Random,
        other_workers: list[Worker],
        delivered_counts: dict[str, int],
    ) -> None:
        super().__init__(record, credential, worker_urls, random)
        self.other_workers = other_workers
        self.delivered_counts = delivered_counts
        self.mode = "honest"
        self.stale_receipts: set[str] = set()
        self.foreign_jobs: dict[int, Job] = {}

    async def misbehave(self) -> None:
        """Apply random faults, and return when the next one is a crash."""
        while True:
            await asyncio.sleep(self.random.uniform(2, 12))
            fault = self.random.choice(["crash", "sleep", "sleep", "hang", "notice", "forge", "forge", "overrun"])
            self.count_misbehavior(fault)
            if fault == "crash":
                return
            if fault == "sleep":
                await self.sleep_and_wake()
                continue
            if fault == "notice" and self.connection:
                self.connection.send_frame(["notice"])
            self.mode = fault
            self.needs_connection |= fault == "forge" and self.random.random() < 0.5
            try:
                await asyncio.sleep(self.random.uniform(0.5, 6))
            finally:
                self.mode = "honest"
            if fault == "notice":
                return

    async def sleep_and_wake(self) -> None:
        """After waking, ignore `stop` for the old jobs, and keep sending their tokens and claims."""
        self.is_awake.clear()
        try:
            await asyncio.sleep(self.random.choice([0.3, 0.8, 1, 1.3, 3, 12, 30]))
            self.stale_receipts = set(self.jobs)
            for receipt, job in self.jobs.items():
                if job.assignment:
                    self.schedule_claim(receipt, job.assignment.epoch, delay_seconds=0)
            self.run_step()
            self.is_awake.set()
            await asyncio.sleep(3)
            receipts, self.stale_receipts = self.stale_receipts, set()
            for receipt in sorted(receipts & self.jobs.keys()):
                self.stop_job(receipt)
                if self.connection:
                    self.connection.send_frame(["refused", receipt, "unknown_job", 0])
        finally:
            self.stale_receipts = set()
            self.is_awake.set()

    def count_misbehavior(self, name: str) -> None:
        self.record.misbehavior_counts[name] = self.record.misbehavior_counts.get(name, 0) + 1

    def stop_job(self, receipt: str) -> None:
        if receipt not in self.stale_receipts:
            super().stop_job(receipt)

    def can_accept_job(self, *, is_standby: bool = False) -> bool:
        return self.mode != "notice" and super().can_accept_job(is_standby=is_standby)

    def run_step(self) -> None:
        if self.mode == "hang":
            self.send_report([])
            return
        if self.mode == "forge":
            self.forge_foreign_runs()
        super().run_step()

    def build_forbidden_run(self, kind: str, handle: int, epoch: int, offset: int, token_count: int = 1) -> Item:
        self.count_misbehavior(kind)
        return Item(handle, epoch, offset, [self.author_index | FORBIDDEN_BIT] * token_count)

    def describe_jobs(self) -> list[Frame]:
        """While forging, also list another worker's jobs with their current epochs, and claim one of them."""
        descriptions, self.foreign_jobs = super().describe_jobs(), {}
        if self.mode == "forge":
            victim = self.random.choice([worker for worker in self.other_workers if worker is not self])
            for handle, (receipt, _, epoch, *rest) in enumerate(Worker.describe_jobs(victim)[:8], HANDLE_COUNT - 8):
                if epoch and receipt not in self.jobs:
                    descriptions.append([receipt, handle, epoch, *rest])
                    self.foreign_jobs[handle] = victim.jobs[receipt]
                    if len(self.foreign_jobs) == 1:
                        self.schedule_claim(receipt, epoch, delay_seconds=0)
        return descriptions

    def forge_foreign_runs(self) -> None:
        runs = [
            self.build_forbidden_run("foreign_run", handle, job.assignment.epoch, len(job.token_ids), 3)
            for handle, job in self.foreign_jobs.items()
        ]
        if runs:
            runs[0].finish_reason = "stop"
            self.send_report(runs)

    def take_runs(self, receipt: str, job: Job) -> list[Item]:
        if job.assignment is None:
            return super().take_runs(receipt, job)
        handle, epoch, end_offset = job.handle, job.assignment.epoch, len(job.token_ids)
        delivered_count = self.delivered_counts.get(receipt, 0)
        extra_runs = []
        if receipt in self.stale_receipts:
            self.count_misbehavior("run_after_waking")
            if job.send_offset is None:
                job.send_offset = max(job.assignment.start_offset, min(delivered_count, end_offset))
            extra_runs.append(self.build_forbidden_run("successor_epoch", handle, epoch + 1, delivered_count, 8))
        if self.mode == "forge":
            extra_runs.append(self.build_forbidden_run("stale_epoch", handle, epoch - 1, max(0, end_offset - 1)))
            if end_offset + 5 < job.max_tokens:
                extra_runs.append(self.build_forbidden_run("offset_gap", handle, epoch, end_offset + 2))
            if delivered_count:
                extra_runs.append(self.build_forbidden_run("rewrite", handle, epoch, delivered_count - 1))
        runs = super().take_runs(receipt, job)
        if self.mode == "overrun" and runs and runs[0].finish_reason == "length":
            runs[0].finish_reason = None
            runs.append(self.build_forbidden_run("beyond_max_tokens", handle, epoch, end_offset, 4))
            job.assignment.fault_time = time.time()
        return extra_runs + runs
