"""Open bugs of calls during an outage. Each test asserts the promised behavior. See journal/bugs."""

import asyncio
import contextlib
import sys

import pytest

from nobleflow.client import openai as transport
from tests.known_issues.setup_checks import check_setup
from tests.support.unit.clients import NO_RESPONSE, REQUEST, create_sdk, encode_response, serve_responses
from tests.support.waiting import wait_until


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="sdks-2: the first attempt has no timeout")
async def test_sdks_2_non_streaming_call_ends_at_its_retry_timeout(monkeypatch):
    monkeypatch.setattr(transport, "WHOLE_ANSWER_HEDGE_SECONDS", 0.05)
    async with (
        serve_responses([NO_RESPONSE]) as silent_router,
        serve_responses([encode_response(503)]) as failing_router,
        create_sdk([silent_router.url, failing_router.url], retry_timeout_seconds=0.2) as sdk,
    ):
        call = asyncio.create_task(sdk.chat.completions.create(**REQUEST))
        with check_setup():
            await wait_until(lambda: failing_router.calls)
        done_calls, _ = await asyncio.wait([call], timeout=2)
        call.cancel()
        await asyncio.gather(call, return_exceptions=True)

    assert done_calls


HANDOVER_PROGRAM = """
import sys, threading
from nobleflow.client import Client, ClusterUnreachableError
def hold_stream(stream):
    threading.main_thread().join()
    print("the main thread has ended", flush=True)
    sys.stdin.read()
stream = Client(sys.argv[1], "key", retry_timeout_seconds=0).create_stream(model="model", prompt_token_ids=[1])
try:
    stream.read_text()
except ClusterUnreachableError:
    threading.Thread(target=hold_stream, args=[stream]).start()
"""


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="reports-7: only the last reader's thread counts")
async def test_reports_7_end_of_the_main_thread_spares_a_stream_that_another_thread_holds():
    async with serve_responses([encode_response(502)]) as router:
        with check_setup():
            pipe = asyncio.subprocess.PIPE
            process = await asyncio.create_subprocess_exec(
                sys.executable, "-c", HANDOVER_PROGRAM, router.url, stdin=pipe, stdout=pipe
            )
            assert await process.stdout.readline()
        with contextlib.suppress(AssertionError):  # No report within the timeout.
            await wait_until(lambda: router.reports, 30)
        reports = list(router.reports)
        await process.communicate(b"")

    assert not reports
