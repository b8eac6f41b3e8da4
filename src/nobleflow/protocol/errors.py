"""The errors that a client can receive."""

from collections.abc import Sequence
from typing import Literal

ErrorCode = Literal[
    "invalid",
    "unauthorized",
    "insufficient_balance",
    "not_found",
    "idempotency_conflict",
    "conflict",
    "expired",
    "too_large",
    "overloaded",
    "concurrency_limit",
    "unavailable",
    "content_policy_violation",
    "budget_exceeded",
    "model_not_allowed",
    "rate_limit_exceeded",
]

LEDGER_OVERLOAD_MESSAGE = "the ledger is overloaded"
"""Of a request that was shed before any reservation. Clients compare it, because a repeat's code is `unavailable`."""
REDIRECT_CODE = "redirected"
"""With status 503 and `router_urls`. The router has done nothing with the request."""


class RequestError(Exception):
    """A refusal of one request. `unavailable` is retryable and never the end of a stream."""

    def __init__(
        self,
        code: ErrorCode,
        message: str,
        parameter: str | None = None,
        *,
        router_urls: Sequence[str] = (),
        retry_after_seconds: int | None = None,
    ) -> None:
        """`router_urls` are those of other routers that can serve the stream.

        `retry_after_seconds` replaces the status's usual `Retry-After`.
        """
        super().__init__(message)
        self.code: ErrorCode = code
        self.message = message
        self.parameter = parameter
        self.router_urls = router_urls
        self.retry_after_seconds = retry_after_seconds
