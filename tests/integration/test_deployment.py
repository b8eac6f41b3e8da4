"""The files of deploy/, run with TLS on every connection and HAProxy in front."""

import asyncio
import contextlib
import json
import re
import signal
import ssl
import subprocess
import sys
from collections.abc import AsyncIterator, Callable
from pathlib import Path

import aiohttp
import pytest

from nobleflow.client import AsyncClient
from tests.support.certificates import create_certificates
from tests.support.integration.commands import NOBLEFLOW, run_command
from tests.support.integration.operations import DEPLOY_DIRECTORY
from tests.support.waiting import wait_until

HOST = "localhost"


class Deployment:
    """Follows docs/deployment.md, with ports in place of machines and SQLite in place of three ledger nodes."""

    def __init__(self, directory: Path, allocate_port: Callable[..., int]) -> None:
        self.directory = directory
        self.certificates = create_certificates(directory, f"DNS:{HOST}")
        self.tls_context = ssl.create_default_context(cafile=self.certificates.ca_file)
        self.secrets_file = directory / "secrets.json"
        self.public_port, self.ledger_port = allocate_port(), allocate_port()
        self.public_url = f"https://{HOST}:{self.public_port}"
        self.router_ports = {f"router-{number}": allocate_port(4) for number in (1, 2, 3)}
        self.processes: dict[str, subprocess.Popen[bytes]] = {}
        self.ca_options = ["--tls-ca-file", self.certificates.ca_file]

    async def start(self) -> None:
        await run_command("secrets", "generate", self.secrets_file)
        _, cert_file, key_file = self.certificates
        self.start_process(
            "ledger",
            *(*NOBLEFLOW, "ledger", "serve", "--data-dir", self.directory / "ledger", "--port", self.ledger_port),
            *("--secrets-file", self.secrets_file, "--tls-cert-file", cert_file, "--tls-key-file", key_file),
        )
        for router_id in self.router_ports:
            self.start_router(router_id)
        (self.directory / "public.pem").write_bytes(cert_file.read_bytes() + key_file.read_bytes())
        haproxy_file = self._copy_example("haproxy.cfg", {":443": f"127.0.0.1:{self.public_port}", "100000": "200"})
        self.start_process("haproxy", "/usr/sbin/haproxy", "-db", "-f", haproxy_file)

        ledger_options = ["--secrets-file", self.secrets_file, "--ledger-addresses", f"{HOST}:{self.ledger_port}"]
        await self.wait_until_serving()
        await run_command("wallet", "create", "alice", "--balance", 10**6, *ledger_options, *self.ca_options)
        key = await run_command("key", "create", "alice", "--json", *ledger_options, *self.ca_options)
        self.api_key = json.loads(key.stdout)["api_key"]
        volunteer = await run_command("volunteer", "enroll", "--json", "--secrets-file", self.secrets_file)
        (self.directory / "credential").write_text(json.loads(volunteer.stdout)["credential"])
        self.start_process(
            "worker",
            *(*NOBLEFLOW, "worker", "--simulate", "--router", f"wss://{HOST}:{self.public_port}", "--json"),
            *("--credential-file", self.directory / "credential", "--tls-ca-file", self.certificates.ca_file),
        )
        await wait_until(lambda: '"connected"' in (self.directory / "worker.log").read_text(), 60)

    def start_router(self, router_id: str) -> None:
        port = self.router_ports[router_id]
        replacements = {'"router-1"': f'"{router_id}"', "/var/lib/nobleflow/router": str(self.directory / router_id)}
        replacements["# simulate = true"] = "simulate = true"
        config_file = self._copy_example("router.toml", replacements | {"0.0.0.0": "127.0.0.1"}, f"{router_id}-")
        ports = ["--port", port, "--worker-port", port + 1, "--peer-port", port + 2, "--weight-port", port + 3]
        self.start_process(router_id, *NOBLEFLOW, "router", "--config", config_file, "--processes", 1, *ports)

    def start_process(self, name: str, *command: object) -> None:
        with (self.directory / f"{name}.log").open("ab") as log:
            self.processes[name] = subprocess.Popen(list(map(str, command)), stdout=log, stderr=log)

    async def get_status_code(self, url: str) -> int | None:
        with contextlib.suppress(aiohttp.ClientError):
            async with aiohttp.ClientSession() as session, session.get(url, ssl=self.tls_context) as response:
                return response.status
        return None

    async def wait_until_serving(self) -> None:
        urls = [*(f"https://{HOST}:{port}" for port in self.router_ports.values()), self.public_url]

        async def is_serving() -> bool:
            return {await self.get_status_code(f"{url}/readyz") for url in urls} == {200}

        await wait_until(is_serving, 60, interval_seconds=0.2)

    def _copy_example(self, name: str, replacements: dict[str, str], prefix: str = "") -> Path:
        text = (DEPLOY_DIRECTORY / name).read_text()
        for router_id, port in self.router_ports.items():
            for offset, example_port in enumerate((8400, 8401, 8500)):
                text = text.replace(f"{router_id}.example.com:{example_port}", f"{HOST}:{port + offset}")
            text = text.replace(f"{router_id}.example.com port 8400", f"{HOST} port {port}")
            text = re.sub(rf"(?m)^ *server {router_id} .*", rf"\g<0> agent-port {port + 3}", text)
        text = re.sub(r"ledger_addresses = .*", f'ledger_addresses = ["{HOST}:{self.ledger_port}"]', text)
        text = re.sub(r"router-\d\.example\.com", HOST, text)
        text = re.sub(r"/etc/(nobleflow|haproxy)", str(self.directory), text)
        for old, new in replacements.items():
            text = text.replace(old, new)
        path = self.directory / f"{prefix}{name}"
        path.write_text(text)
        return path


@pytest.fixture
async def deployment(tmp_path: Path, allocate_port: Callable[..., int]) -> AsyncIterator[Deployment]:
    deployment = Deployment(tmp_path, allocate_port)
    try:
        await deployment.start()
        yield deployment
    finally:
        for name, process in deployment.processes.items():
            process.kill()
            process.wait()
            print(f"--- {name}\n{(tmp_path / f'{name}.log').read_text()[-3000:]}", file=sys.stderr)


async def test_stream_behind_the_load_balancer_survives_a_drain_and_a_crash(deployment: Deployment) -> None:
    token_ids: list[int] = []
    async with AsyncClient([deployment.public_url], deployment.api_key, ssl_context=deployment.tls_context) as client:
        stream = client.create_stream(model="nobleflow-sim", prompt_token_ids=[1], max_tokens=10_000, ignore_eos=True)

        async def read_tokens() -> None:
            async for tokens in stream:
                assert tokens.offset == len(token_ids)
                token_ids.extend(tokens.token_ids)

        async def wait_for_new_tokens() -> None:
            expected_count = len(token_ids) + 10
            await wait_until(lambda: len(token_ids) >= expected_count or reader.done(), 60)

        reader = asyncio.create_task(read_tokens())
        for router_id, stop_signal in zip(deployment.router_ports, ["SIGTERM", "SIGKILL", "SIGTERM"], strict=True):
            await wait_for_new_tokens()
            deployment.processes[router_id].send_signal(signal.Signals[stop_signal])
            exit_code = await asyncio.to_thread(deployment.processes[router_id].wait)
            assert exit_code == (0 if stop_signal == "SIGTERM" else -signal.SIGKILL)
            await wait_for_new_tokens()
            deployment.start_router(router_id)
            await deployment.wait_until_serving()
        await client.cancel_stream(stream.receipt)
        await reader
        assert stream.reconnect_count >= 1
        assert (await client.wait_for_settlement(stream.receipt)).charged == len(token_ids)


async def test_only_tls_is_served_and_operator_routes_stay_private(deployment: Deployment) -> None:
    port = deployment.router_ports["router-1"]
    for tls_port in (port, port + 1, port + 2, deployment.ledger_port):
        _, writer = await asyncio.open_connection(HOST, tls_port, ssl=deployment.tls_context)
        writer.close()
    assert await deployment.get_status_code(f"http://{HOST}:{port}/healthz") is None
    assert await deployment.get_status_code(f"https://{HOST}:{port}/metrics") == 401
    reader, writer = await asyncio.open_connection(HOST, port + 3)
    assert await reader.read() == b"100%\n", "the weight port answers this, and reads nothing"
    writer.close()
    for path in ("/metrics", "/admin/status", "/management/v1/transfers"):
        assert await deployment.get_status_code(deployment.public_url + path) == 404

    options = ["--router-url", f"https://{HOST}:{port}", "--secrets-file", deployment.secrets_file]
    await run_command("status", *options, *deployment.ca_options)
    assert "CERTIFICATE_VERIFY_FAILED" in (await run_command("status", *options, expected_code=3)).stderr
    settings = await run_command("config", "validate", deployment.directory / "router-1-router.toml", "--json")
    assert json.loads(settings.stdout)["router_id"] == "router-1"


@pytest.mark.parametrize("unit_file", sorted(DEPLOY_DIRECTORY.glob("*.service")), ids=lambda path: path.name)
def test_unit_that_keeps_failing_never_reaches_the_start_limit(unit_file: Path) -> None:
    """By default, systemd allows five starts in 10 s."""
    settings = dict(re.findall(r"(?m)^(\w+)=(.*)", unit_file.read_text()))
    assert settings.get("StartLimitIntervalSec") == "0" or 5 * float(settings["RestartSec"]) > 10


@pytest.mark.parametrize("unit_file", sorted(DEPLOY_DIRECTORY.glob("*.service")), ids=lambda path: path.name)
def test_systemd_accepts_the_unit_and_the_command_its_flags(unit_file: Path, tmp_path: Path) -> None:
    text = unit_file.read_text().replace("/opt/nobleflow/bin/nobleflow", " ".join(NOBLEFLOW))
    (tmp_path / unit_file.name).write_text(text)
    result = subprocess.run(["systemd-analyze", "verify", tmp_path / unit_file.name], capture_output=True, text=True)
    assert result.returncode == 0 and unit_file.name not in result.stderr, result.stderr
    (command,) = re.findall(r"(?m)^ExecStart=(.*)", text.replace("\\\n", ""))
    subprocess.run([*command.split(), "--help"], check=True, capture_output=True)
