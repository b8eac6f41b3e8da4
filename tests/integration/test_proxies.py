"""Real proxies in front of a router: nginx with its defaults, and HAProxy with the files of deploy/."""

import asyncio
import contextlib
import ctypes
import re
import subprocess
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from types import SimpleNamespace

import openai
import pytest

from nobleflow.api.redirects import serve_weight
from nobleflow.localcluster.system import require_privileges
from nobleflow.network.event_loop import run_event_loop
from tests.support.integration.openai_clients import LANGUAGES, MESSAGES, Answer
from tests.support.integration.operations import DEPLOY_DIRECTORY
from tests.support.integration.probe import ProbeFactory
from tests.support.integration.proxies import run_proxy
from tests.support.unit.api import (
    build_request,
    connect_socket,
    drop_incoming_packets,
    read_until_closed,
    wait_for_reader,
)
from tests.support.waiting import wait_until
from tests.unit.api.fakes import API_KEY, MODEL, parse_events, serve_api

CLONE_NEWNET = 0x40000000
NGINX_CONFIG = """
daemon off; master_process off; pid nginx.pid; error_log stderr;
events {{}}
http {{
    access_log off;
    client_body_temp_path .; proxy_temp_path .; fastcgi_temp_path .; uwsgi_temp_path .; scgi_temp_path .;
    server {{ listen 127.0.0.1:{port}; location / {{ proxy_pass {router_url}; }} }}
}}
"""


async def test_stream_behind_nginx_raises_in_both_sdks_when_its_router_is_killed(
    start_probe: ProbeFactory, tmp_path: Path, allocate_port: Callable[..., int]
) -> None:
    """nginx speaks HTTP/1.0 to the router, so the end of the connection is the end of the body."""
    probe, port = await start_probe(worker_count=4), allocate_port()
    (tmp_path / "nginx.conf").write_text(NGINX_CONFIG.format(port=port, router_url=probe.cluster.router_urls[0]))
    urls = [f"http://127.0.0.1:{port}"]
    async with run_proxy(port, "/usr/sbin/nginx", "-e", "stderr", "-p", tmp_path, "-c", "nginx.conf"):
        await Answer(probe, "python", "chat", urls).verify_text_and_charge()
        answers = []
        for language in sorted(LANGUAGES):  # Node.js is first, because its start can outlast an answer.
            answers += [Answer(probe, language, reader, urls) for reader in ("chat", "responses")]
            await asyncio.gather(*(answer.wait_for_more_text() for answer in answers))
        await probe.cluster.kill([probe.cluster.routers[0]])
        await asyncio.gather(*(answer.task for answer in answers))
    assert ["error" in answer.records[-1] for answer in answers] == [True] * len(answers)


@pytest.mark.parametrize("environment", [{}, {"TCP_RETRIES_ARE_LIMITED": "1"}])
async def test_client_that_offers_http_2_to_haproxy_notices_a_cut_response(
    tmp_path: Path, allocate_port: Callable[..., int], environment: dict[str, str]
) -> None:
    async def send_cut_response(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        await reader.readuntil(b"\r\n\r\n")
        writer.write(b"HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n4\r\ntext\r\n")
        await has_text.wait()
        writer.close()

    has_text, port, pem_file = asyncio.Event(), allocate_port(), tmp_path / "public.pem"
    command = ["openssl", "req", "-x509", "-nodes", "-subj", "/CN=localhost", "-keyout", "-", "-out", "-"]
    pem_file.write_bytes(subprocess.run(command, capture_output=True, check=True).stdout)
    async with await asyncio.start_server(send_cut_response, "127.0.0.1", 0) as router:
        config = build_haproxy_config(router.sockets[0].getsockname()[1]).replace(":443", f"127.0.0.1:{port}")
        (tmp_path / "haproxy.cfg").write_text(config.replace("/etc/haproxy/public.pem", str(pem_file)))
        async with run_proxy(port, "/usr/sbin/haproxy", "-db", "-f", tmp_path / "haproxy.cfg", **environment):
            options = ["--http2", "--insecure", "--no-buffer", "--silent", "--noproxy", "*"]
            url = f"https://127.0.0.1:{port}/v1/streams"
            curl = await asyncio.create_subprocess_exec("curl", *options, url, stdout=subprocess.PIPE)
            assert await curl.stdout.readexactly(4) == b"text"
            has_text.set()
            assert await curl.wait() != 0


async def test_haproxy_deals_the_calls_of_a_plain_sdk_by_the_routers_weights(
    tmp_path: Path, allocate_port: Callable[..., int]
) -> None:
    port, weight_ports, stats_port = allocate_port(), [allocate_port() for _ in range(3)], allocate_port()
    balancers = [SimpleNamespace(router_shed_share=share) for share in (0.5, 0.0, 0.0)]

    async def read_weight() -> int:
        reader, writer = await asyncio.open_connection("127.0.0.1", stats_port)
        with contextlib.closing(writer):
            writer.write(b"get weight clients/router-1\n")
            return int((await reader.read()).split()[0])

    async def start_calls(count: int, expected_weight: int) -> list[int]:
        async def has_weight() -> bool:
            return await read_weight() == expected_weight

        await wait_until(has_weight)
        for _ in range(count):
            call = sdk.chat.completions.create(model=MODEL.name, messages=MESSAGES, stream=True)
            await stack.enter_async_context(await call)
        return [len(router.stream_service.streams) for router in routers]

    async with contextlib.AsyncExitStack() as stack:
        routers = [await stack.enter_async_context(serve_api()) for _ in range(3)]
        config = (DEPLOY_DIRECTORY / "haproxy.cfg").read_text().partition("backend workers\n")[0]
        config = config.replace("maxconn 100000", f"maxconn 200\n    stats socket ipv4@127.0.0.1:{stats_port}")
        config = re.sub(r"(?m)^ *(default-server check|use_backend workers) .*", "", config)
        config = re.sub(r":443 ssl crt \S+ alpn \S+", f"127.0.0.1:{port}", config)
        for number, (router, weight_port, balancer) in enumerate(zip(routers, weight_ports, balancers, strict=True), 1):
            config = re.sub(rf"router-{number}\.example.*", f"127.0.0.1:{router.port} agent-port {weight_port}", config)
            stack.callback(asyncio.create_task(serve_weight("127.0.0.1", weight_port, balancer)).cancel)
            router.context.redirects.set_targets(1.0, {"http://127.0.0.1:1": 1.0})
        (tmp_path / "haproxy.cfg").write_text(config)
        await stack.enter_async_context(run_proxy(port, "/usr/sbin/haproxy", "-db", "-f", tmp_path / "haproxy.cfg"))
        headers = {"Nobleflow-Redirect": "true"}
        sdk = openai.AsyncOpenAI(base_url=f"http://127.0.0.1:{port}/v1", api_key=API_KEY, default_headers=headers)
        await stack.enter_async_context(sdk)

        assert await start_calls(50, expected_weight=50) == pytest.approx([10, 20, 20], abs=1)
        balancers[0].router_shed_share = 0.0
        assert await start_calls(10, expected_weight=100) == pytest.approx([20, 20, 20], abs=1)


def build_haproxy_config(router_port: int) -> str:
    """Return deploy/haproxy.cfg with one plaintext router."""
    config = (DEPLOY_DIRECTORY / "haproxy.cfg").read_text().replace("100000", "200")
    config = re.sub(r"(?m)^ *(default-server|server router-[23]) .*", "", config)
    return re.sub(r"server router-1 .*", f"server router-1 127.0.0.1:{router_port}", config)


@pytest.mark.parametrize("has_override", [True, False])
def test_haproxy_detaches_vanished_clients_and_keeps_a_stalled_one(tmp_path: Path, has_override: bool) -> None:
    require_privileges("network namespaces", ["ip", "sysctl"])

    def run_in_new_network_namespace() -> None:
        assert ctypes.CDLL(None).unshare(CLONE_NEWNET) == 0
        subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
        run_event_loop(verify_haproxy_clients(tmp_path / "haproxy.cfg", has_override))

    # Only the executor's thread and its child processes enter the namespace, which has its own kernel settings.
    with ThreadPoolExecutor(1) as executor:
        executor.submit(run_in_new_network_namespace).result()


async def verify_haproxy_clients(config_file: Path, has_override: bool) -> None:
    environment = {}
    if has_override:
        override = (DEPLOY_DIRECTORY / "haproxy-override.conf").read_text()
        subprocess.run(re.findall(r"ExecStartPre=\+(.*)", override)[0].split(), check=True)
        environment = dict(re.findall(r"Environment=(.*)=(.*)", override))
    async with serve_api() as api:
        config = build_haproxy_config(api.port)
        config_file.write_text(re.sub(r":443 ssl crt \S+ alpn \S+", "127.0.0.1:443", config))
        api.port = 443
        async with run_proxy(api.port, "/usr/sbin/haproxy", "-db", "-f", config_file, **environment):
            stalled_socket = await connect_socket(api, build_request(version="1.0"), receive_buffer_bytes=4096)
            stalled_stream = await wait_for_reader(api)
            stalled_stream.append_tokens(*["token"] * 5000)
            for index, path in enumerate(["/v1/streams", "/v1/chat/completions"], 1):
                with await connect_socket(api, build_request(path)) as vanished_socket:
                    stream = await wait_for_reader(api, index)
                    drop_incoming_packets(vanished_socket)
                    if path == "/v1/streams":
                        stream.append_tokens("unacknowledged")
                    await wait_until(lambda stream=stream: not stream.readers)

            # The window has now been zero for twice the time that detached each of the others.
            with stalled_socket:
                if has_override:
                    stalled_stream.finish()
                    assert parse_events((await read_until_closed(stalled_socket)).decode())[-1]["event"] == "done"
