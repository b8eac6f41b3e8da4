"""The blocking client: `AsyncClient` on an event loop in a thread of its own, so it also works inside a notebook."""

import os
import ssl
from collections.abc import AsyncIterator, Iterator, Sequence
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


class _BlockingIterator(Iterator[Tokens]):
    def __init__(self, thread: LoopThread, iterator: AsyncIterator[Tokens]) -> None:
        self._thread = thread
        self._iterator = iterator

    def __next__(self) -> Tokens:
        async def read_tokens() -> Tokens | None:
            return await anext(self._iterator, None)

        if (tokens := self._thread.run_operation(read_tokens())) is None:
            raise StopIteration
        return tokens


class Stream(_BlockingIterator):
    """A blocking iterator of `Tokens`. See `AsyncStream`."""

    def __init__(self, thread: LoopThread, stream: AsyncStream) -> None:
        super().__init__(thread, stream)
        self._stream = stream

    @property
    def receipt(self) -> str | None:
        return self._stream.receipt

    @property
    def done(self) -> Done | None:
        return self._stream.done

    def __iter__(self) -> Iterator[Tokens]:
        return _BlockingIterator(self._thread, aiter(self._stream))

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception_info: object) -> None:
        self.close()

    def close(self) -> None:
        self._thread.run_cleanup(self._stream.aclose())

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

        self._create_client = create_client
        self._clients: dict[int, tuple[LoopThread, AsyncClient]] = {}
        """By process id, because a forked process has neither the thread nor connections of its own."""
        self._get_process_client()

    @property
    def _thread(self) -> LoopThread:
        return self._get_process_client()[0]

    @property
    def _client(self) -> AsyncClient:
        return self._get_process_client()[1]

    def _get_process_client(self) -> tuple[LoopThread, AsyncClient]:
        if (pid := os.getpid()) not in self._clients:
            thread = LoopThread()
            try:
                self._clients.setdefault(pid, (thread, thread.run_operation(self._create_client())))
            except ValueError:
                thread.stop()
                raise
        return self._clients[pid]

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception_info: object) -> None:
        self.close()

    def close(self) -> None:
        if os.getpid() in self._clients:
            self._thread.run_cleanup(self._client.aclose())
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
