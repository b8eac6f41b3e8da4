"""A back end that gets the model of the routers' entry, and runs llama-server. See journal/managed-llama-server.md."""

import asyncio
import os
import secrets
import socket
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable, Sequence
from contextlib import AsyncExitStack, aclosing
from pathlib import Path
from random import Random
from typing import IO

from nobleflow.protocol.model_source import ModelSource, select_server_options
from nobleflow.protocol.worker import ServedModel
from nobleflow.worker.interface import (
    UNVERIFIED_FINGERPRINT,
    BackEndUnavailableError,
    Generator,
    GeneratorProfile,
    WorkerError,
)
from nobleflow.worker.llama_back_end import LlamaBackEnd
from nobleflow.worker.llama_client import LlamaClient, LlamaUnavailableError
from nobleflow.worker.llama_weights import WeightsVerifier
from nobleflow.worker.model_files import ModelStore
from nobleflow.worker.simulated import SimulatedGenerator
from nobleflow.worker.status import Event, ServerStarting

DEFAULT_SLOT_COUNT = 2
RESTART_DELAY_SECONDS = 10.0
"""After a start has failed, as while a game still has the GPU's memory."""
_POLL_INTERVAL_SECONDS = 0.1
_MEMORY_DIRECTORY = Path("/dev/shm")
_LOG_TAIL_BYTES = 1000
_NEW_PROCESS_GROUP = getattr(subprocess, "CREATE_NEW_PROCESS_GROUP", 0)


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

    async def create_generator(self) -> Generator:
        if self._entry is None or self._entry.source is None:  # The routers refuse this one, and send their entries.
            profile = GeneratorProfile(self._model, UNVERIFIED_FINGERPRINT, 1, 1.0, 1.0, 1)
            return SimulatedGenerator(profile, clock=time, timers=asyncio.get_running_loop(), random=Random())
        model_file = await self._store.provide_file(self._entry.source)
        directory = Path(
            tempfile.mkdtemp(prefix="nobleflow-", dir=_MEMORY_DIRECTORY if _has_memory_directory() else None)
        )
        client = await self._start_server(model_file, self._entry.source, self._entry.context_tokens, directory)
        self._back_end = LlamaBackEnd(
            client,
            self._model,
            WeightsVerifier(client.url, directory, is_trusted=True),
            model_file=model_file,
            slot_count=self._slot_count,
            cache_byte_count=self._cache_byte_count,
            print_event=self._print_event,
        )
        generator = await self._back_end.create_generator()
        await self._back_end.adapt_generator([self._entry])
        return generator

    async def _start_server(
        self, model_file: Path, source: ModelSource, context_tokens: int, directory: Path
    ) -> LlamaClient:
        with socket.create_server(("127.0.0.1", 0)) as listener:
            port = listener.getsockname()[1]
        command = [self._program, "--model", str(model_file), "--host", "127.0.0.1", "--port", str(port)]
        command += ["--parallel", str(self._slot_count), "--ctx-size", str(self._slot_count * context_tokens)]
        command += ["--no-kv-unified", "--cache-ram", "0", "--slot-save-path", str(directory), "--verbosity", "1"]
        command += source.server_options
        self._print_event(ServerStarting(command))
        api_key = secrets.token_hex(16)
        log = self._resources.enter_context(tempfile.TemporaryFile(dir=directory.parent))  # noqa: SIM115
        # In its own group, it gets no Ctrl-C, after which the worker still finishes its answers.
        supervisor = subprocess.Popen(
            [sys.executable, "-P", "-m", "nobleflow.worker.llama_supervisor", str(directory), *command],
            stdin=subprocess.PIPE,
            stdout=log,
            stderr=log,
            env=os.environ | {"LLAMA_API_KEY": api_key},
            start_new_session=True,
            creationflags=_NEW_PROCESS_GROUP,
        )
        self._resources.push_async_callback(asyncio.to_thread, supervisor.communicate)
        client = await self._resources.enter_async_context(aclosing(LlamaClient(f"http://127.0.0.1:{port}", api_key)))
        while supervisor.poll() is None:
            try:
                await client.get_properties()
            except LlamaUnavailableError:
                await asyncio.sleep(_POLL_INTERVAL_SECONDS)
            else:
                self._has_loaded_entry = True
                return client
        message = f"llama-server failed to start with slots={self._slot_count}: {_read_tail(log)}"
        if not self._has_loaded_entry:
            raise WorkerError(message)
        await asyncio.sleep(RESTART_DELAY_SECONDS)
        raise BackEndUnavailableError(message)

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
        self._entry, self._has_loaded_entry = entry, False
        raise BackEndUnavailableError(f"model={self._model!r} is not loaded yet")


def _has_memory_directory() -> bool:
    return os.access(_MEMORY_DIRECTORY, os.W_OK)


def _read_tail(log: IO[bytes]) -> str:
    log.seek(max(0, log.seek(0, os.SEEK_END) - _LOG_TAIL_BYTES))
    return " ".join(log.read().decode(errors="replace").split())
