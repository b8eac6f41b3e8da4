"""HTTP clients for the OpenAI SDK, version 3 or newer, whose requests continue on another router when theirs fails.

    client = openai.OpenAI(api_key=api_key, http_client=create_http_client(router_urls))

Every request goes to the routers, whatever the SDK's `base_url`. See docs/openai.md.
"""

import asyncio
import contextlib
import ssl
import time
from collections.abc import AsyncIterator, Iterator, Sequence
from typing import TypedDict, Unpack

import httpx2

from nobleflow.client.openai_call import OpenAiCall, RouterList, is_event_stream

_LIMITS = httpx2.Limits(max_connections=None, max_keepalive_connections=100)


class TransportOptions(TypedDict, total=False):
    idle_timeout_seconds: float
    retry_timeout_seconds: float
    ssl_context: ssl.SSLContext | None


def create_http_client(router_urls: Sequence[str], **options: Unpack[TransportOptions]) -> httpx2.Client:
    return httpx2.Client(transport=RouterTransport(router_urls, **options))


def create_async_http_client(router_urls: Sequence[str], **options: Unpack[TransportOptions]) -> httpx2.AsyncClient:
    return httpx2.AsyncClient(transport=RouterTransport(router_urls, **options))


class RouterTransport(httpx2.BaseTransport, httpx2.AsyncBaseTransport):
    def __init__(
        self,
        router_urls: Sequence[str],
        *,
        idle_timeout_seconds: float = 2.0,
        retry_timeout_seconds: float = 60.0,
        ssl_context: ssl.SSLContext | None = None,
    ) -> None:
        """A stream moves on after `idle_timeout_seconds` of silence, and fails after `retry_timeout_seconds`."""
        self._routers = RouterList(router_urls, idle_timeout_seconds, retry_timeout_seconds)
        ssl_context = ssl_context or httpx2.create_ssl_context()
        self._transport = httpx2.HTTPTransport(verify=ssl_context, limits=_LIMITS)
        self._async_transport = httpx2.AsyncHTTPTransport(verify=ssl_context, limits=_LIMITS)

    def handle_request(self, request: httpx2.Request) -> httpx2.Response:
        request.read()
        events = _EventStream(self._transport, OpenAiCall(self._routers, request))
        return _wrap_response(events.send_attempts(), events)

    async def handle_async_request(self, request: httpx2.Request) -> httpx2.Response:
        await request.aread()
        events = _AsyncEventStream(self._async_transport, OpenAiCall(self._routers, request))
        return _wrap_response(await events.send_attempts(), events)

    def close(self) -> None:
        self._transport.close()

    async def aclose(self) -> None:
        await self._async_transport.aclose()


def _wrap_response(response: httpx2.Response, events: "_EventStream | _AsyncEventStream") -> httpx2.Response:
    if is_event_stream(response):
        return httpx2.Response(200, headers=response.headers, stream=events)
    return httpx2.Response(response.status_code, headers=response.headers, content=response.content)


class _EventStream(httpx2.SyncByteStream):
    def __init__(self, transport: httpx2.BaseTransport, call: OpenAiCall) -> None:
        self._transport = transport
        self._call = call

    def send_attempts(self) -> httpx2.Response:
        """Return the first event stream or complete response that needs no retry."""
        while True:
            try:
                self._response = response = self._transport.handle_request(self._call.build_attempt())
                if not is_event_stream(response):
                    response.read()
                self._call.check_response(response)
                return response
            except httpx2.TransportError as error:
                time.sleep(self._call.handle_failure(error))

    def __iter__(self) -> Iterator[bytes]:
        while not self._call.is_finished:
            try:
                for data in self._response.iter_bytes():
                    yield from self._call.receive_data(data)
                self._call.receive_end_of_body()
            except httpx2.TransportError as error:
                self._response.close()
                if not self._call.is_finished:
                    time.sleep(self._call.handle_failure(error))
                    self.send_attempts()

    def close(self) -> None:
        self._response.close()
        for request in self._call.list_cancellations():
            with contextlib.suppress(httpx2.TransportError):
                response = self._transport.handle_request(request)
                response.read()
                if response.status_code < 500:
                    return


class _AsyncEventStream(httpx2.AsyncByteStream):
    """The asynchronous form of _EventStream."""

    def __init__(self, transport: httpx2.AsyncBaseTransport, call: OpenAiCall) -> None:
        self._transport = transport
        self._call = call

    async def send_attempts(self) -> httpx2.Response:
        while True:
            try:
                self._response = response = await self._transport.handle_async_request(self._call.build_attempt())
                if not is_event_stream(response):
                    await response.aread()
                self._call.check_response(response)
                return response
            except httpx2.TransportError as error:
                await asyncio.sleep(self._call.handle_failure(error))

    async def __aiter__(self) -> AsyncIterator[bytes]:
        while not self._call.is_finished:
            try:
                async for data in self._response.aiter_bytes():
                    for event in self._call.receive_data(data):
                        yield event
                self._call.receive_end_of_body()
            except httpx2.TransportError as error:
                await self._response.aclose()
                if not self._call.is_finished:
                    await asyncio.sleep(self._call.handle_failure(error))
                    await self.send_attempts()

    async def aclose(self) -> None:
        # A server that cancels its handler when its own client leaves must not interrupt the cancellation.
        await asyncio.shield(self._close_and_cancel())

    async def _close_and_cancel(self) -> None:
        await self._response.aclose()
        for request in self._call.list_cancellations():
            with contextlib.suppress(httpx2.TransportError):
                response = await self._transport.handle_async_request(request)
                await response.aread()
                if response.status_code < 500:
                    return
