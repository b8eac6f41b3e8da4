"""The status endpoint of a ledger node."""

import asyncio
import contextlib
import ssl
from pathlib import Path
from unittest.mock import Mock

import msgspec
import pytest

from nobleflow.ledger.node.certificates import write_certificates
from nobleflow.ledger.node.config import PORT_COUNT, Member
from nobleflow.ledger.node.recovery import Formation, NodeStatus, is_fully_replicated
from nobleflow.ledger.node.status import create_session, fetch_statuses, serve_status
from nobleflow.ledger.node.version1.startup_barrier import StartupBarrier
from nobleflow.ledger.service.activity import ServiceActivity
from tests.support.waiting import wait_until


async def test_connection_that_outlives_an_attempt_never_gets_its_status(tmp_path: Path, allocate_port) -> None:
    member = Member("127.0.0.1", allocate_port(PORT_COUNT))
    tls = write_certificates(tmp_path, ["s" * 64], member.host)
    async with serve_status(member, tls, NodeStatus(attempt_id="ended")), create_session(tls) as session:
        reader, writer = await asyncio.open_connection(member.host, member.status_port)
        assert await fetch_statuses(session, [member], 60)  # So the server has accepted the earlier connection.
    response = b""
    with contextlib.closing(writer), contextlib.suppress(OSError):
        await writer.start_tls(tls.create_context(ssl.Purpose.SERVER_AUTH), server_hostname=member.host)
        writer.write(b"GET /status HTTP/1.1\r\nHost: node\r\n\r\n")
        response = await reader.read(1 << 16)
        assert b"ended" not in response and not response.startswith(b"HTTP/1.1 200")
        await reader.read()  # The server closes the connection, so the client cannot reuse it.


def test_ledger_is_degraded_while_the_service_of_a_standby_replays_its_log() -> None:
    roles = {"first": "primary", "second": "synchronous_standby", "third": "synchronous_standby"}
    statuses = {name: NodeStatus(attempt_id=name, role=role) for name, role in roles.items()}
    assert is_fully_replicated(statuses)
    statuses["third"].service = ServiceActivity(is_replaying=True)
    assert not is_fully_replicated(statuses)


@pytest.mark.parametrize("is_obsolete", [False, True])
async def test_node_does_not_start_beside_a_node_of_release_0_3_0(tmp_path: Path, allocate_port, is_obsolete) -> None:
    peer = Member("127.0.0.1", allocate_port(PORT_COUNT))
    tls = write_certificates(tmp_path, ["s" * 64], peer.host)
    formation = Formation(["own", "peer"], peer.name, "system")
    fields = msgspec.to_builtins(NodeStatus(attempt_id="peer", formation=formation))
    if is_obsolete:
        fields = {name: fields[name] for name in ("attempt_id", "member_names", "role", "copy", "formation")}
    status = NodeStatus(attempt_id="own")
    async with serve_status(peer, tls, fields), create_session(tls) as session:
        task = asyncio.create_task(StartupBarrier(Mock(peers=[peer]), status, session, Mock()).wait_until_open())
        await wait_until(lambda: task.done() or "0.3.0" in (status.waiting_reason or ""))
        task.cancel()

    assert status.formation == (None if is_obsolete else formation)
