"""A user who holds conversations of several turns, with text, schemas and tools, through one of the three APIs."""

import asyncio
import time
from collections.abc import Callable
from random import Random

import openai

from audit.applications.models import RESPONSE_FORMAT, SCRIPTED_MODEL, SIMULATED_MODEL, TOOLS
from audit.applications.native_client import run_native_call
from audit.applications.records import Answer, ApplicationRecord, Call, KeyRecord
from audit.applications.sdk_client import SdkClient, convert_to_items, convert_to_responses
from audit.http_api import RouterApi
from audit.records import JsonObject

PLAIN_KEY_ID = "plain"  # It asks only the simulated model for text, which audits can score.
SMALL_WALLET_KEY_ID = "small"  # Its requests have no max_tokens, so they reserve in steps.


def build_assistant_message(answer: Answer) -> JsonObject:
    calls = [
        {"id": call.call_id, "type": "function", "function": {"name": call.name, "arguments": call.arguments}}
        for call in answer.tool_calls
    ]
    return {"role": "assistant", "content": answer.text} | ({"tool_calls": calls} if calls else {})


class User:
    def __init__(
        self,
        record: ApplicationRecord,
        key: KeyRecord,
        sdk: openai.AsyncOpenAI,
        api: RouterApi,
        random: Random,
        follow_call: Callable[[Call], object],
    ) -> None:
        self.record = record
        self.key = key
        self.sdk = sdk
        self.api = api
        self.random = random
        self.follow_call = follow_call

    async def hold_conversation(self, end_time: float) -> None:
        random = self.random
        api_name = random.choice(["chat", "chat", "responses", "responses", "native"])
        model = random.choice([SCRIPTED_MODEL, SCRIPTED_MODEL, SIMULATED_MODEL])
        model = SIMULATED_MODEL if self.key.key_id == PLAIN_KEY_ID else model
        history: list[JsonObject] = []
        previous = Answer()
        for _ in range(random.randint(1, 5)):
            if time.time() > end_time:
                return
            call_id = f"call-{len(self.record.calls)}"
            question, options = self.choose_request(api_name, has_calls=any("tool_calls" in item for item in history))
            new_messages = [
                {"role": "tool", "tool_call_id": tool_call.call_id, "content": f"{call_id} {question}"}
                for tool_call in previous.tool_calls
            ] or [{"role": "user", "content": f"{call_id} {question}"}]
            instructions = [{"role": "system", "content": f"Be brief, {call_id} ✓"}] * (random.random() < 0.3)
            body = {"model": model, "messages": instructions + history + new_messages} | options
            if self.record.features_time or api_name != "native":
                body["user"] = call_id
            is_streaming = api_name == "native" or random.random() < 0.65
            has_key = api_name == "native" or random.random() < 0.4
            call = Call(call_id, api_name, self.key.wallet_id, self.key.key_id, body, is_streaming, has_key)
            self.record.calls.append(call)
            if api_name == "native":
                await run_native_call(self.api, self.sdk.api_key, call)
            else:
                options = self.build_responses_options(call, history, new_messages, previous)
                await SdkClient(self.sdk, call, options, random).run_call()
            self.follow_call(call)
            previous = call.answers[-1]
            is_cut_structure = previous.finish_reason == "length" and "tools" in body
            if call.attempts[-1].error or is_cut_structure or not (previous.text or previous.tool_calls):
                await asyncio.sleep(0.7)
                return
            history = [*history, *new_messages, build_assistant_message(previous)]

    def choose_request(self, api_name: str, *, has_calls: bool) -> tuple[str, JsonObject]:
        """At cluster version 1, a few requests need version 2, and must be refused."""
        random = self.random
        has_features = self.record.features_time or random.random() < 0.1
        kind = random.choice(["text", "json", "calls"]) if has_features and self.key.key_id != PLAIN_KEY_ID else "text"
        options: JsonObject = {"max_tokens": random.choice([24, 60, 300, 300, 300])}
        if self.key.key_id == SMALL_WALLET_KEY_ID or ("budget" in self.key.limits and random.random() < 0.4):
            options = {}
        elif self.key.key_id == PLAIN_KEY_ID:
            options = {"max_tokens": random.choice([20, 20, 60, 400])}
        count = random.choice([3, 10, 25, 50])
        if kind == "json":
            options["response_format"] = RESPONSE_FORMAT
        elif kind == "calls":
            count = random.choice([1, 1, 2])
            options |= {"tools": TOOLS, "tool_choice": random.choice(["auto", "required"])}
            options["parallel_tool_calls"] = count > 1 or random.random() < 0.5
        elif has_calls:
            options["tools"] = TOOLS
        elif api_name == "chat" and random.random() < 0.2:
            options["stop"] = ["anchor"]
        if self.record.features_time and random.random() < 0.1:
            options["service_tier"] = "priority"
        return f"{kind} {count}", options

    def build_responses_options(
        self, call: Call, history: list[JsonObject], new_messages: list[JsonObject], previous: Answer
    ) -> JsonObject:
        options, items = convert_to_responses(call.body), convert_to_items(history)
        if call.api == "responses" and history:
            call.reference = self.random.choice(["", "previous_response_id", "previous_response_id", "item_reference"])
        if call.reference == "previous_response_id":
            options["previous_response_id"], items = previous.receipt, []
        elif call.reference == "item_reference":
            references = [{"type": "item_reference", "id": item_id} for item_id in previous.item_ids]
            items = convert_to_items(history[:-1]) + references
        return options | {"input": items + convert_to_items(new_messages)}
