"""Real proxies in front of a router: nginx with its defaults, and HAProxy with the files of deploy/."""

import asyncio
import contextlib
import ctypes
import math
import re
import subprocess
from collections.abc import AsyncIterator, Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from types import SimpleNamespace

import aiohttp
import openai
import pytest
from aiohttp import web
from aiohttp.test_utils import RawTestServer
from yarl import URL

from nobleflow.api.redirects import serve_weight
from nobleflow.localcluster.system import require_privileges
from nobleflow.network.event_loop import run_event_loop
from nobleflow.protocol.credentials import sign_api_key
from tests.support.integration.openai_clients import LANGUAGES, MESSAGES, Answer
from tests.support.integration.operations import DEPLOY_DIRECTORY
from tests.support.integration.probe import ProbeFactory
from tests.support.integration.proxies import build_plaintext_config, run_proxy
from tests.support.unit.api import (
    build_request,
    connect_socket,
    drop_incoming_packets,
    read_until_closed,
    wait_for_reader,
)
from tests.support.waiting import wait_until
from tests.unit.api.fakes import API_KEY, MODEL, SECRETS, parse_events, serve_api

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
        config = build_haproxy_config(router.sockets[0].getsockname()[1])
        config = config.replace("bind :443", f"bind 127.0.0.1:{port}")
        (tmp_path / "haproxy.cfg").write_text(config.replace("/etc/haproxy/public.pem", str(pem_file)))
        async with run_proxy(port, "/usr/sbin/haproxy", "-db", "-f", tmp_path / "haproxy.cfg", **environment):
            options = ["--http2", "--insecure", "--no-buffer", "--silent", "--noproxy", "*"]
            url = f"https://127.0.0.1:{port}/v1/streams"
            curl = await asyncio.create_subprocess_exec("curl", *options, url, stdout=subprocess.PIPE)
            assert await curl.stdout.readexactly(4) == b"text"
            has_text.set()
            assert await curl.wait() != 0


class BalancedRouters:
    """deploy/haproxy.cfg before three routers that would redirect every request."""

    def __init__(self, stack: contextlib.AsyncExitStack) -> None:
        self._stack = stack
        self.balancers = [SimpleNamespace(router_shed_share=0.0) for _ in range(3)]

    async def start(self, config_file: Path, allocate_port: Callable[..., int]) -> None:
        stack, port, self._stats_port = self._stack, allocate_port(), allocate_port()
        self.routers = [await stack.enter_async_context(serve_api()) for _ in self.balancers]
        weight_ports = [allocate_port() for _ in self.balancers]
        for router, weight_port, balancer in zip(self.routers, weight_ports, self.balancers, strict=True):
            stack.callback(asyncio.create_task(serve_weight("127.0.0.1", weight_port, balancer)).cancel)
            router.context.redirects.set_targets(1.0, {"http://127.0.0.1:1": 1.0})
        ports = zip(self.routers, weight_ports, strict=True)
        config = build_plaintext_config(
            port, [f"127.0.0.1:{router.port} agent-port {agent}" for router, agent in ports]
        )
        config = re.sub(r"(?m)^ *default-server check .*", "", config)
        config_file.write_text(
            config.replace("global\n", f"global\n    stats socket ipv4@127.0.0.1:{self._stats_port}\n")
        )
        await stack.enter_async_context(run_proxy(port, "/usr/sbin/haproxy", "-db", "-f", config_file))
        headers = {"Nobleflow-Redirect": "true"}
        sdk = openai.AsyncOpenAI(base_url=f"http://127.0.0.1:{port}/v1", api_key=API_KEY, default_headers=headers)
        self._sdk = await stack.enter_async_context(sdk)

    async def set_weight(self, weight: int) -> None:
        """Of the first router."""

        async def has_weight() -> bool:
            return int((await self._run_command("get weight clients/router-1")).split()[0]) == weight

        self.balancers[0].router_shed_share = 1 - weight / 100
        await wait_until(has_weight)

    def count_streams(self) -> list[int]:
        return [len(router.stream_service.streams) for router in self.routers]

    async def open_stream(self, api_key: str = API_KEY, headers: dict[str, str] | None = None) -> openai.AsyncStream:
        completions = self._sdk.with_options(api_key=api_key).chat.completions
        call = completions.create(model=MODEL.name, messages=MESSAGES, stream=True, extra_headers=headers)
        return await self._stack.enter_async_context(await call)

    async def find_router_index(self, api_key: str = API_KEY, headers: dict[str, str] | None = None) -> int:
        """Send one request while no other is open."""

        async def is_idle() -> bool:
            rows = [line.split(",") for line in (await self._run_command("show stat")).splitlines()]
            return all(row[4] == "0" for row in rows if row[0] == "clients")

        await wait_until(is_idle)
        for router in self.routers:
            router.stream_service._keyed_streams.clear()
        counts = self.count_streams()
        await (await self.open_stream(api_key, headers)).close()
        return [old != new for old, new in zip(counts, self.count_streams(), strict=True)].index(True)

    async def count_cancelling_routers(self) -> int:
        """Repeat one cancellation, and return how many routers have had a request."""
        for _ in range(12):
            with pytest.raises(openai.NotFoundError):
                await self._sdk.post("/streams/unknown/cancel", cast_to=object)
        rows = [line.split(",") for line in (await self._run_command("show stat")).splitlines()]
        return sum(row[7] != "0" for row in rows if row[0] == "clients" and row[1] != "BACKEND")

    async def _run_command(self, command: str) -> str:
        reader, writer = await asyncio.open_connection("127.0.0.1", self._stats_port)
        with contextlib.closing(writer):
            writer.write(f"{command}\n".encode())
            return (await reader.read()).decode()


@pytest.fixture
async def haproxy(tmp_path: Path, allocate_port: Callable[..., int]) -> AsyncIterator[BalancedRouters]:
    async with contextlib.AsyncExitStack() as stack:
        routers = BalancedRouters(stack)
        await routers.start(tmp_path / "haproxy.cfg", allocate_port)
        yield routers


async def test_haproxy_spreads_the_calls_of_one_busy_key_by_the_routers_weights(haproxy: BalancedRouters) -> None:
    for weight, call_count, fair_counts in [(50, 50, [10, 20, 20]), (100, 10, [20, 20, 20])]:
        await haproxy.set_weight(weight)
        for _ in range(call_count):
            await haproxy.open_stream()
        counts = zip(haproxy.count_streams(), fair_counts, strict=True)
        assert all(count <= math.ceil(1.05 * fair_count) + 1 for count, fair_count in counts), haproxy.count_streams()


async def test_haproxy_keeps_each_key_on_its_router_unless_that_lowers_its_weight(haproxy: BalancedRouters) -> None:
    api_keys = [sign_api_key(SECRETS, f"wallet-{index}", "key") for index in range(60)]
    indexes = [await haproxy.find_router_index(api_key) for api_key in api_keys]
    assert set(indexes) == {0, 1, 2}
    assert [await haproxy.find_router_index(api_key) for api_key in api_keys] == indexes

    await haproxy.set_weight(30)
    new_indexes = [await haproxy.find_router_index(api_key) for api_key in api_keys]
    assert {old for old, new in zip(indexes, new_indexes, strict=True) if old != new} == {0}


async def test_haproxy_sends_repeats_to_other_routers_than_the_keys(haproxy: BalancedRouters) -> None:
    first_indexes = {await haproxy.find_router_index(headers={"Idempotency-Key": key}) for key in "abc"}
    assert len(first_indexes) == 1
    for headers in ({"Idempotency-Key": "a"}, {"X-Stainless-Retry-Count": "1"}):
        assert len({await haproxy.find_router_index(headers=headers) for _ in range(12)}) == 3


async def test_haproxy_does_not_hash_cancellations_to_the_keys_router(haproxy: BalancedRouters) -> None:
    assert await haproxy.count_cancelling_routers() == 3


def build_checking_config(port: int, statistics_port: int, router_ports: list[int]) -> str:
    """Return the shipped configuration with its health checks, but without TLS."""
    config = (DEPLOY_DIRECTORY / "haproxy.cfg").read_text().replace("100000", "200")
    config = re.sub(r" check-ssl| ssl verify .*| ssl crt .*| agent-check .*", "", config)
    config = re.sub(r"router-(\d).example.com:.*", lambda match: f"127.0.0.1:{router_ports[int(match[1]) - 1]}", config)
    config += f"listen statistics\n    bind 127.0.0.1:{statistics_port}\n    stats uri /\n"
    return config.replace("bind :443", f"bind 127.0.0.1:{port}")


async def fetch_statistics(session: aiohttp.ClientSession, statistics_port: int) -> list[list[str]]:
    async with session.get(f"http://127.0.0.1:{statistics_port}/;csv") as response:
        return [line.split(",") for line in (await response.text()).splitlines()]


async def test_haproxy_sends_a_refused_resume_to_routers_that_are_not_ready(
    tmp_path: Path, allocate_port: Callable[..., int]
) -> None:
    async def answer_on_majority(request: web.BaseRequest) -> web.Response:
        return web.Response(status=503 if request.path.endswith("nf_minority") else 200)

    async def answer_on_minority(request: web.BaseRequest) -> web.Response:
        return web.Response(status=200 if request.path.endswith(("nf_minority", "healthz")) else 503)

    async def fetch_statuses(path: str) -> list[int]:
        return [(await session.get(f"http://127.0.0.1:{port}{path}")).status for _ in range(4)]

    async def is_minority_down() -> bool:
        return any(
            row[0] == "clients" and row[17] == "DOWN" for row in await fetch_statistics(session, statistics_port)
        )

    port, statistics_port, config_file = allocate_port(), allocate_port(), tmp_path / "haproxy.cfg"
    async with (
        RawTestServer(answer_on_majority) as majority,
        RawTestServer(answer_on_minority) as minority,
        aiohttp.ClientSession() as session,
    ):
        config_file.write_text(build_checking_config(port, statistics_port, [majority.port] * 2 + [minority.port]))
        async with run_proxy(statistics_port, "/usr/sbin/haproxy", "-db", "-f", config_file):
            await wait_until(is_minority_down, 30)

            assert 200 in await fetch_statuses("/v1/streams/nf_minority")
            assert await fetch_statuses("/v1/streams/nf_majority") == await fetch_statuses("/v1/models") == [200] * 4


async def test_haproxy_uses_live_routers_while_none_is_ready_and_hides_private_routes(
    tmp_path: Path, allocate_port: Callable[..., int]
) -> None:
    async def answer_request(request: web.BaseRequest) -> web.Response:
        return web.Response(status=503 if request.path == "/readyz" else 200)

    async def fetch_status(path: str) -> int:
        async with session.get(URL(f"http://127.0.0.1:{port}{path}", encoded=True)) as response:
            return response.status

    async def are_ready_backends_down() -> bool:
        rows = await fetch_statistics(session, statistics_port)
        return {row[17] for row in rows if row[0] in ("clients", "workers")} == {"DOWN"}

    port, statistics_port, config_file = allocate_port(), allocate_port(), tmp_path / "haproxy.cfg"
    async with RawTestServer(answer_request) as router, aiohttp.ClientSession() as session:
        config_file.write_text(build_checking_config(port, statistics_port, [router.port] * 3))
        async with run_proxy(statistics_port, "/usr/sbin/haproxy", "-db", "-f", config_file):
            await wait_until(are_ready_backends_down, 30)

            assert [await fetch_status(path) for path in ("/v1/streams/receipt", "/v1/worker")] == [200, 200]
            for path in ("/admin/streams/%zz", "/management/v1/wallets/%zz", "/metrics%", "/%61dmin/status"):
                assert await fetch_status(path) == 404, path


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
