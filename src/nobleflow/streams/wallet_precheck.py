"""Refuses the requests of a wallet that the ledger has just refused, without a slot, a record or a ledger row.

The remembered refusal is never the answer, because a deposit or a settlement may have followed it. It only makes the
wallet's requests wait for one read of the wallet, which all requests that arrived before that read share.
"""

from collections.abc import Callable
from functools import partial

from nobleflow.protocol.ledger import GetWallets, LedgerPort, ReserveStatus, WalletInfo, WalletList
from nobleflow.protocol.streams import NewStream
from nobleflow.scheduling.expiring_set import ExpiringSet

_REFUSAL_MEMORY_SECONDS = 30.0

PrecheckCallback = Callable[[ReserveStatus | None], None]
_Check = tuple[NewStream, PrecheckCallback]


class WalletPrecheck:
    def __init__(self, ledger: LedgerPort) -> None:
        self._ledger = ledger
        self.refused_wallet_ids: ExpiringSet[str] = ExpiringSet(_REFUSAL_MEMORY_SECONDS)
        self._queued_checks: dict[str, list[_Check]] = {}
        """For each wallet with a read in flight, the requests that arrived after it was sent."""

    def check_request(self, request: NewStream, callback: PrecheckCallback) -> None:
        """Call back with the refusal that a reservation would get, or None."""
        queued_checks = self._queued_checks.get(request.wallet_id)
        if queued_checks is None:
            self._read_wallet(request.wallet_id, [(request, callback)])
        else:
            queued_checks.append((request, callback))

    def _read_wallet(self, wallet_id: str, checks: list[_Check]) -> None:
        self._queued_checks[wallet_id] = []
        self._ledger.read_wallets(GetWallets([wallet_id]), partial(self._answer_checks, wallet_id, checks))

    def _answer_checks(self, wallet_id: str, checks: list[_Check], result: WalletList) -> None:
        if queued_checks := self._queued_checks.pop(wallet_id):
            self._read_wallet(wallet_id, queued_checks)
        for request, callback in checks:
            callback(_predict_refusal(request, result.wallets[0]))


def _predict_refusal(request: NewStream, wallet: WalletInfo | None) -> ReserveStatus | None:
    if wallet is None:
        return "unauthorized"
    if wallet.concurrency_limit is not None and wallet.open_reservation_count >= wallet.concurrency_limit:
        return "concurrency_limit"
    if wallet.available < (1 if request.is_max_tokens_default else request.max_tokens):
        return "insufficient_balance"
    return None
