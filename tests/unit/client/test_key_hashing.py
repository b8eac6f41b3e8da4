"""With `key_hash`, every client of an API key starts at one router, unless that is busy or has failed."""

import contextlib
from collections import Counter

import pytest

from nobleflow.client import AsyncClient
from nobleflow.client.key_hashing import DETOUR_SECONDS, MIN_BOUNDED_LOAD, KeyHashing
from nobleflow.protocol.credentials import sign_api_key
from tests.support.javascript import run_script
from tests.support.unit.clients import create_sdk
from tests.unit.api.fakes import API_KEY, MODEL, REQUEST, SECRETS, FakeStreamService, serve_api

URLS = [f"https://router-{index}.example.com" for index in range(4)]


async def call_in_python(urls, calls):
    for api_key, call_count in calls:
        async with AsyncClient(urls, api_key, hedge_after_seconds=None, router_choice="key_hash") as client:
            for _ in range(call_count):
                await client.create_stream(**REQUEST).read_text()


async def call_with_sdk(urls, calls):
    async with create_sdk(urls, hedge_after_seconds=None, router_choice="key_hash") as sdk:
        for api_key, call_count in calls:
            for _ in range(call_count):
                await sdk.with_options(api_key=api_key).chat.completions.create(**REQUEST)


async def call_in_node(urls, calls, reader="native"):
    await run_script("hashed_calls.js", urls=urls, calls=calls, model=MODEL.name, reader=reader)


async def call_with_fetch(urls, calls):
    await call_in_node(urls, calls, "transport")


CALLERS = [call_in_python, call_with_sdk, call_in_node, call_with_fetch]


@pytest.fixture
async def three_routers():
    async with contextlib.AsyncExitStack() as stack:
        routers = [await stack.enter_async_context(serve_api(FakeStreamService())) for _ in range(3)]
        for router in routers:
            router.stream_service.set_answer("Hello")
        yield routers


def count_streams(routers):
    return [len(router.stream_service.streams) for router in routers]


@pytest.mark.parametrize("send_calls", CALLERS)
async def test_each_key_has_one_router_whatever_the_order_of_the_urls(three_routers, send_calls):
    urls = [router.url for router in three_routers]
    calls = [(sign_api_key(SECRETS, f"wallet-{index}", "key"), 1) for index in range(20)]
    await send_calls(urls, calls)
    await send_calls(urls[::-1], calls)

    counts = [Counter(stream.request.wallet_id for stream in router.stream_service.streams) for router in three_routers]
    assert [count for counter in counts for count in counter.values()] == [2] * len(calls)
    assert sum(map(bool, counts)) > 1


@pytest.mark.parametrize("send_calls", CALLERS)
async def test_busy_key_spreads(three_routers, send_calls):
    await send_calls([router.url for router in three_routers], [(API_KEY, 5 * MIN_BOUNDED_LOAD)])
    assert sorted(count_streams(three_routers))[1] >= MIN_BOUNDED_LOAD / 2


@pytest.mark.parametrize("send_calls", CALLERS)
async def test_client_stays_with_the_router_to_which_its_keys_router_redirected_it(three_routers, send_calls):
    urls = [router.url for router in three_routers]
    await send_calls(urls, [(API_KEY, 1)])
    own, *others = sorted(three_routers, key=lambda router: -len(router.stream_service.streams))
    own.context.redirects.set_targets(1.0, {router.url: 1.0 for router in others})
    await send_calls(urls, [(API_KEY, 12)])
    assert sorted(count_streams(three_routers)) == [0, 1, 12]


def test_keys_spread_evenly_and_only_a_removed_routers_keys_move():
    def select_routers(urls):
        return [KeyHashing(urls).select_router(f"key-{index}", starts_stream=True)[1] for index in range(2000)]

    urls, later_urls = select_routers(URLS), select_routers(URLS[1:])
    assert list(Counter(urls).values()) == pytest.approx([500] * 4, rel=0.15)
    assert {url for url, later_url in zip(urls, later_urls, strict=True) if url != later_url} == {URLS[0]}


def test_load_is_bounded_and_a_key_returns_after_its_load_and_its_detour(monkeypatch):
    monkeypatch.setattr("time.monotonic", lambda: 0.0)
    hashing = KeyHashing(URLS)
    urls = [hashing.select_router("key", starts_stream=True)[1] for _ in range(1000)]
    assert set(urls[:MIN_BOUNDED_LOAD]) == {urls[0]}
    assert max(Counter(urls).values()) <= 1.05 * 250 + 1
    hashing.record_detour(urls[0], urls[-1] + "/other")
    for now, expected_url in [(DETOUR_SECONDS - 1, urls[-1] + "/other"), (DETOUR_SECONDS, urls[0])]:
        monkeypatch.setattr("time.monotonic", lambda now=now: now)
        assert hashing.select_router("key", starts_stream=True)[1] == expected_url


async def test_unknown_router_choice_is_refused():
    with pytest.raises(ValueError, match="router_choice='hash' must be one of"):
        AsyncClient(URLS, API_KEY, router_choice="hash")
