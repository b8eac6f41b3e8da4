"""Sets every sampling option in each call, so that none of the volunteer's applies. See journal/llama-sampling.md."""

import hashlib
import math
import secrets
from collections.abc import Mapping, Sequence
from typing import Any, get_args

import msgspec

from nobleflow.protocol.generation import GenerationRequest
from nobleflow.protocol.sampling import REQUEST_SAMPLING_FIELDS, SamplerName, SamplingDefaults
from nobleflow.protocol.worker import EMPTY_TOKEN_ALLOWANCE, TOKENS_PER_EMPTY_TOKEN
from nobleflow.worker.llama_client import Completion, LlamaClient, LlamaServerError, LoraAdapter

RANDOM_SEED = (1 << 32) - 1
"""The server reads a seed modulo 2**32, and replaces this one, which is also -1, with a random one."""

_BUILT_IN_OPTIONS: dict[str, Any] = {
    "samplers": get_args(SamplerName),
    "temperature": 0.8,
    "top_k": 40,
    "top_p": 0.95,
    "min_p": 0.05,
    "repetition_penalty": 1.0,
    "frequency_penalty": 0.0,
    "presence_penalty": 0.0,
    "repeat_last_n": 64,
    "typical_p": 1.0,
    "top_n_sigma": -1.0,
    "dynatemp_range": 0.0,
    "dynatemp_exponent": 1.0,
    "xtc_probability": 0.0,
    "xtc_threshold": 0.1,
    "dry_multiplier": 0.0,
    "dry_base": 1.75,
    "dry_allowed_length": 2,
    "dry_penalty_last_n": -1,
    "dry_sequence_breakers": ("\n", ":", '"', "*"),
}
_METADATA_KEYS = {
    "temperature": "general.sampling.temp",
    "top_k": "general.sampling.top_k",
    "top_p": "general.sampling.top_p",
    "min_p": "general.sampling.min_p",
    "repetition_penalty": "general.sampling.penalty_repeat",
    "repeat_last_n": "general.sampling.penalty_last_n",
    "xtc_probability": "general.sampling.xtc_probability",
    "xtc_threshold": "general.sampling.xtc_threshold",
}
_SAMPLER_ALIASES = {"temp": "temperature", "nucleus": "top_p", "typ": "typ_p", "typical": "typ_p", "typical_p": "typ_p"}
"""GGUF metadata may use these names, and a request to the server may not."""
_WINDOW_NAMES = ("repeat_last_n", "dry_penalty_last_n")
_WORD_TRIGGER = 1
_FIXED_SETTINGS = {
    "mirostat": 0,
    "logit_bias": [],
    "backend_sampling": False,
    "n_cache_reuse": 0,
    # An empty grammar would select the server's own, so that one waits for a text that never comes.
    "grammar_lazy": True,
    "grammar_triggers": [{"type": _WORD_TRIGGER, "value": secrets.token_hex(16)}],
}


def is_seeded(request: GenerationRequest) -> bool:
    """Each call restarts the server's random generator, so such a request needs one call for each token."""
    return request.seed is not None and request.seed % (1 << 32) != RANDOM_SEED


def draws_plain_tokens(request: GenerationRequest) -> bool:
    """Whether the worker itself draws tokens that no grammar constrains, so that an auditor can repeat the draw."""
    return request.is_auditable and request.grammar is None and request.temperature != 0


def count_allowed_control_tokens(
    request: GenerationRequest, answer_token_ids: Sequence[int], control_token_ids: frozenset[int]
) -> float:
    """Return how many of them the routers accept next. A worker samples none beyond that, or it would be replaced.

    A grammar limits them itself, and an auditor that knows no literal prompts does not know this rule either.
    """
    if request.grammar is not None or not request.has_literal_prompt:
        return math.inf
    used_count = sum(map(control_token_ids.__contains__, answer_token_ids))
    return EMPTY_TOKEN_ALLOWANCE + (len(answer_token_ids) + 1) // TOKENS_PER_EMPTY_TOKEN - used_count


def get_default_options(metadata: Mapping[str, object]) -> dict[str, Any]:
    """Return the sampling options of a server that was started with none, from its model's GGUF metadata."""
    options = _BUILT_IN_OPTIONS | {name: metadata[key] for name, key in _METADATA_KEYS.items() if key in metadata}
    if sequence := metadata.get("general.sampling.sequence"):
        names = [_SAMPLER_ALIASES.get(name, name) for name in str(sequence).replace("-", "_").split(";")]
        options["samplers"] = tuple(name for name in names if name in get_args(SamplerName))
    return {name: _round_float32(value) for name, value in options.items()}


def build_fixed_settings(adapters: Sequence[LoraAdapter]) -> dict[str, Any]:
    """The scales are those of the fingerprint, even after a POST to /lora-adapters."""
    return _FIXED_SETTINGS | {"lora": [{"id": adapter.id, "scale": adapter.scale} for adapter in adapters]}


def build_greedy_settings(adapters: Sequence[LoraAdapter]) -> dict[str, Any]:
    """For a call that examines the server."""
    return build_fixed_settings(adapters) | {"samplers": ["temperature"], "temperature": 0, "ignore_eos": False}


def apply_request(default_options: dict[str, Any], request: GenerationRequest) -> dict[str, Any]:
    """A request's values override those of the model's entry, and these the model file's."""
    settings: dict[str, Any] = default_options | msgspec.to_builtins(request.sampler_options or {})
    settings |= {name: value for name in REQUEST_SAMPLING_FIELDS if (value := getattr(request, name)) is not None}
    settings["repeat_penalty"] = settings.pop("repetition_penalty")
    return settings | {"ignore_eos": request.ignore_eos}


class ServerSampler:
    """Lets the server sample."""

    def __init__(
        self, client: LlamaClient, default_options: dict[str, Any], adapters: Sequence[LoraAdapter], context_tokens: int
    ) -> None:
        self._context_tokens = context_tokens
        self._client = client
        self._settings = default_options | build_fixed_settings(adapters)

    def build_settings(self, request: GenerationRequest, offset: int) -> dict[str, Any]:
        """Return those of a call that samples the answer's tokens from `offset` on."""
        seed = RANDOM_SEED
        if is_seeded(request):
            seed = int.from_bytes(hashlib.sha256(build_draw_key(request, offset)).digest()) % RANDOM_SEED
        settings = apply_request(self._settings, request)
        # Build 9222 makes the same replacement, and later builds refuse -1.
        return settings | {name: self._context_tokens for name in _WINDOW_NAMES if settings[name] < 0} | {"seed": seed}

    async def sample_tokens(
        self, slot_index: int, context: list[int], token_count: int, request: GenerationRequest, *, reuses_cache: bool
    ) -> Completion:
        """Extend the slot's cache to `context`, and sample the start of an answer."""
        settings = self.build_settings(request, 0)
        return await self._client.complete(slot_index, context, token_count, settings, reuses_cache)


def build_draw_key(request: GenerationRequest, offset: int) -> bytes:
    """Return what determines the random draw of the answer's token at `offset`."""
    if request.seed is None or not is_seeded(request):
        return secrets.token_bytes(16)
    return b"%d %d" % (request.seed % (1 << 32), offset)


async def export_sampling_defaults(
    client: LlamaClient, default_options: dict[str, Any], context_tokens: int
) -> SamplingDefaults:
    """Return the reference server's values: all that a request can set, and the others if they are not the model's."""
    settings = await client.get_default_settings()
    unsupported_options = {
        "--mirostat": settings["mirostat"],
        "adaptive_p in --samplers": "adaptive_p" in settings["samplers"],
        "--grammar or --json-schema": settings["grammar"],
        "--reverse-prompt": settings["stop"],
        "--ignore-eos": settings["ignore_eos"],
    }
    if names := [name for name, is_used in unsupported_options.items() if is_used]:
        raise LlamaServerError(f"workers cannot reproduce {', '.join(names)}; turn that off in this llama-server")
    settings["repetition_penalty"] = settings["repeat_penalty"]
    for name in _WINDOW_NAMES:
        settings[name] = -1 if settings[name] >= context_tokens else settings[name]
    options = {
        name: value
        for name, model_value in msgspec.json.decode(msgspec.json.encode(default_options)).items()
        if (value := _round_float32(settings[name])) != model_value or name in REQUEST_SAMPLING_FIELDS
    }
    try:
        return msgspec.convert(options, SamplingDefaults)
    except msgspec.ValidationError as error:
        raise LlamaServerError(f"this llama-server has an unsupported sampling option: {error}") from error


def _round_float32(value: object) -> object:
    """The server and GGUF files store 0.8 as 0.800000011920929."""
    return float(f"{value:.7g}") if isinstance(value, float) else value
