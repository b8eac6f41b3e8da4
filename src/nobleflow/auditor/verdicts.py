"""The rule that turns one worker's margins into a verdict."""

from collections.abc import Sequence
from typing import Literal

from nobleflow.protocol.audits import AuditLimits

MARGIN_CLIP = 1.0
"""A mean counts no margin as more than this."""

Verdict = Literal["passed", "failed", "undecided"]


def compute_mean_margin(margins: Sequence[float]) -> float:
    return sum(min(margin, MARGIN_CLIP) for margin in margins) / max(len(margins), 1)


def judge_margins(margins: Sequence[float], limits: AuditLimits) -> Verdict:
    """After `undecided`, the caller appends the margins of the worker's next answer and asks again."""
    if max(margins, default=0.0) > limits.max_token_margin:
        return "failed"
    if compute_mean_margin(margins) * len(margins) > limits.max_mean_margin * max(len(margins), limits.window_tokens):
        return "failed"
    return "passed" if len(margins) >= limits.window_tokens else "undecided"
