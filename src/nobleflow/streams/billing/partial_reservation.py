"""The reservation of a stream without `max_tokens` whose wallet or key has few credits left.

It holds only a part of them, and grows with the answer. No token beyond it is journaled, and each EXTEND record
precedes the tokens that it allows. See journal/prices-and-limits.md and journal/waiting-for-credits.md.
"""

from collections.abc import Callable

from nobleflow.protocol.ledger import ExtendReservation, ReserveResult, WalletLedger
from nobleflow.protocol.versions import ClusterVersion
from nobleflow.streams.billing.caller import Caller
from nobleflow.streams.billing.caller_states import ReceiptState, SlotState
from nobleflow.streams.state import StreamState

WAITING_CLUSTER_VERSION = 3
"""A service of an earlier release would lose the ledger's record of the exhausted reservations."""
_MAX_LEAD_TOKENS = 64
"""The extension is requested this early, so that the answer does not wait for the ledger."""


class PartialReservation:
    __slots__ = (
        "_caller",
        "_cluster_version",
        "_is_final_request",
        "_is_pending",
        "_is_refused",
        "_ledger",
        "_max_tokens",
        "_may_be_marked",
        "_opening",
        "_requested_offset",
        "token_count",
    )

    def __init__(
        self,
        ledger: WalletLedger,
        cluster_version: ClusterVersion,
        state: StreamState,
        caller: Caller,
        token_count: int,
        max_tokens: int,
    ) -> None:
        self._ledger, self._cluster_version, self._opening = ledger, cluster_version, state.opening
        self._caller = caller
        self.token_count, self._max_tokens = token_count, max_tokens
        self._is_pending = self._is_refused = self._is_final_request = False
        self._requested_offset = -1
        self._may_be_marked = state.info is not None and self._can_wait
        """The ledger may count its credits as spent. An earlier leader may have caused that."""

    @property
    def _can_wait(self) -> bool:
        return self._cluster_version.value >= WAITING_CLUSTER_VERSION

    @property
    def has_payer(self) -> bool:
        """Otherwise the answer may be discarded or refunded, so its credits must not count as spent."""
        return self._caller.slot_state is SlotState.BILLED and not self._caller.has_closed

    def is_exhausted(self) -> bool:
        """Return whether the answer has used all of it, and no other stream can release the credits for more."""
        return self._is_refused

    def request_extension(self, next_offset: int, callback: Callable[[ReserveResult], None]) -> None:
        """Ask the ledger if that is due. `callback` must call `apply_result`."""
        if self._is_pending or next_offset + min(_MAX_LEAD_TOKENS, self.token_count // 2) < self.token_count:
            return
        is_final = next_offset >= self.token_count and (self.has_payer or not self._can_wait)
        if is_final or next_offset > self._requested_offset:  # A paused answer does not repeat its request.
            self._requested_offset = next_offset
            self._send_request(self.token_count, callback, is_final=is_final)

    def remove_mark(self, callback: Callable[[ReserveResult], None]) -> None:
        """Let other answers wait for its credits again. `callback` is as in `request_extension`."""
        if self._may_be_marked and not self._is_pending:
            self._send_request(0, callback, is_final=False)

    def _send_request(self, token_count: int, callback: Callable[[ReserveResult], None], *, is_final: bool) -> None:
        """With `is_final`, a refusal ends the answer."""
        self._is_pending, self._is_final_request = True, is_final
        receipt, wallet_id = self._opening.receipt, self._opening.request.wallet_id
        may_wait = is_final and self._can_wait
        is_buffered = may_wait and self._caller.receipt_state is ReceiptState.BUFFERED_WITHHELD
        self._ledger.reserve(ExtendReservation(receipt, wallet_id, token_count, may_wait, is_buffered), callback)

    def apply_result(self, result: ReserveResult) -> bool:
        """Return whether the reservation has grown. One that a restore has lost is free, so it limits nothing."""
        token_count = self._max_tokens if result.status == "invalid" else result.get_token_count()
        has_grown, self._may_be_marked = token_count > self.token_count, result.may_grow_later
        self._is_pending, self._is_refused = False, self._is_final_request and not (has_grown or result.may_grow_later)
        self.token_count = max(self.token_count, token_count)
        return has_grown
