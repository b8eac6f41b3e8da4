"""With an invitation, `nobleflow worker --model NAME` gets the model, and runs llama-server only while it serves."""

import asyncio
import contextlib
import json
import signal
from pathlib import Path

import msgspec
import psutil
import pytest
from aiohttp import web
from aiohttp.test_utils import TestServer

from nobleflow.client import AsyncClient
from nobleflow.network.tls import create_server_context
from nobleflow.worker.llama_launch import ServerExitError, create_server_directory, run_llama_server
from tests.integration.llama.servers import MESSAGES
from tests.support.certificates import create_certificates
from tests.support.integration.commands import run_command, run_json_command
from tests.support.waiting import wait_until

FIRST_PART_BYTES = 65_536


async def test_worker_resumes_a_download_over_https_and_runs_its_server(
    start_server, start_cluster, start_volunteer, llama_server_program, model_file, tmp_path, monkeypatch
):
    async def wait_for_events(*names):
        """Return the process of the server."""
        for name in names:
            await worker.wait_for_event(name)
        children = psutil.Process(worker.process.pid).children(recursive=True)
        return next((child for child in children if child.name() == "llama-server"), None)

    async def generate_text():
        async with AsyncClient(cluster.router_urls, cluster.api_key) as client:
            return await client.create_stream(model="model", messages=MESSAGES, max_tokens=8, temperature=0).read_text()

    async def send_model(request):
        """The first response stalls after its first part."""
        offsets.append(request.http_range.start)
        if len(offsets) > 1:
            return web.FileResponse(model_file)
        response = web.StreamResponse(headers={"Content-Length": str(model_file.stat().st_size)})
        await response.prepare(request)
        await response.write(model_file.read_bytes()[:FIRST_PART_BYTES])
        await wait_until(lambda: len(offsets) > 1, 120)
        return response

    monkeypatch.setenv("LLAMA_ARG_THREADS", "1")
    reference, application, offsets = await start_server("--rope-freq-base", 500), web.Application(), []
    application.router.add_get("/model.gguf", send_model)
    certificates, host = create_certificates(tmp_path / "tls"), TestServer(application)
    await host.start_server(ssl=create_server_context(certificates.cert_file, certificates.key_file))
    async with host:
        entry = await reference.export_entry(tmp_path, "--download-url", host.make_url("/model.gguf"))
        cluster = await start_cluster(router_options={"models": msgspec.json.encode([entry]).decode()})
        invitation = (await run_json_command(cluster, "invitation", "create", "--max-volunteers", 1))["invitation"]
        arguments = ["--router", cluster.worker_urls[0], "--invitation", invitation, "--pause-dir", tmp_path]
        arguments += ["--model-dir", tmp_path / "models", "--llama-server-program", llama_server_program]

        worker = await start_volunteer(*arguments, back_end=("--model", "model"))
        await wait_for_events("enrolled", "waiting")
        assert "CERTIFICATE_VERIFY_FAILED" in (await worker.wait_for_event("waiting"))["reason"]
        worker.process.kill()
        arguments += ["--tls-ca-file", certificates.ca_file]
        worker = await start_volunteer(*arguments, back_end=("--model", "model"))
        await wait_until(lambda: any(file.stat().st_size for file in tmp_path.glob("models/*/*.partial")), 120)
        worker.process.kill()
        worker = await start_volunteer(*arguments, back_end=("--model", "model"))
        server = await wait_for_events("downloading", "host_cache_enabled", "connected")
    assert offsets[0] == 0 < offsets[1] <= FIRST_PART_BYTES and len(offsets) == 2
    expected_text, _ = await reference.fetch_answer(8, temperature=0)
    assert await generate_text() == expected_text

    server.kill()
    await wait_for_events("server_starting")
    async with asyncio.timeout(120):
        while (event_name := json.loads(await worker.process.stdout.readline())["event"]) != "connected":
            assert event_name != "probing"
    await run_command("pause", "--pause-dir", tmp_path)
    assert await wait_for_events("paused") is None
    await run_command("resume", "--pause-dir", tmp_path)
    await wait_for_events("server_starting")
    await cluster.kill([cluster.get_node((await worker.wait_for_event("connected"))["router_id"])])
    server = await wait_for_events("connected")
    assert await generate_text() == expected_text

    save_directory = Path(server.cmdline()[server.cmdline().index("--slot-save-path") + 1])
    worker.process.kill()
    await wait_until(lambda: not (server.is_running() or save_directory.exists()))


@pytest.mark.parametrize("signal_number", [None, signal.SIGTERM, signal.SIGKILL])
async def test_server_ends_although_a_script_started_it_or_its_supervisor_got_a_signal(
    llama_server_program, model_file, tmp_path, signal_number
):
    script, directory = tmp_path / "llama.sh", create_server_directory()
    script.write_text(f'#!/bin/sh\n{llama_server_program} "$@"\nexit 0\n')
    script.chmod(0o755)
    async with run_llama_server(str(script), model_file, ["--threads", "1", "--ctx-size", "256"], directory):
        [supervisor] = [child for child in psutil.Process().children() if str(directory) in child.cmdline()]
        [server] = [child for child in supervisor.children(recursive=True) if child.name() == "llama-server"]
        if signal_number:
            supervisor.send_signal(signal_number)
    try:
        await wait_until(lambda: not server.is_running() or is_zombie(server))
        assert not directory.exists()
    finally:
        with contextlib.suppress(psutil.NoSuchProcess):
            server.kill()


def is_zombie(process):
    with contextlib.suppress(psutil.NoSuchProcess):
        return process.status() == psutil.STATUS_ZOMBIE


async def test_missing_program_is_named(model_file):
    with pytest.raises(ServerExitError, match="absent-program"):
        async with run_llama_server("absent-program", model_file, [], create_server_directory()):
            pass


async def test_export_refuses_a_prompt_option_from_the_environment(start_server, tmp_path):
    server = await start_server(environment={"LLAMA_ARG_CHAT_TEMPLATE": "chatml"})
    options = ("--llama-server", server.url, "--model", "model", "--download-url", "https://example.com/model.gguf")
    assert (
        "LLAMA_ARG_CHAT_TEMPLATE" in (await run_command("fingerprint", *options, cwd=tmp_path, expected_code=1)).stderr
    )
