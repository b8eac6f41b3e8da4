"""Reads, writes and closes, in plaintext and with TLS."""

import asyncio
import gc
import os
import select
import socket
import ssl
from functools import partial
from random import Random

import pytest

from nobleflow.connections.tls_context import TlsContext
from nobleflow.network.errors import ConfigError
from nobleflow.network.listener import MAX_ACCEPTS_PER_POLL
from tests.support.certificates import create_certificates
from tests.support.waiting import wait_until
from tests.unit.connections.support import MemoryTlsClient, reset_connection, serve_echo


@pytest.fixture(params=["plaintext", "TLSv1_2", "TLSv1_3"])
async def server(request, tmp_path):
    async with serve_echo(None if request.param == "plaintext" else tmp_path) as echo_server:
        if echo_server.client_context:
            echo_server.client_context.maximum_version = ssl.TLSVersion[request.param]
        yield echo_server


@pytest.fixture
async def tls_server(tmp_path):
    async with serve_echo(tmp_path) as echo_server:
        yield echo_server


async def test_clients_get_only_their_own_bytes_while_rows_and_descriptors_are_reused(server):
    async def run_clients(seed):
        random = Random(seed)
        for _ in range(8):
            reader, writer = await asyncio.open_connection("127.0.0.1", server.port, ssl=server.client_context)
            for _ in range(random.randrange(4)):
                for protocol in server.protocols:
                    if protocol.connection.protocol is None:
                        server.table.write_queue.add_message(protocol.connection.handle, b"stale")
                writer.write(data := random.randbytes(random.choice([1, 100, 16_384, 40_000])))
                assert await reader.readexactly(len(data)) == data
            writer.write(random.randbytes(random.choice([0, 20_000])))
            reset_connection(writer) if random.random() < 0.5 else writer.close()

    await asyncio.gather(*map(run_clients, range(8)))
    await wait_until(lambda: len(server.table) == len(server.table.rows) == 0)
    assert len(server.table.rows.rows) < len(server.protocols) / 2
    assert len({protocol.connection.row.fd for protocol in server.protocols}) < len(server.protocols)


@pytest.mark.parametrize("connection_count", [8, 3 * MAX_ACCEPTS_PER_POLL])
async def test_deferred_table_reads_its_whole_backlog_after_one_poll_or_when_it_resumes(connection_count):
    async with serve_echo() as server:
        client_sockets = [server.connect_socket() for _ in range(connection_count)]
        answer_poll = select.poll()
        for start_reading in server.table.poll, partial(server.table.set_deferred, False):
            server.table.set_deferred(True)
            for client_socket in client_sockets:
                answer_poll.register(client_socket, select.POLLIN)
                client_socket.send(b"x")
            for _ in range(20):
                await asyncio.sleep(0)
            assert not answer_poll.poll(0)

            start_reading()

            await wait_until(lambda: len(answer_poll.poll(0)) == connection_count)
            assert {client_socket.recv(2) for client_socket in client_sockets} == {b"x"}


async def test_writes_of_one_pass_leave_in_one_segment(server):
    def count_data_segments():
        tcp_info = protocol.connection.socket.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 160)
        return memoryview(tcp_info).cast("I")[-1]

    reader, _, protocol = await server.connect_client()
    segment_count = count_data_segments()
    for part in (b"a", b"b", b"c"):
        protocol.connection.write(part)
    assert await reader.readexactly(3) == b"abc"
    assert count_data_segments() == segment_count + 1


async def test_slow_reader_gets_partial_writes_in_order_and_then_the_close(server):
    reader, writer, protocol = await server.connect_client()
    other_reader, other_writer, _ = await server.connect_client()
    protocol.connection.socket.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 100_000)
    writer.transport.pause_reading()
    random, expected_data = Random(1), bytearray()
    while protocol.connection.get_write_buffer_size() < 200_000:
        protocol.connection.write(data := random.randbytes(random.randrange(50_000)))
        expected_data += data
        other_writer.write(b"other")
        assert await other_reader.readexactly(5) == b"other"
    protocol.connection.close()
    protocol.connection.write(b"after the close")
    earlier_events = ["pause", "resume"] * protocol.events.count("resume")  # The receive window can still grow.
    assert protocol.events == [*earlier_events, "pause"]
    writer.transport.resume_reading()
    assert await reader.read() == expected_data
    await wait_until(lambda: protocol.events == [*earlier_events, "pause", "resume", "closed"])


async def test_client_that_reads_nothing_is_not_read_until_it_does(server):
    reader, writer, protocol = await server.connect_client()
    protocol.connection.socket.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 100_000)
    # The kernel would otherwise grow this buffer, at times until it holds the whole echo.
    writer.get_extra_info("socket").setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 500_000)
    server.table.is_startup_delayed = lambda: True  # For short batches.
    writer.transport.pause_reading()
    writer.write(data := Random(1).randbytes(4 << 20))
    await wait_until(lambda: protocol.events)
    for _ in range(1000):
        await asyncio.sleep(0)
    assert protocol.connection.get_write_buffer_size() < 1 << 20
    writer.transport.resume_reading()
    assert await reader.readexactly(len(data)) == data


@pytest.mark.parametrize("state", ["reading", "paused", "closing"])
async def test_reset_is_reported_once_and_no_call_raises(server, state):
    _, writer, protocol = await server.connect_client()
    connection = protocol.connection
    connection.set_reading_paused(state == "paused")
    if state == "closing":
        writer.transport.pause_reading()
        connection.socket.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 4096)
        connection.write(bytes(1 << 20))
        connection.close()
        await wait_until(lambda: protocol.events == ["pause"])
        protocol.events.clear()
    reset_connection(writer)
    await wait_until(lambda: protocol.events)
    connection.write(b"x")
    connection.write_eof()
    connection.set_urgent(True)
    connection.set_cause("wallet")
    connection.close()
    connection.abort()
    await asyncio.sleep(0)
    assert protocol.events == [ConnectionResetError]


async def test_input_after_write_eof_is_discarded_until_the_client_closes(server):
    reader, writer, protocol = await server.connect_client()
    server.handle_data = lambda protocol, data: protocol.events.append(data)
    protocol.connection.write(b"last")
    protocol.connection.write_eof()
    writer.write(bytes(100_000))
    assert await reader.read() == b"last"
    writer.close()
    await wait_until(lambda: protocol.events == ["fin", "closed"])


async def test_records_of_several_sessions_may_arrive_byte_by_byte(tls_server):
    async def run_client(part_bytes):
        client, data = (
            MemoryTlsClient(tls_server.connect_socket(), tls_server.client_context),
            Random(part_bytes).randbytes(300),
        )
        await client.run_operation(client.session.do_handshake, part_bytes)
        await client.run_operation(lambda: client.session.write(data), part_bytes)
        assert await client.run_operation(client.session.read) == data
        assert not client.session.session.has_ticket
        await client.run_operation(client.session.unwrap, part_bytes)

    await asyncio.gather(*map(run_client, (1, 2, 7, 50)))
    await wait_until(lambda: [protocol.events for protocol in tls_server.protocols] == 4 * [["close_notify", "closed"]])


@pytest.mark.parametrize("closes_at_once", [True, False])
async def test_fin_without_an_alert_gets_one_only_if_the_protocol_closes_later(tls_server, closes_at_once):
    client = MemoryTlsClient(tls_server.connect_socket(), tls_server.client_context)
    await client.run_operation(client.session.do_handshake)
    [protocol] = tls_server.protocols
    if not closes_at_once:
        protocol.eof_received = lambda is_tls_alert: asyncio.get_running_loop().call_soon(protocol.connection.close)

    client.socket.shutdown(socket.SHUT_WR)

    assert bool(await asyncio.get_running_loop().sock_recv(client.socket, 100)) != closes_at_once


@pytest.mark.parametrize("ending", ["corrupt_record", "close_notify"])
async def test_bytes_after_the_end_of_a_session_reach_no_other(tls_server, ending):
    client = MemoryTlsClient(tls_server.connect_socket(), tls_server.client_context)
    await client.run_operation(client.session.do_handshake)
    reader, writer, _ = await tls_server.connect_client()
    if ending == "close_notify":
        with pytest.raises(ssl.SSLWantReadError):
            client.session.unwrap()
    client.socket.send(client.output.read() + 100 * (b"\x17\x03\x03\x00\x20" + bytes(32)))
    writer.write(b"intact")
    assert await reader.readexactly(6) == b"intact"
    with pytest.raises(ssl.SSLError, match="BAD_RECORD_MAC" if ending == "corrupt_record" else "has been closed"):
        await client.run_operation(client.session.read)
    await wait_until(lambda: len(tls_server.table) == 1)


async def test_session_outlives_its_context(tls_server, tmp_path):
    reader, writer, _ = await tls_server.connect_client()
    (tmp_path / "new").mkdir()
    tls_server.table.tls_context = TlsContext(*create_certificates(tmp_path / "new")[1:])
    gc.collect()
    writer.write(b"abc")
    assert await reader.readexactly(3) == b"abc"


def test_key_of_another_certificate_is_refused(tmp_path):
    ca_file, _, key_file = create_certificates(tmp_path)
    with pytest.raises(ConfigError, match="key values mismatch"):
        TlsContext(ca_file, key_file)


async def start_gnutls_client(server, *options):
    """GnuTLS shares no code with the server's library."""
    arguments = f"--x509cafile={server.ca_file}", f"--port={server.port}", f"--logfile={os.devnull}", *options
    pipes = dict.fromkeys(("stdin", "stdout", "stderr"), asyncio.subprocess.PIPE)
    return await asyncio.create_subprocess_exec("gnutls-cli", *arguments, "127.0.0.1", **pipes, limit=1 << 24)


@pytest.mark.parametrize("cipher", ["AES-128-GCM", "AES-256-GCM", "CHACHA20-POLY1305"])
async def test_independent_client_updates_its_keys_and_closes(tls_server, cipher):
    priority = f"--priority=NORMAL:-CIPHER-ALL:+{cipher}"
    client = await start_gnutls_client(tls_server, priority, "--inline-commands", "--debug=4")
    for index in range(3):
        client.stdin.write(b"^rekey^\n")
        await client.stderr.readuntil(b"KEY_UPDATE was queued")
        client.stdin.write(line := b"%d" % index * 3000 + b"\n")
        assert await client.stdout.readline() == line
        await client.stderr.readuntil(b"KEY_UPDATE (24) was received")
    client.stdin.close()
    await client.communicate()
    assert (client.returncode, tls_server.protocols[0].events) == (0, ["close_notify", "closed"])


async def test_independent_client_may_limit_the_record_size(tls_server):
    data = b"x" * 200_000 + b"\n"
    tls_server.handle_data = lambda protocol, _: protocol.connection.write(data)
    priority = "--priority=NORMAL:-VERS-TLS1.3:-CIPHER-ALL:+AES-256-CBC:+SHA384"
    client = await start_gnutls_client(tls_server, priority, "--recordsize=512")
    client.stdin.write(b"\n")
    assert await client.stdout.readline() == data
    client.stdin.close()
    await client.communicate()


@pytest.mark.parametrize("version", ["1.2", "1.3"])
async def test_client_that_prefers_an_expensive_group_gets_a_cheap_one(tls_server, version):
    priority = f"--priority=NORMAL:-VERS-ALL:+VERS-TLS{version}:-GROUP-ALL:+GROUP-SECP384R1:+GROUP-SECP256R1"
    client = await start_gnutls_client(tls_server, priority, "--debug=4")
    output, log = await client.communicate(b"line\n")
    assert output == b"line\n" and b"Selected group SECP256R1" in log


@pytest.mark.parametrize(
    "options",
    [
        ["--priority=NORMAL:-GROUP-ALL:+GROUP-FFDHE8192:+GROUP-SECP384R1:+GROUP-SECP521R1"],
        ["--priority=NORMAL:-VERS-TLS1.3", "--rehandshake"],
    ],
    ids=["groups", "renegotiation"],
)
async def test_expensive_handshake_is_refused(tls_server, options):
    client = await start_gnutls_client(tls_server, *options)
    client.stdin.close()
    await client.communicate()
    assert (client.returncode, len(tls_server.protocols)) == (1, 1)
