import asyncio
import contextlib
import tracemalloc
from collections.abc import AsyncIterator
from dataclasses import replace
from pathlib import Path
from random import Random
from unittest.mock import Mock

import pytest

from nobleflow.network import link as link_module
from nobleflow.network.link import Link, LinkOptions, VersionMismatchError, connect_link, serve_links
from nobleflow.network.tls import create_client_context, create_server_context
from nobleflow.protocol.credentials import Secrets
from nobleflow.protocol.versions import ClusterVersion, VersionRange
from tests.support.certificates import create_certificates
from tests.support.waiting import wait_until


class Recorder:
    def __init__(self, link: Link) -> None:
        self.link = link
        self.frames: list[bytes] = []
        self.close_count = 0

    def receive_frame(self, payload: bytes) -> None:
        self.frames.append(payload)

    def handle_close(self) -> None:
        self.close_count += 1


def build_options(*secret_names: str) -> LinkOptions:
    return LinkOptions("test/1", Secrets([name * 32 for name in secret_names or "a"], [], []))


def build_option_pair(directory: Path, has_tls: bool) -> tuple[LinkOptions, LinkOptions]:
    """Return the server's and the client's."""
    if not has_tls:
        return build_options(), build_options()
    ca_file, cert_file, key_file = create_certificates(directory)
    return (
        replace(build_options(), tls_context=create_server_context(cert_file, key_file)),
        replace(build_options(), tls_context=create_client_context(ca_file)),
    )


@contextlib.asynccontextmanager
async def run_server(options: LinkOptions) -> AsyncIterator[tuple[str, list[Recorder]]]:
    recorders: list[Recorder] = []

    def create_recorder(link: Link) -> Recorder:
        recorders.append(Recorder(link))
        return recorders[-1]

    server = await serve_links("127.0.0.1", 0, options, create_recorder)
    yield f"127.0.0.1:{server.sockets[0].getsockname()[1]}", recorders
    server.close()
    for recorder in recorders:
        recorder.link.close()


@pytest.mark.parametrize("has_tls", [False, True])
async def test_frames_arrive_whole_and_in_order_before_the_close(tmp_path: Path, has_tls: bool) -> None:
    server_options, client_options = build_option_pair(tmp_path, has_tls)
    random = Random(1)
    frames = [random.randbytes(random.choice([0, 1, 100, 70_000, 1_000_000])) for _ in range(50)]
    async with run_server(server_options) as (address, recorders):
        link = await connect_link(address, client_options, Recorder)
        for frame in frames:
            link.send_frame(frame)
        link.close()
        await wait_until(lambda: recorders[0].close_count == 1)
        assert recorders[0].frames == frames


@pytest.mark.parametrize("has_tls", [False, True])
@pytest.mark.parametrize("method", ["receive_frame", "handle_close"])
async def test_handler_defect_is_not_reported_as_a_connection_error(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, has_tls: bool, method: str
) -> None:
    """A router stops for an exception without a protocol, and only logs one with a protocol."""
    server_options, client_options = build_option_pair(tmp_path, has_tls)
    defect = AssertionError("broken invariant")
    monkeypatch.setattr(Recorder, method, Mock(side_effect=defect))
    contexts: list[dict[str, object]] = []
    asyncio.get_running_loop().set_exception_handler(lambda _, context: contexts.append(context))
    async with run_server(server_options) as (address, _):
        link = await connect_link(address, client_options, lambda _: Mock())
        link.send_frame(b"frame")
        link.close()
        await wait_until(lambda: contexts)
    assert contexts == [{"message": "link handler failed", "exception": defect}]


@pytest.mark.parametrize("has_tls", [False, True])
async def test_read_of_a_small_frame_allocates_no_large_buffer(tmp_path: Path, has_tls: bool) -> None:
    """Shrinking such buffers fragments the heap (journal/memory.md)."""
    server_options, client_options = build_option_pair(tmp_path, has_tls)
    async with run_server(server_options) as (address, recorders):
        link = await connect_link(address, client_options, Recorder)
        tracemalloc.start()
        try:
            link.send_frame(b"frame")
            await wait_until(lambda: recorders[0].frames)
            _, peak_bytes = tracemalloc.get_traced_memory()
        finally:
            tracemalloc.stop()
    assert peak_bytes < 128 << 10


async def test_frames_survive_every_split_of_the_byte_stream() -> None:
    frames = [b"first", b"", b"x" * 20, b"y"]
    data = b"".join(len(frame).to_bytes(4) + frame for frame in frames)
    async with run_server(build_options()) as (address, recorders):
        await connect_link(address, build_options(), Recorder)
        for chunk_bytes in range(1, len(data)):
            for start in range(0, len(data), chunk_bytes):
                recorders[0].link.data_received(data[start : start + chunk_bytes])
        assert recorders[0].frames == frames * (len(data) - 1)


@pytest.mark.parametrize(("server_secrets", "client_secrets"), [("a", "ba"), ("ab", "b"), ("ba", "ab")])
async def test_one_shared_secret_opens_the_link(server_secrets: str, client_secrets: str) -> None:
    async with run_server(build_options(*server_secrets)) as (address, recorders):
        await connect_link(address, build_options(*client_secrets), Recorder)
        assert len(recorders) == 1


@pytest.mark.parametrize("client_options", [build_options("b"), replace(build_options(), service="other/1")])
async def test_client_with_another_secret_or_service_is_refused(client_options: LinkOptions) -> None:
    async with run_server(build_options()) as (address, recorders):
        with pytest.raises(ConnectionResetError, match="handshake failed"):
            await connect_link(address, client_options, Recorder)
        assert not recorders


async def test_server_that_echoes_the_proof_of_the_client_is_refused() -> None:
    async def echo_proof(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        writer.write((32).to_bytes(4) + bytes(32))
        writer.write((32).to_bytes(4) + (await reader.readexactly(68))[-32:])
        await reader.read()
        writer.close()

    async with await asyncio.start_server(echo_proof, "127.0.0.1") as server:
        with pytest.raises(ConnectionResetError):
            await connect_link(f"127.0.0.1:{server.sockets[0].getsockname()[1]}", build_options(), Recorder)


async def test_certificate_of_another_authority_is_refused(tmp_path: Path) -> None:
    _, cert_file, key_file = create_certificates(tmp_path / "server")
    client_context = create_client_context(create_certificates(tmp_path / "client").ca_file)
    server_options = replace(build_options(), tls_context=create_server_context(cert_file, key_file))
    async with run_server(server_options) as (address, _):
        with pytest.raises(OSError, match="CERTIFICATE_VERIFY_FAILED"):
            await connect_link(address, replace(build_options(), tls_context=client_context), Recorder)


@pytest.mark.parametrize("data", [b"", b"GET / HTTP/1.1\r\n\r\n", (2000).to_bytes(4)])
async def test_connection_without_a_handshake_is_closed(monkeypatch: pytest.MonkeyPatch, data: bytes) -> None:
    monkeypatch.setattr(link_module, "HANDSHAKE_TIMEOUT_SECONDS", 1000 if data else 0.1)
    async with run_server(build_options()) as (address, recorders):
        reader, writer = await asyncio.open_connection(*address.split(":"))
        writer.write(data)
        with contextlib.suppress(ConnectionResetError):
            await asyncio.wait_for(reader.read(), 30)
        writer.close()
        assert not recorders


async def test_oversized_frame_closes_the_link() -> None:
    async with run_server(replace(build_options(), max_frame_bytes=10)) as (address, recorders):
        link = await connect_link(address, build_options(), Recorder)
        for frame in (b"x" * 10, b"x" * 11, b"x"):
            link.send_frame(frame)
        await wait_until(lambda: recorders[0].close_count)
        assert recorders[0].frames == [b"x" * 10]


async def test_full_write_buffer_closes_the_link() -> None:
    async with run_server(replace(build_options(), max_write_buffer_bytes=1 << 20)) as (address, recorders):
        await connect_link(address, build_options(), Recorder)
        # The receiver shares this event loop, so it reads nothing during the loop.
        for _ in range(64):
            recorders[0].link.send_frame(bytes(1 << 20))
        assert recorders[0].close_count == 0
        await wait_until(lambda: recorders[0].close_count == 1)


def build_version_options(oldest: int, newest: int, value: int) -> LinkOptions:
    return replace(build_options(), cluster_version=ClusterVersion(value, VersionRange(oldest, newest)))


@pytest.mark.parametrize(("server_value", "client_value"), [(2, 1), (1, 2)])
async def test_both_sides_adopt_the_higher_cluster_version(server_value: int, client_value: int) -> None:
    server_options, options = build_version_options(1, 2, server_value), build_version_options(1, 3, client_value)
    async with run_server(server_options) as (address, _):
        link = await connect_link(address, options, Recorder)
        assert (link.peer_versions, server_options.cluster_version.value, options.cluster_version.value) == (
            (1, 2),
            2,
            2,
        )
        link.close()
        await wait_until(lambda: not options.cluster_version.listeners and not server_options.cluster_version.listeners)


@pytest.mark.parametrize("oldest", [1, 2])
async def test_refusal_names_both_ranges_and_the_cluster_version(oldest: int) -> None:
    async with run_server(build_version_options(oldest, 2, 2)) as (address, recorders):
        with pytest.raises(VersionMismatchError, match=f"versions 1-1 and its peer {oldest}-2.* cluster_version=2"):
            await connect_link(address, build_version_options(1, 1, 1), Recorder)
        assert recorders == []


@pytest.mark.parametrize(("newest", "expected_frames"), [(2, [(b"old", 1), (b"new", 2)]), (1, [(b"old", 1)])])
@pytest.mark.parametrize("chunk_bytes", [1, 1000])
async def test_no_frame_overtakes_a_rise_of_the_cluster_version(newest, expected_frames, chunk_bytes) -> None:
    server_options, options, frames = build_version_options(1, newest, 1), build_version_options(1, 2, 1), []
    async with run_server(server_options) as (address, recorders):
        link, sent = await connect_link(address, options, Recorder), bytearray()
        receiver = recorders[0].link
        receiver._receive_frame = lambda frame: frames.append((frame, server_options.cluster_version.value))
        transport, link._transport = link._transport, Mock(write=sent.extend)
        link.send_frame(b"old")
        options.cluster_version.raise_to(2)
        link.send_frame(b"new")
        for start in range(0, len(sent), chunk_bytes):
            receiver.data_received(bytes(sent[start : start + chunk_bytes]))
        transport.close()
    assert (frames, server_options.cluster_version.value) == (expected_frames, 2)


async def test_damaged_notice_does_not_raise_the_cluster_version() -> None:
    server_options = build_version_options(1, 2, 1)
    async with run_server(server_options) as (address, recorders):
        link = await connect_link(address, build_version_options(1, 2, 1), Recorder)
        link._transport.write(link_module._NOTICE_HEADER.to_bytes(4) + b"\0\2" * 19)
        await wait_until(lambda: recorders[0].close_count)
    assert server_options.cluster_version.value == 1
