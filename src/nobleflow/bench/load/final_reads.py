"""The reads of the public API after the drain: each stream's receipt, assignments and text, and each wallet."""

import asyncio
import time
from collections.abc import Awaitable, Callable, Iterable
from typing import NamedTuple, TypeVar

import msgspec
from msgspec import Struct

from nobleflow.bench.history import CancelRecord, ReceiptView, ResponseRecord, StreamRead, StreamView, WalletRead
from nobleflow.bench.load.client import send_cancel
from nobleflow.bench.load.context import LoadContext
from nobleflow.bench.load.native_api import build_resume_request
from nobleflow.bench.load.reader import is_retryable
from nobleflow.bench.load.response import Request, Response, ResponseListener

CONCURRENT_READ_COUNT = 32
RETRY_DELAY_SECONDS = 0.25
SETTLEMENT_TIMEOUT_SECONDS = 60.0
"""How long reads are repeated, counted from the last one that succeeded."""

Item = TypeVar("Item")


class SeenStream(NamedTuple):
    receipt: str
    wallet_id: str
    has_ended: bool


class _Wallet(Struct):
    balance: int
    reserved: int
    available: int


class _Readback(ResponseListener):
    def __init__(self) -> None:
        self.outcome: asyncio.Future[ResponseRecord] = asyncio.get_running_loop().create_future()

    def handle_outcome(self, response: Response) -> None:
        if not self.outcome.done():
            self.outcome.set_result(response.record)


async def read_wallet(context: LoadContext, wallet_id: str, initial_balance: int, *, is_final: bool) -> WalletRead:
    api_key = context.sign_api_key(wallet_id)
    status, body = await context.send_request("GET", context.choose_router(), "/v1/wallet", api_key)
    read = WalletRead(wallet_id, initial_balance, context.get_time(), is_final, status)
    if status == 200:
        wallet = msgspec.json.decode(body, type=_Wallet)
        read.balance, read.reserved, read.available = wallet.balance, wallet.reserved, wallet.available
    return read


class FinalReader:
    def __init__(self, context: LoadContext) -> None:
        self._context = context
        self._succeeded_at = time.monotonic()

    async def settle_streams(self, streams: Iterable[SeenStream]) -> None:
        await self._run_concurrently(self._settle_stream, streams)

    async def read_streams(self, streams: Iterable[SeenStream]) -> None:
        await self._run_concurrently(self._read_stream, streams)

    async def read_wallets(self, initial_balances: Iterable[tuple[str, int]]) -> None:
        await self._run_concurrently(self._read_wallet, initial_balances)

    async def _run_concurrently(self, read_item: Callable[[Item], Awaitable[None]], items: Iterable[Item]) -> None:
        iterator = iter(items)
        self._succeeded_at = time.monotonic()

        async def read_items() -> None:
            for item in iterator:
                await read_item(item)

        async with asyncio.TaskGroup() as group:
            for _ in range(CONCURRENT_READ_COUNT):
                group.create_task(read_items())

    async def _repeat(self, read: Callable[[], Awaitable[Item]], is_final: Callable[[Item], bool]) -> Item:
        """Return the first final result, or the last one at the timeout."""
        while not is_final(result := await read()):
            if time.monotonic() > self._succeeded_at + SETTLEMENT_TIMEOUT_SECONDS:
                return result
            await asyncio.sleep(RETRY_DELAY_SECONDS)
        self._succeeded_at = time.monotonic()
        return result

    async def _read_wallet(self, wallet: tuple[str, int]) -> None:
        read = await self._repeat(
            lambda: read_wallet(self._context, *wallet, is_final=True), lambda read: _is_answer(read.status)
        )
        self._context.history.write_global_record(read)

    async def _settle_stream(self, stream: SeenStream) -> None:
        await self._cancel_stream(stream)
        await self._read_settled_receipt(stream)

    async def _cancel_stream(self, stream: SeenStream) -> CancelRecord | None:
        context, api_key = self._context, self._context.sign_api_key(stream.wallet_id)
        if stream.has_ended:
            return None
        return await self._repeat(
            lambda: send_cancel(context, context.choose_router(), stream.receipt, api_key),
            lambda cancel: _is_answer(cancel.status),
        )

    async def _read_settled_receipt(self, stream: SeenStream) -> tuple[int, ReceiptView | None]:
        api_key = self._context.sign_api_key(stream.wallet_id)
        return await self._repeat(
            lambda: self._read_view(f"/v1/receipts/{stream.receipt}", api_key, ReceiptView),
            lambda result: result[1].state == "settled" if result[1] else _is_answer(result[0]),
        )

    async def _read_stream(self, stream: SeenStream) -> None:
        context, receipt = self._context, stream.receipt
        api_key = context.sign_api_key(stream.wallet_id)
        cancel, readback = await self._cancel_stream(stream), None
        if cancel or context.is_sampled(receipt):
            readback = await self._repeat(
                lambda: self._read_back(receipt, api_key),
                lambda response: response.end is not None or not is_retryable(response.status),
            )
        receipt_status, receipt_view = await self._read_settled_receipt(stream)
        stream_status, stream_view = await self._repeat(
            lambda: self._read_view(f"/admin/streams/{receipt}", context.settings.secrets.admin_tokens[0], StreamView),
            lambda result: _is_answer(result[0]),
        )
        context.counts["reads"] += 1
        context.history.write_stream_record(
            StreamRead(
                receipt=receipt,
                read_at=context.get_time(),
                receipt_status=receipt_status,
                receipt_view=receipt_view,
                stream_status=stream_status,
                stream_view=stream_view,
                cancel=cancel,
                readback=readback,
            )
        )

    async def _read_view(self, path: str, token: str, view_type: type[Item]) -> tuple[int, Item | None]:
        status, body = await self._context.send_request("GET", self._context.choose_router(), path, token)
        return status, msgspec.json.decode(body, type=view_type) if status == 200 else None

    async def _read_back(self, receipt: str, api_key: str) -> ResponseRecord:
        context, readback = self._context, _Readback()
        request = Request("resume", build_resume_request(api_key, receipt, 0))
        response = Response(context, readback, context.choose_router(), request)
        timer = context.timers.call_later(SETTLEMENT_TIMEOUT_SECONDS, lambda: response.finish("unfinished"))
        try:
            return await readback.outcome
        finally:
            timer.cancel()


def _is_answer(status: int) -> bool:
    return status == 200 or not is_retryable(status)
