"""A request has one deadline from its arrival, which only its upload, moderation and a started reader postpone."""

import asyncio
import json

import pytest

from nobleflow.ledger.client import LedgerUnavailableError
from tests.support.waiting import wait_until
from tests.unit.api.fakes import MODEL, FakeLedger

TIMEOUT_SECONDS = 1.0


@pytest.fixture(autouse=True)
def shorten_timeout(monkeypatch):
    monkeypatch.setattr("nobleflow.api.request_deadline.START_TIMEOUT_SECONDS", TIMEOUT_SECONDS)


async def test_second_call_of_the_ledger_gets_only_the_remaining_time(api, monkeypatch):
    api.stream_service.set_answer("A")
    body = {"model": MODEL.name, "input": "Hello"}
    previous_id = (await (await api.send_request("POST", "/v1/responses", json=body)).json())["id"]
    timed_out_operations = []

    async def time_out(_, operation, timeout_seconds):
        await asyncio.sleep(TIMEOUT_SECONDS)
        timed_out_operations.append(operation)
        raise LedgerUnavailableError

    monkeypatch.setattr(FakeLedger, "execute", time_out)
    body |= {"previous_response_id": previous_id, "stream": True}
    response = await api.send_request("POST", "/v1/responses", json=body, headers={"Idempotency-Key": "second"})

    assert (response.status, len(timed_out_operations)) == (503, 1)


async def test_slow_upload_and_slow_answer_are_not_cut_short(api):
    async def upload_slowly():
        yield b" "
        await asyncio.sleep(1.5 * TIMEOUT_SECONDS)
        yield json.dumps({"model": MODEL.name, "input": "Hello"}).encode()

    api.stream_service.set_answer("A", end_reason=None)
    call = asyncio.create_task(api.send_request("POST", "/v1/responses", data=upload_slowly()))
    await wait_until(lambda: api.stream_service.streams)
    await asyncio.sleep(1.5 * TIMEOUT_SECONDS)
    api.stream_service.streams[0].finish()

    assert (await (await call).json())["status"] == "completed"
