import asyncio
import os
import shutil
import subprocess
from contextlib import AsyncExitStack, aclosing
from pathlib import Path

import aiohttp
import psutil
import pytest

from nobleflow.worker.llama_client import LlamaClient
from tests.integration.llama.gguf_files import write_model
from tests.integration.llama.servers import LlamaServer
from tests.unit.worker.llama_support import connect_worker, create_back_end

_TOOL_DIRECTORY = Path(__file__).parents[3] / ".tools/llama/bin"


@pytest.fixture(autouse=True)
def isolate_worker_state(tmp_path, monkeypatch):
    monkeypatch.setenv("XDG_CONFIG_HOME", str(tmp_path / "state"))


@pytest.fixture
def llama_server_program():
    program = shutil.which("llama-server", path=_TOOL_DIRECTORY) or shutil.which("llama-server")
    if program is None:
        (pytest.fail if os.environ.get("CI") else pytest.skip)("llama-server is not installed: run `make install`")
    return Path(program)


@pytest.fixture
def hide_processes(monkeypatch):
    """As for a server on another machine."""
    return lambda: monkeypatch.setattr(psutil, "process_iter", list)


@pytest.fixture
def model_file(tmp_path):
    return write_model(tmp_path / "model.gguf")


@pytest.fixture
async def start_server(llama_server_program, model_file, allocate_port, tmp_path):
    """`options` add to the defaults or replace them. The working directory is tmp_path."""
    async with AsyncExitStack() as resources:

        async def start(*options, model=model_file, environment=None, port=None):
            port = port or allocate_port()
            command = [llama_server_program, *(["--model", model] if model else []), "--port", port, "--threads", 1]
            command += ["--parallel", 2, "--ctx-size", 1024, "--cache-ram", 0]
            # With the default cache, rounding could change an answer when its calls are divided differently.
            command += ["--cache-type-k", "f32", "--cache-type-v", "f32", "--flash-attn", "off", *options]
            process = subprocess.Popen(list(map(str, command)), cwd=tmp_path, env=os.environ | (environment or {}))
            url = f"http://127.0.0.1:{port}"
            client = await resources.enter_async_context(aclosing(LlamaClient(url)))
            server = LlamaServer(url, port, process, client)
            resources.callback(server.kill)
            async with asyncio.timeout(120):
                while True:
                    assert process.poll() is None, f"llama-server exited with {process.returncode}"
                    try:
                        await server.call("/health")
                        return server
                    except aiohttp.ClientError:
                        await asyncio.sleep(0.02)

        yield start


@pytest.fixture
async def start_worker(start_server, tmp_path):
    """Return the router's end of the connection of a worker in this process."""
    routers = []

    async def start(server):
        routers.append(await connect_worker(create_back_end(server.client, tmp_path / "state", is_trusted=False)))
        return routers[-1]

    yield start
    for router in routers:
        router.generator_task.cancel()
