"""Hedged reads and the routers that an error names, in the native clients and the transports for the OpenAI SDKs."""

import asyncio
import contextlib
from collections.abc import AsyncGenerator, AsyncIterator, Callable
from functools import partial
from unittest.mock import Mock

import openai
import pytest

from nobleflow.client.failover import HEDGE_INTERVAL_SECONDS, MAX_HEDGE_BUDGET
from nobleflow.client.openai import create_http_client
from nobleflow.protocol.errors import RequestError
from nobleflow.streams.interface import StreamSink
from tests.support.unit.hedging import (
    IDLE_TIMEOUT_SECONDS,
    build_python_options,
    read_in_node,
    read_in_python,
    read_with_async_sdk,
)
from tests.support.waiting import wait_until
from tests.unit.api.fakes import API_KEY, REQUEST, Api, FakeStreamService, break_connection, serve_api


async def read_with_blocking_sdk(urls: list[str], hedge_after_seconds: float, **_: bool) -> AsyncGenerator[str, None]:
    http_client = create_http_client(urls, **build_python_options(hedge_after_seconds))
    with openai.OpenAI(api_key=API_KEY, base_url=f"{urls[0]}/v1", http_client=http_client) as sdk:
        chunks = await asyncio.to_thread(sdk.chat.completions.create, **REQUEST, stream=True)
        try:
            while chunk := await asyncio.to_thread(next, chunks, None):
                if text := chunk.choices[0].delta.content:
                    yield text
        finally:
            await asyncio.to_thread(chunks.close)


NATIVE_READERS = [read_in_python, read_in_node]
TRANSPORT_READERS = [
    read_with_async_sdk,
    read_with_blocking_sdk,
    pytest.param(partial(read_in_node, reader="transport"), id="fetch"),
]
with_native_clients = pytest.mark.parametrize("start_reading", NATIVE_READERS, indirect=True)


@pytest.fixture(params=NATIVE_READERS + TRANSPORT_READERS)
async def start_reading(request: pytest.FixtureRequest, stream_service: FakeStreamService) -> AsyncIterator[Callable]:
    """Returns the texts of a new stream that follow its first token."""
    async with contextlib.AsyncExitStack() as stack:

        async def start(routers: list[Api], hedge_after_seconds: float = 0.05, *, cancels: bool = False):
            stream_service.set_answer("a", end_reason=None)
            texts = request.param([router.url for router in routers], hedge_after_seconds, cancels=cancels)
            await stack.enter_async_context(contextlib.aclosing(texts))
            assert await anext(texts) == "a"
            return texts

        yield start


def refuse_reads(router: Api) -> list[str]:
    """Return the receipts that `router`, which must have a stream service of its own, is asked for from now on."""
    receipts = []

    def refuse_read(receipt: str, wallet_id: str, next_offset: int, sink: StreamSink, **_: bool) -> None:
        receipts.append(receipt)
        sink.fail(RequestError("unavailable", "this router is overloaded"))

    router.stream_service.read_stream = refuse_read
    router.stream_service.create_stream = lambda request, sink: refuse_read("", request.wallet_id, 0, sink)
    return receipts


def defer_acceptance(stream_service: FakeStreamService, is_hedged: Callable) -> asyncio.Task:
    """Accept the next request only after its hedge was answered."""
    create_stream, stream_service.create_stream = stream_service.create_stream, Mock()

    async def accept_request() -> None:
        await wait_until(lambda: is_hedged() and stream_service.create_stream.called)
        await asyncio.sleep(0.3)
        create_stream(*stream_service.create_stream.call_args.args)

    return asyncio.create_task(accept_request())


async def test_hedge_skips_a_failing_router_and_replaces_a_silent_one(
    stream_service: FakeStreamService, routers: list[Api], start_reading: Callable
) -> None:
    async with serve_api() as failing_router:
        refused_receipts = refuse_reads(failing_router)
        texts = await start_reading([routers[0], failing_router, routers[1]], 0.5)
        await break_connection(routers[0], "silence")
        stream_service.streams[0].append_tokens("b", "c")
        stream_service.streams[0].finish()
        assert [text async for text in texts] == ["bc"]
    assert (len(stream_service.streams), len(refused_receipts) > 0) == (1, True)


async def test_hedge_that_is_silent_too_yields_to_the_next_router(
    stream_service: FakeStreamService, routers: list[Api], start_reading: Callable
) -> None:
    async with serve_api() as silent_router:
        silent_router.stream_service.read_stream = silent_router.stream_service.create_stream = Mock()
        texts = await start_reading([routers[0], silent_router, routers[1]], 0.5)
        await break_connection(routers[0], "silence")
        stream_service.streams[0].append_tokens("b")
        assert await anext(texts) == "b"


async def test_hedge_to_a_busy_router_stays_open_and_can_still_win(
    stream_service: FakeStreamService, routers: list[Api], start_reading: Callable
) -> None:
    async with serve_api() as silent_router:
        second_hedge = silent_router.stream_service.read_stream = Mock()
        texts = await start_reading([routers[0], routers[1], silent_router], 0.5)
        read_stream, stream_service.read_stream = stream_service.read_stream, Mock()
        next_text = asyncio.ensure_future(anext(texts))
        await wait_until(lambda: stream_service.read_stream.called and second_hedge.called)
        stream_service.streams[0].readers.clear()
        stream_service.streams[0].append_tokens("b")
        read_stream(*stream_service.read_stream.call_args_list[0].args)
        assert await next_text == "b"
        await wait_until(lambda: second_hedge.return_value.close.called)


async def test_single_url_is_hedged_on_another_connection(
    stream_service: FakeStreamService, routers: list[Api], start_reading: Callable
) -> None:
    texts = await start_reading(routers[:1], 0.5)
    await break_connection(routers[0], "silence")
    stream_service.streams[0].append_tokens("b")
    assert await anext(texts) == "b"


async def test_winning_hedges_are_free_and_close_the_other_connection(
    stream_service: FakeStreamService, routers: list[Api], start_reading: Callable
) -> None:
    texts = await start_reading(routers)
    [stream] = stream_service.streams
    next_text = asyncio.ensure_future(anext(texts))
    for _ in range(2 * MAX_HEDGE_BUDGET):
        previous_readers = set(stream.readers)
        await wait_until(lambda: stream.readers and previous_readers.isdisjoint(stream.readers))  # noqa: B023
    stream.append_tokens("b")
    stream.finish()
    assert [await next_text, *[text async for text in texts]] == ["b"]


async def test_budget_bounds_the_hedges_that_do_not_win(
    stream_service: FakeStreamService, routers: list[Api], start_reading: Callable
) -> None:
    async with serve_api() as overloaded_router:
        refused_receipts = refuse_reads(overloaded_router)
        acceptance = defer_acceptance(stream_service, lambda: refused_receipts)
        texts, _ = await asyncio.gather(start_reading([routers[0], overloaded_router], 0.1), acceptance)
        for index in range(MAX_HEDGE_BUDGET + 5):
            next_text = asyncio.ensure_future(anext(texts))
            await wait_until(lambda: len(refused_receipts) >= min(index + 2, MAX_HEDGE_BUDGET))  # noqa: B023
            await asyncio.sleep(0.15)
            stream_service.streams[0].append_tokens(str(index))
            assert await next_text == str(index)
    assert len(refused_receipts) == MAX_HEDGE_BUDGET


async def test_client_goes_to_the_configured_router_that_the_error_names(
    stream_service: FakeStreamService, routers: list[Api], start_reading: Callable
) -> None:
    async with serve_api() as next_router, serve_api() as unconfigured_router:
        refused_receipts = [refuse_reads(next_router), refuse_reads(unconfigured_router)]
        texts = await start_reading([routers[0], next_router, routers[1]], IDLE_TIMEOUT_SECONDS)
        stream_service.streams[0].fail_readers([unconfigured_router.url, routers[1].url])
        stream_service.streams[0].append_tokens("b")
        assert await anext(texts) == "b"
    assert refused_receipts == [[], []]


@with_native_clients
async def test_cancellation_does_not_wait_for_a_silent_router(
    stream_service: FakeStreamService, routers: list[Api], start_reading: Callable
) -> None:
    queries = []
    query_stream = stream_service.query_stream

    def answer_second_query(*arguments, **options) -> None:
        queries.append(arguments)
        if len(queries) > 1:
            query_stream(*arguments, **options)

    stream_service.query_stream = answer_second_query
    texts = await start_reading(routers, IDLE_TIMEOUT_SECONDS, cancels=True)
    # Less than the timeout of the first request, after which a client without hedging would also succeed.
    assert await asyncio.wait_for(anext(texts, None), 5) is None
    assert (stream_service.streams[0].end.reason, len(queries)) == ("cancelled", 2)


@with_native_clients
async def test_move_reads_both_connections_and_repeats_no_token(
    stream_service: FakeStreamService, routers: list[Api], start_reading: Callable
) -> None:
    held_reads = []
    read_stream = stream_service.read_stream

    def hold_read(*arguments) -> Mock:
        held_reads.append(arguments)
        return Mock()

    async with serve_api() as next_router:
        refused_receipts = refuse_reads(next_router)
        texts = await start_reading([routers[0], next_router, routers[1]], IDLE_TIMEOUT_SECONDS)
        [stream] = stream_service.streams
        [first_reader] = stream.readers
        stream_service.read_stream = hold_read
        next_text = asyncio.ensure_future(anext(texts))
        first_reader.send_comment(f"move {routers[1].url}")
        await wait_until(lambda: held_reads)
        stream.append_tokens("b")
        assert await next_text == "b"
        first_reader.close()
        stream.append_tokens("c")
        stream.finish()
        read_stream(*held_reads[0])
        assert [text async for text in texts] == ["c"]
    assert (len(held_reads), refused_receipts) == (1, [])


async def test_new_request_is_hedged_with_its_key(
    stream_service: FakeStreamService, routers: list[Api], start_reading: Callable
) -> None:
    async with serve_api() as silent_router:
        first_request = silent_router.stream_service.create_stream = Mock()
        is_first_request_open = []
        create_stream = stream_service.create_stream

        def record_request(*arguments):
            is_first_request_open.append(not first_request.return_value.close.called)
            return create_stream(*arguments)

        stream_service.create_stream = record_request
        await start_reading([silent_router, routers[0]], 1)
    assert is_first_request_open == [True]
    assert first_request.call_args.args[0].idempotency_key == stream_service.streams[0].request.idempotency_key


async def test_refused_hedge_neither_replaces_a_new_request_nor_is_repeated(
    stream_service: FakeStreamService, routers: list[Api], start_reading: Callable
) -> None:
    async with serve_api() as full_router, serve_api(full_router.stream_service) as other_full_router:
        full_service = full_router.stream_service
        full_service.refusal = RequestError("overloaded", "no free slot")
        full_service.create_stream = Mock(wraps=full_service.create_stream)
        acceptance = defer_acceptance(stream_service, lambda: full_service.create_stream.called)
        await asyncio.gather(start_reading([routers[0], full_router, other_full_router], 0.5), acceptance)
    assert (stream_service.create_stream.call_count, full_service.create_stream.call_count) == (1, 1)


@pytest.mark.parametrize("has_hedge_failed", [False, True])
async def test_refusal_of_a_new_request_is_not_final_if_its_hedge_is_accepted(
    stream_service: FakeStreamService, start_reading: Callable, has_hedge_failed: bool
) -> None:
    # The native clients would retry `overloaded` anyway.
    refusal = RequestError("insufficient_balance", "the balance is reserved")
    async with serve_api() as first_router, serve_api() as second_router, serve_api() as last_router:
        first_request = first_router.stream_service.create_stream = Mock()
        hedge = second_router.stream_service.create_stream = Mock()
        last_router.stream_service.refusal = refusal
        last_hedge = last_router.stream_service.create_stream = Mock(wraps=last_router.stream_service.create_stream)

        def share_streams(router: Api) -> None:
            router.stream_service.create_stream, router.stream_service.streams = (
                stream_service.create_stream,
                stream_service.streams,
            )

        async def answer_requests() -> None:
            await wait_until(lambda: first_request.called and hedge.called)
            if has_hedge_failed:
                stream_service.create_stream(hedge.call_args.args[0], Mock()).close()
                hedge.call_args.args[1].fail(RequestError("unavailable", "this router lost the quorum"))
                await wait_until(lambda: last_hedge.called)
                share_streams(first_router)
                first_request.call_args.args[1].fail(refusal)
            else:
                first_request.call_args.args[1].fail(refusal)
                await asyncio.sleep(1.5 * HEDGE_INTERVAL_SECONDS)
                assert not hedge.return_value.close.called
                share_streams(second_router)
                stream_service.create_stream(*hedge.call_args.args)

        await asyncio.gather(start_reading([first_router, second_router, last_router], 0.5), answer_requests())
    assert len(stream_service.streams) == 1
