"""Writes answers with a worker's generator, without routers."""

import asyncio
import secrets
import tempfile
import time
from collections.abc import AsyncIterator, Callable, Iterator
from contextlib import asynccontextmanager
from pathlib import Path

from nobleflow.auditor.calibration_requests import CalibrationRequest
from nobleflow.auditor.interface import AuditedAnswer
from nobleflow.protocol.generation import ModelConfig
from nobleflow.protocol.worker import RefusalReason, ServedModel
from nobleflow.worker.interface import Generator, WorkerError
from nobleflow.worker.job import Job
from nobleflow.worker.llama_back_end import LlamaBackEnd
from nobleflow.worker.llama_client import LlamaClient
from nobleflow.worker.llama_weights import WeightsVerifier


class AnswerWriter:
    """Implements GeneratorListener."""

    def __init__(self, generator: Generator) -> None:
        self._generator = generator
        self._results: dict[Job, asyncio.Future[None]] = {}
        generator.start(self)

    async def write_answers(
        self, requests: Iterator[CalibrationRequest], handle_answer: Callable[[CalibrationRequest, AuditedAnswer], None]
    ) -> None:
        """Use all slots. Several writers may share `requests`."""

        async def use_slot() -> None:
            for request in requests:
                handle_answer(request, await self.write_answer(request))

        async with asyncio.TaskGroup() as tasks:
            for _ in range(self._generator.profile.slot_count):
                tasks.create_task(use_slot())

    async def write_answer(self, calibration_request: CalibrationRequest) -> AuditedAnswer:
        """After each handoff, a job with an empty cache continues the answer."""
        request, max_tokens, handoff_offsets = calibration_request
        token_ids: list[int] = []
        created_at = int(time.time())
        for end_offset in (*handoff_offsets, max_tokens):
            job = Job(secrets.token_hex(16), 0, request, end_offset, token_ids, epoch=1, decodes=True)
            result = self._results[job] = asyncio.get_running_loop().create_future()
            try:
                self._generator.prepare_job(job)
                await result
            finally:
                del self._results[job]
                self._generator.remove_job(job)
            token_ids = token_ids + job.token_ids
            if job.finish_reason == "stop":
                break
        return AuditedAnswer(request, token_ids, job.finish_reason == "stop", created_at)

    def handle_step(self, has_tokens: bool, is_urgent: bool) -> None:
        for job, result in self._results.items():
            if job.finish_reason and not result.done():
                result.set_result(None)

    def handle_job_failed(self, job: Job, reason: RefusalReason) -> None:
        if job in self._results and not self._results[job].done():
            self._results[job].set_exception(WorkerError(f"the worker's generator refused a request: {reason=!s}"))

    def handle_job_accepted(self, job: Job) -> None:
        pass

    def handle_harmful_job(self, job: Job) -> None:
        pass

    def handle_harmless_job(self, job: Job) -> None:
        pass


@asynccontextmanager
async def open_answer_writer(
    client: LlamaClient, model: ModelConfig | None, model_file: Path | None = None
) -> AsyncIterator[AnswerWriter]:
    """With `model`, raise WorkerError unless the routers would admit a worker of that server.

    `model_file` stands in for the file of a server on another machine.
    """
    with tempfile.TemporaryDirectory() as directory:
        back_end = LlamaBackEnd(
            client,
            model.name if model else "",
            WeightsVerifier(client.url, Path(directory), is_trusted=True),
            model_file=model_file,
            slot_count=None,
            cache_byte_count=0,
            print_event=lambda event: None,
        )
        generator = await back_end.create_generator()
    if model:
        await back_end.adapt_generator(
            [ServedModel(model.name, model.fingerprint, model.context_tokens, model.fingerprint_parts)]
        )
    writer = AnswerWriter(generator)
    async with asyncio.TaskGroup() as tasks:
        task = tasks.create_task(back_end.run_generator())
        yield writer
        task.cancel()
