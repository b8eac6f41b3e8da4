"""What the routers must know about a llama-server's model: its fingerprint, vocabulary and reasoning format.

All three come from the server's behaviour, because its options change them and it reports few of its options.
"""

import asyncio
import calendar
import hashlib
import re
from dataclasses import dataclass
from pathlib import Path

import msgspec

from nobleflow.protocol.generation import ChatMessage, FingerprintParts
from nobleflow.protocol.reasoning import ReasoningFormat
from nobleflow.protocol.vocabulary import VocabularyFile
from nobleflow.protocol.worker import ServedModel
from nobleflow.worker.llama_client import LlamaClient, LlamaRequestError, LlamaServerError, ServerProperties
from nobleflow.worker.llama_process import is_newer_than_server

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


_PART_DESCRIPTIONS = {
    "model_file": "the GGUF file differs, as with another quantization: its SHA-256 begins with",
    "chat_template": "the chat template differs: its hash is",
    "sample_prompts": "the token ids of prompts differ, as with another template, --reasoning, "
    "--chat-template-kwargs or --override-kv: their hash is",
}


@dataclass(frozen=True)
class ModelIdentity:
    file_digest: "hashlib._Hash"
    chat_template: str
    sample_prompts: list[list[int] | None]

    def compute_fingerprint(self, context_tokens: int) -> str:
        digest = self.file_digest.copy()
        digest.update(msgspec.json.encode([self.chat_template, context_tokens, self.sample_prompts]))
        return digest.hexdigest()[:32]

    def compute_parts(self, context_tokens: int) -> FingerprintParts:
        template_hash, prompts_hash = (
            hashlib.sha256(msgspec.json.encode(value)).hexdigest()[:16]
            for value in (self.chat_template, self.sample_prompts)
        )
        return FingerprintParts(self.file_digest.hexdigest()[:16], template_hash, prompts_hash, context_tokens)

    def list_differences(self, model: ServedModel, context_tokens: int) -> list[str]:
        """Return why a server with slots of `context_tokens` cannot serve `model`. A larger context is no obstacle."""
        differences = []
        if self.compute_fingerprint(model.context_tokens) != model.fingerprint:
            parts = self.compute_parts(context_tokens)
            differences = [
                f"{description} {getattr(parts, name)}, not {getattr(model.fingerprint_parts, name)}"
                for name, description in _PART_DESCRIPTIONS.items()
                if model.fingerprint_parts and getattr(parts, name) != getattr(model.fingerprint_parts, name)
            ] or ["the GGUF file, the chat template or an option that changes prompts differs"]
        if context_tokens < model.context_tokens:
            differences.append(
                f"a slot has {context_tokens=} and needs {model.context_tokens} (raise --ctx-size or lower --parallel)"
            )
        return differences


async def identify_model(client: LlamaClient, properties: ServerProperties, model_file: Path | None) -> ModelIdentity:
    path = model_file or Path(properties.model_path)
    try:
        with path.open("rb") as file:
            digest = await asyncio.to_thread(hashlib.file_digest, file, "sha256")
        is_replaced = is_newer_than_server(path, client.port, properties.model_path)
    except OSError as error:
        raise LlamaServerError(f"cannot read the server's model file; give --model-file: {error}") from error
    if is_replaced:
        raise LlamaServerError(f"model_file={path} has changed since llama-server loaded it; restart llama-server")
    prompts = [await _tokenize_sample(client, properties, messages) for messages in _SAMPLE_CONVERSATIONS]
    return ModelIdentity(digest, properties.chat_template, prompts)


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
            # With --special, the text of the end-of-text token follows.
            if (message.reasoning_content.strip(), message.content.strip()[:1]) == ("A", "B"):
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
    special_token_ids = await client.find_special_tokens([token.decode(errors="ignore") for token in tokens])
    for token_id in [token_id for token_id, token in enumerate(tokens) if not token or token_id in special_token_ids]:
        text = await client.detokenize([token_id])
        tokens[token_id] = text.encode()
        if text not in markers:
            control_token_ids.append(token_id)
    return VocabularyFile(fingerprint, tokens, control_token_ids)
