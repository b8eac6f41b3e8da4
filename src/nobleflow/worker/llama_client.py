"""The requests that a worker makes to llama.cpp's llama-server."""

import asyncio
import hashlib
from pathlib import Path
from typing import Any, TypeVar

import aiohttp
import msgspec
from msgspec import Struct

from nobleflow.protocol.generation import GenerationRequest
from nobleflow.worker.interface import WorkerError

_SAMPLING_FIELDS = ("temperature", "top_p", "top_k", "frequency_penalty", "presence_penalty")
_RANDOM_SEED = (1 << 32) - 1
_EMPTY_CHAT_PARSER = '{"parsers": [{"type": "epsilon"}], "rules": {}, "root": 0}'
"""The server parses even a raw completion, and its default parser fails on one that starts inside a character."""

Reply = TypeVar("Reply")


class LlamaServerError(WorkerError):
    """The server is unreachable or unsuitable, so the worker cannot continue."""


class LlamaRequestError(LlamaServerError):
    """The server refused one request."""

    def __init__(self, message: str, status: int) -> None:
        super().__init__(message)
        self.status = status


class _SlotSettings(Struct):
    n_ctx: int


class ServerProperties(Struct):
    default_generation_settings: _SlotSettings
    total_slots: int
    model_path: str
    chat_template: str

    @property
    def context_tokens(self) -> int:
        """The context size of one slot."""
        return self.default_generation_settings.n_ctx


class _Timings(Struct):
    prompt_n: int
    """Prompt tokens that were not in the slot's cache."""


class Completion(Struct):
    tokens: list[int]
    stop_type: str
    timings: _Timings


class _Prompt(Struct):
    prompt: str


class _Tokens(Struct):
    tokens: list[int]


class _Content(Struct):
    content: str


class LlamaClient:
    def __init__(self, url: str) -> None:
        self._url = url.rstrip("/")
        # An idle connection occupies one of the server's threads, and the server closes it without warning.
        self._session = aiohttp.ClientSession(connector=aiohttp.TCPConnector(force_close=True))

    async def aclose(self) -> None:
        await self._session.close()

    async def get_properties(self) -> ServerProperties:
        return await self._send_request("/props", None, ServerProperties)

    async def tokenize_prompt(self, request: GenerationRequest) -> list[int]:
        if request.prompt_token_ids:
            return request.prompt_token_ids
        prompt = (await self._send_request("/apply-template", {"messages": request.messages}, _Prompt)).prompt
        return (await self._send_request("/tokenize", {"content": prompt, "add_special": True}, _Tokens)).tokens

    async def detokenize(self, token_ids: list[int]) -> str:
        """Return the concatenated pieces, with U+FFFD for an incomplete character."""
        return (await self._send_request("/detokenize", {"tokens": token_ids}, _Content)).content

    async def complete(
        self, slot_index: int, context: list[int], token_count: int, request: GenerationRequest
    ) -> Completion:
        """Extend the slot's cache to `context` and sample `token_count` tokens, or at least one."""
        body: dict[str, Any] = {
            "prompt": context,
            "n_predict": token_count,
            "id_slot": slot_index,
            "cache_prompt": True,
            "return_tokens": True,
            "chat_parser": _EMPTY_CHAT_PARSER,
            "ignore_eos": request.ignore_eos,
            "response_fields": Completion.__struct_fields__,
        }
        body |= {name: value for name in _SAMPLING_FIELDS if (value := getattr(request, name)) is not None}
        # Each call restarts the random generator, so one seed would repeat the same draws.
        body["seed"] = _RANDOM_SEED
        if request.seed is not None:
            body["seed"] = (request.seed * 1_000_003 + len(context)) % _RANDOM_SEED
        return await self._send_request("/completion", body, Completion)

    async def _send_request(self, path: str, body: object, reply_type: type[Reply]) -> Reply:
        url = self._url + path
        method, data = ("GET", None) if body is None else ("POST", msgspec.json.encode(body))
        try:
            async with self._session.request(
                method, url, data=data, headers={"Content-Type": "application/json"}, allow_redirects=False
            ) as response:
                reply = await response.read()
            if response.status != 200:
                raise LlamaRequestError(f"{url} answered with status {response.status}", response.status)
            return msgspec.json.decode(reply, type=reply_type)
        except (aiohttp.ClientError, TimeoutError, msgspec.DecodeError) as error:
            raise LlamaServerError(f"no valid answer from llama-server at {url}: {error!s}") from error


async def compute_fingerprint(properties: ServerProperties, model_file: Path | None) -> str:
    """Hash the GGUF file (weights and tokenizer), the chat template in use and the context size of a slot."""
    path = model_file or Path(properties.model_path)
    try:
        with path.open("rb") as file:
            digest = await asyncio.to_thread(hashlib.file_digest, file, "sha256")
    except OSError as error:
        raise LlamaServerError(f"cannot read the server's model file; give --model-file: {error}") from error
    digest.update(msgspec.json.encode([properties.chat_template, properties.context_tokens]))
    return digest.hexdigest()[:32]
