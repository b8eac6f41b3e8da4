"""The reservation of a stream without `max_tokens` whose wallet or key has few credits left.

It holds only a part of them, and grows with the answer. No token beyond it is journaled, and each EXTEND record
precedes the tokens that it allows. See journal/prices-and-limits.md and journal/waiting-for-credits.md.
"""

from collections.abc import Callable

from nobleflow.protocol.ledger import ExtendReservation, ReserveResult, WalletLedger
from nobleflow.protocol.versions import ClusterVersion
from nobleflow.streams.records import Open

WAITING_CLUSTER_VERSION = 3
"""A service of an earlier release would lose the ledger's record of the exhausted reservations."""
_MAX_LEAD_TOKENS = 64
"""The extension is requested this early, so that the answer does not wait for the ledger."""


class PartialReservation:
    __slots__ = (
        "_cluster_version",
        "_is_pending",
        "_is_refused",
        "_ledger",
        "_max_tokens",
        "_opening",
        "_requested_offset",
        "token_count",
    )

    def __init__(
        self, ledger: WalletLedger, cluster_version: ClusterVersion, opening: Open, token_count: int, max_tokens: int
    ) -> None:
        self._ledger, self._cluster_version, self._opening = ledger, cluster_version, opening
        self.token_count, self._max_tokens = token_count, max_tokens
        self._is_pending = self._is_refused = False
        self._requested_offset = -1

    def is_exhausted(self) -> bool:
        """Return whether the answer has used all of it, and no other stream can release the credits for more."""
        return self._is_refused

    def request_extension(self, next_offset: int, callback: Callable[[ReserveResult], None]) -> None:
        """Ask the ledger if that is due. `callback` must call `apply_result`."""
        if self._is_pending or next_offset + min(_MAX_LEAD_TOKENS, self.token_count // 2) < self.token_count:
            return
        is_exhausted = next_offset >= self.token_count
        if is_exhausted or next_offset > self._requested_offset:  # A paused answer does not repeat its request.
            self._is_pending, self._requested_offset = True, next_offset
            may_wait = is_exhausted and self._cluster_version.value >= WAITING_CLUSTER_VERSION
            receipt, wallet_id = self._opening.receipt, self._opening.request.wallet_id
            self._ledger.reserve(ExtendReservation(receipt, wallet_id, self.token_count, may_wait), callback)

    def apply_result(self, result: ReserveResult) -> bool:
        """Return whether the reservation has grown. One that a restore has lost is free, so it limits nothing."""
        token_count = self._max_tokens if result.status == "invalid" else result.get_token_count()
        has_grown, was_exhausted = token_count > self.token_count, self._requested_offset >= self.token_count
        self._is_pending, self._is_refused = False, was_exhausted and not (has_grown or result.may_grow_later)
        self.token_count = max(self.token_count, token_count)
        return has_grown
