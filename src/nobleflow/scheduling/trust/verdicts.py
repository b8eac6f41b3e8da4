"""Decides when enough workers agree that a prompt is invalid, or that its answer is empty."""

from enum import IntEnum, auto
from typing import Literal

from nobleflow.scheduling.trust.attempts import FailedAttempts, is_request_at_fault

Verdict = Literal["invalid_prompt", "stop"]


class SearchStage(IntEnum):
    """The longer a search has failed, the fewer workers must agree."""

    OPEN = auto()
    EXHAUSTED = auto()
    """No other worker is free."""
    IDLE = auto()
    """No other stream holds a slot either. A worker that agreed may have left, so such a slot counts as untried."""
    TIMED_OUT = auto()


def decide_verdict(attempts: FailedAttempts, stage: SearchStage, token_count: int, pool_size: float) -> Verdict | None:
    """`pool_size` bounds the model's workers. One worker's word is believed only if there is no other."""
    refusal_count, empty_count = attempts.prompt_refusal_count, attempts.count_empty_outputs()
    if stage is SearchStage.TIMED_OUT:
        is_invalid, is_empty = refusal_count >= min(pool_size, 2), empty_count >= pool_size
    else:
        is_exhausted = stage >= SearchStage.EXHAUSTED
        is_invalid = is_request_at_fault(refusal_count, is_search_exhausted=is_exhausted) or attempts.is_harm_confirmed
        is_empty = (
            bool(attempts.suspects) and attempts.is_empty_output_confirmed(is_search_exhausted=is_exhausted)
        ) or (stage is SearchStage.IDLE and empty_count >= max(2, pool_size))
    if is_invalid and not token_count:
        return "invalid_prompt"
    return "stop" if is_empty else None


def needs_more_workers(attempts: FailedAttempts, token_count: int) -> bool:
    """Return False if those that were asked suffice for a verdict, or the request has harmed too many."""
    is_refused = not token_count and is_request_at_fault(attempts.prompt_refusal_count, is_search_exhausted=False)
    return not (
        is_refused or attempts.is_harm_confirmed or attempts.is_empty_output_confirmed(is_search_exhausted=False)
    )
