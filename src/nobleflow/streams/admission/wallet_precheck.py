"""Refuses the requests that a wallet or a key's limits do not allow, without a slot, a record or a ledger row.

What is remembered of a wallet is never the answer, because a deposit or a settlement may have followed. It only decides
whether the wallet's requests wait for one read of the wallet, which all requests that arrived before that read share.

OpenAI's clients stop an answer by closing it, and may send the next request at once, to any router. So if only open
reservations stand in the way of such a request, it waits for as long as a cancellation takes.
"""

from collections.abc import Callable
from functools import partial
from math import inf
from typing import NamedTuple

from msgspec.structs import replace

from nobleflow.protocol.clock import Clock
from nobleflow.protocol.keys import KeyAccount
from nobleflow.protocol.ledger import (
    MAX_BULK_ITEMS,
    GetWallets,
    RecordRetry,
    ReserveStatus,
    WalletInfo,
    WalletLedger,
    WalletList,
)
from nobleflow.protocol.prices import DEFAULT_PRICE
from nobleflow.protocol.streams import NewStream
from nobleflow.protocol.timeouts import MAX_RELEASE_WAIT_SECONDS
from nobleflow.scheduling.expiring_set import ExpiringSet
from nobleflow.streams.admission.refusals import RELEASABLE_REFUSALS, count_required_tokens

_REFUSAL_MEMORY_SECONDS = 30.0
_UNCHECKED_HOLDS_PER_STREAM = 0.03
"""Limits the slots that wallets of unknown balance can hold, relative to the streams that this process leads."""
_CALM_SECONDS = 1.0
"""After this long without a refusal, one further request needs no read, so that an idle process makes none."""
_RECHECK_INTERVAL_SECONDS = 0.2
_SETTLEMENT_WAIT_SECONDS = 0.5
"""A stream's end reaches its reader before its settlement reaches the ledger, so the next request can overtake that."""
_MAX_WAITING_REQUESTS_PER_WALLET = 4
"""Or one for each open stream, if those are more."""

PrecheckCallback = Callable[[ReserveStatus | None, KeyAccount | None], None]


class _Check(NamedTuple):
    request: NewStream
    callback: PrecheckCallback
    deadline: float
    ignores_open_streams: bool


class WalletPrecheck:
    def __init__(self, ledger: WalletLedger, clock: Clock) -> None:
        self._ledger = ledger
        self._clock = clock
        self.refused_wallet_ids: ExpiringSet[str] = ExpiringSet(_REFUSAL_MEMORY_SECONDS)
        self._last_refusal_at = -inf
        self._queued_checks: dict[str, list[_Check]] = {}
        """For each wallet with a read in flight, the requests that arrived after it was sent."""
        self._waiting_checks: dict[str, list[_Check]] = {}
        self._next_recheck_at = 0.0
        self.request_count = 0
        """The requests whose callback has not been called yet."""

    def record_refusal(self, wallet_id: str, now: float) -> None:
        self.refused_wallet_ids.add(wallet_id, now)
        self._last_refusal_at = now

    def get_unchecked_hold_limit(self, stream_count: int, now: float) -> int:
        return int(_UNCHECKED_HOLDS_PER_STREAM * stream_count) + (now > self._last_refusal_at + _CALM_SECONDS)

    def check_request(
        self, request: NewStream, callback: PrecheckCallback, *, may_wait: bool, ignores_open_streams: bool = False
    ) -> None:
        """Call back with the refusal that a reservation would get, or None, and the account of a limited key."""
        wait_seconds = MAX_RELEASE_WAIT_SECONDS if request.waits_for_released_credits else _SETTLEMENT_WAIT_SECONDS
        deadline = self._clock.monotonic() + wait_seconds if may_wait else -inf
        self.request_count += 1
        checks, attempt = [_Check(request, callback, deadline, ignores_open_streams)], request.keyless_attempt
        if attempt and attempt.index:  # The wallet may need the refund of this retry.
            operation = RecordRetry(request.wallet_id, attempt)
            self._ledger.record_retry(operation, lambda _: self._queue_checks(request.wallet_id, checks))
        else:
            self._queue_checks(request.wallet_id, checks)

    def check_timeouts(self, now: float) -> None:
        self.refused_wallet_ids.remove_expired(now)
        if self._waiting_checks and now >= self._next_recheck_at:
            self._next_recheck_at = now + _RECHECK_INTERVAL_SECONDS
            waiting_checks, self._waiting_checks = self._waiting_checks, {}
            for wallet_id, checks in waiting_checks.items():
                self._queue_checks(wallet_id, checks)

    def _queue_checks(self, wallet_id: str, checks: list[_Check]) -> None:
        if wallet_id in self._queued_checks:
            self._queued_checks[wallet_id] += checks
        else:
            self._queued_checks[wallet_id] = []
            keys = list(dict.fromkeys((wallet_id, check.request.key_id) for check in checks))[:MAX_BULK_ITEMS]
            self._ledger.read_wallets(GetWallets([wallet_id], keys), partial(self._answer_checks, wallet_id, checks))

    def _answer_checks(self, wallet_id: str, checks: list[_Check], result: WalletList) -> None:
        if queued_checks := self._queued_checks.pop(wallet_id):
            self._queue_checks(wallet_id, queued_checks)
        wallet, keys = result.wallets[0], {key.key_id: key for key in result.keys}
        for check in checks:
            request, key = check.request, keys.get(check.request.key_id)
            predict_refusal = _predict_lasting_refusal if check.ignores_open_streams else _predict_refusal
            refusal = predict_refusal(request, wallet, key) if wallet else "unauthorized"
            if wallet and self._must_wait(check, refusal, wallet, key, is_extendable=result.extends_reservations):
                self._waiting_checks.setdefault(wallet_id, []).append(check)
            else:
                self.request_count -= 1
                check.callback(refusal, key)

    def _must_wait(
        self,
        check: _Check,
        refusal: ReserveStatus | None,
        wallet: WalletInfo,
        key: KeyAccount | None,
        *,
        is_extendable: bool,
    ) -> bool:
        request, (balance, available) = check.request, _get_credits(wallet, key)
        if refusal:
            is_blocked = refusal in RELEASABLE_REFUSALS
        elif not request.waits_for_released_credits:
            is_blocked = False
        elif is_extendable:
            price = request.price or DEFAULT_PRICE
            is_blocked = request.is_max_tokens_default and price.is_balance_blocked(balance, available)
        else:
            is_blocked = available < min(request.max_tokens, balance)  # The open reservations would lower its limit.
        max_waiting_count = max(_MAX_WAITING_REQUESTS_PER_WALLET, wallet.open_reservation_count)
        return (
            is_blocked
            and _predict_lasting_refusal(request, wallet, key) is None
            and self._clock.monotonic() < check.deadline
            and len(self._waiting_checks.get(request.wallet_id, ())) < max_waiting_count
        )


def _get_credits(wallet: WalletInfo, key: KeyAccount | None) -> tuple[int, int]:
    """Return the balance and the available credits."""
    return key.limit_credits(wallet.balance, wallet.available) if key else (wallet.balance, wallet.available)


def _get_required_credits(request: NewStream) -> int:
    return (request.price or DEFAULT_PRICE).compute_charge(1 if request.is_max_tokens_default else request.max_tokens)


def _predict_lasting_refusal(request: NewStream, wallet: WalletInfo, key: KeyAccount | None) -> ReserveStatus | None:
    """Return only a refusal that the release of a closed request's credits would not end."""
    wallet = replace(wallet, available=wallet.balance, open_reservation_count=0)
    return _predict_refusal(request, wallet, key and replace(key, reserved=0, held_token_count=0))


def _predict_refusal(request: NewStream, wallet: WalletInfo, key: KeyAccount | None) -> ReserveStatus | None:
    if wallet.concurrency_limit is not None and wallet.open_reservation_count >= wallet.concurrency_limit:
        return "concurrency_limit"
    (balance, available), required_credits = _get_credits(wallet, key), _get_required_credits(request)
    if available < required_credits:
        # An SDK does not retry a 402, and the call's own earlier attempt may hold the credits.
        if request.is_keyless_retry and balance >= required_credits:
            return "concurrency_limit"
        return "insufficient_balance" if wallet.available < required_credits else "budget_exceeded"
    return key.find_refusal(request.model, count_required_tokens(request, key)) if key else None
