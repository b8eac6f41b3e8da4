"""Nobleflow workers of paced tokens. Each has one slot and its own connection, so no frame carries two streams.

Usage: python -m benchmarks.peers.nobleflow_worker SECRETS_FILE ROUTER_URL ID_PREFIX WORKER_COUNT
"""

import asyncio
import sys
import time
from pathlib import Path
from random import Random

from benchmarks.peers.paced_tokens import TOKEN_INTERVAL_SECONDS, generate_token_ids
from nobleflow.network.event_loop import configure_server_process, run_event_loop
from nobleflow.network.secrets_file import read_secrets
from nobleflow.protocol.credentials import sign_worker_credential
from nobleflow.protocol.generation import SIMULATED_MODEL
from nobleflow.worker.agent import WorkerAgent
from nobleflow.worker.interface import GeneratorListener, GeneratorProfile
from nobleflow.worker.job import Job
from nobleflow.worker.simulated_text import count_prompt_tokens
from nobleflow.worker.websocket import WebSocketDialer


class PacedGenerator:
    def __init__(self) -> None:
        self.profile = GeneratorProfile(
            model=SIMULATED_MODEL.name,
            model_fingerprint=SIMULATED_MODEL.fingerprint,
            slot_count=1,
            prefill_tokens_per_second=1e6,
            decode_tokens_per_second=1 / TOKEN_INTERVAL_SECONDS,
            prefill_chunk_tokens=SIMULATED_MODEL.context_tokens,
        )
        self.step_count = 0
        self.step_end_time = 0.0
        self.cache = None
        self._tasks: dict[Job, asyncio.Task[None]] = {}

    def start(self, listener: GeneratorListener) -> None:
        self._listener = listener

    def prepare_job(self, job: Job) -> None:
        job.prompt_token_count = count_prompt_tokens(job.request)
        self._listener.handle_job_accepted(job)

    def is_preparing_job(self, job: Job) -> bool:
        return True

    def update_job(self, job: Job) -> None:
        job.prefill_position = job.context_token_count
        if job.epoch:
            self._tasks[job] = asyncio.create_task(self._generate_tokens(job))

    def remove_job(self, job: Job) -> None:
        if task := self._tasks.pop(job, None):
            task.cancel()

    async def _generate_tokens(self, job: Job) -> None:
        offset = len(job.prefix_token_ids)
        async for token_id in generate_token_ids((job.request.seed or 0) + offset, job.max_tokens - offset):
            job.token_ids.append(token_id)
            is_last = offset + len(job.token_ids) == job.max_tokens
            job.finish_reason = "length" if is_last else None
            self.step_count += 2
            self.step_end_time = 0.0 if is_last else time.monotonic() + TOKEN_INTERVAL_SECONDS
            self._listener.handle_step(True, is_last or len(job.token_ids) == 1)


async def run_workers(secrets_file: Path, router_url: str, id_prefix: str, worker_count: int) -> None:
    secrets = read_secrets(secrets_file)
    agents = [
        WorkerAgent(
            PacedGenerator(),
            router_urls=[router_url],
            dialer=WebSocketDialer(sign_worker_credential(secrets, f"{id_prefix}-{index}")),
            clock=time,
            timers=asyncio.get_running_loop(),
            random=Random(),
        )
        for index in range(worker_count)
    ]
    for agent in agents:
        agent.start()
    while not all(agent.is_connected for agent in agents):
        await asyncio.sleep(0.1)
    print("ready", flush=True)
    await asyncio.Event().wait()


if __name__ == "__main__":
    configure_server_process()
    run_event_loop(run_workers(Path(sys.argv[1]), sys.argv[2], sys.argv[3], int(sys.argv[4])))
