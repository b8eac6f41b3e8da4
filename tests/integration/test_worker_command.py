"""`nobleflow worker` as a volunteer runs it."""

import asyncio
import fcntl
import json
import os
import signal
import sys

import pytest
from aiohttp import web
from aiohttp.test_utils import TestServer

from nobleflow.client import AsyncClient
from nobleflow.localcluster import LocalCluster
from nobleflow.network.tls import create_server_context
from nobleflow.protocol.credentials import sign_worker_credential
from nobleflow.protocol.worker import WORKER_PATH, Welcome, encode_frame
from nobleflow.worker.pause import PauseRequests
from tests.conftest import ClusterFactory
from tests.support.certificates import create_certificates
from tests.support.integration.commands import NOBLEFLOW, run_command, run_program
from tests.support.integration.operations import list_events
from tests.support.waiting import wait_until
from tests.unit.worker.fake_llama_server import ANSWER_IDS, CONTEXT_TOKENS, FakeLlamaServer

CREDENTIAL = "nfw.volunteer.0123"


@pytest.fixture
async def start_worker(tmp_path):
    processes = []

    async def start(*arguments, credential=CREDENTIAL, back_end=("--simulate",)):
        process = await asyncio.create_subprocess_exec(
            *(sys.executable, "-m", "nobleflow", "worker", *back_end, *map(str, arguments)),
            env=os.environ | {"NOBLEFLOW_WORKER_CREDENTIAL": credential, "NOBLEFLOW_PAUSE_DIR": str(tmp_path)},
            stdout=asyncio.subprocess.PIPE,
            stderr=asyncio.subprocess.PIPE,
        )
        processes.append(process)
        return process

    yield start
    for process in processes:
        if process.returncode is None:
            process.kill()
        await process.communicate()


async def read_line(process):
    return (await asyncio.wait_for(process.stdout.readline(), 60)).decode()


async def test_volunteer_sees_the_earnings_that_the_ledger_paid(start_cluster: ClusterFactory, start_worker) -> None:
    cluster: LocalCluster = await start_cluster(worker_count=1)
    [worker] = cluster.workers
    async with AsyncClient(cluster.router_urls, cluster.api_key) as client:
        stream = client.create_stream(model=cluster.model, prompt_token_ids=[1, 2], max_tokens=12, ignore_eos=True)
        await stream.read_text()
        [claim] = await wait_until(lambda: list_events(worker, "claim"))
        assert (await client.get_receipt(stream.receipt)).paid_amount == 12
    assert claim == {
        "event": "claim",
        "receipt": stream.receipt,
        "epoch": 1,
        "status": "paid",
        "amount": 12,
        "cause": None,
    }
    worker.send_signal(signal.SIGINT)
    assert await worker.wait_for_exit() == 0
    assert list_events(worker, "status")[-1]["earned_credits"] == 12

    credential = sign_worker_credential(cluster.secrets, worker.node_id)
    next_run = await start_worker("--router", cluster.worker_urls[0], credential=credential)
    while "Lifetime: 12 credits earned, 0 paid out." not in (line := await read_line(next_run)):
        assert line


async def test_exit_during_an_answer_prints_its_pay(start_cluster: ClusterFactory) -> None:
    cluster: LocalCluster = await start_cluster(worker_count=1)
    [worker] = cluster.workers
    async with AsyncClient(cluster.router_urls, cluster.api_key) as client:
        stream = client.create_stream(model=cluster.model, prompt_token_ids=[1, 2], max_tokens=48, ignore_eos=True)
        await anext(stream)
        worker.send_signal(signal.SIGINT)
        await stream.read_text()
    assert await worker.wait_for_exit() == 0
    totals = list_events(worker, "status")[-1]
    assert (totals["earned_credits"], totals["pending_job_count"]) == (48, 0)


async def test_pause_hands_off_the_answer_and_resume_takes_new_ones(start_cluster: ClusterFactory, tmp_path) -> None:
    cluster: LocalCluster = await start_cluster()
    worker = await cluster.add_worker(options={"pause_dir": tmp_path / "pauses"})
    request = {"model": cluster.model, "prompt_token_ids": [1], "ignore_eos": True}
    async with AsyncClient(cluster.router_urls, cluster.api_key) as client:
        stream = client.create_stream(max_tokens=50_000, **request)
        await anext(stream)
        replacement = await cluster.add_worker()
        await run_command("pause", "--pause-dir", tmp_path / "pauses")
        await wait_until(lambda: list_events(worker, "paused"))
        assignments = await client.get_assignments(stream.receipt)
        assert [assignment.worker_id for assignment in assignments] == [worker.node_id, replacement.node_id]
        await client.cancel_stream(stream.receipt)
        await stream.aclose()
        replacement.send_signal(signal.SIGINT)
        await replacement.wait_for_exit()

        await run_command("resume", "--pause-dir", tmp_path / "pauses")
        await wait_until(lambda: len(list_events(worker, "connected")) == 2)
        stream = client.create_stream(max_tokens=5, **request)
        await stream.read_text()
        assert (await client.wait_for_settlement(stream.receipt)).paid_worker_id == worker.node_id


async def test_worker_remembers_discovered_routers_across_a_pause(start_cluster, start_worker, tmp_path) -> None:
    async def read_event(name: str) -> None:
        while json.loads(await read_line(worker))["event"] != name:
            pass

    cluster: LocalCluster = await start_cluster()
    credential = sign_worker_credential(cluster.secrets, "volunteer")
    worker = await start_worker("--router", cluster.worker_urls[0], "--json", credential=credential)
    await read_event("connected")
    cluster.routers[0].kill()
    await read_event("connected")
    await run_command("pause", "--pause-dir", tmp_path)
    await read_event("paused")

    await run_command("resume", "--pause-dir", tmp_path)

    await asyncio.wait_for(read_event("connected"), 30)


async def test_worker_follows_the_restarts_of_its_llama_server(
    start_cluster, start_worker, allocate_port, tmp_path, monkeypatch
) -> None:
    async def read_event(name: str) -> dict:
        while (event := json.loads(await read_line(worker)))["event"] != name:
            pass
        return event

    def create_server(context_tokens: int) -> FakeLlamaServer:
        server = FakeLlamaServer(model_file)
        server.http_server.port = port
        server.properties["default_generation_settings"]["n_ctx"] = context_tokens
        return server

    monkeypatch.setenv("XDG_CONFIG_HOME", str(tmp_path / "state"))
    port, model_file = allocate_port(), tmp_path / "model.gguf"
    model_file.write_bytes(b"weights")
    async with create_server(CONTEXT_TOKENS).http_server:
        options = ("--llama-server", f"http://127.0.0.1:{port}", "--model", "model", "--json")
        entry = (await run_command("fingerprint", *options, "--trust-llama-server", cwd=tmp_path)).stdout
        cluster = await start_cluster(router_options={"models": f"[{entry}]"})
    credential = sign_worker_credential(cluster.secrets, "volunteer")
    worker = await start_worker("--router", cluster.worker_urls[0], credential=credential, back_end=options)

    for context_tokens in (CONTEXT_TOKENS, 2 * CONTEXT_TOKENS):
        await read_event("waiting")
        server = create_server(context_tokens)
        server.is_loading = True
        async with server.http_server, AsyncClient(cluster.router_urls, cluster.api_key) as client:
            await asyncio.sleep(1)
            server.is_loading = False
            await read_event("connected")
            stream = client.create_stream(model="model", messages=[{"role": "user", "content": "Hi"}], max_tokens=99)
            assert await stream.read_text() == bytes(ANSWER_IDS).decode()

    await read_event("waiting")
    model_file.write_bytes(b"other weights")
    server = create_server(500)
    server.is_loading = True
    async with server.http_server:
        await wait_until(lambda: server.loading_reply_count)
        server.is_loading = False
        error = (await worker.communicate())[1].decode()
    assert worker.returncode == 1
    assert "GGUF file differs" in error and "context_tokens=500 and needs 2000" in error and "template" not in error


async def test_pause_lasts_until_the_last_program_ends(tmp_path) -> None:
    requests = PauseRequests(tmp_path)
    program = [sys.executable, "-c", "print(flush=True); input(); raise SystemExit(7)"]
    pipes = {"stdin": asyncio.subprocess.PIPE, "stdout": asyncio.subprocess.PIPE}
    first, second = [
        await asyncio.create_subprocess_exec(*NOBLEFLOW, "pause", "--pause-dir", tmp_path, *program, **pipes)
        for _ in range(2)
    ]
    await asyncio.gather(read_line(first), read_line(second))
    await first.communicate(b"\n")
    assert (first.returncode, requests.is_paused) == (7, True)
    second.terminate()
    assert (await second.wait(), requests.is_paused) == (128 + signal.SIGTERM, False)

    result = await run_command("pause", "--pause-dir", tmp_path, tmp_path / "missing", expected_code=1)
    assert "No such file" in result.stderr
    assert not requests.is_paused


async def test_worker_commands_need_no_unix_module() -> None:
    modules = "nobleflow.cli.worker, nobleflow.cli.chat, nobleflow.cli.operations, nobleflow.worker.llama_managed"
    # psutil chooses its own modules by the platform.
    blocker = "import sys, psutil; sys.modules.update(dict.fromkeys(['fcntl', 'pwd', 'resource', 'uvloop']))"
    await run_program(sys.executable, "-c", f"{blocker}; import {modules}")


async def test_second_signal_ends_the_notice_period(start_cluster: ClusterFactory) -> None:
    cluster: LocalCluster = await start_cluster(worker_count=1, worker_options={"notice_seconds": 1000})
    [worker] = cluster.workers
    async with AsyncClient(cluster.router_urls, cluster.api_key) as client:
        stream = client.create_stream(model=cluster.model, prompt_token_ids=[1], max_tokens=50_000, ignore_eos=True)
        await anext(stream)
        worker.send_signal(signal.SIGTERM)
        await wait_until(lambda: list_events(worker, "departing"))
        # No replacement exists, so the departing worker goes on writing.
        offset = stream.next_offset
        while stream.next_offset < offset + 40:
            await anext(stream)
        worker.send_signal(signal.SIGTERM)
        assert await worker.wait_for_exit() == 0
        await stream.aclose()


async def test_only_a_signed_credential_is_accepted(start_cluster: ClusterFactory, start_worker) -> None:
    cluster: LocalCluster = await start_cluster()
    forged = await start_worker("--router", cluster.worker_urls[0])
    _, error = await forged.communicate()
    assert (forged.returncode, error) == (1, b"error: the router refused the credential (HTTP 401)\n")

    valid = await start_worker(
        "--router", cluster.worker_urls[0], credential=sign_worker_credential(cluster.secrets, "volunteer")
    )
    while "as volunteer" not in (line := await read_line(valid)):
        assert line


async def test_tls_is_verified_and_router_text_cannot_control_the_terminal(tmp_path, start_worker) -> None:
    credentials = []

    async def serve_worker(request):
        credentials.append(request.headers["Authorization"])
        socket = web.WebSocketResponse()
        await socket.prepare(request)
        async for _ in socket:
            await socket.send_bytes(encode_frame(Welcome("volunteer", "router\x1b[2J", [])))
        return socket

    certificates = create_certificates(tmp_path)
    application = web.Application()
    application.router.add_get(WORKER_PATH, serve_worker)
    server = TestServer(application)
    await server.start_server(ssl=create_server_context(certificates.cert_file, certificates.key_file))
    try:
        url = f"wss://127.0.0.1:{server.port}"
        assert "CERTIFICATE_VERIFY_FAILED" in (await read_line(await start_worker("--router", url))).upper().replace(
            " ", "_"
        )
        assert not credentials
        worker = await start_worker("--router", url, "--tls-ca-file", certificates.ca_file)
        while "Connected to router router\\x1b[2J" not in (line := await read_line(worker)):
            assert line
        assert credentials[0] == f"Bearer {CREDENTIAL}"
        worker.terminate()
        assert await worker.wait() == 0
    finally:
        await server.close()


@pytest.mark.parametrize(
    ("arguments", "credential", "message"),
    [
        (["--simulate"], "", "NOBLEFLOW_WORKER_CREDENTIAL"),
        (["--simulate"], "nfw.a\r\nHost: b", "NOBLEFLOW_WORKER_CREDENTIAL"),
        (["--simulate", "--router", "http://127.0.0.1:{port}"], CREDENTIAL, "expected ws://"),
        (["--llama-server", "http://127.0.0.1:{port}"], CREDENTIAL, "needs --model"),
        (["--model", "m", "--llama-server-program", "/missing"], CREDENTIAL, "install llama.cpp"),
        ([], CREDENTIAL, "either --model"),
        (["--simulate", "--llama-server", "http://127.0.0.1:{port}"], CREDENTIAL, "either --model"),
    ],
)
async def test_invalid_option_is_explained(arguments, credential, message, start_worker, allocate_port) -> None:
    port = allocate_port()
    arguments = [argument.format(port=port) for argument in ["--router", "ws://127.0.0.1:{port}", *arguments]]
    worker = await start_worker(*arguments, credential=credential, back_end=())
    _, error = await worker.communicate()
    assert worker.returncode == 2
    assert message in error.decode()


async def test_restarted_worker_refuses_a_file_that_was_replaced_under_a_remote_server(
    start_worker, allocate_port, tmp_path, monkeypatch
) -> None:
    """Like a server on another machine, the fake has no local process that is named llama-server."""
    model_file = tmp_path / "model.gguf"
    model_file.write_bytes(b"weights")
    server = FakeLlamaServer(model_file)
    monkeypatch.setenv("XDG_CONFIG_HOME", str(tmp_path))

    async def read_startup_error():
        options = ("--llama-server", str(server.http_server.make_url("")), "--model", "model", "--json")
        options += ("--pause-dir", "/proc/pauses", "--trust-llama-server")  # The systemd unit cannot write pauses.
        worker = await start_worker("--router", f"ws://127.0.0.1:{allocate_port()}", back_end=options)
        if await read_line(worker):
            worker.kill()
        return (await worker.communicate())[1].decode()

    async with server.http_server:
        server.properties["media_marker"] = "first run"
        assert await read_startup_error() == ""
        model_file.write_bytes(b"other weights")
        assert "restart llama-server" in await read_startup_error()
        server.properties["media_marker"] = "second run"
        assert await read_startup_error() == ""


@pytest.mark.parametrize("fault", ["closed_output", "blocked_output", "blocked_lookup"])
async def test_signal_ends_the_worker_with_0(fault, tmp_path, request) -> None:
    """The lookup signals the worker, so the signal surely arrives during it."""
    program = (
        "import os, runpy, signal, socket, time\n"
        "def look_up_host(*_):\n"
        "    os.kill(os.getpid(), signal.SIGINT)\n"
        f"    time.sleep({600 * (fault == 'blocked_lookup')})\n"
        "    raise socket.gaierror()\n"
        "socket.getaddrinfo = look_up_host\n"
        "runpy.run_module('nobleflow', run_name='__main__')\n"
    )
    read_descriptor, write_descriptor = os.pipe()
    if fault == "closed_output":
        os.close(read_descriptor)
    else:
        request.addfinalizer(lambda: os.close(read_descriptor))
        os.write(write_descriptor, bytes(fcntl.fcntl(write_descriptor, fcntl.F_GETPIPE_SZ)))
    process = await asyncio.create_subprocess_exec(
        *(sys.executable, "-c", program, "worker", "--simulate", "--router", "ws://localhost:1"),
        env=os.environ | {"NOBLEFLOW_WORKER_CREDENTIAL": CREDENTIAL, "NOBLEFLOW_PAUSE_DIR": str(tmp_path)},
        stdout=asyncio.subprocess.DEVNULL if fault == "blocked_lookup" else write_descriptor,
    )
    os.close(write_descriptor)
    try:
        assert await asyncio.wait_for(process.wait(), 60) == 0
    finally:
        if process.returncode is None:
            process.kill()
            await process.wait()
