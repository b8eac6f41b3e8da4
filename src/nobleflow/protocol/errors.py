"""The errors that a client can receive."""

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
]


class RequestError(Exception):
    """A refusal of one request. `unavailable` is retryable and never the end of a stream."""

    def __init__(self, code: ErrorCode, message: str, parameter: str | None = None) -> None:
        super().__init__(message)
        self.code: ErrorCode = code
        self.message = message
        self.parameter = parameter
