"""Responses that refer to earlier ones."""

import asyncio

import msgspec
import pytest

from nobleflow.api.body_limiter import (
    LATER_WORK_SECONDS_PER_BYTE,
    MAX_FETCHES_PER_WALLET,
    MAX_LARGEST_BODIES,
    SMALL_BODY_BYTES,
)
from nobleflow.api.openai import conversations
from nobleflow.api.openai.conversations import MAX_ITEM_REFERENCES
from nobleflow.protocol.generation import GenerationRequest
from nobleflow.streams.time_budget import TimeBudget
from tests.support.waiting import wait_until
from tests.unit.api.fakes import API_KEY, MODEL, OTHER_API_KEY, Api, serve_api


async def create_response(api: Api, api_key: str = API_KEY, **fields) -> dict:
    response = await api.send_request("POST", "/v1/responses", api_key, json={"model": MODEL.name, **fields})
    return await response.json() | {"http_status": response.status}


def list_last_messages(api: Api) -> list[tuple[str, str]]:
    request = msgspec.msgpack.decode(api.stream_service.streams[-1].request.generation_request, type=GenerationRequest)
    return [(message.role, message.content) for message in request.messages]


async def test_item_reference_is_replaced_by_the_answer(api: Api) -> None:
    api.stream_service.set_answer("The", " tide", ".")
    item_id = (await create_response(api, input="Hello", stop="."))["output"][0]["id"]
    reasoning = [{"type": "reasoning", "id": "rs_1", "summary": []}, {"type": "item_reference", "id": "rs_1"}]
    for reference in ({"type": "item_reference", "id": item_id}, {"id": item_id}):
        await create_response(api, input=[*reasoning, reference, {"role": "user", "content": "More"}])
        assert list_last_messages(api) == [("assistant", "The tide"), ("user", "More")]


@pytest.mark.parametrize("case", ["expired", "other wallet", "malformed"])
async def test_unresolved_item_reference_says_what_to_send(api: Api, case: str) -> None:
    api.stream_service.set_answer("a")
    item_id = (await create_response(api, input="Hello"))["output"][0]["id"]
    api.stream_service.streams[0].is_expired = case == "expired"
    api_key = OTHER_API_KEY if case == "other wallet" else API_KEY
    result = await create_response(api, api_key, input=[{"id": "msg_é" if case == "malformed" else item_id}])
    assert (result["http_status"], result["error"]["param"]) == (404, "input")
    assert "store: false" in result["error"]["message"]
    assert len(api.stream_service.streams) == 1


async def test_previous_response_brings_its_conversation_but_not_its_instructions(api: Api) -> None:
    api.stream_service.set_answer("A")
    response = await create_response(api, input="1", instructions="Be brief.")
    response = await create_response(api, input="2", previous_response_id=response["id"])
    api.stream_service.streams[0].is_expired = True
    await create_response(api, input="3", instructions="Rhyme.", previous_response_id=response["id"])
    turns = [("user", "1"), ("assistant", "A"), ("user", "2"), ("assistant", "A"), ("user", "3")]
    assert list_last_messages(api) == [("system", "Rhyme."), *turns]


@pytest.mark.parametrize("case", ["expired", "other wallet", "not stored", "open"])
async def test_unusable_previous_response_is_refused(api: Api, case: str) -> None:
    api.stream_service.set_answer("a", end_reason=None if case == "open" else "stop")
    response = await create_response(api, input="Hello", background=True, store=case != "not stored")
    api.stream_service.streams[0].is_expired = case == "expired"
    api_key = OTHER_API_KEY if case == "other wallet" else API_KEY
    result = await create_response(api, api_key, input="More", previous_response_id=response["id"])
    assert (result["http_status"], result["error"]["param"]) == (400, "previous_response_id")
    assert result["error"]["code"] == ("invalid" if case == "open" else "previous_response_not_found")
    assert len(api.stream_service.streams) == 1


async def test_references_cannot_build_a_prompt_beyond_the_limits() -> None:
    async with serve_api(max_request_bytes=50_000) as api:
        for text, count in (("", MAX_ITEM_REFERENCES + 1), ("a" * 20_000, 3)):
            api.stream_service.set_answer(text)
            item_id = (await create_response(api, input="Hello"))["output"][0]["id"]
            assert (await create_response(api, input=[{"id": item_id}] * count))["http_status"] == 413
        response = await create_response(api, input="a" * 20_000)
        result = await create_response(api, input="a" * 20_000, previous_response_id=response["id"])
        assert result["http_status"] == 413


@pytest.mark.parametrize("item", [{}, {"role": "user"}, {"type": "message", "id": "a"}, {"type": "function_call"}])
async def test_incomplete_or_unsupported_item_is_refused(api: Api, item: dict) -> None:
    result = await create_response(api, input=[item])
    assert result["http_status"] == 400 and result["error"]["param"].startswith("input[0]")


async def test_continued_assistant_message_stays_one_turn(api: Api) -> None:
    api.stream_service.set_answer(" four.")
    messages = [{"role": "user", "content": "1"}, {"role": "assistant", "content": "It is"}]
    response = await create_response(api, input=messages)
    await create_response(api, input="2", previous_response_id=response["id"])
    assert list_last_messages(api) == [("user", "1"), ("assistant", "It is four."), ("user", "2")]


async def test_next_turn_waits_for_the_cancellation_of_a_closed_response(api: Api) -> None:
    api.stream_service.set_answer("A", end_reason=None)
    body = {"model": MODEL.name, "input": "1", "stream": True}
    (await api.send_request("POST", "/v1/responses", json=body)).close()
    [stream], query_stream = api.stream_service.streams, api.stream_service.query_stream

    def cancel_after_first_query(*arguments, **options) -> None:
        query_stream(*arguments, **options)
        stream.finish("cancelled")

    api.stream_service.query_stream = cancel_after_first_query
    api.stream_service.set_answer("B")
    await create_response(api, input="2", previous_response_id=stream.info.receipt)
    assert list_last_messages(api) == [("user", "1"), ("assistant", "A"), ("user", "2")]


@pytest.mark.parametrize("reason", ["cancelled", "abandoned"])
async def test_cut_response_has_incomplete_details(api: Api, reason: str) -> None:
    api.stream_service.set_answer("A", end_reason=reason)
    response = await create_response(api, input="1")
    assert (response["status"], response["incomplete_details"]) == ("cancelled", {"reason": "steered"})


async def test_long_stored_prompt_is_decoded_within_the_budget_of_large_bodies(api: Api, monkeypatch) -> None:
    charges = []
    api.stream_service.set_answer("A")
    response_id = (await create_response(api, input="1" * 2 * SMALL_BODY_BYTES))["id"]
    monkeypatch.setattr(TimeBudget, "charge_work", lambda _, work_seconds, now: charges.append(work_seconds))

    assert (await create_response(api, input="2", previous_response_id=response_id))["http_status"] == 200
    assert sum(charges) > 2 * SMALL_BODY_BYTES * LATER_WORK_SECONDS_PER_BYTE


async def test_waiting_follow_ups_refuse_no_request_and_fetch_few_prompts_at_once(api: Api, monkeypatch) -> None:
    query_stream, may_fetch, queries = conversations.query_stream, asyncio.Event(), []

    async def delay_query(*arguments, includes_prompt=False, **options):
        queries.append(includes_prompt)
        if includes_prompt:
            await may_fetch.wait()
        return await query_stream(*arguments, includes_prompt=includes_prompt, **options)

    api.stream_service.set_answer("A")
    response_id = (await create_response(api, input="1"))["id"]
    monkeypatch.setattr(conversations, "query_stream", delay_query)
    request_count = MAX_LARGEST_BODIES // 2 + 1
    calls = [create_response(api, input="2", previous_response_id=response_id) for _ in range(request_count)]
    tasks = list(map(asyncio.create_task, calls))
    await wait_until(lambda: queries.count(False) == request_count or any(task.done() for task in tasks))
    fetch_count = queries.count(True)
    may_fetch.set()

    assert {result["http_status"] for result in await asyncio.gather(*tasks)} == {200}
    assert fetch_count == MAX_FETCHES_PER_WALLET
