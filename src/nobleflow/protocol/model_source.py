"""Where a worker gets a model, and the options with which it runs llama-server. See journal/managed-llama-server.md."""

from collections.abc import Iterator, Sequence
from typing import Annotated

from msgspec import Meta, Struct

_FLAGS = frozenset({"--jinja", "--no-jinja", "--prefill-assistant", "--no-prefill-assistant"})
_VALUE_OPTIONS = frozenset(
    {
        *("--chat-template", "--chat-template-kwargs", "--reasoning", "--reasoning-format", "--override-kv"),
        *("--cache-type-k", "--cache-type-v", "--rope-scaling", "--rope-scale", "--rope-freq-base"),
        *("--rope-freq-scale", "--yarn-orig-ctx", "--yarn-ext-factor", "--yarn-attn-factor", "--yarn-beta-slow"),
        "--yarn-beta-fast",
    }
)
"""No option here may name a file, an address or a program, because a router chooses the values."""
_ALIASES = {"-rea": "--reasoning", "-ctk": "--cache-type-k", "-ctv": "--cache-type-v"}


class ModelSource(Struct, frozen=True):
    url: Annotated[str, Meta(pattern=r"\Ahttps?://[!-~]+\Z")]
    """Of the GGUF file."""
    sha256: Annotated[str, Meta(pattern=r"\A[0-9a-f]{64}\Z")]
    byte_count: Annotated[int, Meta(gt=0)]
    server_options: tuple[str, ...] = ()
    """A worker passes on only those that `select_server_options` keeps."""


def select_server_options(arguments: Sequence[str]) -> tuple[str, ...]:
    """Return the options among `arguments` that an entry may set, with their values."""

    def iterate_options(remaining: Iterator[str]) -> Iterator[str]:
        for argument in remaining:
            name = _ALIASES.get(argument, argument.replace("_", "-"))
            if name in _FLAGS:
                yield name
            elif name in _VALUE_OPTIONS and "\0" not in (value := next(remaining, "\0")):
                yield from (name, value)

    return tuple(iterate_options(iter(arguments)))
