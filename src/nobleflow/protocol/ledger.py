"""Operations that routers send to the ledger, and their results. Every operation is idempotent."""

from collections.abc import Callable
from typing import Literal, Protocol

from msgspec import Struct


class LedgerMessage(Struct, array_like=True, gc=False):
    pass


class Reserve(LedgerMessage, tag="reserve"):
    """Hold `max_tokens` credits for `receipt`. A repeat gets the first answer, a refusal included."""

    receipt: str
    wallet_id: str
    key_id: str
    max_tokens: int
    allows_partial: bool
    """Hold the available balance if that is less than `max_tokens` and at least 1."""
    idempotency_key: str | None
    request_hash: bytes
    replaces_idempotency_key: bool
    """Reserve even if the key is known, and on success bind the key to `receipt`."""


class FindIdempotencyKey(LedgerMessage, tag="find_idempotency_key"):
    """Answered `duplicate`, `idempotency_conflict` or `unknown_key`. It stores nothing."""

    wallet_id: str
    idempotency_key: str
    request_hash: bytes


ReserveStatus = Literal[
    "reserved",
    "duplicate",
    "idempotency_conflict",
    "insufficient_balance",
    "concurrency_limit",
    "unauthorized",
    "too_old",
    "unknown_key",
]


class ReserveResult(LedgerMessage, tag="reserve_result"):
    status: ReserveStatus
    reserved: int = 0
    earlier_receipt: str | None = None
    """Set for `duplicate`."""


class Settle(LedgerMessage, tag="settle"):
    receipt: str
    token_count: int
    worker_id: str | None
    worker_token_count: int


class SettleResult(LedgerMessage, tag="settle_result"):
    status: Literal["settled", "conflict"]
    """`conflict` is final and raises an alert: the receipt has no such reservation, or other settled values."""


class LedgerPort(Protocol):
    """The ledger as the sans-I/O core uses it.

    Each call is retried until the ledger answers. The callback then runs once, never inside the call.
    """

    def reserve(self, operation: Reserve | FindIdempotencyKey, callback: Callable[[ReserveResult], None]) -> None: ...

    def settle(self, operation: Settle, callback: Callable[[SettleResult], None]) -> None: ...

    def get_outage_seconds(self) -> float:
        """Return for how long the ledger has failed to answer; 0 while it answers."""
