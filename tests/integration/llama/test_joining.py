"""`nobleflow worker --model NAME` gets the model, and runs llama-server only while it serves."""

import asyncio
import json
import os
from pathlib import Path

import msgspec
import psutil
from aiohttp import web
from aiohttp.test_utils import TestServer

from nobleflow.client import AsyncClient
from nobleflow.protocol.credentials import sign_worker_credential
from tests.integration.llama.servers import MESSAGES
from tests.support.integration.commands import NOBLEFLOW, run_command
from tests.support.waiting import wait_until


async def test_worker_downloads_the_model_and_runs_its_server(
    start_server, start_cluster, llama_server_program, model_file, tmp_path, request
):
    async def wait_for_events(*names):
        """Return the process of the server."""
        async with asyncio.timeout(120):
            for name in names:
                while json.loads(await worker.stdout.readline())["event"] != name:
                    pass
        children = psutil.Process(worker.pid).children(recursive=True)
        return next((child for child in children if child.name() == "llama-server"), None)

    async def generate_text():
        async with AsyncClient(cluster.router_urls[:1], cluster.api_key) as client:
            return await client.create_stream(model="model", messages=MESSAGES, max_tokens=8, temperature=0).read_text()

    reference, application = await start_server("--rope-freq-base", 500), web.Application()
    application.router.add_static("/", tmp_path)
    async with TestServer(application) as host:
        entry = await reference.export_entry(tmp_path, "--download-url", host.make_url(model_file.name))
        cluster = await start_cluster(router_options={"models": msgspec.json.encode([entry]).decode()})
        worker = await asyncio.create_subprocess_exec(
            *(*NOBLEFLOW, "worker", "--router", cluster.worker_urls[0], "--model", "model", "--no-discovery", "--json"),
            env=os.environ
            | {
                "NOBLEFLOW_WORKER_CREDENTIAL": sign_worker_credential(cluster.secrets, "volunteer"),
                "NOBLEFLOW_MODEL_DIR": str(tmp_path / "models"),
                "NOBLEFLOW_PAUSE_DIR": str(tmp_path),
                "NOBLEFLOW_LLAMA_SERVER_PROGRAM": str(llama_server_program),
                "LLAMA_ARG_THREADS": "1",
            },
            stdout=asyncio.subprocess.PIPE,
        )
        request.addfinalizer(lambda: worker.returncode is None and os.kill(worker.pid, 9))
        server = await wait_for_events("downloading", "host_cache_enabled", "connected")
    expected_text, _ = await reference.fetch_answer(8, temperature=0)
    assert await generate_text() == expected_text

    server.kill()
    server = await wait_for_events("server_starting", "connected")
    await run_command("pause", "--pause-dir", tmp_path)
    assert await wait_for_events("paused") is None
    await run_command("resume", "--pause-dir", tmp_path)
    server = await wait_for_events("server_starting", "connected")
    assert await generate_text() == expected_text

    save_directory = Path(server.cmdline()[server.cmdline().index("--slot-save-path") + 1])
    worker.kill()
    await worker.wait()
    await wait_until(lambda: not (server.is_running() or save_directory.exists()))
