"""Mock routers and calls that the clients' tests share."""

import asyncio
import contextlib
import itertools
import re
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager
from types import SimpleNamespace
from unittest.mock import Mock

import openai

from nobleflow.client.openai import create_async_http_client
from tests.unit.api.fakes import API_KEY, MODEL, Api

REQUEST = {"model": MODEL.name, "messages": [{"role": "user", "content": "Hello"}]}
OPEN_STREAM = b"HTTP/1.1 200 OK\r\nContent-Type: text/event-stream\r\nX-Request-Id: receipt\r\n\r\n: keepalive\n\n"
NO_RESPONSE = b""
CLOSE_PATH, CANCEL_PATH = "/v1/streams/close", "/v1/streams/receipt/cancel"


def encode_response(status):
    return b"HTTP/1.1 %d Status\r\nConnection: close\r\nContent-Length: 0\r\n\r\n" % status


@asynccontextmanager
async def serve_responses(call_responses, report_responses=None):
    """Yield a router that records requests. It repeats the last response of each list."""
    router, writers = SimpleNamespace(calls=[], reports=[], last_headers={}), []

    async def answer_request(reader, writer):
        writers.append(writer)
        try:
            request_line, *lines = (await reader.readuntil(b"\r\n\r\n")).decode().lower().strip().split("\r\n")
            path, headers = request_line.split()[1], dict(line.split(": ", 1) for line in lines)
            await reader.readexactly(int(headers.get("content-length", 0)))
        except (asyncio.IncompleteReadError, ConnectionError):
            return
        requests, responses = router.calls, call_responses
        if path in (CLOSE_PATH, CANCEL_PATH):
            requests, responses = router.reports, report_responses or [encode_response(204)]
        writer.write(response := responses[min(len(requests), len(responses) - 1)])
        router.last_headers = headers
        requests.append((path, headers.get("idempotency-key")))
        if response not in (NO_RESPONSE, OPEN_STREAM):
            writer.close()

    async with await asyncio.start_server(answer_request, "127.0.0.1", 0) as server:
        router.url = f"http://127.0.0.1:{server.sockets[0].getsockname()[1]}"
        try:
            yield router
        finally:
            for writer in writers:
                writer.close()


UNUSED_BASE_URL = "http://127.0.0.1:1/v1"


def create_sdk(urls: list[str], **options: float) -> openai.AsyncOpenAI:
    http_client = create_async_http_client(urls, **options)
    return openai.AsyncOpenAI(api_key=API_KEY, base_url=UNUSED_BASE_URL, http_client=http_client, max_retries=0)


@contextlib.asynccontextmanager
async def serve_truncating_proxy(router: Api, step_bytes: int) -> AsyncIterator[list[str]]:
    """Yield URLs of a proxy that closes each response `step_bytes` later than the last, with a normal end of body."""
    byte_limits = itertools.count(0, step_bytes)

    async def forward_request(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        router_reader, router_writer = await asyncio.open_connection("127.0.0.1", router.port)
        head = await reader.readuntil(b"\r\n\r\n")
        body_bytes = int(head.lower().partition(b"content-length:")[2].partition(b"\r")[0] or 0)
        head = re.sub(rb"/proxy-\d+", b"", head).replace(b"HTTP/1.1", b"HTTP/1.0").replace(b"keep-alive", b"close")
        router_writer.write(head + await reader.readexactly(body_bytes))
        writer.write((await router_reader.read())[: next(byte_limits)])
        writer.close()
        router_writer.close()

    async with await asyncio.start_server(forward_request, "127.0.0.1", 0) as server:
        # A client waits only after all of its routers have failed.
        yield [f"http://127.0.0.1:{server.sockets[0].getsockname()[1]}/proxy-{index}" for index in range(200)]


def delay_acceptance(stream_service, delay_seconds):
    create_stream = stream_service.create_stream

    def create_delayed_stream(request, sink):
        timer = asyncio.get_running_loop().call_later(delay_seconds, create_stream, request, sink)
        return Mock(is_started=False, close=lambda **_: timer.cancel())

    stream_service.create_stream = create_delayed_stream
