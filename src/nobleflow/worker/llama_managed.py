"""A back end that gets the model of the routers' entry, and runs llama-server. See journal/managed-llama-server.md."""

import asyncio
import sys
import time
from collections.abc import Callable, Sequence
from contextlib import AsyncExitStack
from pathlib import Path
from random import Random

from nobleflow.protocol.model_source import ModelSource, select_server_options
from nobleflow.protocol.worker import ServedModel
from nobleflow.worker.interface import (
    UNVERIFIED_FINGERPRINT,
    BackEndUnavailableError,
    Generator,
    GeneratorProfile,
    WorkerError,
)
from nobleflow.worker.llama_back_end import LlamaBackEnd, PassedProbe
from nobleflow.worker.llama_client import LlamaClient
from nobleflow.worker.llama_launch import ServerExitError, create_server_directory, run_llama_server
from nobleflow.worker.llama_weights import WeightsVerifier
from nobleflow.worker.model_files import ModelStore
from nobleflow.worker.simulated import SimulatedGenerator
from nobleflow.worker.status import Event, ServerStarting

DEFAULT_SLOT_COUNT = 2
RESTART_DELAY_SECONDS = 10.0
"""After a start has failed, as while a game still has the GPU's memory."""
_MAX_OPTION_BYTES = 30_000 if sys.platform == "win32" else 120_000
"""The system refuses a longer command line, or a longer argument."""


class ManagedBackEnd:
    """Implements BackEnd. Each generator gets a new server, which runs until `stop_server`."""

    def __init__(
        self,
        program: str,
        model: str,
        store: ModelStore,
        *,
        slot_count: int | None,
        cache_byte_count: int | None,
        print_event: Callable[[Event], None],
    ) -> None:
        self._program = program
        self._model = model
        self._store = store
        self._slot_count = slot_count or DEFAULT_SLOT_COUNT
        self._cache_byte_count = cache_byte_count
        self._print_event = print_event
        self._entry: ServedModel | None = None
        self._has_loaded_entry = False
        self._resources = AsyncExitStack()
        self._back_end: LlamaBackEnd | None = None
        self._passed_probes: list[PassedProbe] = []

    async def create_generator(self) -> Generator:
        if self._entry is None or self._entry.source is None:  # The routers refuse this one, and send their entries.
            profile = GeneratorProfile(self._model, UNVERIFIED_FINGERPRINT, 1, 1.0, 1.0, 1)
            return SimulatedGenerator(profile, clock=time, timers=asyncio.get_running_loop(), random=Random())
        source, context_tokens = self._entry.source, self._entry.context_tokens
        try:
            model_file = await self._store.provide_file(source)
        except BackEndUnavailableError:
            self._entry = None  # The operator may have replaced the URL.
            raise
        directory = create_server_directory()
        client = await self._start_server(model_file, source, context_tokens, directory)
        self._back_end = LlamaBackEnd(
            client,
            self._model,
            WeightsVerifier(client.url, directory, is_trusted=True),
            model_file=model_file,
            slot_count=self._slot_count,
            cache_byte_count=self._cache_byte_count,
            print_event=self._print_event,
            passed_probes=self._passed_probes,
        )
        generator = await self._back_end.create_generator()
        await self._back_end.adapt_generator([self._entry])
        return generator

    async def _start_server(
        self, model_file: Path, source: ModelSource, context_tokens: int, directory: Path
    ) -> LlamaClient:
        options = ["--parallel", str(self._slot_count), "--ctx-size", str(self._slot_count * context_tokens)]
        options += ["--no-kv-unified", "--cache-ram", "0", "--slot-save-path", str(directory), *source.server_options]
        server = run_llama_server(
            self._program, model_file, options, directory, lambda command: self._print_event(ServerStarting(command))
        )
        try:
            client = await self._resources.enter_async_context(server)
        except ServerExitError as error:
            message = f"llama-server failed to start with slots={self._slot_count}: {error}"
            if not self._has_loaded_entry:
                raise WorkerError(message) from error
            await asyncio.sleep(RESTART_DELAY_SECONDS)
            raise BackEndUnavailableError(message) from error
        self._has_loaded_entry = True
        return client

    async def stop_server(self) -> None:
        self._back_end = None
        await self._resources.aclose()

    async def run_generator(self) -> None:
        if self._back_end:
            await self._back_end.run_generator()

    async def adapt_generator(self, models: Sequence[ServedModel]) -> bool:
        """Routers may differ while their entries change, so `models` may have several of one name."""
        if not (entries := [model for model in models if model.name == self._model and model != self._entry]):
            return False
        entry = next((entry for entry in entries if entry.source), entries[0])
        if entry.source is None:
            raise WorkerError(
                f"the routers' entry of model={self._model!r} has no source. Start llama-server yourself and give "
                "--llama-server, or ask the operator to repeat `nobleflow fingerprint` with --download-url"
            )
        if (options := entry.source.server_options) != select_server_options(options):
            raise WorkerError(f"this worker does not run llama-server with the routers' server_options={options}")
        if sum(len(option.encode()) + 1 for option in options) > _MAX_OPTION_BYTES:
            raise WorkerError(f"the routers' server_options exceed {_MAX_OPTION_BYTES} bytes; tell the operator")
        self._entry, self._has_loaded_entry = entry, False
        raise BackEndUnavailableError(f"model={self._model!r} is not loaded yet")
