"""Limits the worker time that a wallet gets for free by leaving its non-streaming requests before their end.

Such tokens are discarded, and neither charged nor paid. See journal/bugs/known-13-unpaid-work.md.
"""

from collections import Counter

from nobleflow.protocol.errors import RequestError
from nobleflow.protocol.streams import NewStream

UNPAID_TOKEN_ALLOWANCE = 4096
"""Beyond the tokens that the wallet was charged for."""
HALF_LIFE_SECONDS = 600.0


class UnpaidWork:
    """Counts the streams that this process leads or has ended."""

    def __init__(self) -> None:
        self._unpaid_token_counts: dict[str, int] = {}
        """By wallet, the discarded tokens minus the charged ones."""
        self._buffered_stream_counts: Counter[str] = Counter()
        self._halved_at = 0.0

    def check_request(self, request: NewStream) -> RequestError | None:
        wallet_id = request.wallet_id
        unpaid_token_count = self._unpaid_token_counts.get(wallet_id, 0)
        if (
            request.is_non_streaming
            and unpaid_token_count > UNPAID_TOKEN_ALLOWANCE
            and self._buffered_stream_counts[wallet_id]
        ):
            message = f"the wallet has left non-streaming requests with {unpaid_token_count=}"
            return RequestError("overloaded", f"{message}; send them one at a time, or send stream=true")
        return None

    def count_open_stream(self, request: NewStream, change: int) -> None:
        if request.is_non_streaming:
            self._buffered_stream_counts[request.wallet_id] += change
            if not self._buffered_stream_counts[request.wallet_id]:
                del self._buffered_stream_counts[request.wallet_id]

    def record_end(self, wallet_id: str, charged_token_count: int, discarded_token_count: int) -> None:
        unpaid_token_count = self._unpaid_token_counts.get(wallet_id, 0)
        self._unpaid_token_counts[wallet_id] = unpaid_token_count + discarded_token_count - charged_token_count

    def decay_counts(self, now: float) -> None:
        if now >= self._halved_at + HALF_LIFE_SECONDS:
            self._halved_at, counts = now, self._unpaid_token_counts
            self._unpaid_token_counts = {key: count // 2 for key, count in counts.items() if abs(count) > 64}
