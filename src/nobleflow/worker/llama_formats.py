"""How a llama-server's model marks its reasoning and writes tool calls, found from the server's behaviour."""

from dataclasses import dataclass

from nobleflow.protocol.generation import ChatMessage, GenerationRequest
from nobleflow.protocol.reasoning import ReasoningFormat
from nobleflow.protocol.tools import CALL_SYNTAXES, FunctionCall, ToolCall, ToolFormat
from nobleflow.worker.llama_client import LlamaClient, LlamaRequestError, ServerProperties

_REASONING_MARKERS = (
    ("<think>", "</think>"),
    ("<seed:think>", "</seed:think>"),
    ("[THINK]", "[/THINK]"),
    ("<|START_THINKING|>", "<|END_THINKING|>"),
)
_HERMES_MARKERS = ("<tool_call>", "</tool_call>")
_MISTRAL_TRIGGER = "[TOOL_CALLS]"
_NEWLINES = "\n" * 4

_DESCRIPTION = "Gives the next high tide"
_RESULT = "At noon"
_CALL = ToolCall(id="tideCall1", function=FunctionCall("get_tide", '{"port": "Brest"}'))
SAMPLE_TOOLS = (
    f'[{{"type": "function", "function": {{"name": "get_tide", "description": "{_DESCRIPTION}", "parameters": '
    '{"type": "object", "properties": {"port": {"type": "string", "description": "Île"}}, "required": ["port"]}}}]'
)
SAMPLE_TOOL_CONVERSATION = [
    ChatMessage("system", "Be brief."),
    ChatMessage("user", "When is high tide?"),
    ChatMessage("assistant", "", [_CALL]),
    ChatMessage("tool", _RESULT, tool_call_id=_CALL.id),
]
"""The fingerprint covers it, so it must never change."""

_EDGE_VALUE = r"""{"z":[48.8583701,1.0,1e21,-7,12345678901234567890,true,null,{},[]],"a":"é東\n\"\\/<&'\u0001"}"""
_QUESTION = SAMPLE_TOOL_CONVERSATION[1]


def _build_call_request(content: str, *arguments: str) -> GenerationRequest:
    calls = [
        ToolCall(id=f"tideCall{index}", function=FunctionCall("get_tide", text)) for index, text in enumerate(arguments)
    ]
    results = [ChatMessage("tool", _EDGE_VALUE, tool_call_id=call.id) for call in calls]
    return GenerationRequest([_QUESTION, ChatMessage("assistant", content, calls), *results], tools=SAMPLE_TOOLS)


EDGE_REQUESTS = {
    "an empty last assistant message": GenerationRequest([_QUESTION, ChatMessage("assistant", "")]),
    "empty messages": GenerationRequest([ChatMessage("system", ""), ChatMessage("user", "")]),
    "whitespace and repeated roles": GenerationRequest(
        [ChatMessage(role, " a \n") for role in ("user", "user", "assistant", "system", "user", "assistant")]
    ),
    "values in a call": _build_call_request("", _EDGE_VALUE),
    "parallel calls with text": _build_call_request("Wait.", "{}", _EDGE_VALUE),
    "a truncated call": _build_call_request("", '{"port": "Br'),
    "values in a schema": GenerationRequest(
        [_QUESTION], tools=SAMPLE_TOOLS.replace('"type": "string"', f'"minimum": 0.123456789, "default": {_EDGE_VALUE}')
    ),
}
"""Where builds of llama.cpp may differ. Entries store their hashes in this order, so only append to it."""


@dataclass(frozen=True)
class AnswerFormats:
    reasoning: ReasoningFormat | None
    tool_format: ToolFormat | None
    marker_tokens: dict[int, str]
    """The control tokens that spell a marker. They count as text, because the routers and grammars must find it."""


async def detect_formats(client: LlamaClient, properties: ServerProperties, *, is_reference: bool) -> AnswerFormats:
    """Only the reference needs `reasoning` itself. A volunteer's sampling options may defeat its detection."""
    pairs = [pair for pair in _REASONING_MARKERS if any(marker in properties.chat_template for marker in pair)]
    reasoning = None
    try:
        if is_reference or await _find_control_tokens(client, [marker for pair in pairs for marker in pair]):
            reasoning = await _detect_reasoning_format(client, pairs)
    except LlamaRequestError:
        if is_reference:
            raise
    tool_format = await _detect_tool_format(client)
    markers = [reasoning.start.rstrip(), reasoning.end.rstrip()] if reasoning else []
    markers += _HERMES_MARKERS if tool_format == ToolFormat("hermes") else ()
    return AnswerFormats(reasoning, tool_format, await _find_control_tokens(client, markers))


async def _find_control_tokens(client: LlamaClient, texts: list[str]) -> dict[int, str]:
    token_ids = sorted(await client.find_special_tokens(texts)) if texts else []
    return {token_id: text for token_id in token_ids if (text := await client.detokenize([token_id])) in texts}


async def _detect_reasoning_format(client: LlamaClient, pairs: list[tuple[str, str]]) -> ReasoningFormat | None:
    """Force answers with markers, and see how the server's chat endpoint splits them."""
    for start, end in pairs:
        for is_open in (True, False):
            opening = "" if is_open else start + _NEWLINES
            message = await client.force_chat_answer(f"{opening}A{end}{_NEWLINES}B")
            # With --special, the text of the end-of-text token follows.
            if (message.reasoning_content.strip(), message.content.strip()[:1]) == ("A", "B"):
                start += "" if is_open else _NEWLINES[message.reasoning_content.count("\n") :]
                return ReasoningFormat(start, end + _NEWLINES[message.content.count("\n") :], is_open)
    return None


async def _detect_tool_format(client: LlamaClient) -> ToolFormat | None:
    """The template must render the tool, the result, and the call as the grammar of that format would write it."""
    try:
        prompt = await client.apply_template(SAMPLE_TOOL_CONVERSATION, SAMPLE_TOOLS)
    except LlamaRequestError:
        return None
    if _DESCRIPTION not in prompt or _RESULT not in prompt:
        return None
    for name, syntax in CALL_SYNTAXES.items():
        call = syntax.first_prefix + _CALL.function.name + syntax.arguments_prefix + _CALL.function.arguments
        if syntax.trigger:
            if syntax.trigger + call + syntax.call_suffix in prompt:
                return ToolFormat(name)
        elif _MISTRAL_TRIGGER + call in prompt:
            for token_id in await _find_control_tokens(client, [_MISTRAL_TRIGGER]):
                return ToolFormat(name, token_id)
    return None
