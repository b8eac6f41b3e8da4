"""A busy router sends new streams to another. Only a client that knows several routers is sent."""

import contextlib

import pytest

from nobleflow.client import AsyncClient
from tests.support.javascript import run_script
from tests.support.unit.clients import create_sdk
from tests.unit.api.fakes import API_KEY, MODEL, REQUEST, FakeStreamService, serve_api


async def read_in_python(urls):
    async with AsyncClient(urls, API_KEY, hedge_after_seconds=None) as client:
        return await client.create_stream(**REQUEST).read_text()


async def read_with_sdk(urls):
    async with create_sdk(urls, hedge_after_seconds=None) as sdk:
        chunks = await sdk.chat.completions.create(model=MODEL.name, messages=REQUEST["messages"], stream=True)
        return "".join([chunk.choices[0].delta.content or "" async for chunk in chunks])


async def read_in_node(urls, reader="native"):
    parameters = {"urls": urls, "api_key": API_KEY, "model": MODEL.name, "options": {"hedgeAfterMs": None}}
    return "".join(record.get("text", "") for record in await run_script("read_answer.js", reader=reader, **parameters))


async def read_with_fetch(urls):
    return await read_in_node(urls, "transport")


READERS = [read_in_python, read_with_sdk, read_in_node, read_with_fetch]


@pytest.fixture
async def busy_routers():
    """Each redirects every request that allows it: the last to the first, and the others to the last."""
    async with contextlib.AsyncExitStack() as stack:
        routers = [await stack.enter_async_context(serve_api(FakeStreamService())) for _ in range(3)]
        for router in routers:
            router.stream_service.set_answer("Hello")
            router.context.redirects.set_targets(1.0, {routers[0 if router is routers[2] else 2].url: 1.0})
        yield routers


def count_streams(routers):
    return [len(router.stream_service.streams) for router in routers]


@pytest.mark.parametrize("read_answer", READERS)
async def test_client_follows_one_redirect(busy_routers, read_answer):
    assert await read_answer([router.url for router in busy_routers]) == "Hello"
    assert count_streams(busy_routers) == [0, 0, 1]


@pytest.mark.parametrize("read_answer", READERS)
async def test_client_with_one_url_is_not_redirected(busy_routers, read_answer):
    assert await read_answer([busy_routers[0].url]) == "Hello"
    assert count_streams(busy_routers) == [1, 0, 0]


async def test_client_sends_its_key_only_to_configured_routers_and_stays_with_the_new_one(busy_routers):
    busy_routers[1].context.redirects.set_targets(0.0, {})
    async with AsyncClient([router.url for router in busy_routers[:2]], API_KEY) as client:
        await client.create_stream(**REQUEST).read_text()
        busy_routers[0].context.redirects.set_targets(0.0, {})
        await client.create_stream(**REQUEST).read_text()

    assert count_streams(busy_routers) == [0, 2, 0]


async def test_busy_process_closes_its_share_of_the_reused_connections(routers):
    routers[0].context.closed_connections.set_targets(0.25, {True: 1.0})

    responses = [await routers[0].send_request("GET", "/v1/models") for _ in range(8)]

    assert [response.headers.get("Connection") for response in responses] == [None, None, None, "close"] * 2
