"""The workers of the scripted model, and the product's own workers as separate processes."""

import asyncio
import contextlib
import os
import signal
import time
from collections.abc import Awaitable
from dataclasses import dataclass
from pathlib import Path
from random import Random

from audit.applications.models import (
    PIECE_INDEXES,
    build_script,
    choose_token_id,
    digest_conversation,
    get_piece,
)
from audit.commands import NOBLEFLOW
from audit.faulty_worker import FaultyWorker
from audit.records import WorkerRecord
from audit.worker import Frame, Job, Worker

INVALID_TOKEN_ID = PIECE_INDEXES[b"\x01"]  # JSON allows this byte nowhere.


@dataclass
class ScriptedJob(Job):
    script: bytes = b""
    is_constrained: bool = False
    is_cut_short: bool = False

    def get_remaining_text(self) -> bytes:
        return self.script[sum(len(get_piece(token_id)) for token_id in self.token_ids) :]

    def is_complete(self) -> bool:
        return self.is_cut_short or not self.get_remaining_text() or len(self.token_ids) >= self.max_tokens


class ScriptedWorker(Worker):
    # outlasts_refusals, answers_stopped_jobs, extra_sequence_count, shared_context_tokens, capabilities
    hello_options = (False, False, 0, 0, ["grammar"])
    cache_scopes: list[tuple[str, bytes]]

    def create_job(self, handle: int, prepare: Frame) -> Job:
        _, _, request, max_tokens, _, _, is_standby, cache_scope, *_ = prepare
        messages = request["messages"]
        call_id, kind, _ = messages[-1]["content"].split()
        self.cache_scopes.append((call_id, cache_scope))
        job = ScriptedJob(handle, list(digest_conversation(messages)), max_tokens, is_standby)
        job.script, job.is_constrained = build_script(messages), kind != "text"
        return job

    def choose_token_id(self, job: ScriptedJob) -> int:
        return choose_token_id(job.get_remaining_text(), job.checksum, self.author_index)


class FaultyScriptedWorker(ScriptedWorker, FaultyWorker):
    """While it forges, it also breaks one answer's grammar, with an invalid token or an early `stop`."""

    has_broken_grammar = False

    def choose_token_id(self, job: ScriptedJob) -> int:
        remaining_text = job.get_remaining_text()
        is_inside_json = b'": ' in job.script[: -len(remaining_text)] and len(remaining_text.partition(b"\n")[0]) > 8
        is_inside_json &= b"tool_call>" not in remaining_text[:14] and b'"' in remaining_text.partition(b"\n")[0]
        self.has_broken_grammar &= self.mode == "forge"
        if self.mode == "forge" and job.is_constrained and is_inside_json and not self.has_broken_grammar:
            self.has_broken_grammar = True
            job.is_cut_short = self.random.random() < 0.5
            self.count_misbehavior("early_stop" if job.is_cut_short else "invalid_token")
            if not job.is_cut_short:
                return INVALID_TOKEN_ID
        return super().choose_token_id(job)


@dataclass
class ProductProcess:
    """A command of the release that is installed when it starts."""

    arguments: list[str]
    environment: dict[str, str]
    log_file: Path
    fault_counts: dict[str, int]

    async def run_until(self, fault: Awaitable[int], unplanned_exits: list[str]) -> None:
        """Run one process, and end it with the signal that `fault` returns."""
        with self.log_file.open("ab") as log:
            self.process = await asyncio.create_subprocess_exec(
                *NOBLEFLOW, *self.arguments, stdout=log, stderr=log, env=os.environ | self.environment
            )
        planned_codes = ()
        try:
            signal_number = await fault
            if self.send_signal(signal_number):
                planned_codes = (0, -signal_number)
                await self.process.wait()
        finally:
            if self.send_signal(signal.SIGKILL):
                await self.process.wait()
            elif (exit_code := self.process.returncode) not in planned_codes:
                unplanned_exits.append(f"{self.log_file} has ended with {exit_code=} before {time.time():.2f}")

    def send_signal(self, signal_number: int) -> bool:
        """Return whether the process was running. `Process.send_signal` could reap it, and so lose its exit code."""
        if self.process.returncode is not None:
            return False
        with contextlib.suppress(ProcessLookupError):
            os.kill(self.process.pid, signal_number)
        return True

    async def misbehave(self, random: Random, pause_seconds: list[float], end_time: float) -> int:
        """Pause the process at random, and return the signal that ends it. After `end_time`, wait for ever."""
        while True:
            await asyncio.sleep(random.uniform(6, 16))
            if time.time() > end_time:
                await asyncio.Future()
            fault = random.choice(["crash", "crash", "notice", "sleep", "sleep"])
            self.fault_counts[fault] = self.fault_counts.get(fault, 0) + 1
            if fault != "sleep" or self.process.returncode is not None:
                return signal.SIGTERM if fault == "notice" else signal.SIGKILL
            self.send_signal(signal.SIGSTOP)
            await asyncio.sleep(min(random.choice(pause_seconds), end_time - time.time()))
            self.send_signal(signal.SIGCONT)


def create_worker_process(record: WorkerRecord, credential: str, options: list[str], directory: Path) -> ProductProcess:
    arguments = ["worker", "--simulate", "--slots", "12", "--pause-dir", str(directory), *options]
    environment = {"NOBLEFLOW_WORKER_CREDENTIAL": credential, "XDG_CONFIG_HOME": str(directory)}
    return ProductProcess(arguments, environment, directory / f"{record.worker_id}.log", record.misbehavior_counts)
