"""Limits the memory and the disk space that wallets' prompts occupy without a slot or a charge.

Slots bound the streams that run. A stream without a reader has lent its slot, and a stored prompt outlives its stream.
See journal/admission.md.
"""

from collections import Counter, deque

from nobleflow.protocol.errors import RequestError
from nobleflow.protocol.streams import NewStream

STREAM_OVERHEAD_BYTES = 8192
PROCESS_QUOTA_FACTOR = 32
"""All wallets together may occupy this many quotas. Each may occupy only as much as is still free."""
STORED_BYTES_PER_TOKEN = 256
"""Each charged token exempts this much of its stream's stored prompt."""


class _Usage:
    def __init__(self) -> None:
        self._wallet_bytes: Counter[str] = Counter()
        self._max_bytes = self._total_bytes = 0
        """The total counts at most one quota of each wallet, which can exceed it with streams that were admitted."""

    def add_bytes(self, wallet_id: str, size_bytes: int) -> None:
        old_bytes = self._wallet_bytes[wallet_id]
        self._wallet_bytes[wallet_id] = new_bytes = old_bytes + size_bytes
        self._total_bytes += min(new_bytes, self._max_bytes) - min(old_bytes, self._max_bytes)
        if not self._wallet_bytes[wallet_id]:
            del self._wallet_bytes[wallet_id]

    def is_exhausted(self, wallet_id: str, max_bytes: int) -> bool:
        if max_bytes != self._max_bytes:
            self._max_bytes = max_bytes
            self._total_bytes = sum(min(size_bytes, max_bytes) for size_bytes in self._wallet_bytes.values())
        free_bytes = PROCESS_QUOTA_FACTOR * max_bytes - self._total_bytes
        return self._wallet_bytes.get(wallet_id, 0) >= min(max_bytes, free_bytes)


class PromptQuota:
    """Counts the streams that this process leads or has ended."""

    def __init__(self, max_bytes: int, retention_seconds: float) -> None:
        self.max_bytes = max_bytes
        self._retention_seconds = retention_seconds
        self._unread_usage = _Usage()
        self._stored_usage = _Usage()
        self._stored_prompts: deque[tuple[float, str, int]] = deque()
        """Expiry time, wallet id and counted bytes, oldest first."""

    def check_request(self, request: NewStream) -> RequestError | None:
        if self._unread_usage.is_exhausted(request.wallet_id, self.max_bytes):
            reason = "in streams without a reader; resume or cancel them"
        elif request.keeps_prompt and self._stored_usage.is_exhausted(request.wallet_id, self.max_bytes):
            reason = "in stored prompts; send store=false"
        else:
            return None
        limit = f"max_wallet_prompt_bytes={self.max_bytes}, or its share of this process's total,"
        return RequestError("overloaded", f"the wallet has reached {limit} {reason}")

    def count_unread_stream(self, request: NewStream, sign: int) -> None:
        size_bytes = len(request.generation_request) + STREAM_OVERHEAD_BYTES
        self._unread_usage.add_bytes(request.wallet_id, sign * size_bytes)

    def add_stored_prompt(self, request: NewStream, token_count: int, now: float) -> None:
        if (size_bytes := len(request.generation_request) - STORED_BYTES_PER_TOKEN * token_count) > 0:
            self._stored_prompts.append((now + self._retention_seconds, request.wallet_id, size_bytes))
            self._stored_usage.add_bytes(request.wallet_id, size_bytes)

    def remove_expired_prompts(self, now: float) -> None:
        while self._stored_prompts and self._stored_prompts[0][0] <= now:
            _, wallet_id, size_bytes = self._stored_prompts.popleft()
            self._stored_usage.add_bytes(wallet_id, -size_bytes)
