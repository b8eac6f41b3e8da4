"""Requests that are cheap to send must not be expensive to receive."""

import asyncio
import contextlib
import gc
import json
import time
import weakref
from pathlib import Path

import pytest

from nobleflow.api.body_limiter import LATER_WORK_SECONDS_PER_BYTE, MAX_LARGEST_BODIES, SMALL_BODY_BYTES, BodyLimiter
from nobleflow.api.http import chunk_parser
from nobleflow.api.http.head_parser import MAX_HEAD_BYTES
from nobleflow.connections.tls_context import TlsContext
from nobleflow.network.tls import create_client_context
from nobleflow.protocol.errors import RequestError
from tests.support.certificates import create_certificates
from tests.support.waiting import wait_until
from tests.unit.api.fakes import API_KEY, OTHER_API_KEY, REQUEST, Api, serve_api

SERVER_MODULES = ("nobleflow.api", "nobleflow.connections", "httptools")
LARGE_BODY = bytes(SMALL_BODY_BYTES + 1)


async def send_chunks(api: Api, api_key: str, chunk_count: int, header: bytes = b"Accept: */*") -> bytes:
    """Send a valid body in chunks of one byte, and return the response's head."""
    reader, writer = await asyncio.open_connection("127.0.0.1", api.port)
    head = f"POST /v1/streams HTTP/1.1\r\nHost: test\r\nAuthorization: Bearer {api_key}\r\nTransfer-Encoding: chunked"
    chunks = b"".join(b"1\r\n%c\r\n" % byte for byte in json.dumps(REQUEST).encode().ljust(chunk_count))
    writer.write(b"%b\r\n%b\r\n\r\n%b0\r\n\r\n" % (head.encode(), header, chunks))
    response_head = await reader.readuntil(b"\r\n\r\n")
    writer.close()
    return response_head


@pytest.mark.parametrize(("chunk_count", "status"), [(19_000, 200), (50_000, 413)])
async def test_framing_of_chunks_is_limited(chunk_count: int, status: int) -> None:
    async with serve_api(max_request_bytes=100_000) as api:
        assert (await send_chunks(api, API_KEY, chunk_count)).startswith(b"HTTP/1.1 %d" % status)


@pytest.mark.parametrize(("header", "status"), [(b"Accept: */*", 401), (b"Expect: \xff", 417)])
async def test_chunks_of_a_refused_request_are_not_parsed(
    api: Api, monkeypatch: pytest.MonkeyPatch, header: bytes, status: int
) -> None:
    parsed_parts: list[bytes] = []
    monkeypatch.setattr(chunk_parser.ChunkParser, "parse_data", parsed_parts.append)
    head = await send_chunks(api, "wrong", 50_000, header)
    assert head.startswith(b"HTTP/1.1 %d" % status) and b"Connection: close" in head
    await wait_until(lambda: api.server.connection_count == 0)
    assert parsed_parts == []


async def test_oversized_incomplete_head_is_refused() -> None:
    async with serve_api(request_timeout_seconds=600) as api:
        reader, writer = await asyncio.open_connection("127.0.0.1", api.port)
        writer.write(b"GET /missing HTTP/1.1\r\nHost: test\r\n\r\n")
        await reader.readuntil(b"}}")
        writer.write(b"GET / HTTP/1.1\r\n" + b"Name: %b\r\n" % (b"x" * 8000) * (2 * MAX_HEAD_BYTES // 8000))
        assert (await asyncio.wait_for(reader.read(), 30)).startswith(b"HTTP/1.1 431")


async def test_large_bodies_share_one_tls_connection(tmp_path: Path) -> None:
    """Reading pauses while decrypted data is pending."""
    ca_file, cert_file, key_file = create_certificates(tmp_path)
    async with serve_api(tls_context=TlsContext(cert_file, key_file)) as api:
        api.stream_service.set_answer("a")
        url, headers = f"https://127.0.0.1:{api.port}/v1/streams", {"Authorization": f"Bearer {API_KEY}"}
        ssl_context = create_client_context(ca_file)
        for size_bytes in (9_000, 17_000, 70_000, 300_000, 1_000_000, 100):
            body = json.dumps(REQUEST).encode().rjust(size_bytes)
            async with api.session.post(url, data=body, headers=headers, ssl=ssl_context) as response:
                assert b"event: done" in await response.read()
        assert api.server.connection_count == 1


async def test_large_bodies_yield_to_other_work_and_to_other_wallets() -> None:
    limiter = BodyLimiter(len(LARGE_BODY))
    decoded_wallet_ids: list[str] = []

    async def decode_slowly(wallet_id: str) -> None:
        def decode(body: bytes) -> None:
            decoded_wallet_ids.append(wallet_id)
            end_cpu_seconds = time.thread_time() + 0.05
            while time.thread_time() < end_cpu_seconds:
                pass

        with limiter.reserve_bytes(wallet_id, len(LARGE_BODY)):
            await limiter.decode_body(wallet_id, decode, LARGE_BODY)

    tasks = [asyncio.create_task(decode_slowly(wallet_id)) for wallet_id in ["alice"] * 20 + ["bob"]]
    await asyncio.sleep(0)
    assert await limiter.decode_body("alice", len, b"{}") == 2
    assert decoded_wallet_ids == ["alice"]
    await tasks[-1]
    assert decoded_wallet_ids == ["alice", "alice", "bob"]
    for task in tasks:
        task.cancel()
    await asyncio.gather(*tasks, return_exceptions=True)
    await decode_slowly("alice")


async def test_large_body_is_charged_for_the_work_after_its_decoding() -> None:
    body = bytes(int(0.1 / LATER_WORK_SECONDS_PER_BYTE))
    limiter, started_at = BodyLimiter(len(body)), time.monotonic()
    for _ in range(2):
        with limiter.reserve_bytes("alice", len(body)):
            await limiter.decode_body("alice", len, body)
    assert time.monotonic() - started_at > 0.2


def test_bodies_of_many_wallets_stay_within_the_total_limit() -> None:
    limiter = BodyLimiter(1000)
    for _ in range(2):
        reserved_bytes = 0
        with contextlib.ExitStack() as reservations:
            for index in range(1000):
                with contextlib.suppress(RequestError):
                    reservations.enter_context(limiter.reserve_bytes(f"wallet-{index % 200}", 1000))
                    reserved_bytes += 1000
        assert reserved_bytes == MAX_LARGEST_BODIES * 1000


@pytest.mark.parametrize("framing", ["Content-Length: 1000", "Transfer-Encoding: chunked"])
async def test_incomplete_bodies_of_one_wallet_are_refused_and_leave_room_for_another(framing: str) -> None:
    async with serve_api(max_request_bytes=1000, request_timeout_seconds=600) as api:
        api.stream_service.set_answer("a")
        head = f"POST /v1/streams HTTP/1.1\r\nHost: test\r\nAuthorization: Bearer {API_KEY}\r\n{framing}\r\n\r\n"
        connections = [await asyncio.open_connection("127.0.0.1", api.port) for _ in range(MAX_LARGEST_BODIES)]
        for _, writer in connections:
            writer.write(head.encode())
        status_lines = [asyncio.create_task(reader.readline()) for reader, _ in connections]
        await wait_until(lambda: sum(task.done() for task in status_lines) == MAX_LARGEST_BODIES // 2)
        assert {task.result().split()[1] for task in status_lines if task.done()} == {b"429"}

        async def send_largest_body(api_key: str) -> int:
            return (await api.send_request("POST", "/v1/streams", api_key, data=json.dumps(REQUEST).rjust(1000))).status

        assert [await send_largest_body(API_KEY), await send_largest_body(OTHER_API_KEY)] == [429, 200]
        for _, writer in connections:
            writer.close()
        await wait_until(lambda: api.server.connection_count <= 2)
        assert await send_largest_body(API_KEY) == 200


async def test_refusal_is_freed_without_a_garbage_collection(api: Api) -> None:
    api.stream_service.refusal = RequestError("overloaded", "no free slot")
    error_reference = weakref.ref(api.stream_service.refusal)
    gc.disable()
    try:
        response = await api.send_request("POST", "/v1/streams", json=REQUEST)
        api.stream_service.refusal = None
        assert (await response.json())["error"]["code"] == "overloaded"
        assert error_reference() is None
    finally:
        gc.enable()


@pytest.mark.parametrize("has_tls", [False, True], ids=["plaintext", "tls"])
async def test_closed_connections_leave_no_reference_cycle(tmp_path: Path, has_tls: bool) -> None:
    """Routers run a full garbage collection only every few hours."""
    ca_file, cert_file, key_file = create_certificates(tmp_path)
    body = json.dumps(REQUEST).encode()
    head = b"POST %b HTTP/1.1\r\nHost: test\r\nAuthorization: Bearer " + API_KEY.encode() + b"\r\n%b\r\n\r\n"
    length, chunked = b"Content-Length: %d" % len(body), b"Transfer-Encoding: chunked"
    requests = [
        head % (b"/v1/streams", length) + body,
        head % (b"/v1/chat/completions", length) + body,
        head % (b"/v1/streams", length) + body[:-1],
        head % (b"/v1/streams", length) + body[::-1],
        head % (b"/v1/streams", chunked) + b"%x\r\n%b\r\n0\r\n\r\n" % (len(body), body),
        head % (b"/v1/streams", chunked) + b"x",
        head % (b"/v1/streams", chunked) + b"1\r\nx\r\n" * 4096,
        head % (b"/v1/streams", b"Name: " + b"x" * 10_000),
        b"GET / HTTP/1.1\r\nHo",
    ]
    client_context = create_client_context(ca_file) if has_tls else None
    async with serve_api(tls_context=TlsContext(cert_file, key_file) if has_tls else None) as api:
        gc.collect()
        gc.disable()
        try:
            for data in requests:
                _, writer = await asyncio.open_connection("127.0.0.1", api.port, ssl=client_context)
                await wait_until(lambda: api.server.connection_count == 1)
                writer.write(data)
                await asyncio.sleep(0.05)
                writer.close()
                await wait_until(lambda: api.server.connection_count == 0)
            await asyncio.sleep(0)
            gc.set_debug(gc.DEBUG_SAVEALL)
            gc.collect()
            assert [item for item in gc.garbage if str(type(item).__module__).startswith(SERVER_MODULES)] == []
        finally:
            gc.set_debug(0)
            gc.garbage.clear()
            gc.enable()
