"""Every attempt of a keyless SDK call starts its own stream, whatever happened to identical requests before it."""

import asyncio
from unittest.mock import Mock

import pytest

from nobleflow.protocol.errors import RequestError
from tests.support.unit.api import build_request, connect_socket, read_until_closed
from tests.support.waiting import wait_until
from tests.unit.api.fakes import MODEL, REQUEST

BODIES = {"/v1/chat/completions": REQUEST, "/v1/responses": {"model": MODEL.name, "input": "Hello"}}
OUTCOMES = ["answered", "expired", "cancelled", "refused", "accepted_with_503", "unanswered", "running", "not_sent"]


async def send_attempt(api, path, retry_count, **fields):
    """Return the status and the response's id."""
    headers = {"X-Stainless-Retry-Count": str(retry_count)}
    response = await api.send_request("POST", path, json=BODIES[path] | fields, headers=headers)
    return response.status, (await response.json()).get("id")


async def send_first_attempt(api, path, outcome):
    """Return its task, which may still be running."""
    service = api.stream_service

    def create_unconfirmed_stream(request, sink):
        type(service).create_stream(service, request, Mock()).close()
        sink.fail(RequestError("unavailable", "this router lost the journal's quorum"))
        return Mock()

    service.set_answer("a", end_reason={"cancelled": "cancelled", "running": None}.get(outcome, "stop"))
    service.refusal = RequestError("overloaded", "no free slot") if outcome == "refused" else None
    replacements = {"accepted_with_503": create_unconfirmed_stream, "unanswered": lambda *_: Mock()}
    service.create_stream = Mock(side_effect=replacements.get(outcome, service.create_stream))
    task = asyncio.create_task(asyncio.sleep(0) if outcome == "not_sent" else send_attempt(api, path, 0))
    await wait_until(lambda: service.create_stream.called if outcome in ("unanswered", "running") else task.done())
    del service.create_stream
    service.refusal = None
    if outcome == "expired":
        service.streams[-1].is_expired = True
    return task


@pytest.mark.parametrize("path", BODIES)
@pytest.mark.parametrize("clock_lag_seconds", [0, 30])
@pytest.mark.parametrize("outcome", OUTCOMES)
async def test_each_retry_gets_a_new_stream(api, path, clock_lag_seconds, outcome):
    service = api.stream_service
    await send_first_attempt(api, path, "answered")  # Of an earlier identical call.
    lagging_time = api.context.ledger.get_receipt_time() - clock_lag_seconds
    api.context.ledger.get_receipt_time = lambda: lagging_time
    first_attempt = await send_first_attempt(api, path, outcome)
    earlier_stream_count = len(service.streams)
    service.set_answer("b")

    results = [await send_attempt(api, path, retry_count) for retry_count in (1, 2)]

    assert results == [(200, stream.info.receipt) for stream in service.streams[earlier_stream_count:]]
    assert {stream.request.idempotency_key for stream in service.streams} == {None}
    assert first_attempt.done() == (outcome not in ("unanswered", "running"))
    first_attempt.cancel()


@pytest.mark.parametrize("has_full_body_limiter", [False, True])
async def test_router_without_current_revocations_records_a_retry_and_refuses_it(
    api, has_full_body_limiter, monkeypatch
):
    monkeypatch.setattr("nobleflow.api.authentication.CONFIRMATION_TIMEOUT_SECONDS", 0)
    api.context.revocations.confirmed_at = float("-inf")
    api.context.body_limiter._free_bytes *= not has_full_body_limiter
    record_retry = api.context.ledger.record_retry = Mock()

    for retry_count in 0, 1:
        headers = f"X-Stainless-Retry-Count: {retry_count}\r\nConnection: close\r\nHost:"
        request = build_request("/v1/chat/completions").replace(b"Host:", headers.encode())
        with await connect_socket(api, request) as client_socket:
            assert (await read_until_closed(client_socket)).startswith(b"HTTP/1.1 503")

    assert [call.args[0].attempt.index for call in record_retry.call_args_list] == [1]
    assert api.stream_service.streams == []
