"""Runs a llama-server that only this process can use. See journal/managed-llama-server.md."""

import asyncio
import os
import secrets
import shutil
import socket
import subprocess
import sys
import tempfile
from collections.abc import AsyncIterator, Callable, Sequence
from contextlib import AsyncExitStack, aclosing, asynccontextmanager
from pathlib import Path
from typing import IO

from nobleflow.worker.interface import WorkerError
from nobleflow.worker.llama_client import LlamaClient, LlamaUnavailableError
from nobleflow.worker.llama_supervisor import kill_process_group

_POLL_INTERVAL_SECONDS = 0.1
_MEMORY_DIRECTORY = Path("/dev/shm")
_LOG_TAIL_BYTES = 1000
_NEW_PROCESS_GROUP = getattr(subprocess, "CREATE_NEW_PROCESS_GROUP", 0)


class ServerExitError(WorkerError):
    """The message is the end of the server's log."""


def create_server_directory() -> Path:
    """It is in memory, if possible. `run_llama_server` deletes it."""
    parent = _MEMORY_DIRECTORY if os.access(_MEMORY_DIRECTORY, os.W_OK) else None
    return Path(tempfile.mkdtemp(prefix="nobleflow-", dir=parent))


@asynccontextmanager
async def run_llama_server(
    program: str,
    model_file: Path,
    options: Sequence[str],
    directory: Path,
    handle_command: Callable[[list[str]], None] = lambda command: None,
) -> AsyncIterator[LlamaClient]:
    """Wait until the server has loaded the model. Raise ServerExitError if it exits instead."""
    with socket.create_server(("127.0.0.1", 0)) as listener:
        port = listener.getsockname()[1]
    command = [program, "--model", str(model_file), "--host", "127.0.0.1", "--port", str(port), "--verbosity", "1"]
    command += options
    handle_command(command)
    api_key = secrets.token_hex(16)
    async with AsyncExitStack() as resources:
        log = resources.enter_context(tempfile.TemporaryFile(dir=directory.parent))  # noqa: SIM115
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
        resources.callback(shutil.rmtree, directory, ignore_errors=True)
        resources.callback(kill_process_group, supervisor.pid)  # The supervisor itself may have been killed.
        resources.push_async_callback(asyncio.to_thread, supervisor.communicate)
        client = await resources.enter_async_context(aclosing(LlamaClient(f"http://127.0.0.1:{port}", api_key)))
        while True:
            if supervisor.poll() is not None:
                raise ServerExitError(_read_tail(log))
            try:
                await client.get_properties()
                break
            except LlamaUnavailableError:
                await asyncio.sleep(_POLL_INTERVAL_SECONDS)
        yield client


def _read_tail(log: IO[bytes]) -> str:
    log.seek(max(0, log.seek(0, os.SEEK_END) - _LOG_TAIL_BYTES))
    return " ".join(log.read().decode(errors="replace").split())
