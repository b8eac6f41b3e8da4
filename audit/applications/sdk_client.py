"""Makes one call with an unmodified OpenAI SDK, and records what the application gets."""

import asyncio
import time
from collections.abc import Awaitable
from random import Random

import httpx2
import openai
from openai.types.chat import ChatCompletionChunk

from audit.applications.records import LOST_ERRORS, Answer, Attempt, Call, ToolCall
from audit.records import JsonObject

STREAM_TIMEOUT_SECONDS = 10  # As docs/openai.md recommends.
ANSWER_TIMEOUT_SECONDS = 30
RETRY_SECONDS = 40


def convert_to_items(messages: list[JsonObject]) -> list[JsonObject]:
    items = []
    for message in messages:
        if message["role"] == "tool":
            output = {"call_id": message["tool_call_id"], "output": message["content"]}
            items.append({"type": "function_call_output"} | output)
        elif message["content"]:
            items.append({"role": message["role"], "content": message["content"]})
        for call in message.get("tool_calls", []):
            items.append({"type": "function_call", "call_id": call["id"]} | call["function"])
    return items


def convert_to_responses(body: JsonObject) -> JsonObject:
    """Return all parameters but `input`."""
    names = ("model", "user", "tool_choice", "parallel_tool_calls", "service_tier")
    options = {name: body[name] for name in names if name in body}
    if body["messages"][0]["role"] == "system":
        options["instructions"] = body["messages"][0]["content"]
    if "max_tokens" in body:
        options["max_output_tokens"] = body["max_tokens"]
    if "tools" in body:
        options["tools"] = [{"type": "function"} | tool["function"] for tool in body["tools"]]
    if "response_format" in body:
        options["text"] = {"format": {"type": "json_schema"} | body["response_format"]["json_schema"]}
    return options


def read_message(answer: Answer, message: JsonObject) -> None:
    answer.text = message.get("content") or ""
    answer.tool_calls = [ToolCall(call["id"], **call["function"]) for call in message.get("tool_calls") or []]


def read_response(response: JsonObject) -> Answer:
    answer = Answer(response["id"], item_ids=[item["id"] for item in response["output"]])
    for item in response["output"]:
        if item["type"] == "function_call":
            answer.tool_calls.append(ToolCall(item["call_id"], item["name"], item["arguments"]))
        else:
            answer.text += "".join(part["text"] for part in item["content"])
    if response["status"] == "completed":
        answer.finish_reason = "tool_calls" if answer.tool_calls else "stop"
    elif response["status"] == "incomplete":
        answer.finish_reason = "length"
    if usage := response.get("usage"):
        answer.usage = usage | {"completion_tokens": usage["output_tokens"]}
    return answer


class StreamFailedError(Exception):
    """The user closed the stream, or a Responses event reported a failure, for which the SDK does not raise."""


class SdkClient:
    def __init__(self, sdk: openai.AsyncOpenAI, call: Call, responses_options: JsonObject, random: Random) -> None:
        self.sdk = sdk
        self.call = call
        self.random = random
        will_close = call.is_streaming and not call.has_idempotency_key and random.random() < 0.15
        self.close_event_count = random.randint(1, 30) if will_close else None
        self.options = (call.body if call.api == "chat" else responses_options) | {
            "timeout": STREAM_TIMEOUT_SECONDS if call.is_streaming else ANSWER_TIMEOUT_SECONDS,
            "extra_headers": {"Idempotency-Key": call.call_id} if call.has_idempotency_key else {},
        }

    async def run_call(self) -> None:
        """After a lost response, resume by hand or repeat the call with its key. Without either, give up."""
        call = self.call
        deadline = time.time() + RETRY_SECONDS
        while True:
            can_resume = call.is_streaming and call.answers and call.answers[-1].sequence_numbers
            if can_resume and not (call.has_idempotency_key and self.random.random() < 0.3):
                call.answers[-1].is_resumed = True
            elif call.has_idempotency_key or not call.attempts:
                call.answers.append(Answer())
            else:
                return
            read_answer = self.read_chat if call.api == "chat" else self.read_responses
            attempt = await self.record_attempt(read_answer(call.answers[-1]))
            if attempt.error not in LOST_ERRORS or time.time() > deadline:
                return
            await asyncio.sleep(0.3)

    async def record_attempt(self, operation: Awaitable[None]) -> Attempt:
        self.call.attempts.append(attempt := Attempt(time.time()))
        try:
            await operation
        except (openai.APITimeoutError, httpx2.TimeoutException):
            attempt.error = "timeout"
        except (openai.APIConnectionError, httpx2.TransportError) as error:
            attempt.error, attempt.message = "connection", repr(error.__cause__ or error)
        except openai.APIError as error:
            attempt.error, attempt.message = error.code or "proxy", error.message[:300]
            attempt.status = getattr(error, "status_code", 200)
        except StreamFailedError as error:
            attempt.status, attempt.error = 200, str(error)
        attempt.end_time = time.time()
        return attempt

    async def read_chat(self, answer: Answer) -> None:
        if not self.call.is_streaming:
            completion = (await self.sdk.chat.completions.create(**self.options)).to_dict()
            answer.receipt, answer.usage = completion["id"], completion["usage"]
            answer.finish_reason = completion["choices"][0]["finish_reason"]
            read_message(answer, completion["choices"][0]["message"])
            return
        if answer.is_resumed:
            query = f"stream=true&include_usage=true&starting_after={answer.sequence_numbers[-1]}"
            chunks = await self.sdk.get(
                f"/chat/completions/{answer.receipt}?{query}",
                cast_to=ChatCompletionChunk,
                options={"timeout": STREAM_TIMEOUT_SECONDS},
                stream=True,
                stream_cls=openai.AsyncStream[ChatCompletionChunk],
            )
        else:
            usage = {"include_usage": True}
            chunks = await self.sdk.chat.completions.create(**self.options, stream=True, stream_options=usage)
        async with chunks:
            async for chunk in chunks:
                self.record_chunk(answer, chunk)
                self.close_if_due(answer)

    def record_chunk(self, answer: Answer, chunk: ChatCompletionChunk) -> None:
        answer.receipt = chunk.id
        answer.sequence_numbers.append(chunk.sequence_number)
        if chunk.usage:
            answer.usage = chunk.usage.to_dict()
        for choice in chunk.choices:
            answer.text += choice.delta.content or ""
            answer.finish_reason = choice.finish_reason or ""
            for delta in choice.delta.tool_calls or []:
                while delta.index >= len(answer.tool_calls):
                    answer.tool_calls.append(ToolCall("", "", ""))
                tool_call = answer.tool_calls[delta.index]
                tool_call.call_id += delta.id or ""
                tool_call.name += delta.function.name or ""
                tool_call.arguments += delta.function.arguments or ""

    async def read_responses(self, answer: Answer) -> None:
        responses = self.sdk.responses
        if not self.call.is_streaming:
            response = (await responses.create(**self.options)).to_dict()
            self.call.answers[-1] = read_response(response)
            self.require_finish(response)
            return
        if answer.is_resumed:
            cursor = answer.sequence_numbers[-1]
            events = await responses.retrieve(
                answer.receipt, stream=True, starting_after=cursor, timeout=STREAM_TIMEOUT_SECONDS
            )
        else:
            events = await responses.create(**self.options, stream=True)
        async with events:
            async for event in events:
                self.record_event(answer, event)
                self.close_if_due(answer)

    def close_if_due(self, answer: Answer) -> None:
        if len(answer.sequence_numbers) == self.close_event_count and not answer.finish_reason:
            raise StreamFailedError("closed")

    def require_finish(self, response: JsonObject) -> None:
        if response["status"] not in ("completed", "incomplete"):
            raise StreamFailedError((response.get("error") or {}).get("code") or response["status"])

    def record_event(self, answer: Answer, event: openai.BaseModel) -> None:
        if event.type == "error":
            raise StreamFailedError(event.code)
        answer.sequence_numbers.append(event.sequence_number)
        if event.type == "response.created":
            answer.receipt = event.response.id
        elif event.type == "response.output_text.delta":
            answer.text += event.delta
        elif event.type == "response.output_item.added" and event.item.type == "function_call":
            answer.tool_calls.append(ToolCall(event.item.call_id, event.item.name, event.item.arguments))
        elif event.type == "response.function_call_arguments.delta":
            answer.tool_calls[-1].arguments += event.delta
        elif event.type != "response.in_progress" and hasattr(event, "response"):
            whole = read_response(response := event.response.to_dict())
            self.require_finish(response)
            answer.finish_reason, answer.usage, answer.item_ids = whole.finish_reason, whole.usage, whole.item_ids
            self.call.answers.insert(0, whole)  # The last event repeats the answer, which is checked too.
