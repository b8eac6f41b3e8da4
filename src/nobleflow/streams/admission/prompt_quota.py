"""Limits the memory and the disk space that one wallet's prompts occupy without a slot or a charge.

Slots bound the streams that run. A stream without a reader has lent its slot, and a stored prompt outlives its stream.
See journal/admission.md.
"""

from collections import Counter, deque

from nobleflow.protocol.errors import RequestError
from nobleflow.protocol.streams import NewStream

STREAM_OVERHEAD_BYTES = 8192
STORED_BYTES_PER_TOKEN = 256
"""Each charged token exempts this much of its stream's stored prompt."""


class PromptQuota:
    """Counts the streams that this process leads or has ended."""

    def __init__(self, max_bytes: int, retention_seconds: float) -> None:
        self.max_bytes = max_bytes
        self._retention_seconds = retention_seconds
        self._unread_bytes: Counter[str] = Counter()
        self._stored_bytes: Counter[str] = Counter()
        self._stored_prompts: deque[tuple[float, str, int]] = deque()
        """Expiry time, wallet id and counted bytes, oldest first."""

    def check_request(self, request: NewStream) -> RequestError | None:
        if self._unread_bytes.get(request.wallet_id, 0) >= self.max_bytes:
            reason = "in streams without a reader; resume or cancel them"
        elif request.keeps_prompt and self._stored_bytes[request.wallet_id] >= self.max_bytes:
            reason = "in stored prompts; send store=false"
        else:
            return None
        return RequestError("overloaded", f"the wallet has reached max_wallet_prompt_bytes={self.max_bytes} {reason}")

    def count_unread_stream(self, request: NewStream, sign: int) -> None:
        size_bytes = len(request.generation_request) + STREAM_OVERHEAD_BYTES
        _add_bytes(self._unread_bytes, request.wallet_id, sign * size_bytes)

    def add_stored_prompt(self, request: NewStream, token_count: int, now: float) -> None:
        if (size_bytes := len(request.generation_request) - STORED_BYTES_PER_TOKEN * token_count) > 0:
            self._stored_prompts.append((now + self._retention_seconds, request.wallet_id, size_bytes))
            _add_bytes(self._stored_bytes, request.wallet_id, size_bytes)

    def remove_expired_prompts(self, now: float) -> None:
        while self._stored_prompts and self._stored_prompts[0][0] <= now:
            _, wallet_id, size_bytes = self._stored_prompts.popleft()
            _add_bytes(self._stored_bytes, wallet_id, -size_bytes)


def _add_bytes(totals: Counter[str], wallet_id: str, size_bytes: int) -> None:
    totals[wallet_id] += size_bytes
    if not totals[wallet_id]:
        del totals[wallet_id]
