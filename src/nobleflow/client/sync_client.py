"""The blocking client: `AsyncClient` on an event loop in a thread of its own, so it also works inside a notebook."""

import asyncio
import os
import ssl
import threading
from collections.abc import Iterator, Sequence
from typing import Self, Unpack

from nobleflow.client.async_client import AsyncClient
from nobleflow.client.failover import (
    DEFAULT_HEDGE_AFTER_SECONDS,
    DEFAULT_IDLE_TIMEOUT_SECONDS,
    DEFAULT_RETRY_TIMEOUT_SECONDS,
    RouterChoice,
)
from nobleflow.client.loop_thread import LoopThread
from nobleflow.client.stream import AsyncStream
from nobleflow.protocol.client_api import AnswerMessage, Assignment, Done, Receipt, StreamRequest, Tokens, Wallet


class Stream(Iterator[Tokens]):
    """A blocking iterator of `Tokens`. See `AsyncStream`.

    A signal handler may raise while a read waits for the loop, so only the caller's thread takes buffered tokens.
    """

    def __init__(self, thread: LoopThread, stream: AsyncStream) -> None:
        self._thread = thread
        self._stream = stream
        self._read_task: asyncio.Task[object] | None = None
        self._reading_thread_id: int | None = None

    @property
    def receipt(self) -> str | None:
        return self._stream.receipt

    @property
    def service_tier(self) -> str | None:
        return self._stream.service_tier

    @property
    def done(self) -> Done | None:
        return self._stream.done

    def __iter__(self) -> Iterator[Tokens]:
        return _StreamIterator(self)

    def __next__(self) -> Tokens:
        while True:  # Another thread may take the tokens first.
            self._wait_for_tokens(reads_to_end=False)
            is_done = self.done is not None
            if (tokens := self._stream._take_tokens()) is not None:
                return tokens
            if is_done:
                raise StopIteration

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception_info: object) -> None:
        self.close()

    def close(self) -> None:
        self._thread.run_cleanup(self._stream.aclose())

    def read_text(self) -> str:
        self._wait_for_tokens(reads_to_end=True)
        return self._stream._take_text()

    def _wait_for_tokens(self, *, reads_to_end: bool) -> None:
        try:
            self._thread.run_operation(self._fill_buffer(threading.get_ident(), reads_to_end=reads_to_end))
        except BaseException:
            self._stream.schedule_disconnect()  # The read may have completed before its cancellation.
            raise

    async def _fill_buffer(self, thread_id: int, *, reads_to_end: bool) -> None:
        while task := self._read_task:
            if not task.cancelling():
                if thread_id != self._reading_thread_id:
                    raise RuntimeError("another thread is reading this stream")
                task.cancel()
            await asyncio.wait([task])  # The task of an interrupted read outlives its call.
        self._read_task, self._reading_thread_id = asyncio.current_task(), thread_id
        try:
            await self._stream._fill_buffer(reads_to_end=reads_to_end, thread_id=thread_id)
        finally:
            self._read_task = None


class _StreamIterator(Iterator[Tokens]):
    """Disconnects when its loop is left."""

    def __init__(self, stream: Stream) -> None:
        self._stream = stream

    def __del__(self) -> None:
        self._stream._stream.schedule_disconnect()

    def __next__(self) -> Tokens:
        return self._stream.__next__()  # Unlike `next`, a direct call runs no signal handler when it returns.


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
        router_choice: RouterChoice = "order",
    ) -> None:
        async def create_client() -> AsyncClient:
            return AsyncClient(
                router_urls,
                api_key,
                hedge_after_seconds=hedge_after_seconds,
                idle_timeout_seconds=idle_timeout_seconds,
                retry_timeout_seconds=retry_timeout_seconds,
                ssl_context=ssl_context,
                router_choice=router_choice,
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

    def get_message(self, receipt: str) -> AnswerMessage:
        return self._thread.run_operation(self._client.get_message(receipt))

    def get_receipt(self, receipt: str) -> Receipt:
        return self._thread.run_operation(self._client.get_receipt(receipt))

    def wait_for_settlement(self, receipt: str, timeout_seconds: float = 30.0) -> Receipt:
        return self._thread.run_operation(self._client.wait_for_settlement(receipt, timeout_seconds))

    def get_wallet(self) -> Wallet:
        return self._thread.run_operation(self._client.get_wallet())

    def list_models(self) -> list[str]:
        return self._thread.run_operation(self._client.list_models())
