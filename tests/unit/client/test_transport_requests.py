"""What the SDK transports do until a response starts: hedges, retries, and the settings of the SDK's environment."""

import asyncio
import time
from unittest.mock import Mock

import openai
import pytest
from msgspec.structs import replace

from nobleflow.client import openai as transport
from nobleflow.client.failover import Failover, RouterPool
from nobleflow.protocol.errors import RequestError
from tests.support.integration.commands import run_program
from tests.support.javascript import SCRIPT_DIRECTORY
from tests.support.transport_calls import LANGUAGES, Call, run_calls
from tests.support.unit.clients import NO_RESPONSE, serve_responses
from tests.support.waiting import wait_until
from tests.unit.api.fakes import API_KEY, MODEL, Api, FakeStreamService, serve_api

with_both_languages = pytest.mark.parametrize("language", LANGUAGES)


@with_both_languages
async def test_sdk_does_not_repeat_a_call_after_the_retry_timeout(routers: list[Api], language: str) -> None:
    stream_service = routers[0].stream_service
    stream_service.refusal = RequestError("unavailable", "no quorum")
    stream_service.create_stream = Mock(wraps=stream_service.create_stream)
    urls = [router.url for router in routers]
    results = await run_calls(language, urls, API_KEY, MODEL.name, Call(), Call(), retry_timeout_seconds=0)
    assert (results, stream_service.create_stream.call_count) == (["APIConnectionError"] * 2, 2 * len(urls))


@with_both_languages
@pytest.mark.parametrize(
    "base_path",
    ["", "/openai", "/v1/account/stream_service", "/models", "/v1/models/x/v1", "/responses", "/chat/completions"],
)
async def test_path_of_the_base_url_is_ignored(routers: list[Api], language: str, base_path: str) -> None:
    routers[0].stream_service.set_answer("a")
    assert await run_calls(language, [routers[0].url], API_KEY, MODEL.name, Call(), base_path=base_path) == ["a"]


@pytest.mark.parametrize("base_path", ["/v1", "/models", "/v1/responses/"])
async def test_every_route_is_found_behind_any_base_url(routers, base_path):
    model = routers[0].context.models[0] = replace(MODEL, name="accounts/a/models/b")
    routers[0].stream_service.set_answer("a")
    http_client = transport.create_async_http_client([routers[0].url])
    async with openai.AsyncOpenAI(api_key=API_KEY, base_url=routers[0].url + base_path, http_client=http_client) as sdk:
        assert [entry.id async for entry in sdk.models.list()] == [(await sdk.models.retrieve(model.name)).id]
        response = await sdk.responses.create(model=model.name, input="Hello")
        assert (await sdk.responses.retrieve(response.id)) == (await sdk.responses.cancel(response.id)) == response


@with_both_languages
@pytest.mark.parametrize("suffix", ["/", "/v1", "/v1/"])
async def test_router_url_may_be_a_base_url(routers, language, suffix):
    routers[0].stream_service.set_answer("a")
    assert await run_calls(language, [routers[0].url + suffix], API_KEY, MODEL.name, Call()) == ["a"]


async def test_python_uses_the_proxy_of_the_environment(routers: list[Api], monkeypatch: pytest.MonkeyPatch) -> None:
    request_lines = []

    async def refuse_request(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        request_lines.append(await reader.readline())
        writer.write(b"HTTP/1.1 403 Forbidden\r\nConnection: close\r\nContent-Length: 0\r\n\r\n")
        await reader.read()
        writer.close()

    routers[0].stream_service.set_answer("a")
    async with await asyncio.start_server(refuse_request, "127.0.0.1", 0) as proxy:
        monkeypatch.setenv("http_proxy", f"http://127.0.0.1:{proxy.sockets[0].getsockname()[1]}")
        for no_proxy, expected_result in ("", "PermissionDeniedError"), ("127.0.0.1", "a"):
            monkeypatch.setenv("no_proxy", no_proxy)
            assert await run_calls("python", [routers[0].url], API_KEY, MODEL.name, Call()) == [expected_result]
    assert request_lines == [f"POST {routers[0].url}/v1/chat/completions HTTP/1.1\r\n".encode()]


async def test_javascript_uses_the_dispatcher_of_the_fetch_options(routers: list[Api]) -> None:
    script = f"""
        import {{ createFetch }} from "nobleflow/fetch";
        const dispatcher = {{ dispatch: ({{ path }}) => {{ console.log(path); process.exit(); }} }};
        await createFetch({{ routerUrls: "{routers[0].url}" }})("{routers[0].url}/v1/models", {{ dispatcher }});"""
    result = await run_program("node", "--input-type=module", stdin=script, cwd=SCRIPT_DIRECTORY)
    assert result.stdout == "/v1/models\n"


async def test_raw_response_has_its_elapsed_time(routers: list[Api]) -> None:
    http_client = transport.create_async_http_client([routers[0].url])
    async with openai.AsyncOpenAI(api_key=API_KEY, base_url=routers[0].url, http_client=http_client) as sdk:
        response = await sdk.models.with_raw_response.retrieve(MODEL.name)
    assert (response.parse().id, response.elapsed.total_seconds() > 0) == (MODEL.name, True)


async def test_whole_answer_keeps_its_first_connection_while_other_routers_are_silent(
    stream_service: FakeStreamService, routers: list[Api], monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(transport, "WHOLE_ANSWER_HEDGE_SECONDS", 0.05)
    async with serve_api() as silent_router:
        create_stream = silent_router.stream_service.create_stream = Mock()
        urls = [routers[0].url, silent_router.url]
        results = asyncio.create_task(run_calls("python", urls, API_KEY, MODEL.name, Call()))
        [reader] = await wait_until(lambda: stream_service.streams and stream_service.streams[0].readers)
        await wait_until(lambda: create_stream.call_count >= 3)
        assert stream_service.streams[0].readers == [reader]
        stream_service.streams[0].append_tokens("a")
        stream_service.streams[0].finish()
        assert await results == ["a"]


@with_both_languages
@pytest.mark.parametrize("refused_index", [0, 1])
async def test_whole_answer_waits_for_the_attempt_that_is_not_refused(language: str, refused_index: int) -> None:
    async with serve_api() as first_router, serve_api() as second_router:
        services = [first_router.stream_service, second_router.stream_service]
        for service in services:
            service.create_stream = Mock()
        urls = [first_router.url, second_router.url]
        results = asyncio.create_task(run_calls(language, urls, API_KEY, MODEL.name, Call(max_retries=0)))
        await asyncio.sleep(transport.WHOLE_ANSWER_HEDGE_SECONDS)
        await wait_until(lambda: all(service.create_stream.called for service in services))
        services.pop(refused_index).create_stream.call_args.args[1].fail(RequestError("overloaded", "no free slot"))
        await asyncio.sleep(0.5)
        [service] = services
        arguments = service.create_stream.call_args.args
        del service.create_stream
        service.set_answer("a")
        service.create_stream(*arguments)
        assert await results == ["a"]


@with_both_languages
@pytest.mark.parametrize(("code", "expected_counts"), [("overloaded", [1, 1, 2]), ("rate_limit_exceeded", [6, 0, 0])])
async def test_retry_of_the_sdk_leaves_only_an_overloaded_router(language: str, code, expected_counts) -> None:
    async with serve_api() as first_router, serve_api() as second_router, serve_api() as third_router:
        routers = [first_router, second_router, third_router]
        services = [router.stream_service for router in routers]
        services[0].refusal = services[1].refusal = RequestError(code, "refused", retry_after_seconds=1)
        services[2].set_answer("a")
        for service in services:
            service.create_stream = Mock(wraps=service.create_stream)
        results = await run_calls(language, [router.url for router in routers], API_KEY, MODEL.name, Call(), Call())

    assert [service.create_stream.call_count for service in services] == expected_counts
    assert results == ["a" if code == "overloaded" else "RateLimitError"] * 2


@pytest.mark.parametrize("router_choice", ["order", "key_hash"])
def test_overloaded_router_is_skipped_for_10_s_although_its_open_streams_advance(monkeypatch, router_choice) -> None:
    clock = Mock(monotonic=Mock(return_value=time.monotonic()))
    monkeypatch.setattr("nobleflow.client.failover.time", clock)
    pool = RouterPool(["http://a.test", "http://b.test"], 1.2, 3, 60, router_choice)
    open_stream = Failover(pool, 1)
    first_urls = []
    pool.record_overload(open_stream.router_url)
    for _ in range(2):
        open_stream.record_progress()
        clock.monotonic.return_value += 6
        first_urls.append((call := Failover(pool, 1)).router_url)
        call.record_progress()

    assert first_urls[0] != open_stream.router_url == first_urls[1]


@with_both_languages
async def test_refusal_after_an_unanswered_hedge_is_repeated_once(language: str) -> None:
    async with serve_api() as full_router, serve_api() as failing_router:
        refusal = RequestError("overloaded", "no free slot")
        create_stream = full_router.stream_service.create_stream = Mock()
        hedge = failing_router.stream_service.create_stream = Mock()
        urls, call = [full_router.url, failing_router.url], Call(stream=True, max_retries=0)
        results = asyncio.create_task(run_calls(language, urls, API_KEY, MODEL.name, call))
        await wait_until(lambda: create_stream.called and hedge.called)
        hedge.call_args.args[1].fail(RequestError("unavailable", "no quorum"))
        create_stream.side_effect = lambda _, sink: sink.fail(refusal) or Mock()
        create_stream.call_args.args[1].fail(refusal)
        assert await results == ["RateLimitError"]
    keys = [call.args[0].idempotency_key for call in create_stream.call_args_list]
    assert keys == [hedge.call_args.args[0].idempotency_key] * 2


@with_both_languages
async def test_retry_after_the_sdks_timeout_starts_at_another_router(language: str) -> None:
    async with serve_responses([NO_RESPONSE] * 2) as paused_router, serve_api() as router:
        router.stream_service.set_answer("a")
        call = Call(timeout_seconds=5, max_retries=1)

        assert await run_calls(language, [paused_router.url, router.url], API_KEY, MODEL.name, call) == ["a"]
