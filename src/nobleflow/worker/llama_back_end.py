"""Supplies a generator for each run of a llama-server, and notices when that run ends."""

import asyncio
from collections.abc import Callable, Sequence
from pathlib import Path

from nobleflow.protocol.worker import ServedModel
from nobleflow.worker.interface import BackEndUnavailableError, WorkerError
from nobleflow.worker.llama import LlamaGenerator
from nobleflow.worker.llama_client import (
    SHARED_CONTEXT_ADVICE,
    LlamaClient,
    LlamaServerError,
    LlamaUnavailableError,
    SharedContextError,
)
from nobleflow.worker.llama_model import examine_model
from nobleflow.worker.llama_sampling import ServerSampler
from nobleflow.worker.llama_startup import create_llama_generator
from nobleflow.worker.llama_weights import WeightsVerifier
from nobleflow.worker.status import ContextLimited, Event, SlotsLimited

SERVER_CHECK_INTERVAL_SECONDS = 0.5
HANG_TIMEOUT_SECONDS = 30.0
_HANG_PREDICTION_FACTOR = 10
"""A step gets this multiple of its predicted duration, in addition to HANG_TIMEOUT_SECONDS."""


class LlamaBackEnd:
    """Implements BackEnd."""

    def __init__(
        self,
        client: LlamaClient,
        model: str,
        verifier: WeightsVerifier,
        *,
        model_file: Path | None,
        slot_count: int | None,
        print_event: Callable[[Event], None],
    ) -> None:
        self._verifier = verifier
        self._client = client
        self._model = model
        self._model_file = model_file
        self._slot_count = slot_count
        self._print_event = print_event
        self._answered_check_count = 0

    async def create_generator(self) -> LlamaGenerator:
        """A restarted server may have another model or other options, so it is examined anew."""
        loaded_model = self._loaded_model = await examine_model(self._client, self._model_file, self._verifier)
        self._properties = loaded_model.properties
        self._generator = await create_llama_generator(
            self._client,
            ServerSampler(self._client, loaded_model.default_options, loaded_model.adapters),
            self._properties,
            self._model,
            loaded_model.identity.compute_fingerprint(self._properties.context_tokens),
            slot_count=self._slot_count,
            print_event=self._print_event,
        )
        return self._generator

    async def run_generator(self) -> None:
        try:
            await self._watch_generator()
        except* LlamaUnavailableError:
            self._generator.report_crash()
            raise
        except* SharedContextError as errors:
            if self._generator.profile.slot_count == 1:
                raise LlamaServerError(SHARED_CONTEXT_ADVICE) from errors
            self._slot_count = 1
            self._print_event(SlotsLimited(self._properties.total_slots))
            raise

    async def _watch_generator(self) -> None:
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self._generator.run())
            tasks.create_task(self._detect_hang())
            # Without this, an idle worker would offer slots that it cannot serve.
            while await self._client.get_properties() == self._properties:
                self._answered_check_count += 1
                if file := self._loaded_model.file_watcher.find_changed_file(may_reload=self._client.has_seen_sleep):
                    raise BackEndUnavailableError(f"model_file={file} has changed")
                await asyncio.sleep(SERVER_CHECK_INTERVAL_SECONDS)
            raise LlamaUnavailableError("llama-server has restarted with other options")

    async def _detect_hang(self) -> None:
        """Raise if the running step, or else the request for the properties, gets no answer.

        It counts its own intervals, so a suspension of this process or its machine is not a timeout.
        """
        generator, previous_progress, waited_seconds = self._generator, None, 0.0
        while waited_seconds < HANG_TIMEOUT_SECONDS + _HANG_PREDICTION_FACTOR * generator.predicted_step_seconds:
            await asyncio.sleep(SERVER_CHECK_INTERVAL_SECONDS)
            progress = generator.step_count, 0 if generator.predicted_step_seconds else self._answered_check_count
            waited_seconds = waited_seconds + SERVER_CHECK_INTERVAL_SECONDS if progress == previous_progress else 0.0
            previous_progress = progress
        raise LlamaUnavailableError(f"llama-server has not answered for {waited_seconds:.0f} s")

    def adapt_generator(self, models: Sequence[ServedModel]) -> bool:
        model = next((model for model in models if model.name == self._model), None)
        if model is None or model.fingerprint == self._generator.profile.model_fingerprint:
            return False
        identity = self._loaded_model.identity
        if self._verifier.is_trusted and not self._loaded_model.has_process and model.fingerprint_parts:
            identity = identity.assume_options(model.fingerprint_parts)
        if differences := identity.list_differences(model, self._properties.context_tokens):
            raise WorkerError(f"the routers refuse this fingerprint of model={model.name!r}: {'; '.join(differences)}")
        self._generator.limit_context(model.context_tokens, model.fingerprint)
        if model.context_tokens < self._properties.context_tokens:
            self._print_event(ContextLimited(model.context_tokens, self._properties.context_tokens))
        return True
