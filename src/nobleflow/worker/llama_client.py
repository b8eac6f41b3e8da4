"""The requests that a worker makes to llama.cpp's llama-server."""

import contextlib
from collections.abc import Callable
from typing import Any, TypeVar

import aiohttp
import msgspec
from msgspec import Struct

from nobleflow.protocol.generation import ChatMessage
from nobleflow.protocol.tools import FunctionCall, ToolCall
from nobleflow.worker.interface import BackEndUnavailableError, WorkerError

TESTED_BUILD = 9222
_MAX_JSON_DEPTH = 200
"""The server's template engine is recursive, and a deeper value could overflow its stack."""
_KEEPALIVE_SECONDS = 1.0
"""The server closes a connection without warning after 5 s."""
_EMPTY_CHAT_PARSER = '{"parsers": [{"type": "epsilon"}], "rules": {}, "root": 0}'
"""The server parses even a raw completion, and its default parser fails on one that starts inside a character."""
_FULL_CONTEXT_MESSAGE = b'"message":"Context size has been exceeded'
"""Every call fits the context that the server reports for a slot, so this means that the slots share it."""
SHARED_CONTEXT_ADVICE = (
    "llama-server's slots share one context: start it with --parallel and without --kv-unified, or give --slots 1"
)

Reply = TypeVar("Reply")
Fields = TypeVar("Fields", bound=Struct)


class LlamaServerError(WorkerError):
    """The server is unreachable or unsuitable."""


class LlamaUnavailableError(LlamaServerError, BackEndUnavailableError):
    """The server does not listen, or is loading its model."""


class LlamaStoppedError(LlamaUnavailableError):
    """The server's address refuses connections."""


class LlamaLoadingError(LlamaUnavailableError):
    """The server has started, and is loading its model."""


class SharedContextError(LlamaServerError, BackEndUnavailableError):
    """The slots' shared context has overflowed. The server is usable with one slot."""


class LlamaRequestError(LlamaServerError):
    """The server refused one request."""

    def __init__(self, message: str, status: int) -> None:
        super().__init__(message)
        self.status = status


class PromptTooLongError(Exception):
    def __init__(self, min_token_count: int) -> None:
        super().__init__(f"the prompt has {min_token_count=}")
        self.min_token_count = min_token_count


class LoraAdapter(Struct):
    id: int
    path: str
    scale: float


class _Settings(Struct):
    generation_settings: dict[str, Any]


class _SlotSettings(Struct):
    n_ctx: int


class ServerProperties(Struct):
    default_generation_settings: _SlotSettings
    total_slots: int
    model_path: str
    chat_template: str
    media_marker: str = ""
    """Random in each run of the server, so it reveals a restart between two polls."""
    is_sleeping: bool = False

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

    @property
    def answer_token_ids(self) -> list[int]:
        return self.tokens[:-1] if self.stop_type == "eos" else self.tokens


END_OF_ANSWER = Completion([0], "eos", _Timings(0))


class WeightedToken(Struct, rename={"probability": "prob"}):
    id: int
    probability: float | None
    """None if it is not a number."""


class _Distribution(Struct):
    top_probs: list[WeightedToken]


class WeightedCompletion(Completion):
    completion_probabilities: list[_Distribution] = []
    """What the server's samplers left. It omits them if its token ends inside a character."""


class SavedSlot(Struct):
    n_saved: int
    """In tokens."""
    n_written: int
    """In bytes; 0 after a failure."""


class _SlotState(Struct):
    speculative: bool


class _Prompt(Struct):
    prompt: str


class _Tokens(Struct):
    tokens: list[int]


class _Content(Struct):
    content: str


class ModelMetadata(Struct):
    n_vocab: int
    n_params: int
    size: int
    """Of all weights, in bytes."""


class _Model(Struct):
    meta: ModelMetadata


class _ModelList(Struct):
    data: list[_Model]


class _Candidate(Struct, rename={"token_bytes": "bytes"}):
    id: int
    token_bytes: list[int]


class _Score(Struct):
    id: int
    logprob: float | None
    """None if the probability is not a number."""


class _ScoredPosition(Struct):
    top_logprobs: list[_Score]


class _Scores(Struct):
    completion_probabilities: list[_ScoredPosition]


class _Position(Struct):
    top_logprobs: list[_Candidate]


class _Probabilities(Struct):
    completion_probabilities: list[_Position]


class ChatAnswer(Struct):
    content: str = ""
    reasoning_content: str = ""


class _Choice(Struct):
    message: ChatAnswer


class _ChatCompletion(Struct):
    choices: list[_Choice]


class LlamaClient:
    def __init__(self, url: str, api_key: str | None = None) -> None:
        self._url = url.rstrip("/")
        self._headers = {"Content-Type": "application/json"} | (
            {"Authorization": f"Bearer {api_key}"} if api_key else {}
        )
        # An idle connection occupies one of the server's threads, so only the calls of a slot reuse theirs.
        self._session = aiohttp.ClientSession(connector=aiohttp.TCPConnector(force_close=True))
        self._slot_session = aiohttp.ClientSession(connector=aiohttp.TCPConnector(keepalive_timeout=_KEEPALIVE_SECONDS))
        self.reply_count = 0
        self.has_seen_sleep = False
        """After a sleep, the server loads its model's files again."""
        self.handle_sleep: Callable[[], None] = lambda: None
        """Called for each reply that says that the server sleeps, which has emptied its slots."""

    @property
    def url(self) -> str:
        return self._url

    async def aclose(self) -> None:
        await self._session.close()
        await self._slot_session.close()

    async def get_properties(self) -> ServerProperties:
        """A sleep changes no property. Its replies do not count, because the server tokenizes nothing meanwhile."""
        document = await self._send_request("/props", None, dict[str, Any])
        if document.get("role") == "router":
            raise LlamaServerError(
                "llama-server is in router mode, where it may unload or change the model: "
                "start it with --model, and without --models-dir and --models-preset"
            )
        try:
            properties = msgspec.convert(document, ServerProperties)
        except msgspec.ValidationError as error:
            raise LlamaServerError(f"no valid answer from llama-server at {self._url}/props: {error}") from error
        self.reply_count -= properties.is_sleeping
        if properties.is_sleeping:
            self.has_seen_sleep = True
            self.handle_sleep()
        return msgspec.structs.replace(properties, is_sleeping=False)

    async def get_model_metadata(self) -> ModelMetadata:
        return (await self._send_request("/v1/models", None, _ModelList)).data[0].meta

    async def may_speculate(self) -> bool:
        """Only /slots reports every kind of speculative decoding, and --no-slots disables it."""
        try:
            return any(slot.speculative for slot in await self._send_request("/slots", None, list[_SlotState]))
        except LlamaRequestError:
            return True

    async def list_lora_adapters(self) -> list[LoraAdapter]:
        return await self._send_request("/lora-adapters", None, list[LoraAdapter])

    async def get_default_settings(self) -> dict[str, Any]:
        """Return the settings of a call that sets none. /props omits some of them."""
        body = {"prompt": "a", "n_predict": 1, "chat_parser": _EMPTY_CHAT_PARSER}
        return (await self._send_request("/completion", body, _Settings)).generation_settings

    async def apply_template(
        self, messages: list[ChatMessage], tools: str | None = None, rewrite_json: Callable[[str], str] = str
    ) -> str:
        """`rewrite_json` gets the tools and each call's arguments, as valid JSON of a limited depth."""
        body: dict[str, object] = {"messages": [_normalize_arguments(message, rewrite_json) for message in messages]}
        if tools is not None:
            if not _is_shallow_json(tools):
                raise LlamaRequestError(f"tools must be JSON with a depth of at most {_MAX_JSON_DEPTH}", 400)
            # With another choice, the server also converts each schema to its own grammar. That refuses many valid
            # schemas, and a `pattern` with deeply nested groups crashes it.
            body |= {"tools": msgspec.Raw(rewrite_json(tools)), "tool_choice": "none"}
        return (await self._send_request("/apply-template", body, _Prompt)).prompt

    async def tokenize(self, prompt: str) -> list[int]:
        return (await self._send_request("/tokenize", {"content": prompt, "add_special": True}, _Tokens)).tokens

    async def tokenize_parts(self, parts: list[str | int]) -> list[int]:
        """Each part is a token id, or a text that yields no control token. The first must be a text."""
        body = {"content": parts, "add_special": True, "parse_special": False}
        return (await self._send_request("/tokenize", body, _Tokens)).tokens

    async def find_special_tokens(self, texts: list[str]) -> set[int]:
        """Return the ids that `texts` yield only if the tokenizer recognizes special tokens."""
        with_special, without_special = [
            (await self._send_request("/tokenize", {"content": texts, "parse_special": is_parsed}, _Tokens)).tokens
            for is_parsed in (True, False)
        ]
        return set(with_special) - set(without_special)

    async def list_token_bytes(self, settings: dict[str, Any]) -> list[bytes]:
        """Return what the server writes for each id; nothing for a control token, unless it has --special.

        Only a list of probabilities has the bytes of tokens that are not valid UTF-8, so this asks for all of them.
        """
        token_count = (await self.get_model_metadata()).n_vocab
        bias = [[(await self.tokenize("~"))[-1], 1000]]  # It omits them if its sample is part of a character.
        body = settings | {"prompt": "a", "n_predict": 1, "n_probs": token_count, "logit_bias": bias}
        position = (await self._send_request("/completion", body, _Probabilities)).completion_probabilities[0]
        tokens = {candidate.id: bytes(candidate.token_bytes) for candidate in position.top_logprobs}
        if tokens.keys() != set(range(token_count)):
            raise LlamaServerError(f"llama-server listed {len(tokens)} of its {token_count} tokens")
        return [tokens[token_id] for token_id in range(token_count)]

    async def force_chat_answer(self, text: str) -> ChatAnswer:
        """Return what the server's chat endpoint answers if the model writes `text`."""
        body = {"messages": [ChatMessage("user", "Hi")], "grammar": _build_grammar(text), "max_tokens": 2 * len(text)}
        return (await self._send_request("/v1/chat/completions", body, _ChatCompletion)).choices[0].message

    async def detokenize(self, token_ids: list[int]) -> str:
        """Return the concatenated pieces, with U+FFFD for an incomplete character."""
        return (await self._send_request("/detokenize", {"tokens": token_ids}, _Content)).content

    async def complete(
        self, slot_index: int, context: list[int], token_count: int, settings: dict[str, Any], reuses_cache: bool
    ) -> Completion:
        """Extend the slot's cache to `context` and sample `token_count` tokens."""
        settings = settings | {"n_predict": token_count, "return_tokens": True}
        reply_type = WeightedCompletion if "n_probs" in settings else Completion
        return await self._request_completion(slot_index, context, settings, reuses_cache, reply_type)

    async def save_slot(self, slot_index: int, file_name: str) -> SavedSlot:
        return await self._send_request(f"/slots/{slot_index}?action=save", {"filename": file_name}, SavedSlot)

    async def restore_slot(self, slot_index: int, file_name: str) -> None:
        await self._send_request(f"/slots/{slot_index}?action=restore", {"filename": file_name}, dict)

    async def score_tokens(
        self, context: list[int], candidate_count: int, settings: dict[str, Any], reuses_cache: bool
    ) -> dict[int, float]:
        """Return the log probabilities of the likeliest tokens after `context`, whose last token must be ASCII."""
        # The server omits them if its sample is part of a character. The bias does not change them.
        settings = settings | {"n_predict": 1, "n_probs": candidate_count, "logit_bias": [[context[-1], 1000]]}
        [position] = (
            await self._request_completion(0, context, settings, reuses_cache, _Scores)
        ).completion_probabilities
        return {score.id: score.logprob for score in position.top_logprobs if score.logprob is not None}

    async def list_stop_tokens(self, settings: dict[str, Any]) -> list[int]:
        """The server reports them only as the bias with which it implements `ignore_eos`."""
        settings = settings | {"n_predict": 1, "ignore_eos": True}
        reply = await self._request_completion(0, [0], settings, False, _Settings)
        if not (token_ids := sorted({bias["token"] for bias in reply.generation_settings["logit_bias"]})):
            raise LlamaServerError(
                "llama-server lists no stop tokens, as builds 8224 and 8646 do, so answers would not end: "
                f"use build {TESTED_BUILD}"
            )
        return token_ids

    async def _request_completion(
        self,
        slot_index: int,
        context: list[int],
        settings: dict[str, Any],
        reuses_cache: bool,
        reply_type: type[Fields],
    ) -> Fields:
        body = settings | {
            "prompt": context,
            "id_slot": slot_index,
            "cache_prompt": reuses_cache,
            "chat_parser": _EMPTY_CHAT_PARSER,
            "response_fields": reply_type.__struct_fields__,
        }
        return await self._send_request("/completion", body, reply_type, self._slot_session)

    async def _send_request(
        self, path: str, body: object, reply_type: type[Reply], session: aiohttp.ClientSession | None = None
    ) -> Reply:
        url = self._url + path
        method, data = ("GET", None) if body is None else ("POST", msgspec.json.encode(body))
        try:
            async with (session or self._session).request(
                method, url, data=data, headers=self._headers, allow_redirects=False
            ) as response:
                reply = await response.read()
            if response.status == 500 and _FULL_CONTEXT_MESSAGE in reply:
                raise SharedContextError(SHARED_CONTEXT_ADVICE)
            if response.status == 401:
                raise LlamaServerError(
                    f"{url} answered with status 401: put the key of llama-server's --api-key "
                    "in $NOBLEFLOW_LLAMA_API_KEY or --llama-api-key-file"
                )
            if response.status == 503 and b'"Loading model"' in reply:
                raise LlamaLoadingError("llama-server is loading its model")
            if response.status in (502, 503, 504):
                raise LlamaUnavailableError(f"{url} answered with status {response.status}")
            self.reply_count += 1
            if response.status != 200:
                raise LlamaRequestError(f"{url} answered with status {response.status}", response.status)
            return msgspec.json.decode(reply, type=reply_type)
        except (aiohttp.ClientConnectionError, aiohttp.ClientPayloadError, TimeoutError) as error:
            is_refused = isinstance(getattr(error, "os_error", None), ConnectionRefusedError)
            error_type = LlamaStoppedError if is_refused else LlamaUnavailableError
            raise error_type(f"{url}: {str(error) or 'timed out'}") from error
        except (aiohttp.ClientError, msgspec.DecodeError) as error:
            raise LlamaServerError(f"no valid answer from llama-server at {url}: {error!s}") from error


def _normalize_arguments(message: ChatMessage, rewrite_json: Callable[[str], str]) -> ChatMessage:
    """The server refuses arguments that are not JSON, as after `max_tokens` has cut a call. Those become a string."""

    def normalize_call(call: ToolCall) -> ToolCall:
        arguments = call.function.arguments or "{}"
        arguments = arguments if _is_shallow_json(arguments) else msgspec.json.encode(arguments).decode()
        return ToolCall(id=call.id, function=FunctionCall(call.function.name, rewrite_json(arguments)))

    if not message.tool_calls:
        return message
    return msgspec.structs.replace(message, tool_calls=list(map(normalize_call, message.tool_calls)))


def _is_shallow_json(text: str) -> bool:
    with contextlib.suppress(msgspec.DecodeError, RecursionError):
        values = [msgspec.json.decode(text)]
        for _ in range(_MAX_JSON_DEPTH + 1):
            containers: list[Any] = [item.values() for item in values if type(item) is dict]
            containers += [item for item in values if type(item) is list]
            if not (values := [value for container in containers for value in container]):
                return True
    return False


def _build_grammar(text: str) -> str:
    return f"root ::= {msgspec.json.encode(text).decode()}"
