"""Supplies a generator for each run of a llama-server, and notices when that run ends."""

import asyncio
from collections.abc import Callable, Sequence
from pathlib import Path

from nobleflow.protocol.worker import ServedModel
from nobleflow.worker.interface import WorkerError
from nobleflow.worker.llama import LlamaGenerator
from nobleflow.worker.llama_client import LlamaClient, LlamaUnavailableError
from nobleflow.worker.llama_model import identify_model
from nobleflow.worker.llama_startup import create_llama_generator
from nobleflow.worker.status import ContextLimited, Event

SERVER_CHECK_INTERVAL_SECONDS = 0.5


class LlamaBackEnd:
    """Implements BackEnd."""

    def __init__(
        self,
        client: LlamaClient,
        model: str,
        *,
        model_file: Path | None,
        slot_count: int | None,
        print_event: Callable[[Event], None],
    ) -> None:
        self._client = client
        self._model = model
        self._model_file = model_file
        self._slot_count = slot_count
        self._print_event = print_event

    async def create_generator(self) -> LlamaGenerator:
        """A restarted server may have another model or other options, so it is examined anew."""
        self._properties = await self._client.get_properties()
        self._identity = await identify_model(self._client, self._properties, self._model_file)
        self._generator = await create_llama_generator(
            self._client,
            self._properties,
            self._model,
            self._identity.compute_fingerprint(self._properties.context_tokens),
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

    async def _watch_generator(self) -> None:
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self._generator.run())
            # Without this, an idle worker would offer slots that it cannot serve.
            while await self._client.get_properties() == self._properties:
                await asyncio.sleep(SERVER_CHECK_INTERVAL_SECONDS)
            raise LlamaUnavailableError("llama-server has restarted with other options")

    def adapt_generator(self, models: Sequence[ServedModel]) -> bool:
        model = next((model for model in models if model.name == self._model), None)
        if model is None or model.fingerprint == self._generator.profile.model_fingerprint:
            return False
        if differences := self._identity.list_differences(model, self._properties.context_tokens):
            raise WorkerError(f"the routers refuse this fingerprint of model={model.name!r}: {'; '.join(differences)}")
        self._generator.limit_context(model.context_tokens, model.fingerprint)
        self._print_event(ContextLimited(model.context_tokens, self._properties.context_tokens))
        return True
