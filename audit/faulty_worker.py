"""A worker that crashes, sleeps, hangs and sends frames that routers must ignore."""

import asyncio
import time
from random import Random

from audit.records import WorkerRecord
from audit.tokens import FORBIDDEN_BIT
from audit.worker import Frame, Job, Worker, build_run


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
                    self.connection.send_frame(["refused", receipt, "unknown_job"])
        finally:
            self.stale_receipts = set()
            self.is_awake.set()

    def count_misbehavior(self, name: str) -> None:
        self.record.misbehavior_counts[name] = self.record.misbehavior_counts.get(name, 0) + 1

    def stop_job(self, receipt: str) -> None:
        if receipt not in self.stale_receipts:
            super().stop_job(receipt)

    def can_accept_job(self) -> bool:
        return self.mode != "notice" and super().can_accept_job()

    def run_step(self) -> None:
        if self.mode == "hang":
            self.send_report([])
            return
        if self.mode == "forge":
            self.forge_foreign_runs()
        super().run_step()

    def build_forbidden_run(self, kind: str, receipt: str, epoch: int, offset: int, token_count: int = 1) -> Frame:
        self.count_misbehavior(kind)
        return build_run(receipt, epoch, offset, [self.author_index << 21 | FORBIDDEN_BIT] * token_count)

    def forge_foreign_runs(self) -> None:
        """Send the next offset and the current epoch of another worker's streams, and claim one of them."""
        victim = self.random.choice([worker for worker in self.other_workers if worker is not self])
        runs = [
            self.build_forbidden_run("foreign_run", receipt, job.assignment.epoch, len(job.token_ids), 3)
            for receipt, job in victim.jobs.items()
            if job.assignment
        ]
        if runs:
            runs[0][5] = "stop"
            self.send_report(runs)
            if self.random.random() < 0.05:
                self.schedule_claim(runs[0][0], runs[0][1], delay_seconds=0)

    def take_runs(self, receipt: str, job: Job) -> list[Frame]:
        if job.assignment is None:
            return []
        epoch, end_offset = job.assignment.epoch, len(job.token_ids)
        delivered_count = self.delivered_counts.get(receipt, 0)
        extra_runs = []
        if receipt in self.stale_receipts:
            self.count_misbehavior("run_after_waking")
            if job.send_offset is None:
                job.send_offset = max(job.assignment.start_offset, min(delivered_count, end_offset))
            extra_runs.append(self.build_forbidden_run("successor_epoch", receipt, epoch + 1, delivered_count, 8))
        if self.mode == "forge":
            extra_runs.append(self.build_forbidden_run("stale_epoch", receipt, epoch - 1, max(0, end_offset - 1)))
            if end_offset + 5 < job.max_tokens:
                extra_runs.append(self.build_forbidden_run("offset_gap", receipt, epoch, end_offset + 2))
            if delivered_count:
                extra_runs.append(self.build_forbidden_run("rewrite", receipt, epoch, delivered_count - 1))
        runs = super().take_runs(receipt, job)
        if self.mode == "overrun" and runs and runs[0][5] == "length":
            runs[0][5] = None
            runs.append(self.build_forbidden_run("beyond_max_tokens", receipt, epoch, end_offset, 4))
            job.assignment.fault_time = time.time()
        return extra_runs + runs
