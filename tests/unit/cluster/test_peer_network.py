import asyncio
import gc
import os
import time
from collections.abc import AsyncIterator
from dataclasses import replace
from random import Random

import msgspec
import pytest
import uvloop

from nobleflow.cluster import peer_network
from nobleflow.cluster.interface import ProcessInfo
from nobleflow.cluster.membership import Membership
from nobleflow.cluster.messages import MembershipMessage
from nobleflow.cluster.peer_network import PEER_SERVICE, InvalidFrameError, PeerNetwork
from nobleflow.network.link import Link, LinkOptions
from nobleflow.network.tls import create_client_context, create_server_context
from nobleflow.protocol.credentials import generate_secrets
from nobleflow.protocol.identifiers import ProcessId, build_process_id
from tests.support.certificates import create_certificates
from tests.support.waiting import wait_until

OPTIONS = LinkOptions(PEER_SERVICE, generate_secrets())


class Process:
    """A PeerNetwork whose membership sends no gossip, so that only the test uses its links."""

    def __init__(self, router_id: str, options: LinkOptions = OPTIONS, boot_id: int = 1) -> None:
        self.process_id = build_process_id(router_id, 0)
        self.frames: list[tuple[ProcessId, bytes]] = []
        self.reset_ids: list[ProcessId] = []
        info = ProcessInfo(self.process_id, router_id, boot_id, "", "", "", "")
        self.membership = Membership(
            info=info, seeds=[], saved_members=[], retention_seconds=60, clock=time, random=Random(1), host=self
        )
        self.network = PeerNetwork(
            process_id=self.process_id,
            membership=self.membership,
            observer=self,
            server_options=options,
            client_options=options,
        )

    def learn_address(self, peer: "Process", address: str) -> None:
        record = peer.membership.get_own_record()
        record.info = msgspec.structs.replace(record.info, peer_address=address)
        assert self.membership.admit_member(record) is None

    def receive_frame(self, sender: ProcessId, payload: bytes) -> None:
        if payload == b"invalid":
            raise InvalidFrameError("invalid")
        self.frames.append((sender, payload))

    def handle_link_reset(self, process_id: ProcessId) -> None:
        self.reset_ids.append(process_id)

    def send_membership_message(self, process_id: ProcessId, message: MembershipMessage) -> None:
        pass


Connection = tuple[Process, Process, asyncio.Server]


def get_address(server: asyncio.Server) -> str:
    return f"127.0.0.1:{server.sockets[0].getsockname()[1]}"


@pytest.fixture
async def connection() -> AsyncIterator[Connection]:
    sender, receiver = Process("sender"), Process("receiver")
    server = await receiver.network.start_server("127.0.0.1", 0)
    sender.learn_address(receiver, get_address(server))
    yield sender, receiver, server
    server.close()


async def test_idle_link_closes_without_a_reset_and_reopens(
    connection: Connection, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(peer_network, "IDLE_TIMEOUT_SECONDS", 0.05)
    monkeypatch.setattr(peer_network, "KEPT_LINK_COUNT", 0)
    sender, receiver, _ = connection
    for frames in ([b"1", b"2"], [b"3"]):
        for frame in frames:
            sender.network.send_frame(receiver.process_id, frame)
        await wait_until(lambda: sender.network.get_link_count() == 0)
    await wait_until(lambda: receiver.frames == [(sender.process_id, frame) for frame in (b"1", b"2", b"3")])
    assert sender.reset_ids == receiver.reset_ids == []
    assert receiver.membership.get_peer(sender.process_id) is not None


async def test_idle_link_is_kept_while_its_peer_is_alive(connection: Connection, monkeypatch) -> None:
    monkeypatch.setattr(peer_network, "IDLE_TIMEOUT_SECONDS", 0.05)
    sender, receiver, _ = connection
    sender.network.send_frame(receiver.process_id, b"1")
    await asyncio.sleep(0.3)
    assert sender.network.get_link_count() == 1
    sender.membership.retire_router("receiver")
    await wait_until(lambda: sender.network.get_link_count() == 0)


async def test_broken_link_is_reported_and_reopens(connection: Connection) -> None:
    sender, receiver, _ = connection
    sender.network.send_frame(receiver.process_id, b"invalid")
    await wait_until(lambda: sender.reset_ids == [receiver.process_id] and sender.network.get_link_count() == 0)
    sender.network.send_frame(receiver.process_id, b"valid")
    await wait_until(lambda: receiver.frames == [(sender.process_id, b"valid")])


async def test_accepted_link_has_a_descriptor_above_later_connections_until_it_closes(connection: Connection) -> None:
    def list_descriptors() -> set[int]:
        return set(map(int, os.listdir("/proc/self/fd")))

    sender, receiver, _ = connection
    earlier_descriptors = list_descriptors()
    sender.network.send_frame(receiver.process_id, b"1")
    await wait_until(lambda: receiver.frames)
    highest_descriptor = max(list_descriptors() - earlier_descriptors)
    assert highest_descriptor >= 512

    sender.network.send_frame(receiver.process_id, b"invalid")
    await wait_until(lambda: highest_descriptor not in list_descriptors())


async def test_refused_connection_is_reported(connection: Connection) -> None:
    sender, receiver, server = connection
    server.close()
    sender.network.send_frame(receiver.process_id, b"frame")
    await wait_until(lambda: sender.reset_ids == [receiver.process_id])


async def test_frames_go_to_a_new_boot_while_the_link_to_the_hung_one_is_open(connection: Connection) -> None:
    sender, hung_boot, _ = connection
    sender.network.send_frame(hung_boot.process_id, b"1")
    await wait_until(lambda: hung_boot.frames)
    sender.membership.handle_link_reset(hung_boot.process_id)
    new_boot = Process("receiver", boot_id=2)
    server = await new_boot.network.start_server("127.0.0.1", 0)
    sender.learn_address(new_boot, get_address(server))
    sender.network.send_frame(new_boot.process_id, b"2")
    await wait_until(lambda: new_boot.frames == [(sender.process_id, b"2")])
    server.close()


@pytest.mark.parametrize("address", ["[127.0.0.1:1]:2", "empty..label:1"])
async def test_link_to_an_invalid_address_is_reported_and_removed(address: str) -> None:
    sender, receiver = Process("sender"), Process("receiver")
    sender.learn_address(receiver, address)
    sender.network.send_frame(receiver.process_id, b"frame")
    await wait_until(lambda: sender.reset_ids == [receiver.process_id] and sender.network.get_link_count() == 0)


async def test_frame_never_reaches_another_process_on_the_same_address(connection: Connection) -> None:
    sender, receiver, server = connection
    previous_owner = Process("previous")
    sender.learn_address(previous_owner, get_address(server))
    sender.network.send_frame(previous_owner.process_id, b"frame")
    await wait_until(lambda: sender.reset_ids == [previous_owner.process_id])
    assert receiver.frames == []


@pytest.mark.parametrize("ending", ["idle", "invalid_frame", "wrong_secret"])
def test_closed_tls_link_is_freed_without_the_garbage_collector(tmp_path, monkeypatch, ending) -> None:
    def count_connections():
        return sum(type(item) is Link or type(item).__name__ == "SSLProtocol" for item in gc.get_objects())

    async def open_and_close_link():
        ca_file, cert_file, key_file = create_certificates(tmp_path)
        secrets = generate_secrets() if ending == "wrong_secret" else OPTIONS.secrets
        sender = Process("sender", replace(OPTIONS, secrets=secrets, tls_context=create_client_context(ca_file)))
        receiver = Process("receiver", replace(OPTIONS, tls_context=create_server_context(cert_file, key_file)))
        server = await receiver.network.start_server("127.0.0.1", 0)
        sender.learn_address(receiver, get_address(server))
        initial_count = count_connections()
        sender.network.send_frame(receiver.process_id, b"invalid" if ending == "invalid_frame" else b"frame")
        await wait_until(lambda: sender.network.get_link_count() == 0)
        assert bool(receiver.frames) == (ending == "idle")
        await wait_until(lambda: count_connections() <= initial_count, timeout_seconds=5)
        server.close()

    monkeypatch.setattr(peer_network, "IDLE_TIMEOUT_SECONDS", 0.05)
    monkeypatch.setattr(peer_network, "KEPT_LINK_COUNT", 0)
    gc.disable()
    try:
        uvloop.run(open_and_close_link())
    finally:
        gc.enable()
