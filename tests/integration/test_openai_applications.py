"""What applications do beyond one answer, with the real clients on a real cluster."""

import json
from functools import partial

import msgspec
import openai
import pytest
from langchain_core.exceptions import ContextOverflowError
from langchain_openai import ChatOpenAI

from nobleflow.protocol.generation import SIMULATED_MODEL
from tests.support.integration.probe import Probe, ProbeFactory
from tests.support.javascript import run_script


def build_options(probe: Probe, router_index: int = 0) -> dict[str, str]:
    return {"base_url": f"{probe.cluster.router_urls[router_index]}/v1", "api_key": probe.wallet.api_key}


async def test_second_turn_includes_the_first(start_probe: ProbeFactory) -> None:
    # With four routers, one holds no replica of a stream.
    probe = await start_probe(router_count=4, worker_count=2)
    cluster = probe.cluster
    parameters = {"urls": cluster.router_urls, "api_key": probe.wallet.api_key, "model": cluster.model}
    _, record = await run_script("applications.js", readers=["vercel conversation"], max_tokens=40, **parameters)
    second_turn = json.loads(record["text"])
    assert second_turn["body"]["input"][1]["type"] == "item_reference"
    assert second_turn["input_tokens"] > 40

    request = {"model": cluster.model, "max_output_tokens": 5}
    async with openai.AsyncOpenAI(**build_options(probe)) as sdk:
        response = await sdk.responses.create(**request, input="word " * 400, instructions="rule " * 4000)
    expected_count = 4 + 500
    for index in range(len(cluster.routers)):
        if index % 2:
            await probe.wait_for_settlement(response.id)
        # The simulated model counts four tokens for a message, and one for four characters.
        expected_count += 4 + len(response.output_text) // 4 + 5
        async with openai.AsyncOpenAI(**build_options(probe, index)) as sdk:
            response = await sdk.responses.create(**request, input="More", previous_response_id=response.id)
        assert response.usage.input_tokens == expected_count

    async with openai.AsyncOpenAI(**build_options(probe)) as sdk:
        response = await sdk.responses.create(**request, input="Private", store=False)
        await probe.wait_for_settlement(response.id)
        with pytest.raises(openai.BadRequestError, match="Send the whole conversation"):
            await sdk.responses.create(**request, input="More", previous_response_id=response.id)


async def test_only_the_workers_count_makes_a_prompt_overflow(start_probe: ProbeFactory) -> None:
    context_tokens = 2048
    model = {"name": SIMULATED_MODEL.name, "fingerprint": SIMULATED_MODEL.fingerprint, "context_tokens": context_tokens}
    probe = await start_probe(worker_count=2, router_options={"models": json.dumps([model]), "simulate": []})
    for uses_responses in (False, True):
        chat = ChatOpenAI(model=model["name"], max_tokens=5, use_responses_api=uses_responses, **build_options(probe))
        with pytest.raises(ContextOverflowError):
            await chat.ainvoke("word" * context_tokens)
        with pytest.raises(ContextOverflowError) as failure:
            [chunk async for chunk in chat.astream("word" * context_tokens)]
        assert (failure.value.status_code, failure.value.code) == (400, "context_length_exceeded")
        # The router's estimate is 3,004 tokens, and the worker's count is 1,004.
        assert "".join([chunk.text async for chunk in chat.astream("潮" * 4000)])
    await probe.verify_balance(10)

    async with openai.AsyncOpenAI(**build_options(probe)) as sdk:
        request = {"model": model["name"], "input": "word" * context_tokens, "stream": True, "background": True}
        events = await sdk.responses.create(**request)
        receipt = (await anext(events)).response.id
        with pytest.raises(openai.APIError, match="does not fit the model's context_tokens"):
            [event async for event in events]
        assert (await sdk.responses.retrieve(receipt)).error.code == "invalid_prompt"
        await probe.verify_balance(10)

        async with await sdk.responses.create(model=model["name"], input="潮" * 4000, stream=True) as events:
            receipt = (await anext(events)).response.id
        await probe.wait_for_settlement(receipt)
        assert (await sdk.responses.retrieve(receipt)).status == "cancelled"


@pytest.mark.parametrize("ignore_optional_tools", [False, True])
async def test_optional_tools_are_ignored_only_if_the_model_says_so(
    start_probe: ProbeFactory, ignore_optional_tools: bool
) -> None:
    model = msgspec.to_builtins(SIMULATED_MODEL) | {"ignore_optional_tools": ignore_optional_tools, "tool_format": None}
    probe = await start_probe(worker_count=2, router_options={"models": json.dumps([model]), "simulate": []})
    # Open WebUI 0.12.4 sends its built-in tools in these forms, without a tool_choice.
    function = {"name": "get_current_timestamp", "parameters": {"type": "object", "properties": {}}}
    messages = [{"role": "user", "content": "Hello"}]
    async with openai.AsyncOpenAI(**build_options(probe)) as sdk:
        chat_tools, response_tools = [{"type": "function", "function": function}], [{"type": "function", **function}]
        for create in (
            partial(sdk.chat.completions.create, messages=messages, tools=chat_tools, max_tokens=5),
            partial(sdk.responses.create, input=messages, tools=response_tools, max_output_tokens=5),
        ):
            with pytest.raises(openai.BadRequestError, match="has no tool_format"):
                await create(model=model["name"], tool_choice="required")
            if ignore_optional_tools:
                assert [event async for event in await create(model=model["name"], stream=True)]
            else:
                with pytest.raises(openai.BadRequestError, match="ignore_optional_tools = true"):
                    await create(model=model["name"], stream=True)
    await probe.verify_balance(10 * ignore_optional_tools)
