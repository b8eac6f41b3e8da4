"""Builds the prompt of a response that refers to earlier responses. See journal/openai-compatibility.md."""

from aiohttp import web

from nobleflow.api.context import CONTEXT_KEY
from nobleflow.api.openai.answers import read_answer
from nobleflow.api.openai.errors import OpenAiError
from nobleflow.api.openai.reasoning import split_answer
from nobleflow.api.openai.requests import InputItem, ResponseBody
from nobleflow.api.sinks import query_stream
from nobleflow.protocol.errors import RequestError
from nobleflow.protocol.generation import ChatMessage
from nobleflow.protocol.identifiers import decode_receipt, matches_wallet
from nobleflow.protocol.streams import StreamSummary

MAX_ITEM_REFERENCES = 256

_RETENTION_NOTE = "An answer is kept for a limited time, 10 minutes by default."


async def build_messages(request: web.Request, wallet_id: str, body: ResponseBody) -> list[ChatMessage]:
    items = [InputItem(role="user", content=body.input)] if isinstance(body.input, str) else body.input
    items = [item for item in items if not item.is_reasoning]
    if (reference_count := sum(item.is_reference for item in items)) > MAX_ITEM_REFERENCES:
        raise RequestError("too_large", f"{reference_count=} exceeds {MAX_ITEM_REFERENCES}", "input")
    messages = [ChatMessage("system", body.instructions)] if body.instructions else []
    max_request_bytes = request.app[CONTEXT_KEY].max_request_bytes
    referenced_bytes = 0
    for item in items:
        if item.is_reference:
            messages.append(await _resolve_item(request, wallet_id, item.id or ""))
            referenced_bytes += len(messages[-1].content.encode())
            if referenced_bytes > max_request_bytes:
                raise RequestError("too_large", f"the referenced items exceed {max_request_bytes=}", "input")
        else:
            messages.append(item.to_chat_message())
    return messages


async def _resolve_item(request: web.Request, wallet_id: str, item_id: str) -> ChatMessage:
    summary = await _find_ended_stream(request, wallet_id, item_id.replace("msg_", "nf_", 1), "input")
    if summary is None:
        message = (
            f"Item with id {item_id[:80]!r} not found. {_RETENTION_NOTE} Send the item's content instead of a "
            "reference; the Vercel AI SDK does so with providerOptions: {openai: {store: false}}."
        )
        raise OpenAiError(404, "not_found", message, "input")
    return ChatMessage("assistant", split_answer(summary.info, await read_answer(request, summary.info))[1])


async def _find_ended_stream(
    request: web.Request, wallet_id: str, receipt: str, parameter: str
) -> StreamSummary | None:
    """Return None for a stream that is unknown, expired or another wallet's."""
    try:
        decode_receipt(receipt)
    except ValueError:
        return None
    if not matches_wallet(receipt, wallet_id):
        return None
    try:
        summary, _ = await query_stream(request, receipt, wallet_id)
    except RequestError as error:
        if error.code in ("not_found", "expired"):
            return None
        raise
    if summary.end is None:
        raise RequestError("invalid", f"the response {receipt!r} has not ended; wait for it or cancel it", parameter)
    return summary
