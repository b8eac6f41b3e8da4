"""The options of llama-server that change the model's output and that no call can override.

The fingerprint covers them. journal/llama-sampling.md classifies all the others.
"""

import contextlib
from collections.abc import Sequence
from dataclasses import dataclass
from pathlib import Path

from nobleflow.worker.llama_client import LoraAdapter
from nobleflow.worker.llama_process import ServerProcess

LORA_OPTION = "--lora-scaled"
"""The only one that the server's API reports."""
_SCALAR_OPTIONS = {
    ("--rope-scaling",): "LLAMA_ARG_ROPE_SCALING_TYPE",
    ("--rope-scale",): "LLAMA_ARG_ROPE_SCALE",
    ("--rope-freq-base",): "LLAMA_ARG_ROPE_FREQ_BASE",
    ("--rope-freq-scale",): "LLAMA_ARG_ROPE_FREQ_SCALE",
    ("--yarn-orig-ctx",): "LLAMA_ARG_YARN_ORIG_CTX",
    ("--yarn-ext-factor",): "LLAMA_ARG_YARN_EXT_FACTOR",
    ("--yarn-attn-factor",): "LLAMA_ARG_YARN_ATTN_FACTOR",
    ("--yarn-beta-slow",): "LLAMA_ARG_YARN_BETA_SLOW",
    ("--yarn-beta-fast",): "LLAMA_ARG_YARN_BETA_FAST",
    ("--cache-type-k", "-ctk"): "LLAMA_ARG_CACHE_TYPE_K",
    ("--cache-type-v", "-ctv"): "LLAMA_ARG_CACHE_TYPE_V",
}
_PRECISE_CACHE_TYPES = ("f32", "f16", "bf16", "q8_0")
_HARMLESS_METADATA_PREFIXES = ("general.name=", "general.sampling.", "tokenizer.ggml.add_")
"""Each call overrides the second, and the fingerprint's sample prompts cover the third."""


@dataclass(frozen=True)
class ModelOption:
    """An option in a canonical form. The fingerprint covers the content of its file, but not the path."""

    name: str
    value: str
    file: Path | None = None


def list_model_options(process: ServerProcess | None, adapters: Sequence[LoraAdapter]) -> list[ModelOption]:
    resolve_path = process.resolve_path if process else Path
    options = [
        ModelOption(LORA_OPTION, f"{adapter.scale:g}", resolve_path(adapter.path))
        for adapter in adapters
        if adapter.scale
    ]
    if process is None:
        return options
    for names, variable in _SCALAR_OPTIONS.items():
        value = [(process.environment or {}).get(variable), *process.list_values(*names)][-1]
        if value is not None and value not in _PRECISE_CACHE_TYPES:
            options.append(ModelOption(names[0], _normalize_number(value)))
    for item in _list_items(process, "--override-kv"):
        if not item.startswith(_HARMLESS_METADATA_PREFIXES):
            options.append(ModelOption("--override-kv", item))
    vectors = [f"{path}:1" for path in _list_items(process, "--control-vector")]
    for item in vectors + _list_items(process, "--control-vector-scaled"):
        path, _, scale = item.rpartition(":")
        options.append(ModelOption("--control-vector-scaled", _normalize_number(scale), resolve_path(path)))
    for index, argument in enumerate(process.arguments):
        if argument.replace("_", "-") == "--control-vector-layer-range":
            options.append(ModelOption("--control-vector-layer-range", " ".join(process.arguments[index + 1 :][:2])))
    return options


def _list_items(process: ServerProcess, option_name: str) -> list[str]:
    return [item for value in process.list_values(option_name) for item in value.split(",")]


def _normalize_number(value: str) -> str:
    with contextlib.suppress(ValueError):
        return f"{float(value):.7g}"
    return value
