"""The blocking client: `AsyncClient` on an event loop in a thread of its own, so it also works inside a notebook."""

import ssl
from collections.abc import Sequence
from typing import Self, Unpack

from nobleflow.client.async_client import AsyncClient
from nobleflow.client.failover import (
    DEFAULT_HEDGE_AFTER_SECONDS,
    DEFAULT_IDLE_TIMEOUT_SECONDS,
    DEFAULT_RETRY_TIMEOUT_SECONDS,
)
from nobleflow.client.loop_thread import LoopThread
from nobleflow.client.stream import AsyncStream
from nobleflow.protocol.client_api import Assignment, Done, Receipt, StreamRequest, Tokens, Wallet


class Stream:
    """A blocking iterator of `Tokens`. See `AsyncStream`."""

    def __init__(self, thread: LoopThread, stream: AsyncStream) -> None:
        self._thread = thread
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
        tokens = self._thread.run_operation(anext(self._stream, None))
        if tokens is None:
            raise StopIteration
        return tokens

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception_info: object) -> None:
        self.close()

    def close(self) -> None:
        self._thread.run_operation(self._stream.aclose())

    def read_text(self) -> str:
        return self._thread.run_operation(self._stream.read_text())


class Client:
    """The methods and parameters are those of `AsyncClient`."""

    def __init__(
        self,
        router_urls: str | Sequence[str],
        api_key: str,
        *,
        hedge_after_seconds: float | None = DEFAULT_HEDGE_AFTER_SECONDS,
        idle_timeout_seconds: float = DEFAULT_IDLE_TIMEOUT_SECONDS,
        retry_timeout_seconds: float = DEFAULT_RETRY_TIMEOUT_SECONDS,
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

        self._thread = LoopThread()
        try:
            self._client = self._thread.run_operation(create_client())
        except ValueError:
            self._thread.stop()
            raise

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception_info: object) -> None:
        self.close()

    def close(self) -> None:
        if self._thread.loop.is_closed():
            return
        self._thread.run_operation(self._thread.loop.shutdown_asyncgens())
        self._thread.run_operation(self._client.aclose())
        self._thread.stop()

    def create_stream(self, *, idempotency_key: str | None = None, **request: Unpack[StreamRequest]) -> Stream:
        return Stream(self._thread, self._client.create_stream(idempotency_key=idempotency_key, **request))

    def resume_stream(self, receipt: str, after: int | None = None) -> Stream:
        return Stream(self._thread, self._client.resume_stream(receipt, after))

    def cancel_stream(self, receipt: str) -> int:
        return self._thread.run_operation(self._client.cancel_stream(receipt))

    def get_assignments(self, receipt: str) -> list[Assignment]:
        return self._thread.run_operation(self._client.get_assignments(receipt))

    def get_receipt(self, receipt: str) -> Receipt:
        return self._thread.run_operation(self._client.get_receipt(receipt))

    def wait_for_settlement(self, receipt: str, timeout_seconds: float = 30.0) -> Receipt:
        return self._thread.run_operation(self._client.wait_for_settlement(receipt, timeout_seconds))

    def get_wallet(self) -> Wallet:
        return self._thread.run_operation(self._client.get_wallet())

    def list_models(self) -> list[str]:
        return self._thread.run_operation(self._client.list_models())
