"""The `audit` table of a model's entry. See docs/audits.md."""

from typing import Annotated

from msgspec import Meta, Struct


class AuditLimits(Struct, frozen=True, forbid_unknown_fields=True):
    """The margins that honest workers stay within. They are calibrated for each model."""

    max_mean_margin: Annotated[float, Meta(gt=0)]
    """Over `window_tokens` tokens."""
    max_token_margin: Annotated[float, Meta(gt=0)]
    window_tokens: Annotated[int, Meta(ge=1, le=100_000)] = 600


class ModelAudit(Struct, frozen=True, forbid_unknown_fields=True):
    sample_ratio: Annotated[float, Meta(gt=0, le=1)] = 0.01
    limits: AuditLimits | None = None
    """Without them the model is uncalibrated, and its audits only report."""
