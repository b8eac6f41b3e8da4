"""The limits of an API key, and its account in the ledger. See journal/prices-and-limits.md.

The ledger applies them in each reservation. A router uses the same functions to predict a refusal, and for its headers.
"""

from typing import Annotated, Literal

from msgspec import Meta, Struct

MINUTE_SECONDS = 60
MAX_ALLOWED_MODELS = 64
HOLD_DIVISOR = 4
"""A request without `max_tokens` holds at most this fraction of what is left, so that it does not block the next."""

RateLimit = Annotated[int, Meta(ge=1, le=10**12)]
Budget = Annotated[int, Meta(ge=0, le=10**18)]
ModelNames = Annotated[
    tuple[Annotated[str, Meta(min_length=1, max_length=128)], ...], Meta(min_length=1, max_length=MAX_ALLOWED_MODELS)
]
KeyRefusal = Literal["model_not_allowed", "above_token_limit", "request_rate_limit", "token_rate_limit"]


class KeyLimits(Struct, frozen=True, forbid_unknown_fields=True, gc=False):
    """Null means no limit."""

    requests_per_minute: RateLimit | None = None
    tokens_per_minute: RateLimit | None = None
    budget: Budget | None = None
    models: ModelNames | None = None


NO_LIMITS = KeyLimits()


class KeyAccount(Struct, array_like=True, gc=False):
    """A row of the log. Each rate is a leaky bucket that holds one minute's limit."""

    wallet_id: str
    key_id: str
    created_at: int
    limits: KeyLimits | None = None
    """None until the key first gets a limit. The other fields count only the streams that were reserved after that."""
    charged: int = 0
    refunded: int = 0
    archived_charge: int = 0
    """The part of `charged` whose receipts are deleted."""
    reserved: int = 0
    held_token_count: int = 0
    """For the open streams, by `count_required_tokens`. Their tokens enter `used_tokens` only as they settle."""
    used_requests: float = 0.0
    used_tokens: float = 0.0
    updated_at: float = 0.0
    exhausted_credits: int = 0
    buffered_credits: int = 0
    """Both as in the wallet."""

    def advance_time(self, unix_time: float) -> None:
        """Call it before the buckets are read or changed. A clock that steps back drains nothing."""
        if unix_time == self.updated_at:
            return
        limits, minutes = self.limits or NO_LIMITS, max(unix_time - self.updated_at, 0.0) / MINUTE_SECONDS
        self.used_requests = _drain_bucket(self.used_requests, limits.requests_per_minute, minutes)
        self.used_tokens = _drain_bucket(self.used_tokens, limits.tokens_per_minute, minutes)
        self.updated_at = unix_time

    def replace_limits(self, limits: KeyLimits) -> None:
        """A lower rate scales its bucket's level down, so that the bucket takes no longer to drain than before."""
        previous, self.limits = self.limits or NO_LIMITS, limits
        self.used_requests = _scale_level(self.used_requests, previous.requests_per_minute, limits.requests_per_minute)
        self.used_tokens = _scale_level(self.used_tokens, previous.tokens_per_minute, limits.tokens_per_minute)

    def limit_credits(self, balance: int, available: int) -> tuple[int, int]:
        """Return the part of the wallet's balance, and of its available credits, that the budget leaves."""
        if self.limits is None or self.limits.budget is None:
            return balance, available
        remainder = self.limits.budget - self.charged + self.refunded
        return min(balance, remainder), min(available, remainder - self.reserved)

    def count_required_tokens(self, prompt_token_count: int, max_tokens: int, *, is_default: bool) -> int:
        """Return the tokens for which a request needs room. `is_default` means that it gave no `max_tokens`."""
        if is_default and self.limits and (limit := self.limits.tokens_per_minute):
            max_tokens = max(1, min(max_tokens, limit // HOLD_DIVISOR, limit - prompt_token_count))
        return prompt_token_count + max_tokens

    def find_refusal(self, model: str | None, token_count: int) -> KeyRefusal | None:
        """`token_count` is from `count_required_tokens`."""
        limits = self.limits or NO_LIMITS
        if limits.models and model not in limits.models:
            return "model_not_allowed"
        if limits.tokens_per_minute and token_count > limits.tokens_per_minute:
            return "above_token_limit"
        if self.compute_request_wait(1):
            return "request_rate_limit"
        return "token_rate_limit" if self.compute_token_wait(token_count) else None

    def compute_request_wait(self, request_count: int) -> float:
        """Return the seconds until `request_count` requests fit."""
        return _compute_wait(self.used_requests + request_count, (self.limits or NO_LIMITS).requests_per_minute)

    def compute_token_wait(self, token_count: int) -> float:
        """Return the seconds until `token_count` tokens fit, if the open streams settled now for all that they hold."""
        level = self.used_tokens + self.held_token_count + token_count
        return _compute_wait(level, (self.limits or NO_LIMITS).tokens_per_minute)


def _drain_bucket(level: float, limit: int | None, minutes: float) -> float:
    return max(level - limit * minutes, 0.0) if limit else 0.0


def _scale_level(level: float, previous_limit: int | None, limit: int | None) -> float:
    return level * min(limit / previous_limit, 1.0) if limit and previous_limit else 0.0


def _compute_wait(level: float, limit: int | None) -> float:
    return max(level - limit, 0) * MINUTE_SECONDS / limit if limit else 0.0
