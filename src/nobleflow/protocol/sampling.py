"""A model's sampling defaults. The names and meanings are llama-server's, and None leaves a value to the worker."""

from typing import Annotated, Literal

from msgspec import Meta, Struct

Probability = Annotated[float, Meta(ge=0, le=1)]
TopK = Annotated[int, Meta(ge=-1, lt=1 << 31)]
"""0 and -1 are no limit."""
WindowTokens = Annotated[int, Meta(ge=-1, lt=1 << 31)]
"""-1 is the whole context."""
SamplerName = Literal["penalties", "dry", "top_n_sigma", "top_k", "typ_p", "top_p", "min_p", "xtc", "temperature"]
"""Each depends only on the context. A sampler with further state, such as Mirostat, could not survive a handoff."""


class SamplerOptions(Struct, frozen=True, omit_defaults=True):
    """The options that no request can set."""

    samplers: tuple[SamplerName, ...] | None = None
    repeat_last_n: WindowTokens | None = None
    typical_p: float | None = None
    top_n_sigma: float | None = None
    dynatemp_range: float | None = None
    dynatemp_exponent: float | None = None
    xtc_probability: float | None = None
    xtc_threshold: float | None = None
    dry_multiplier: float | None = None
    dry_base: Annotated[float, Meta(ge=1)] | None = None
    dry_allowed_length: int | None = None
    dry_penalty_last_n: WindowTokens | None = None
    dry_sequence_breakers: Annotated[tuple[str, ...], Meta(min_length=1)] | None = None


class SamplingDefaults(SamplerOptions, frozen=True, forbid_unknown_fields=True):
    """The fields declared here apply to a request that omits them."""

    temperature: float | None = None
    top_p: Probability | None = None
    top_k: TopK | None = None
    min_p: Probability | None = None
    frequency_penalty: float | None = None
    presence_penalty: float | None = None
    repetition_penalty: Annotated[float, Meta(gt=0)] | None = None


REQUEST_SAMPLING_FIELDS = SamplingDefaults.__struct_fields__[len(SamplerOptions.__struct_fields__) :]
