"""Builds the prompt of a response that refers to earlier responses. See journal/openai-compatibility.md."""

import asyncio
import contextlib
import itertools
import re
from functools import partial

import msgspec

from nobleflow.api.ledger_calls import call_ledger
from nobleflow.api.openai.answers import read_answer
from nobleflow.api.openai.attributes import decode_attributes
from nobleflow.api.openai.errors import OpenAiError
from nobleflow.api.openai.requests import InputItem, ResponseBody, join_texts
from nobleflow.api.openai.response_items import CALL_ID_PREFIX
from nobleflow.api.routing import Request
from nobleflow.api.sinks import query_stream
from nobleflow.protocol.errors import RequestError
from nobleflow.protocol.generation import ChatMessage, GenerationRequest
from nobleflow.protocol.identifiers import matches_wallet
from nobleflow.protocol.ledger import FindDeletions
from nobleflow.protocol.streams import StreamInfo, StreamSummary
from nobleflow.protocol.timeouts import MAX_RELEASE_WAIT_SECONDS
from nobleflow.protocol.tools import ToolCall

MAX_ITEM_REFERENCES = 256

_CALL_ITEM_ID = re.compile(rf"{CALL_ID_PREFIX}([0-9a-z]+)_([0-9]{{1,6}})")
_CANCELLATION_POLL_SECONDS = 0.2
_RETENTION_NOTE = "An answer is kept for a limited time, 10 minutes by default."

_decode_request = msgspec.msgpack.Decoder(GenerationRequest).decode


def list_literal_messages(body: ResponseBody) -> list[ChatMessage]:
    """Return the messages that `body` itself holds."""
    return _list_instructions(body) + [item.to_chat_message() for item in _list_items(body) if not item.is_reference]


def list_references(body: ResponseBody) -> list[tuple[int, str | None]]:
    """Return the index and the id of each reference. That of `previous_response_id` is -1."""
    references = [(index, item.id) for index, item in enumerate(_list_items(body)) if item.is_reference]
    return [(-1, body.previous_response_id), *references] if body.previous_response_id else references


async def build_messages(request: Request, wallet_id: str, body: ResponseBody) -> list[ChatMessage]:
    """What a reference stands for counts toward the limits on bodies, as if the client had sent it."""
    context, limiter = request.context, request.context.body_limiter
    items = _list_items(body)
    if (reference_count := sum(item.is_reference for item in items)) > MAX_ITEM_REFERENCES:
        raise RequestError("too_large", f"{reference_count=} exceeds {MAX_ITEM_REFERENCES}", "input")
    messages = _list_instructions(body)
    remaining_bytes = context.max_request_bytes - request.body_bytes
    reservations = contextlib.ExitStack()

    def add_referenced_messages(referenced_messages: list[ChatMessage], byte_count: int) -> None:
        nonlocal remaining_bytes
        remaining_bytes -= byte_count
        if remaining_bytes < 0:
            message = f"the body and what it refers to exceed max_request_bytes={context.max_request_bytes}"
            raise RequestError("too_large", message, "input")
        reservations.enter_context(limiter.reserve_bytes(wallet_id, byte_count))
        messages.extend(referenced_messages)

    def add_referenced_message(message: ChatMessage) -> None:
        add_referenced_messages([message], _count_bytes([message]))

    with reservations:
        if body.previous_response_id or reference_count:
            reservations.enter_context(limiter.reserve_bytes(wallet_id, request.body_bytes))
        receipts = await _find_undeleted_receipts(request, wallet_id, body)
        if body.previous_response_id:
            summary = await _find_previous_response(request, wallet_id, body.previous_response_id, receipts)
            info, prompt = summary.info, summary.generation_request
            with limiter.reserve_bytes(wallet_id, len(prompt)):
                earlier_messages, byte_count = await limiter.decode_body(
                    wallet_id, partial(_decode_prompt, info), prompt
                )
            add_referenced_messages(earlier_messages, byte_count)
            add_referenced_message(await _read_message(request, info))
            if earlier_messages and earlier_messages[-1].role == "assistant":  # The answer continued that message.
                text = messages[-2].content + messages[-1].content
                messages[-2:] = [ChatMessage("assistant", text, _list_calls(messages[-2:]))]
        for item in items:
            if item.is_reference:
                started_at = request.connection.loop.time()
                summary = await _find_item(request, wallet_id, item.id or "", receipts)
                # A healthy cluster may need longer for all items than the deadline allows.
                request.deadline.postpone(request.connection.loop.time() - started_at)
                add_referenced_message(await _read_item(request, summary.info, item.id or ""))
            else:
                messages.append(item.to_chat_message())
    return _merge_assistant_messages(messages)


def _decode_prompt(info: StreamInfo, prompt: bytes) -> tuple[list[ChatMessage], int]:
    """Return the stored messages that a follow-up inherits, and their size."""
    messages = (_decode_request(prompt).messages or [])[decode_attributes(info).has_instructions :]
    return messages, _count_bytes(messages)


def _count_bytes(messages: list[ChatMessage]) -> int:
    return sum(len(message.content.encode()) for message in messages) + GenerationRequest(messages).count_tool_bytes()


def _merge_assistant_messages(messages: list[ChatMessage]) -> list[ChatMessage]:
    """In Responses, one turn of the model may consist of several items."""
    merged_messages: list[ChatMessage] = []
    for role, group in itertools.groupby(messages, key=lambda message: message.role):
        if role == "assistant":
            items = list(group)
            text = join_texts(item.content for item in items if item.content or not item.tool_calls)
            merged_messages.append(ChatMessage(role, text, _list_calls(items)))
        else:
            merged_messages += group
    return merged_messages


def _list_calls(messages: list[ChatMessage]) -> list[ToolCall] | None:
    return [call for message in messages for call in message.tool_calls or ()] or None


def _list_items(body: ResponseBody) -> list[InputItem]:
    items = [InputItem(role="user", content=body.input)] if isinstance(body.input, str) else body.input
    return [item for item in items if not item.is_reasoning]


def _list_instructions(body: ResponseBody) -> list[ChatMessage]:
    return [ChatMessage("system", body.instructions)] if body.instructions else []


async def _read_message(request: Request, info: StreamInfo) -> ChatMessage:
    """A call that was cut short is left out, because a chat template cannot render it."""
    answer = await read_answer(request, info)
    calls = answer.list_tool_calls(info.receipt)[: sum(call.is_complete for call in answer.calls)]
    return ChatMessage("assistant", answer.content, calls or None)


async def _read_item(request: Request, info: StreamInfo, item_id: str) -> ChatMessage:
    message = await _read_message(request, info)
    if (match := _CALL_ITEM_ID.fullmatch(item_id)) is None:
        return ChatMessage("assistant", message.content)
    if calls := (message.tool_calls or [])[int(match[2]) :][:1]:
        return ChatMessage("assistant", "", calls)
    raise OpenAiError(404, "not_found", f"Item with id {item_id!r} not found, or not a complete call.", "input")


async def _find_undeleted_receipts(request: Request, wallet_id: str, body: ResponseBody) -> set[str]:
    """Return the wallet's receipts that `body` refers to and that are not deleted. One lookup covers all of them."""
    receipts = set()
    for _, reference_id in list_references(body):
        with contextlib.suppress(ValueError):
            if matches_wallet(receipt := _convert_item_id(reference_id or ""), wallet_id):
                receipts.add(receipt)
    if receipts:
        receipts.difference_update((await call_ledger(request.context, FindDeletions(sorted(receipts)))).receipts)
    return receipts


def _convert_item_id(item_id: str) -> str:
    match = _CALL_ITEM_ID.fullmatch(item_id)
    return f"nf_{match[1]}" if match else item_id.replace("msg_", "nf_", 1)


async def _find_previous_response(request: Request, wallet_id: str, receipt: str, receipts: set[str]) -> StreamSummary:
    parameter = "previous_response_id"
    summary = await _find_ended_stream(request, wallet_id, receipt, parameter) if receipt in receipts else None
    if summary is None or not summary.generation_request:
        message = (
            f"Previous response with id {receipt[:80]!r} not found. {_RETENTION_NOTE} A prompt is kept only for "
            "responses without store=false. Send the whole conversation in input instead."
        )
        raise OpenAiError(400, "previous_response_not_found", message, parameter)
    return summary


async def _find_item(request: Request, wallet_id: str, item_id: str, receipts: set[str]) -> StreamSummary:
    receipt = _convert_item_id(item_id)
    summary = await _find_ended_stream(request, wallet_id, receipt, "input") if receipt in receipts else None
    if summary is None:
        message = (
            f"Item with id {item_id[:80]!r} not found. {_RETENTION_NOTE} Send the item's content instead of a "
            "reference; the Vercel AI SDK does so with providerOptions: {openai: {store: false}}."
        )
        raise OpenAiError(404, "not_found", message, "input")
    return summary


async def _find_ended_stream(request: Request, wallet_id: str, receipt: str, parameter: str) -> StreamSummary | None:
    """Return None for a stream that is unknown, expired or another wallet's."""
    try:
        summary = await _wait_for_cancellation(request, wallet_id, receipt)
        if summary.end and parameter != "input":
            # The first query may have waited for a takeover, which must not delay the fetches of other requests.
            async with request.context.body_limiter.limit_fetches(wallet_id):
                summary, _ = await query_stream(
                    request, receipt, wallet_id, includes_prompt=True, checks_deletion=False
                )
    except RequestError as error:
        if error.code in ("not_found", "expired"):
            return None
        raise
    if summary.end is None:
        raise RequestError("invalid", f"the response {receipt!r} has not ended; wait for it or cancel it", parameter)
    return summary


async def _wait_for_cancellation(request: Request, wallet_id: str, receipt: str) -> StreamSummary:
    """Return the stream's summary. A response that its caller has just closed gets the time to end."""
    loop = asyncio.get_running_loop()
    deadline = loop.time() + MAX_RELEASE_WAIT_SECONDS
    while True:
        summary, _ = await query_stream(request, receipt, wallet_id, checks_deletion=False)
        if summary.end or summary.info.is_background or loop.time() >= deadline:
            return summary
        await asyncio.sleep(_CANCELLATION_POLL_SECONDS)
