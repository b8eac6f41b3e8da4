"""The blocking client: `AsyncClient` on an event loop in a thread of its own, so it also works inside a notebook."""

import asyncio
import ssl
import threading
from collections.abc import Awaitable, Sequence
from typing import Self, TypeVar, Unpack

from nobleflow.client.async_client import AsyncClient
from nobleflow.client.models import Assignment, Done, Receipt, StreamRequest, Tokens, Wallet
from nobleflow.client.stream import AsyncStream

ResultT = TypeVar("ResultT")


def _run_in_loop(loop: asyncio.AbstractEventLoop, operation: Awaitable[ResultT]) -> ResultT:
    async def await_operation() -> ResultT:
        return await operation

    future = asyncio.run_coroutine_threadsafe(await_operation(), loop)
    try:
        return future.result()
    finally:
        future.cancel()  # After KeyboardInterrupt the operation is still running.


class Stream:
    """A blocking iterator of `Tokens`. See `AsyncStream`."""

    def __init__(self, loop: asyncio.AbstractEventLoop, stream: AsyncStream) -> None:
        self._loop = loop
        self._stream = stream

    @property
    def receipt(self) -> str | None:
        return self._stream.receipt

    @property
    def done(self) -> Done | None:
        return self._stream.done

    def __iter__(self) -> Self:
        return self

    def __next__(self) -> Tokens:
        tokens = _run_in_loop(self._loop, anext(self._stream, None))
        if tokens is None:
            raise StopIteration
        return tokens

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception_info: object) -> None:
        self.close()

    def close(self) -> None:
        _run_in_loop(self._loop, self._stream.aclose())

    def read_text(self) -> str:
        return _run_in_loop(self._loop, self._stream.read_text())


class Client:
    """The methods and parameters are those of `AsyncClient`."""

    def __init__(
        self,
        router_urls: str | Sequence[str],
        api_key: str,
        *,
        hedge_after_seconds: float | None = 1.2,
        idle_timeout_seconds: float = 3.0,
        retry_timeout_seconds: float = 60.0,
        ssl_context: ssl.SSLContext | None = None,
    ) -> None:
        async def create_client() -> AsyncClient:
            return AsyncClient(
                router_urls,
                api_key,
                hedge_after_seconds=hedge_after_seconds,
                idle_timeout_seconds=idle_timeout_seconds,
                retry_timeout_seconds=retry_timeout_seconds,
                ssl_context=ssl_context,
            )

        self._loop = asyncio.new_event_loop()
        self._thread = threading.Thread(target=self._loop.run_forever, name="nobleflow-client", daemon=True)
        self._thread.start()
        try:
            self._client = _run_in_loop(self._loop, create_client())
        except ValueError:
            self._stop_loop()
            raise

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception_info: object) -> None:
        self.close()

    def close(self) -> None:
        if self._loop.is_closed():
            return
        _run_in_loop(self._loop, self._loop.shutdown_asyncgens())
        _run_in_loop(self._loop, self._client.aclose())
        self._stop_loop()

    def create_stream(self, *, idempotency_key: str | None = None, **request: Unpack[StreamRequest]) -> Stream:
        return Stream(self._loop, self._client.create_stream(idempotency_key=idempotency_key, **request))

    def resume_stream(self, receipt: str, after: int | None = None) -> Stream:
        return Stream(self._loop, self._client.resume_stream(receipt, after))

    def cancel_stream(self, receipt: str) -> int:
        return _run_in_loop(self._loop, self._client.cancel_stream(receipt))

    def get_assignments(self, receipt: str) -> list[Assignment]:
        return _run_in_loop(self._loop, self._client.get_assignments(receipt))

    def get_receipt(self, receipt: str) -> Receipt:
        return _run_in_loop(self._loop, self._client.get_receipt(receipt))

    def wait_for_settlement(self, receipt: str, timeout_seconds: float = 30.0) -> Receipt:
        return _run_in_loop(self._loop, self._client.wait_for_settlement(receipt, timeout_seconds))

    def get_wallet(self) -> Wallet:
        return _run_in_loop(self._loop, self._client.get_wallet())

    def list_models(self) -> list[str]:
        return _run_in_loop(self._loop, self._client.list_models())

    def _stop_loop(self) -> None:
        self._loop.call_soon_threadsafe(self._loop.stop)
        self._thread.join()
        self._loop.close()
