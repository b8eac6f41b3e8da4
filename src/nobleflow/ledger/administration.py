"""The operator's procedures that take several operations. The commands and the management API share them."""

import asyncio
from collections.abc import Sequence
from typing import Literal

from msgspec import Struct

from nobleflow.ledger.client import LedgerClient, LedgerError
from nobleflow.protocol.keys import NO_LIMITS, KeyLimits
from nobleflow.protocol.ledger import (
    Amount,
    ClaimWorker,
    CreateKey,
    FindKey,
    FindWorker,
    GetInvitation,
    GetRevocations,
    GetWallets,
    GetWorkerAccounts,
    Identifier,
    Invitation,
    KeyInfo,
    ListReceipts,
    OperationError,
    RevokeInvitation,
    WithdrawEarnings,
    WorkerAccount,
)

SIGNED_LIMITS_CLUSTER_VERSION = 3
"""A router of an earlier release refuses the signature of a key with limits."""


class Payout(Struct, forbid_unknown_fields=True):
    worker_id: Identifier
    amount: Amount


class PayoutResult(Struct):
    worker_id: str
    amount: int
    status: Literal["paid", "insufficient_balance", "conflict", "invalid", "not_found"]
    """Send the money only for `paid`, which a repeat reports again."""
    message: str | None = None


async def register_key(
    client: LedgerClient, wallet_id: str, key_id: str, limits: KeyLimits, timeout_seconds: float
) -> bool:
    """Raise LedgerError unless the key may be issued, and return the `has_limits` with which to sign it.

    One without limits also works if the ledger cannot store it.
    """
    wallets, revocations = await asyncio.gather(
        client.execute(GetWallets([wallet_id]), timeout_seconds),
        client.execute(GetRevocations([(wallet_id, key_id)], []), timeout_seconds),
    )
    if wallets.wallets[0] is None:
        raise LedgerError(OperationError("not_found", f"{wallet_id=} does not exist"))
    if revocations.keys:
        raise LedgerError(OperationError("conflict", f"{key_id=} is revoked permanently"))
    if limits != NO_LIMITS or await client.supports_operation(CreateKey, timeout_seconds):
        await client.execute(CreateKey(wallet_id, key_id, limits), timeout_seconds)
        if client.get_cluster_version() >= SIGNED_LIMITS_CLUSTER_VERSION:
            page = await client.execute(FindKey(wallet_id, key_id), timeout_seconds)
            return any(key.spent is not None for key in page.keys)
    return False


async def find_key(client: LedgerClient, wallet_id: str, key_id: str, timeout_seconds: float) -> KeyInfo | None:
    """Raise LedgerError for an unknown key. Return None if the ledger has no log, and so cannot know."""
    if not await client.supports_operation(FindKey, timeout_seconds):
        return None
    page = await client.execute(FindKey(wallet_id, key_id), timeout_seconds)
    if not page.is_known:
        search = ListReceipts(wallet_id, limit=1, key_id=key_id)
        if not (await client.execute(search, timeout_seconds)).receipts:
            raise LedgerError(OperationError("not_found", f"{wallet_id=} has no {key_id=}, and no receipt names it"))
    return page.keys[0] if page.keys else None


async def record_workers(client: LedgerClient, worker_ids: Sequence[str], timeout_seconds: float) -> None:
    """It does nothing at cluster version 1."""
    if await client.supports_operation(ClaimWorker, timeout_seconds):
        await asyncio.gather(*(client.execute(ClaimWorker(worker_id), timeout_seconds) for worker_id in worker_ids))


async def require_known_worker(client: LedgerClient, worker_id: str, timeout_seconds: float) -> None:
    """Raise LedgerError for an unknown id. At cluster version 1 the ledger records no workers, and so cannot know."""
    if not await client.supports_operation(FindWorker, timeout_seconds):
        return
    enrollment, accounts, revocations = await asyncio.gather(
        client.execute(FindWorker(worker_id), timeout_seconds),
        client.execute(GetWorkerAccounts([worker_id]), timeout_seconds),
        client.execute(GetRevocations([], [worker_id]), timeout_seconds),
    )
    has_account = accounts.accounts != [WorkerAccount(worker_id)]
    if enrollment.process_id is None and not (has_account or revocations.worker_ids or revocations.reissues):
        advice = "if its credential was created without the ledger, repeat this with allow_unknown (--allow-unknown)"
        raise LedgerError(OperationError("not_found", f"{worker_id=} was never enrolled or connected; {advice}"))


async def revoke_invitation(client: LedgerClient, invitation_id: str, timeout_seconds: float) -> Invitation:
    """An unknown id fails in the read, so no delayed copy can revoke an invitation that is created later."""
    await client.execute(GetInvitation(invitation_id), timeout_seconds)
    return (await client.execute(RevokeInvitation(invitation_id), timeout_seconds)).invitations[0]


async def pay_out_earnings(
    client: LedgerClient, payout_id: str, payouts: Sequence[Payout], timeout_seconds: float, *, is_sent: bool = False
) -> list[PayoutResult]:
    """Each payout succeeds or fails by itself. After LedgerUnavailableError, repeat them all."""
    if len({payout.worker_id for payout in payouts}) < len(payouts):
        raise LedgerError(OperationError("invalid", "each worker_id may occur only once among the payouts"))

    async def pay_out(payout: Payout) -> PayoutResult:
        try:
            await client.execute(
                WithdrawEarnings("payout", payout.worker_id, payout_id, payout.amount, is_sent), timeout_seconds
            )
        except LedgerError as error:
            return PayoutResult(payout.worker_id, payout.amount, error.code, error.message)
        return PayoutResult(payout.worker_id, payout.amount, "paid")

    return await asyncio.gather(*map(pay_out, payouts))
