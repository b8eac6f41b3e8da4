"""Framing, backpressure, disconnects and limits, seen from raw sockets."""

import asyncio
import json
import re
import socket
import ssl
import time
from pathlib import Path
from unittest.mock import Mock

import aiohttp
import pytest

from nobleflow.api.http.connection import HALF_CLOSE_SECONDS, MAX_ALERT_DELAY_SECONDS
from nobleflow.api.http.liveness import WRITE_BUFFER_BYTES
from nobleflow.client import AsyncClient, ClusterUnreachableError
from nobleflow.connections.tls_context import TlsContext
from nobleflow.network.tls import create_client_context
from tests.support.certificates import create_certificates
from tests.support.unit.api import (
    build_request,
    connect_socket,
    drop_incoming_packets,
    read_until_closed,
    wait_for_reader,
)
from tests.support.waiting import wait_until
from tests.unit.api.fakes import API_KEY, REQUEST, Api, parse_events, serve_api
from tests.unit.connections.support import MemoryTlsClient


async def test_http_1_0_gets_an_unchunked_body_that_ends_with_the_connection(api: Api) -> None:
    api.stream_service.set_answer("a", "b")
    with await connect_socket(api, build_request(version="1.0")) as client_socket:
        head, _, body = (await read_until_closed(client_socket)).partition(b"\r\n\r\n")
    assert head.startswith(b"HTTP/1.0 200")
    assert b"chunked" not in head
    assert b"\r" not in body
    assert [event["event"] for event in parse_events(body.decode())] == ["accepted", "tokens", "done"]


async def test_connection_is_reused_after_a_complete_stream(api: Api) -> None:
    api.stream_service.set_answer("a")
    last_request = build_request().replace(b"Host:", b"Connection: close\r\nHost:")
    with await connect_socket(api, build_request() + last_request) as client_socket:
        data = await read_until_closed(client_socket)
    assert data.count(b"HTTP/1.1 200") == data.count(b"event: done") == data.count(b"\r\n0\r\n\r\n") == 2


@pytest.mark.parametrize("version", ["1.0", "1.1"])
async def test_stopped_server_resets_an_unfinished_response(api: Api, version: str) -> None:
    with await connect_socket(api, build_request(version=version)) as client_socket:
        stream = await wait_for_reader(api)
        await api.server.stop()
        assert stream.readers == []
        with pytest.raises(ConnectionResetError):
            await read_until_closed(client_socket)


@pytest.mark.parametrize("path", ["/v1/streams", "/v1/chat/completions"])
async def test_disconnect_detaches_the_reader_without_a_token(api: Api, path: str) -> None:
    with await connect_socket(api, build_request(path)):
        stream = await wait_for_reader(api)
    await wait_until(lambda: not stream.readers and api.server.connection_count == 0)
    assert stream.end is None


@pytest.mark.parametrize("is_early", [False, True])
@pytest.mark.parametrize("version", ["1.0", "1.1"])
@pytest.mark.parametrize("path", ["/v1/streams", "/v1/chat/completions"])
async def test_half_closed_client_gets_its_answer(api: Api, path: str, version: str, is_early: bool) -> None:
    with await connect_socket(api, build_request(path, version)) as client_socket:
        if not is_early:
            await wait_for_reader(api)
        client_socket.shutdown(socket.SHUT_WR)
        stream = await wait_for_reader(api)
        await asyncio.sleep(0.05)
        stream.append_tokens("answer")
        stream.finish()
        data = await read_until_closed(client_socket)
    assert data.startswith(f"HTTP/{version} 200 OK\r\n".encode()) and b'"answer"' in data and b'"stop"' in data


async def test_half_close_is_handled_after_the_pipelined_requests(api: Api) -> None:
    api.stream_service.set_answer("a")
    data = 2 * b"GET /missing HTTP/1.1\r\nHost: test\r\n\r\n" + build_request() + build_request(omitted_byte_count=1)
    with await connect_socket(api, data) as client_socket:
        client_socket.shutdown(socket.SHUT_WR)
        statuses = re.findall(rb"HTTP/1.1 (\d+)", await read_until_closed(client_socket))
    assert statuses == [b"404", b"404", b"200", b"400"]


async def test_request_of_a_client_that_has_left_opens_no_stream(api: Api) -> None:
    api.table.set_deferred(True)
    (await connect_socket(api, build_request())).close()
    api.table.poll()
    await asyncio.sleep(2 * HALF_CLOSE_SECONDS)
    assert (api.stream_service.streams, api.server.connection_count) == ([], 0)


@pytest.mark.parametrize(
    ("option", "sends_fin", "alert_delay_seconds", "is_answered"),
    [
        ("keep-alive", True, 0, True),
        ("keep-alive", False, 0, False),
        ("close", False, 0, True),
        ("close", False, 2 * MAX_ALERT_DELAY_SECONDS, False),
    ],
)
async def test_close_notify_is_a_half_close_with_a_fin_or_directly_after_the_last_request(
    tmp_path, monkeypatch, option, sends_fin, alert_delay_seconds, is_answered
):
    """The server reads the request and the alert together, as after a pause."""
    if not alert_delay_seconds:
        monkeypatch.setattr("nobleflow.api.http.connection.MAX_ALERT_DELAY_SECONDS", 60)
    ca_file, cert_file, key_file = create_certificates(tmp_path)
    async with serve_api(tls_context=TlsContext(cert_file, key_file)) as api:
        with await connect_socket(api) as client_socket:
            client = MemoryTlsClient(client_socket, create_client_context(ca_file))
            await client.run_operation(client.session.do_handshake)
            client.session.write(build_request().replace(b"Host:", f"Connection: {option}\r\nHost:".encode()))
            client_socket.send(client.output.read())
            api.stream_service.set_answer("a")
            time.sleep(alert_delay_seconds)
            with pytest.raises(ssl.SSLWantReadError):
                client.session.unwrap()
            client_socket.send(client.output.read())
            if sends_fin:
                client_socket.shutdown(socket.SHUT_WR)
            client.input.write(await read_until_closed(client_socket))
        data = b""
        with pytest.raises(ssl.SSLZeroReturnError):
            while True:
                data += client.session.read()
        assert data.startswith(b"HTTP/1.1 200" if is_answered else b"HTTP/1.1 400")
        assert (b"event: done" in data) == bool(api.stream_service.streams) == is_answered


async def test_end_of_a_response_raises_nothing_after_an_unread_close(api: Api) -> None:
    request = build_request().replace(b"Host:", b"Connection: close\r\nHost:")
    with await connect_socket(api, request + b"excess bytes") as client_socket:
        stream = await wait_for_reader(api)
        await asyncio.get_running_loop().sock_recv(client_socket, 1 << 16)
    stream.finish()
    await wait_until(lambda: api.server.connection_count == 0)


async def test_vanished_clients_are_detached_and_a_stalled_one_is_not(api: Api) -> None:
    stalled_socket = await connect_socket(api, build_request(version="1.0"), receive_buffer_bytes=4096)
    stalled_stream = await wait_for_reader(api)
    texts = [f" token-{index}" for index in range(40_000)]
    stalled_stream.append_tokens(*texts)
    [stalled_reader] = stalled_stream.readers
    await wait_until(lambda: stalled_reader.is_paused)
    assert len("".join(texts[: stalled_reader.next_offset])) < 8 * WRITE_BUFFER_BYTES

    for index, path in enumerate(["/v1/streams", "/v1/chat/completions"], 1):
        with await connect_socket(api, build_request(path)) as vanished_socket:
            stream = await wait_for_reader(api, index)
            drop_incoming_packets(vanished_socket)
            stream.append_tokens("unacknowledged")
            await wait_until(lambda stream=stream: not stream.readers)

    # The window has now been zero for twice the time that detached each of the others.
    stalled_stream.finish()
    with stalled_socket:
        body = (await read_until_closed(stalled_socket)).partition(b"\r\n\r\n")[2]
    _, *token_events, marker = parse_events(body.decode())
    assert [text for event in token_events for text in event["data"]["texts"]] == texts
    assert marker["event"] == "done"


async def test_connection_without_a_complete_request_head_is_closed() -> None:
    async with serve_api(request_timeout_seconds=0.1) as api:
        for data in (b"", b"POST /v1/streams HTTP/1.1\r\nHost: te"):
            with await connect_socket(api, data) as client_socket, pytest.raises(ConnectionResetError):
                await read_until_closed(client_socket)


async def test_incomplete_body_times_out_and_reserves_nothing() -> None:
    async with serve_api(request_timeout_seconds=0.5) as api:
        with await connect_socket(api, build_request(omitted_byte_count=1)) as client_socket:
            assert (await read_until_closed(client_socket)).startswith(b"HTTP/1.1 408")
        assert api.stream_service.streams == []


@pytest.mark.parametrize(
    "data",
    [
        b"not HTTP\r\n\r\n",
        b"GET /\xff\x00 HTTP/1.1\r\n\r\n",
    ],
    ids=["no request line", "binary path"],
)
async def test_malformed_http_gets_the_error_shape(api: Api, data: bytes) -> None:
    with await connect_socket(api, data) as client_socket:
        head, _, body = (await read_until_closed(client_socket)).partition(b"\r\n\r\n")
    assert head.split()[1] == b"400"
    assert json.loads(body)["error"]["code"] == "invalid"


async def test_connection_beyond_the_limit_is_closed_and_open_streams_continue() -> None:
    async with serve_api(max_connections=1) as api:
        response = await api.send_request("POST", "/v1/streams", json=REQUEST)
        with pytest.raises(aiohttp.ClientConnectionError):
            await api.send_request("GET", "/v1/models")
        api.stream_service.streams[0].finish()
        assert parse_events(await response.text())[-1]["event"] == "done"


async def test_drain_closes_idle_connections_and_finishes_open_streams(api: Api) -> None:
    idle_socket = await connect_socket(api, b"GET /v1/models HTTP/1.1\r\nHost: test\r\n\r\n")
    await asyncio.get_running_loop().sock_recv(idle_socket, 1)
    busy_socket = await connect_socket(api, build_request())
    stream = await wait_for_reader(api)
    api.server.stop_accepting()
    with idle_socket, busy_socket:
        await read_until_closed(idle_socket)
        stream.finish()
        assert (await read_until_closed(busy_socket)).endswith(b'"reason":"stop"}\n\n\r\n0\r\n\r\n')


async def test_tls_reader_is_paused_resumed_and_reset_like_a_plain_one(tmp_path: Path, monkeypatch) -> None:
    monkeypatch.setattr("tests.unit.api.fakes.BACKLOG_PART_TOKENS", 50_000)
    ca_file, cert_file, key_file = create_certificates(tmp_path)
    texts = [f" token-{index}" for index in range(100_000)]
    async with serve_api(tls_context=TlsContext(cert_file, key_file)) as api:
        options = {
            "ssl_context": create_client_context(ca_file),
            "retry_timeout_seconds": 0,
            "idle_timeout_seconds": 60,
        }
        async with AsyncClient(f"https://127.0.0.1:{api.port}", API_KEY, **options) as client:
            stream = client.create_stream(**REQUEST)
            answer = asyncio.create_task(stream.read_text())
            server_stream = await wait_for_reader(api)
            [reader] = server_stream.readers
            reader.pause = Mock(wraps=reader.pause)
            server_stream.append_tokens(*texts)
            await wait_until(lambda: stream._received_count == len(texts))
            assert reader.pause.called
            await api.server.stop()
            with pytest.raises(ClusterUnreachableError):
                await answer


@pytest.mark.parametrize(("path", "is_resumable"), [("/v1/streams", True), ("/v1/chat/completions", False)])
async def test_unread_end_of_an_answer_delays_the_exit_only_if_it_cannot_be_resumed(
    api: Api, path: str, is_resumable: bool
) -> None:
    fields = {} if is_resumable else {"stream": True}
    with await connect_socket(api, build_request(path, **fields), receive_buffer_bytes=4096):
        stream = await wait_for_reader(api)
        [reader] = stream.readers
        stream.append_tokens(*[f" token-{index}" for index in range(40_000)])
        await wait_until(lambda: reader.is_paused)
        stream.finish()
        reader.sink.end(stream.end)
        assert api.server.has_unfinished_response()
        api.server.stop_accepting()
        await asyncio.sleep(0)
        assert api.server.has_unfinished_response() != is_resumable


async def test_vanished_client_of_a_complete_answer_does_not_delay_the_exit(api: Api) -> None:
    with await connect_socket(api, build_request("/v1/chat/completions", stream=True)) as vanished_socket:
        stream = await wait_for_reader(api)
        [reader] = stream.readers
        drop_incoming_packets(vanished_socket)
        stream.append_tokens(*[f" token-{index}" for index in range(40_000)])
        await wait_until(lambda: reader.is_paused)
        stream.finish()
        reader.sink.end(stream.end)
        api.server.stop_accepting()
        assert api.server.has_unfinished_response()
        await wait_until(lambda: not api.server.has_unfinished_response())


async def test_slow_reader_that_is_sent_away_does_not_delay_the_exit(api: Api) -> None:
    with await connect_socket(api, build_request("/v1/streams"), receive_buffer_bytes=4096):
        stream = await wait_for_reader(api)
        stream.append_tokens(*[f" token-{index}" for index in range(40_000)])
        await wait_until(lambda: stream.readers[0].is_paused)
        stream.fail_readers()
        await wait_until(lambda: not api.server.has_unfinished_response())


@pytest.mark.parametrize("version", ["1.0", "1.1"])
async def test_unacknowledged_probe_is_repeated_in_a_second_segment_and_proves_nothing(api: Api, version: str) -> None:
    with await connect_socket(api, build_request("/v1/chat/completions", version)) as client_socket:
        stream = await wait_for_reader(api)
        (connection,) = api.server.connections
        written_bytes, callback = connection.transport.count_written_bytes(), Mock()
        drop_incoming_packets(client_socket)
        stream.readers[0].sink.verify_client(callback)
        assert len(connection.transport.write_queue) == 1
        await wait_until(lambda: connection.transport.count_written_bytes() == written_bytes + 2)
        await wait_until(lambda: not stream.readers)
    callback.assert_not_called()


async def test_probe_is_repeated_only_after_its_flush_even_if_the_pass_is_long(api: Api, monkeypatch) -> None:
    with await connect_socket(api, build_request("/v1/chat/completions")) as client_socket:
        stream = await wait_for_reader(api)
        (connection,) = api.server.connections
        queue_lengths = []
        monkeypatch.setattr(
            type(connection), "repeat_probe", lambda _: queue_lengths.append(len(connection.transport.write_queue))
        )
        drop_incoming_packets(client_socket)
        stream.readers[0].sink.verify_client(Mock())
        time.sleep(0.01)
        await wait_until(lambda: queue_lengths)

    assert queue_lengths == [0]


@pytest.mark.parametrize("version", ["1.0", "1.1"])
async def test_repeated_probes_use_no_byte_of_other_probes_and_keep_the_status_line(api: Api, version: str) -> None:
    request = build_request("/v1/chat/completions", version).replace(b"Host:", b"Connection: close\r\nHost:")
    with await connect_socket(api, request) as client_socket:
        stream = await wait_for_reader(api)
        (connection,) = api.server.connections
        for _ in b"HTTP/1.":
            assert connection.write_probe()
            connection.repeat_probe()
        assert not connection.write_probe()
        stream.fail_readers()
        assert re.match(rb"HTTP/%s \d{3} " % version.encode(), await read_until_closed(client_socket))


async def test_verification_without_a_probe_byte_waits_for_a_tcp_keepalive(api: Api) -> None:
    with await connect_socket(api, build_request("/v1/chat/completions")) as client_socket:
        stream = await wait_for_reader(api)
        sink, is_verified = stream.readers[0].sink, asyncio.Event()
        for _ in range(len(b"HTTP/1.") + 1):
            sink.verify_client(is_verified.set)
            await wait_until(is_verified.is_set)
            is_verified.clear()
        assert client_socket.recv(100) in (b"HTTP/1.", b"HTTP/1.1", b"HTTP/1.1 ")  # With up to two repeated probes.

        drop_incoming_packets(client_socket)
        sink.verify_client(is_verified.set)
        await wait_until(lambda: not stream.readers)

    assert not is_verified.is_set()
