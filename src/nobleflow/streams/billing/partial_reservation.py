"""The reservation of a stream without `max_tokens` whose wallet or key has few credits left.

It holds only a part of them, and grows with the answer. No token beyond it is journaled, and each EXTEND record
precedes the tokens that it allows. See journal/prices-and-limits.md.
"""

from collections.abc import Callable

from nobleflow.protocol.ledger import ExtendReservation, ReserveResult, WalletLedger
from nobleflow.streams.records import Open

_MAX_LEAD_TOKENS = 64
"""The extension is requested this early, so that the answer does not wait for the ledger."""


class PartialReservation:
    __slots__ = ("_is_pending", "_is_refused", "_ledger", "_opening", "token_count")

    def __init__(self, ledger: WalletLedger, opening: Open, token_count: int) -> None:
        self._ledger, self._opening = ledger, opening
        self.token_count = token_count
        self._is_pending = self._is_refused = False

    def is_exhausted(self, next_offset: int) -> bool:
        """Return whether the answer has used all of it, and the ledger's last answer was that no credits are left."""
        return self._is_refused and next_offset >= self.token_count

    def request_extension(self, next_offset: int, callback: Callable[[ReserveResult], None]) -> None:
        """Ask the ledger if that is due. `callback` must call `apply_result`."""
        if not self._is_pending and next_offset + min(_MAX_LEAD_TOKENS, self.token_count // 2) >= self.token_count:
            self._is_pending = True
            operation = ExtendReservation(self._opening.receipt, self._opening.request.wallet_id, self.token_count)
            self._ledger.reserve(operation, callback)

    def apply_result(self, result: ReserveResult) -> bool:
        """Return whether the reservation has grown."""
        self._is_pending, self._is_refused = False, result.get_token_count() <= self.token_count
        self.token_count = max(self.token_count, result.get_token_count())
        return not self._is_refused
