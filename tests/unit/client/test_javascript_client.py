"""The JavaScript client in Node.js, and the web page and a plain EventSource in Chromium."""

import asyncio
import contextlib
import importlib.resources
from collections.abc import AsyncGenerator

import pytest
from msgspec.structs import replace

from nobleflow.protocol.credentials import sign_resume_token, verify_api_key
from nobleflow.protocol.errors import RequestError
from tests.support.javascript import SCRIPT_DIRECTORY, run_script, stream_script
from tests.support.waiting import wait_until
from tests.unit.api.fakes import (
    API_KEY,
    MODEL,
    SECRETS,
    Api,
    FakeStreamService,
    break_connection,
    serve_api,
)


def read_answer(routers: list[Api], reader: str = "native", **options: float | None) -> AsyncGenerator[dict, None]:
    urls = [router.url for router in routers]
    return stream_script("read_answer.js", reader=reader, urls=urls, api_key=API_KEY, model=MODEL.name, options=options)


@pytest.mark.parametrize("failure", ["reset", "lost quorum", "silence"])
async def test_stream_resumes_on_the_next_router(
    stream_service: FakeStreamService, routers: list[Api], failure: str
) -> None:
    stream_service.set_answer("a", "潮", end_reason=None)
    async with contextlib.aclosing(
        read_answer(routers, hedgeAfterMs=None, idleTimeoutMs=2000 if failure == "silence" else 600_000)
    ) as records:
        assert (await anext(records))["text"] == "a潮"
        [stream] = stream_service.streams
        await break_connection(routers[0], failure)
        stream.append_tokens("c")
        stream.finish()
        assert [record async for record in records] == [
            {"receipt": stream.info.receipt, "text": "c"},
            {"token_count": 3},
        ]


@pytest.mark.parametrize(
    ("refusal_code", "expected_error"),
    [
        (None, "StreamInterruptedError"),
        ("insufficient_balance", "ApiError"),
        ("unavailable", "ClusterUnreachableError"),
    ],
)
async def test_unfinished_answer_throws(
    stream_service: FakeStreamService, routers: list[Api], refusal_code, expected_error
) -> None:
    stream_service.set_answer("a", end_reason="no_replacement")
    stream_service.refusal = refusal_code and RequestError(refusal_code, "refused")
    records = [record async for record in read_answer(routers, retryTimeoutMs=200)]
    assert records[-1]["error"] == expected_error


@pytest.mark.parametrize("reader", ["chat", "completion", "responses", "responseHelper"])
async def test_openai_sdk_reads_an_answer_and_throws_on_interruption(
    stream_service: FakeStreamService, routers: list[Api], reader: str
) -> None:
    stream_service.set_answer("a", "", "潮")
    records = [record async for record in read_answer(routers, reader)]
    assert ("".join(record.get("text", "") for record in records), records[-1]["token_count"]) == ("a潮", 3)
    stream_service.set_answer("a", end_reason="no_replacement")
    records = [record async for record in read_answer(routers, reader)]
    assert "no worker was found" in records[-1]["message"]
    assert len(stream_service.streams) == 2


@pytest.mark.usefixtures("isolated_network")
async def test_page_shows_markup_as_text_and_has_no_fault_buttons(
    stream_service: FakeStreamService, routers: list[Api]
) -> None:
    markup = '<img src="x" onerror="alert(1)"><b>bold</b></script>'
    stream_service.set_answer(markup)
    records = await run_script("browser.js", scenario="chat", url=routers[0].url, api_key=API_KEY, prompt=markup)
    assert records == [{"question": markup, "answer": markup}]


@pytest.mark.usefixtures("isolated_network")
async def test_page_continues_at_a_router_that_does_not_know_its_origin(stream_service, routers):
    stream_service.set_answer("a")
    own_router, other_router = routers
    own_router.context.process = replace(own_router.context.process, client_url=own_router.url)
    parameters = {"url": own_router.url, "other_url": other_router.url, "api_key": API_KEY}
    assert await run_script("browser.js", scenario="chatAtOtherRouter", **parameters) == [["a"]]


@pytest.mark.usefixtures("isolated_network")
async def test_event_source_of_another_origin_resumes_and_stops(
    stream_service: FakeStreamService, routers: list[Api]
) -> None:
    async with serve_api(stream_service, cors_origins=[routers[0].url]) as router:
        stream = await router.create_stream()
        await wait_until(lambda: not stream.readers)
        receipt = stream.info.receipt
        resume_token = sign_resume_token(SECRETS, verify_api_key(SECRETS, API_KEY), receipt)
        stream_url = f"{router.url}/v1/streams/{receipt}?resume_token={resume_token}"
        script = asyncio.create_task(
            run_script("browser.js", scenario="eventSource", url=routers[0].url, stream_url=stream_url)
        )
        # The second connection ends after the last token but before the end marker.
        for text in ("a", "b"):
            await wait_until(lambda: stream.readers, 90)
            stream.append_tokens(text)
            stream.fail_readers()
        stream.finish()
        assert await script == [{"events": ["a", "b", "done"]}]


def test_routers_serve_the_packaged_client() -> None:
    served_file = importlib.resources.files("nobleflow.api") / "static" / "nobleflow.js"
    assert served_file.read_bytes() == (SCRIPT_DIRECTORY.parent / "nobleflow.js").read_bytes()


@pytest.mark.parametrize(
    ("scenario", "expected"),
    [
        ("readConcurrently", ["abcd", "another read of this stream is in progress"]),
        ("readAfterSuspendedIteration", ["a", "bcd", "a later read has continued this stream"]),
        ("resumeAfterString", ["cd"]),
        ("resumeAfterProxyRefusal", ["abcd"]),
    ],
)
async def test_read_returns_contiguous_text_or_throws(scenario: str, expected: list[str]) -> None:
    assert await run_script("native_reads.js", scenario=scenario) == [expected]
