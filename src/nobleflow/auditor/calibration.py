"""Derives a model's audit limits from the margins of honest answers. See docs/audit-calibration.md."""

from collections.abc import Sequence

from msgspec import Struct

from nobleflow.auditor.verdicts import compute_mean_margin
from nobleflow.protocol.audits import AuditLimits

WINDOW_TOKENS = 600
MIN_WINDOW_COUNT = 20
"""Fewer windows say too little about the largest honest margins."""
MEAN_HEADROOM, TOKEN_HEADROOM = 2.5, 4.0
"""Each limit is this multiple of the largest honest value. See journal/audit-scoring.md."""
MIN_LIMITS = AuditLimits(max_mean_margin=0.002, max_token_margin=1.0)
"""Equal machines can agree on every token, which says nothing about the volunteers' machines."""
MAX_HONEST_MEAN_MARGIN, MAX_HONEST_TOKEN_MARGIN = 0.05, 5.0
"""Rounding explains no more."""


class CalibrationError(Exception):
    pass


class Calibration(Struct, frozen=True):
    answer_count: int
    token_count: int
    mismatch_ratio: float
    mean_margin: float
    largest_window_mean: float
    largest_token_margin: float
    limits: AuditLimits


def compute_calibration(answer_margins: Sequence[Sequence[float]]) -> Calibration:
    margins = [margin for row in answer_margins for margin in row]
    if len(margins) < MIN_WINDOW_COUNT * WINDOW_TOKENS:
        raise CalibrationError(
            f"the answers have {len(margins)} tokens, and limits need {MIN_WINDOW_COUNT * WINDOW_TOKENS}: "
            "write more answers"
        )
    starts = range(0, len(margins) - WINDOW_TOKENS + 1, WINDOW_TOKENS // 20)
    window_mean = max(compute_mean_margin(margins[start : start + WINDOW_TOKENS]) for start in starts)
    token_margin = max(margins)
    if window_mean > MAX_HONEST_MEAN_MARGIN or token_margin > MAX_HONEST_TOKEN_MARGIN:
        raise CalibrationError(
            f"the answers have {window_mean=:.3g} and {token_margin=:.3g}, which rounding does not explain: "
            "a server computes another model, or the answers belong to another entry"
        )
    limits = AuditLimits(
        _round(max(MEAN_HEADROOM * window_mean, MIN_LIMITS.max_mean_margin)),
        _round(max(TOKEN_HEADROOM * token_margin, MIN_LIMITS.max_token_margin)),
        WINDOW_TOKENS,
    )
    mismatch_ratio = sum(margin > 0 for margin in margins) / len(margins)
    return Calibration(
        len(answer_margins),
        len(margins),
        _round(mismatch_ratio),
        _round(compute_mean_margin(margins)),
        _round(window_mean),
        _round(token_margin),
        limits,
    )


def _round(value: float) -> float:
    return float(f"{value:.3g}")
