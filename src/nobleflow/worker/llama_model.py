"""What the routers must know about a llama-server's model: its fingerprint, vocabulary and reasoning format.

All three come from the server's behaviour, because its options change them and it reports few of its options.
"""

import asyncio
import calendar
import hashlib
import re
from pathlib import Path

import msgspec

from nobleflow.protocol.generation import ChatMessage
from nobleflow.protocol.reasoning import ReasoningFormat
from nobleflow.protocol.vocabulary import VocabularyFile
from nobleflow.worker.llama_client import LlamaClient, LlamaRequestError, LlamaServerError, ServerProperties

_QUESTION = ChatMessage("user", " Why do tides turn? 🌊 東京")
_ANSWER = ChatMessage("assistant", "<think>\nGravity.\n</think>\n\nThe moon.")
_SAMPLE_CONVERSATIONS = (
    [_QUESTION],
    [ChatMessage("system", "Be brief."), _QUESTION],
    [_QUESTION, _ANSWER, _QUESTION],
    [_QUESTION, _ANSWER],
)
_CLOCK_NAMES = re.compile(r"\b(strftime_now|date_string|datetime)\b")
"""The names through which a chat template reads the server's clock."""
_DATE_WORDS = (*calendar.month_name[1:], *calendar.month_abbr[1:], *calendar.day_name, *calendar.day_abbr, "AM", "PM")
_DATE_PARTS = re.compile(rf" *(\d+|\b({'|'.join(_DATE_WORDS)})\b)")
_REASONING_MARKERS = (
    ("<think>", "</think>"),
    ("<seed:think>", "</seed:think>"),
    ("[THINK]", "[/THINK]"),
    ("<|START_THINKING|>", "<|END_THINKING|>"),
)
_NEWLINES = "\n" * 4


async def compute_fingerprint(client: LlamaClient, properties: ServerProperties, model_file: Path | None) -> str:
    """Hash the GGUF file, the chat template, the context size of a slot, and the prompts of sample conversations."""
    path = model_file or Path(properties.model_path)
    try:
        with path.open("rb") as file:
            digest = await asyncio.to_thread(hashlib.file_digest, file, "sha256")
    except OSError as error:
        raise LlamaServerError(f"cannot read the server's model file; give --model-file: {error}") from error
    prompts = [await _tokenize_sample(client, properties, messages) for messages in _SAMPLE_CONVERSATIONS]
    digest.update(msgspec.json.encode([properties.chat_template, properties.context_tokens, prompts]))
    return digest.hexdigest()[:32]


async def _tokenize_sample(
    client: LlamaClient, properties: ServerProperties, messages: list[ChatMessage]
) -> list[int] | None:
    """Return None if the template refuses the conversation. The date is removed, or the hash would change daily."""
    try:
        prompt = await client.apply_template(messages)
    except LlamaRequestError:
        return None
    if _CLOCK_NAMES.search(properties.chat_template):
        prompt = _DATE_PARTS.sub("", prompt)
    return await client.tokenize(prompt)


async def detect_reasoning_format(client: LlamaClient, properties: ServerProperties) -> ReasoningFormat | None:
    """Force answers with markers, and see how the server's chat endpoint splits them."""
    for start, end in _REASONING_MARKERS:
        if start not in properties.chat_template and end not in properties.chat_template:
            continue
        for is_open in (True, False):
            opening = "" if is_open else start + _NEWLINES
            message = await client.force_chat_answer(f"{opening}A{end}{_NEWLINES}B")
            if (message.reasoning_content.strip(), message.content.strip()) == ("A", "B"):
                start += "" if is_open else _NEWLINES[message.reasoning_content.count("\n") :]
                return ReasoningFormat(start, end + _NEWLINES[message.content.count("\n") :], is_open)
    return None


async def export_vocabulary(
    client: LlamaClient, fingerprint: str, reasoning_format: ReasoningFormat | None
) -> VocabularyFile:
    """A control token that is a reasoning marker keeps its text, because the routers must find it."""
    tokens = await client.list_token_bytes()
    markers = (reasoning_format.start.rstrip(), reasoning_format.end.rstrip()) if reasoning_format else ()
    control_token_ids = []
    for token_id in [token_id for token_id, token in enumerate(tokens) if not token]:
        text = await client.detokenize([token_id])
        tokens[token_id] = text.encode()
        if text not in markers:
            control_token_ids.append(token_id)
    return VocabularyFile(fingerprint, tokens, control_token_ids)
