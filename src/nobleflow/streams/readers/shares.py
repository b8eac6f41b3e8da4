"""Keeps one wallet from taking all connections of a process. A full port evicts none that has a started reader."""

from collections import Counter
from math import inf

from nobleflow.protocol.errors import RequestError

_READERS_PER_FREE_CONNECTION = 9
"""A sole wallet thus gets 90% of the connections, and each further wallet 90% of the rest."""


class ReaderShares:
    def __init__(self) -> None:
        self.max_connections: float = inf
        self._counts: Counter[str] = Counter()
        self._total_count = 0

    def check_wallet(self, wallet_id: str) -> RequestError | None:
        """Return the refusal of a further reader. It is not final, because another process may have room."""
        reader_count = self._counts[wallet_id]
        if not reader_count or reader_count < _READERS_PER_FREE_CONNECTION * (self.max_connections - self._total_count):
            return None
        message = f"the wallet has {reader_count=} on a process with max_connections={self.max_connections}"
        return RequestError("unavailable", f"{message}; use another router")

    def count_reader(self, wallet_id: str, change: int) -> None:
        self._total_count += change
        self._counts[wallet_id] += change
        if not self._counts[wallet_id]:
            del self._counts[wallet_id]
