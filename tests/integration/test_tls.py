"""A production layout: three ledger nodes, an internal authority for links, and another one for the public ports."""

import asyncio
import contextlib
import os
import signal
import ssl
import subprocess
import sys
from collections.abc import Callable, Iterator
from pathlib import Path

import pytest

from nobleflow.client import AsyncClient
from nobleflow.ledger.client import LEDGER_SERVICE, LedgerClient
from nobleflow.ledger.node.config import PORT_COUNT, Member
from nobleflow.ledger.node.recovery import is_fully_replicated
from nobleflow.ledger.node.status import fetch_statuses, open_operator_session
from nobleflow.localcluster.config import Options
from nobleflow.localcluster.node_factory import build_command
from nobleflow.network.link import LinkOptions
from nobleflow.network.secrets_file import get_ledger_secrets_file, write_secrets
from nobleflow.network.tls import create_client_context
from nobleflow.protocol.credentials import (
    LedgerSecrets,
    generate_secret,
    generate_secrets,
    sign_api_key,
    sign_worker_credential,
)
from tests.support.certificates import create_certificates
from tests.support.waiting import wait_until

INTERNAL_HOST = "127.0.0.1"
PUBLIC_HOST = "localhost"
BALANCE = 1000

NodeStarter = Callable[[str, str, Options], subprocess.Popen[bytes]]


@pytest.fixture
def start_node(tmp_path: Path) -> Iterator[NodeStarter]:
    processes: dict[str, subprocess.Popen[bytes]] = {}

    def start(name: str, command: str, options: Options) -> subprocess.Popen[bytes]:
        with (tmp_path / f"{name}.log").open("wb") as log:
            arguments = build_command(*command.split(), options=options)
            processes[name] = subprocess.Popen(arguments, stdout=log, stderr=log, start_new_session=True)
        return processes[name]

    yield start
    for name, process in processes.items():
        with contextlib.suppress(ProcessLookupError):
            os.killpg(process.pid, signal.SIGKILL)
        process.wait()
        print(f"--- {name}\n{(tmp_path / f'{name}.log').read_text()[-2000:]}", file=sys.stderr)


async def wait_for_primary(members: list[Member], ledger_secrets: LedgerSecrets) -> Member:
    async def find_primary() -> Member | None:
        statuses = await fetch_statuses(session, members)
        if not is_fully_replicated(statuses):
            return None
        return next(member for member in members if statuses[member.name].role == "primary")

    async with open_operator_session(ledger_secrets.ledger_secrets) as session:
        return await wait_until(find_primary, 180, interval_seconds=0.2)


async def verify_certificate(host: str, port: int, ca_file: Path) -> bool:
    try:
        _, writer = await asyncio.open_connection(host, port, ssl=create_client_context(ca_file))
    except ssl.SSLCertVerificationError:
        return False
    writer.close()
    return True


async def test_streams_are_billed_across_a_ledger_failover_with_separate_authorities(
    tmp_path: Path, allocate_port: Callable[..., int], start_node: NodeStarter
) -> None:
    internal = create_certificates(tmp_path / "internal", f"IP:{INTERNAL_HOST}")
    public = create_certificates(tmp_path / "public", f"DNS:{PUBLIC_HOST}")
    secrets, secrets_file = generate_secrets(), tmp_path / "secrets.json"
    write_secrets(secrets_file, secrets)
    ledger_secrets = LedgerSecrets([generate_secret()])
    write_secrets(get_ledger_secrets_file(secrets_file), ledger_secrets)
    shared = {"secrets_file": secrets_file, "tls_cert_file": internal.cert_file, "tls_key_file": internal.key_file}
    members = [Member(INTERNAL_HOST, allocate_port(PORT_COUNT)) for _ in range(3)]
    addresses = [member.service_address for member in members]
    ledger_processes = {
        member: start_node(
            f"ledger-{index}",
            "ledger node",
            shared | {"address": addresses[index], "members": ",".join(addresses), "data_dir": tmp_path / f"l{index}"},
        )
        for index, member in enumerate(members)
    }
    ports = [allocate_port(3) for _ in range(3)]
    for port in ports:
        options = {
            "router_id": f"router-{port}",
            "data_dir": tmp_path / f"router-{port}",
            "processes": 1,
            "simulate": True,
            "port": port,
            "worker_port": port + 1,
            "peer_port": port + 2,
            "seeds": f"{INTERNAL_HOST}:{ports[0] + 2}",
            "ledger_addresses": ",".join(addresses),
            "tls_ca_file": internal.ca_file,
            "public_tls_cert_file": public.cert_file,
            "public_tls_key_file": public.key_file,
            "public_url": f"https://{PUBLIC_HOST}:{port}",
            "public_worker_url": f"wss://{PUBLIC_HOST}:{port + 1}",
        }
        start_node(f"router-{port}", "router", shared | options)
    primary = await wait_for_primary(members, ledger_secrets)
    link_options = LinkOptions(LEDGER_SERVICE, secrets, create_client_context(internal.ca_file))
    async with LedgerClient(addresses, link_options) as ledger:
        await ledger.create_wallets(["alice"], BALANCE)
    credential_file = tmp_path / "credential"
    credential_file.write_text(sign_worker_credential(secrets, "volunteer"))
    worker_url = f"wss://{PUBLIC_HOST}:{ports[0] + 1}"
    start_node(
        "worker",
        "worker",
        {"router": worker_url, "credential_file": credential_file, "tls_ca_file": public.ca_file, "simulate": True},
    )

    urls = [f"https://{PUBLIC_HOST}:{port}" for port in ports]
    api_key = sign_api_key(secrets, "alice", "key")
    async with AsyncClient(urls, api_key, ssl_context=create_client_context(public.ca_file)) as client:

        async def verify_stream() -> None:
            stream = client.create_stream(model="nobleflow-sim", prompt_token_ids=[1], max_tokens=5, ignore_eos=True)
            assert sum([len(tokens.token_ids) async for tokens in stream]) == 5
            assert (await client.wait_for_settlement(stream.receipt)).charged == 5

        await verify_stream()
        os.killpg(ledger_processes[primary].pid, signal.SIGKILL)
        await verify_stream()
        assert (await client.get_wallet()).balance == BALANCE - 10

    for port in (ports[0], ports[0] + 1):
        assert await verify_certificate(PUBLIC_HOST, port, public.ca_file)
        assert not await verify_certificate(INTERNAL_HOST, port, internal.ca_file)
    for port in (ports[0] + 2, *(member.port for member in members if member != primary)):
        assert await verify_certificate(INTERNAL_HOST, port, internal.ca_file)
        assert not await verify_certificate(PUBLIC_HOST, port, public.ca_file)
