"""What a client is told when the ledger refuses a reservation, or a read of the wallet predicts that."""

from math import ceil
from typing import get_args

from nobleflow.protocol.errors import ErrorCode, RequestError
from nobleflow.protocol.keys import NO_LIMITS, KeyAccount, KeyRefusal
from nobleflow.protocol.ledger import NEEDS_LOG_MESSAGE, ReserveStatus
from nobleflow.protocol.streams import NewStream

CREDIT_REFUSALS = "insufficient_balance", "budget_exceeded"
RELEASABLE_REFUSALS = *CREDIT_REFUSALS, "concurrency_limit", "token_rate_limit"
"""The end of an open stream may remove their cause."""
ACCOUNT_REFUSALS = *RELEASABLE_REFUSALS, "unauthorized", *get_args(KeyRefusal)
"""A read of the wallet predicts them."""
AUDIT_REFUSAL_MESSAGE = f"the model's audits {NEEDS_LOG_MESSAGE}"
PRICE_REFUSAL_MESSAGE = f"the model's prices {NEEDS_LOG_MESSAGE}"

_BLOCKED_RETRY_DELAY_SECONDS = 8
"""Enough for a half-open earlier attempt to be detected and cancelled, which releases its reservation."""

_FIXED_REFUSALS: dict[ReserveStatus, tuple[ErrorCode, str]] = {
    "idempotency_conflict": (
        "idempotency_conflict",
        "the Idempotency-Key was used for a different request, or closed by a final close report",
    ),
    "insufficient_balance": ("insufficient_balance", "the wallet's available balance is less than max_tokens costs"),
    "budget_exceeded": ("budget_exceeded", "the rest of the API key's budget is less than max_tokens costs"),
    "concurrency_limit": ("concurrency_limit", "the wallet has reached its limit of open streams"),
    "unauthorized": ("unauthorized", "the API key is revoked or its wallet does not exist"),
    "invalid": ("invalid", "the ledger refused the request's values"),
    "too_old": ("unavailable", "the ledger has expired or released the request's segment"),
    "withdrawn": ("unavailable", "this router lost the journal's quorum"),
}


def describe_status(status: ReserveStatus) -> RequestError:
    """For a status that does not depend on the request."""
    return RequestError(*_FIXED_REFUSALS[status])


def describe_refusal(request: NewStream, status: ReserveStatus, key: KeyAccount | None) -> RequestError:
    if request.is_keyless_retry and status == "concurrency_limit":
        message = "the wallet's open streams, which may include an earlier attempt of this call, leave no room for it"
        return RequestError("concurrency_limit", message, retry_after_seconds=_BLOCKED_RETRY_DELAY_SECONDS)
    if (request.price or request.audit) and status == "invalid":
        return RequestError("invalid", PRICE_REFUSAL_MESSAGE if request.price else AUDIT_REFUSAL_MESSAGE, "model")
    if status in _FIXED_REFUSALS:
        return describe_status(status)
    key = key or KeyAccount(request.wallet_id, request.key_id, 0)  # A restore may precede the repeat of a refusal.
    limits, token_count = key.limits or NO_LIMITS, count_required_tokens(request, key)
    if status == "model_not_allowed":
        message = f"the API key may not use model={request.model!r}, but only {list(limits.models or ())}"
        return RequestError("model_not_allowed", message, "model")
    if status == "request_rate_limit":
        message = f"the API key has reached its limit of requests_per_minute={limits.requests_per_minute}"
    else:
        limit = f"the API key's limit of tokens_per_minute={limits.tokens_per_minute}"
        message = f"the prompt and max_tokens, {token_count} tokens in all, exceed what is left of {limit}"
        if status == "above_token_limit":
            return RequestError("too_large", f"{message}, even if it is unused; lower max_tokens")
    wait_seconds = max(1.0, key.compute_request_wait(1), key.compute_token_wait(token_count))
    return RequestError("rate_limit_exceeded", message, retry_after_seconds=ceil(wait_seconds))


def count_required_tokens(request: NewStream, key: KeyAccount) -> int:
    is_default = request.is_max_tokens_default
    return key.count_required_tokens(request.prompt_token_estimate, request.max_tokens, is_default=is_default)
