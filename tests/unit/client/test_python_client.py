"""The Python client and `nobleflow chat`, against two servers that share their streams."""

import asyncio
import contextlib
import json
import signal
import sys
from collections.abc import AsyncIterator

import pytest

from nobleflow.client import ApiError, AsyncClient, Client, ClusterUnreachableError, Done, StreamInterruptedError
from nobleflow.client.events import EventParser
from nobleflow.protocol.errors import RequestError
from tests.support.waiting import wait_until
from tests.unit.api.fakes import API_KEY, MODEL, REQUEST, Api, FakeStreamService, break_connection


@pytest.fixture
async def client(routers: list[Api]) -> AsyncIterator[AsyncClient]:
    async with AsyncClient([router.url for router in routers], API_KEY, idle_timeout_seconds=60) as running_client:
        yield running_client


def test_events_are_parsed_at_any_chunk_boundary() -> None:
    data = ': keepalive\n\nevent: tokens\nid: 0\ndata: {"a": "é: b"}\n\nevent: done\ndata: {}\n\n'.encode()
    for index in range(len(data)):
        parser = EventParser()
        events = parser.parse_events(data[:index]) + parser.parse_events(data[index:])
        assert events == [(b"tokens", '{"a": "é: b"}'.encode()), (b"done", b"{}")]


@pytest.mark.parametrize("failure", ["reset", "lost quorum", "silence"])
async def test_stream_resumes_on_the_next_router(
    stream_service: FakeStreamService, routers: list[Api], failure: str
) -> None:
    stream_service.set_answer("a", "b", end_reason=None)
    idle_timeout_seconds = 2 if failure == "silence" else 600
    urls = [router.url for router in routers]
    async with AsyncClient(
        urls, API_KEY, hedge_after_seconds=None, idle_timeout_seconds=idle_timeout_seconds
    ) as client:
        stream = client.create_stream(**REQUEST)
        assert (await anext(stream)).text == "ab"
        await break_connection(routers[0], failure)
        stream_service.streams[0].append_tokens("c")
        stream_service.streams[0].finish()
        assert await stream.read_text() == "c"
    assert (stream.done, stream.router_url, len(stream_service.streams)) == (Done(3, "stop"), routers[1].url, 1)


async def test_lost_acceptance_does_not_start_a_second_stream(
    stream_service: FakeStreamService, routers: list[Api]
) -> None:
    async def forward_request_and_drop_response(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        upstream_reader, upstream_writer = await asyncio.open_connection("127.0.0.1", routers[0].port)
        upstream_writer.write(await reader.readuntil(b"}]}"))
        await upstream_reader.readuntil(b"accepted")
        upstream_writer.close()
        writer.close()

    stream_service.set_answer("a", "b")
    async with await asyncio.start_server(forward_request_and_drop_response, "127.0.0.1", 0) as proxy:
        proxy_url = f"http://127.0.0.1:{proxy.sockets[0].getsockname()[1]}"
        async with AsyncClient([proxy_url, routers[1].url], API_KEY) as client:
            stream = client.create_stream(**REQUEST)
            assert await stream.read_text() == "ab"
    assert (stream.reconnect_count, len(stream_service.streams)) == (1, 1)


async def test_interruption_raises_after_the_delivered_tokens(
    stream_service: FakeStreamService, client: AsyncClient
) -> None:
    stream_service.set_answer("a", end_reason="no_replacement")
    stream = client.create_stream(**REQUEST)
    assert (await anext(stream)).text == "a"
    with pytest.raises(StreamInterruptedError) as failure:
        await anext(stream)
    assert (failure.value.token_count, failure.value.code) == (1, "no_replacement")


async def test_final_refusal_is_not_retried(stream_service: FakeStreamService, client: AsyncClient) -> None:
    stream_service.refusal = RequestError("insufficient_balance", "the wallet is empty")
    stream = client.create_stream(**REQUEST)
    with pytest.raises(ApiError) as failure:
        await stream.read_text()
    assert (failure.value.status, failure.value.code, stream.reconnect_count) == (402, "insufficient_balance", 0)


@pytest.mark.parametrize(
    ("code", "expected_error"), [("unavailable", ClusterUnreachableError), ("overloaded", ApiError)]
)
async def test_retries_end_at_the_timeout(
    stream_service: FakeStreamService, routers: list[Api], code, expected_error
) -> None:
    stream_service.refusal = RequestError(code, "try later")
    async with AsyncClient(routers[0].url, API_KEY, retry_timeout_seconds=0.2) as client:
        stream = client.create_stream(**REQUEST)
        with pytest.raises(expected_error, match=code):
            await stream.read_text()
    assert stream.reconnect_count > 0


async def test_closing_a_stream_detaches_it_without_cancelling(
    stream_service: FakeStreamService, client: AsyncClient
) -> None:
    stream_service.set_answer("a", "b", end_reason=None)
    async with client.create_stream(**REQUEST) as stream:
        await anext(stream)
    await wait_until(lambda: not stream_service.streams[0].readers)
    assert stream_service.streams[0].end is None
    assert await client.cancel_stream(stream.receipt) == 2
    assert await client.resume_stream(stream.receipt, after=0).read_text() == "b"


async def test_blocking_client_reads_an_answer(stream_service: FakeStreamService, routers: list[Api]) -> None:
    def read_answer() -> None:
        with Client([router.url for router in routers], API_KEY) as client:
            assert client.list_models() == [MODEL.name]
            stream = client.create_stream(**REQUEST)
            assert [tokens.text for tokens in stream] == ["ab"]
            assert stream.done == Done(2, "stop")
            assert client.get_assignments(stream.receipt)[0].worker_id == "worker-1"
            with pytest.raises(ApiError, match="not_found"):
                client.resume_stream("nf_unknown").read_text()

    stream_service.set_answer("a", "b")
    await routers[0].server.stop()
    await asyncio.to_thread(read_answer)


@contextlib.asynccontextmanager
async def start_chat(router: Api, *arguments: str) -> AsyncIterator[asyncio.subprocess.Process]:
    command = [sys.executable, "-m", "nobleflow", "chat", "--router-url", router.url, "--api-key", API_KEY, *arguments]
    pipe = asyncio.subprocess.PIPE
    process = await asyncio.create_subprocess_exec(*command, stdin=pipe, stdout=pipe, stderr=pipe)
    try:
        yield process
    finally:
        if process.returncode is None:
            process.kill()
        await process.wait()


async def test_chat_escapes_terminal_control_characters(stream_service: FakeStreamService, routers: list[Api]) -> None:
    stream_service.set_answer("one\n", "\x1b[2J", "two")
    async with start_chat(routers[0]) as process:
        output, diagnostics = await process.communicate(b"a prompt that is not UTF-8: \xff")
    assert (process.returncode, output) == (0, b"one\n\\x1b[2Jtwo\n")
    assert stream_service.streams[0].info.receipt.encode() in diagnostics


async def test_chat_exit_code_tells_interruption_from_unreachability(
    stream_service: FakeStreamService, routers: list[Api]
) -> None:
    stream_service.set_answer("a", end_reason="no_replacement")
    async with start_chat(routers[0], "Hello", "--json") as process:
        output, _ = await process.communicate()
    assert process.returncode == 1
    assert json.loads(output).items() >= {"text": "a", "token_count": 1, "reason": "no_replacement"}.items()
    await routers[0].server.stop()
    async with start_chat(routers[0], "Hello") as process:
        _, diagnostics = await process.communicate()
    assert process.returncode == 3
    assert b"Traceback" not in diagnostics


async def test_chat_cancels_its_answer_on_ctrl_c(stream_service: FakeStreamService, routers: list[Api]) -> None:
    stream_service.set_answer("a", end_reason=None)
    async with start_chat(routers[0], "Hello") as process:
        await process.stdout.readexactly(1)
        process.send_signal(signal.SIGINT)
        _, diagnostics = await process.communicate()
    assert stream_service.streams[0].end.reason == "cancelled"
    assert b"Traceback" not in diagnostics
