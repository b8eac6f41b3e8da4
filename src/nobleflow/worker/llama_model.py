"""What the routers must know about a llama-server's model: its fingerprint and vocabulary.

Both come from the server's behaviour, because its options change them and it reports few of its options.
"""

import asyncio
import calendar
import hashlib
import os
import re
import time
from collections import Counter
from collections.abc import Iterable
from dataclasses import dataclass, replace
from pathlib import Path, PureWindowsPath
from typing import Any

import msgspec

from nobleflow.protocol.generation import ChatMessage, FingerprintParts, GenerationRequest
from nobleflow.protocol.model_source import ModelSource, select_server_options
from nobleflow.protocol.vocabulary import VocabularyFile
from nobleflow.protocol.worker import ServedModel
from nobleflow.worker.gguf import GgufHeader, list_shards, read_header
from nobleflow.worker.llama_client import (
    LlamaClient,
    LlamaRequestError,
    LlamaServerError,
    LoraAdapter,
    PromptTooLongError,
    ServerProperties,
)
from nobleflow.worker.llama_formats import EDGE_REQUESTS, SAMPLE_TOOL_CONVERSATION, SAMPLE_TOOLS, AnswerFormats
from nobleflow.worker.llama_options import LORA_OPTION, list_model_options
from nobleflow.worker.llama_process import ServerProcess, find_server_process
from nobleflow.worker.llama_prompts import PromptBuilder
from nobleflow.worker.llama_sampling import get_default_options
from nobleflow.worker.llama_tokens import list_tokens
from nobleflow.worker.llama_weights import TRUST_ADVICE, FileWatcher, WeightsVerifier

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

_PROMPT_VARIABLES = re.compile(
    "LLAMA_(ARG_)?(NO_)?(CHAT_TEMPLATE(_FILE|_KWARGS)?|JINJA|PREFILL_ASSISTANT|REASONING|THINK)"
)

_PART_DESCRIPTIONS = {
    "model_file": "the GGUF file differs, as with another quantization: its SHA-256 begins with",
    "chat_template": "the chat template differs: its hash is",
    "sample_prompts": "the token ids of prompts differ, as with another template, --reasoning, "
    "--chat-template-kwargs or --override-kv: their hash is",
    "model_options": "llama-server's options that change the model differ: they are",
}


@dataclass(frozen=True)
class ModelIdentity:
    file_digest: "hashlib._Hash"
    chat_template: str
    sample_prompts: list[list[int] | None]
    model_options: tuple[str, ...]
    short_rope_tokens: int = 0
    """With LongRoPE, a context above this size selects other factors at every position. Otherwise 0."""

    def compute_fingerprint(self, context_tokens: int) -> str:
        digest = self.file_digest.copy()
        digest.update(
            msgspec.json.encode([self.chat_template, context_tokens, self.sample_prompts, *self.model_options])
        )
        return digest.hexdigest()[:32]

    def assume_options(self, parts: FingerprintParts) -> "ModelIdentity":
        """Return the identity if the server also has those options of `parts` that only its process would reveal."""
        options = Counter(option for option in parts.model_options if not option.startswith(LORA_OPTION))
        return replace(self, model_options=tuple(sorted((options | Counter(self.model_options)).elements())))

    def compute_parts(self, context_tokens: int) -> FingerprintParts:
        template_hash, prompts_hash = (
            hashlib.sha256(msgspec.json.encode(value)).hexdigest()[:16]
            for value in (self.chat_template, self.sample_prompts)
        )
        file_hash = self.file_digest.hexdigest()[:16]
        return FingerprintParts(file_hash, template_hash, prompts_hash, context_tokens, self.model_options)

    def list_differences(self, model: ServedModel, context_tokens: int) -> list[str]:
        """Return why a server with slots of `context_tokens` cannot serve `model`."""
        differences = []
        if self.compute_fingerprint(model.context_tokens) != model.fingerprint:
            parts = self.compute_parts(context_tokens)
            differences = [
                f"{description} {_format_part(parts, name)}, not {_format_part(model.fingerprint_parts, name)}"
                for name, description in _PART_DESCRIPTIONS.items()
                if model.fingerprint_parts and getattr(parts, name) != getattr(model.fingerprint_parts, name)
            ] or ["the GGUF file, the chat template or an option that changes prompts or the model differs"]
        if context_tokens < model.context_tokens:
            differences.append(
                f"a slot has {context_tokens=} and needs {model.context_tokens} (raise --ctx-size or lower --parallel)"
            )
        if model.context_tokens <= self.short_rope_tokens < context_tokens:
            differences.append(
                f"a slot has {context_tokens=}, and above {self.short_rope_tokens} this model uses other RoPE factors "
                "(lower --ctx-size, or omit --kv-unified)"
            )
        return differences


def _format_part(parts: FingerprintParts, name: str) -> str:
    value = getattr(parts, name)
    return value if isinstance(value, str) else str(list(value))


@dataclass(frozen=True)
class LoadedModel:
    """What one run of the server has loaded."""

    properties: ServerProperties
    process: ServerProcess | None
    shards: list[Path]
    identity: ModelIdentity
    default_options: dict[str, Any]
    adapters: list[LoraAdapter]
    file_watcher: FileWatcher
    has_sliding_window: bool
    has_hidden_options: bool
    uncertainty: str | None
    """Why `identity` may not describe what the server computes, so that only a probe can tell."""


async def examine_model(client: LlamaClient, model_file: Path | None, verifier: WeightsVerifier) -> LoadedModel:
    """Raise LlamaServerError if the server's weights may differ from what its files hold."""
    seen_at = time.time()
    try:
        properties = await client.get_properties()
    except LlamaServerError as error:
        verifier.record_error(error)
        raise
    adapters = await client.list_lora_adapters()
    process = await asyncio.to_thread(find_server_process, client.url, properties.model_path)
    shards = list_shards(_locate_model_file(properties.model_path, model_file, process, verifier.is_trusted))
    options = list_model_options(process, adapters)
    files = shards + [option.file for option in options if option.file]
    try:
        file_watcher = FileWatcher(files)
        digest = await asyncio.to_thread(_hash_files, shards)
        hashes = {
            file: (await asyncio.to_thread(_hash_files, [file])).hexdigest()[:16] for file in files[len(shards) :]
        }
        headers = [await asyncio.to_thread(read_header, shard) for shard in shards]
        all_digests = " ".join([digest.hexdigest(), *hashes.values()])
        is_proven = verifier.verify_files(files, all_digests, properties.media_marker, process, seen_at)
    except (OSError, ValueError) as error:
        raise LlamaServerError(f"cannot read a file of the server's model; see --model-file: {error}") from error
    prompts = [await _tokenize_sample(client, properties, messages) for messages in _SAMPLE_CONVERSATIONS]
    model_options = [
        f"{option.name} {hashes[option.file] + ':' if option.file else ''}{option.value}" for option in options
    ]
    identity = ModelIdentity(
        digest, properties.chat_template, prompts, tuple(sorted(model_options)), _get_short_rope_tokens(headers)
    )
    uncertainty = None if is_proven else f"model_file={shards[0]} may have been overwritten since llama-server started"
    if has_hidden_options := process is None or process.environment is None:
        uncertainty = "llama-server's process or its environment is not visible here, so its options are unknown"
    return LoadedModel(
        properties,
        process,
        shards,
        identity,
        get_default_options(headers[0].metadata),
        adapters,
        file_watcher,
        headers[0].get_model_count("attention.sliding_window") > 0,
        has_hidden_options,
        uncertainty,
    )


def _get_short_rope_tokens(headers: list[GgufHeader]) -> int:
    has_long_factors = any("rope_factors_long.weight" in header.tensor_names for header in headers)
    return headers[0].get_model_count("rope.scaling.original_context_length") if has_long_factors else 0


def _locate_model_file(
    model_path: str, model_file: Path | None, process: ServerProcess | None, is_trusted: bool
) -> Path:
    """`model_file` must not stand in for a file that is evidently another one."""
    server_file = process.resolve_path(model_path) if process else Path(model_path)
    if model_file is None or (process and os.access(server_file, os.R_OK)):
        return server_file.absolute()
    if model_file.name != PureWindowsPath(model_path).name and not is_trusted:
        raise LlamaServerError(
            f"model_file={model_file} has another name than llama-server's {model_path=!s}; {TRUST_ADVICE}"
        )
    return model_file.absolute()


def _hash_files(files: Iterable[Path]) -> "hashlib._Hash":
    digest = hashlib.sha256()
    for path in files:
        with path.open("rb") as file:
            hashlib.file_digest(file, lambda: digest)
    return digest


async def _tokenize_sample(
    client: LlamaClient,
    properties: ServerProperties,
    messages: list[ChatMessage],
    tools: str | None = None,
    *,
    is_literal: bool = False,
) -> list[int] | None:
    """Return None if the template refuses the conversation. The date is removed, or the hash would change daily."""
    try:
        request = GenerationRequest(messages, tools=tools)
        prompt = await PromptBuilder(client, {}).render_prompt(
            request, properties.context_tokens, is_literal=is_literal
        )
    except (LlamaRequestError, PromptTooLongError):
        return None
    if _CLOCK_NAMES.search(properties.chat_template):
        prompt = _DATE_PARTS.sub("", prompt)
    return await client.tokenize(prompt)


async def hash_tool_prompts(client: LlamaClient, properties: ServerProperties, formats: AnswerFormats) -> str:
    """Cover what only grammars and tools depend on. The fingerprint itself stays that of earlier releases."""
    conversations = (SAMPLE_TOOL_CONVERSATION[1:2], SAMPLE_TOOL_CONVERSATION) if formats.tool_format else ()
    prompts = [await _tokenize_sample(client, properties, messages, SAMPLE_TOOLS) for messages in conversations]
    return hashlib.sha256(msgspec.json.encode([prompts, list(formats.marker_tokens)])).hexdigest()[:16]


async def hash_edge_prompts(client: LlamaClient, properties: ServerProperties) -> tuple[str, ...]:
    """Return a hash for each of EDGE_REQUESTS."""
    prompts = [
        await _tokenize_sample(client, properties, request.messages or [], request.tools, is_literal=True)
        for request in EDGE_REQUESTS.values()
    ]
    return tuple(hashlib.sha256(msgspec.json.encode(prompt)).hexdigest()[:8] for prompt in prompts)


async def find_prompt_difference(
    client: LlamaClient, properties: ServerProperties, parts: FingerprintParts, *, serves_tools: bool
) -> str | None:
    """An auditor cannot know a worker's prompt, so every server must build the reference's."""
    hashes = zip(EDGE_REQUESTS.items(), await hash_edge_prompts(client, properties), parts.edge_prompts, strict=False)
    cases = [
        name for (name, request), own, expected in hashes if own != expected and (serves_tools or not request.tools)
    ]
    return f"llama-server builds other prompts than the reference server for {cases=}; use its build" if cases else None


def export_source(model: LoadedModel, url: str) -> ModelSource:
    """Raise LlamaServerError if a worker could not start an equal server from the result."""
    if model.process is None or len(model.shards) > 1:
        raise LlamaServerError("--download-url needs a server whose process is visible, and whose model is one file")
    options = select_server_options(model.process.arguments)
    if model.process.list_values("--chat-template-file"):
        options += ("--chat-template", model.properties.chat_template)
    names = {option.split()[0] for option in model.identity.model_options} - set(options)
    if names := names | set(filter(_PROMPT_VARIABLES.fullmatch, model.process.environment or ())):
        raise LlamaServerError(
            f"--download-url supports no adapters, control vectors or options from the environment: {sorted(names)}"
        )
    source = ModelSource(url, model.identity.file_digest.hexdigest(), model.shards[0].stat().st_size, options)
    try:
        return msgspec.convert(msgspec.to_builtins(source), ModelSource)
    except msgspec.ValidationError as error:
        raise LlamaServerError(f"download_url={url!r} must be an https:// URL without spaces") from error


async def export_vocabulary(client: LlamaClient, fingerprint: str, formats: AnswerFormats) -> VocabularyFile:
    tokens, control_token_ids = await list_tokens(client, formats.marker_tokens)
    for token_id in control_token_ids:
        tokens[token_id] = (await client.detokenize([token_id])).encode()
    return VocabularyFile(fingerprint, tokens, control_token_ids)
