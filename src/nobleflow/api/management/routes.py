"""The operations of the management API. Each is safe to repeat, on any router, with the same ids."""

from collections.abc import Callable
from typing import cast

import msgspec
from msgspec.structs import asdict, astuple

from nobleflow.api.authentication import build_not_found_error
from nobleflow.api.context import ApiContext
from nobleflow.api.ledger_calls import LEDGER_TIMEOUT_SECONDS, call_ledger, wait_for_ledger
from nobleflow.api.management import documents
from nobleflow.api.management.documents import ItemCount, ManagedReceipt, ManagedWallet
from nobleflow.api.management.endpoint import Endpoint, Handler
from nobleflow.api.routing import Route
from nobleflow.ledger import administration
from nobleflow.protocol import ledger
from nobleflow.protocol.credentials import generate_id, sign_api_key, sign_invitation, sign_worker_credential
from nobleflow.protocol.diagnosis import describe_receipt
from nobleflow.protocol.errors import RequestError
from nobleflow.protocol.invitations import InvitationId, IssuedCredential
from nobleflow.protocol.keys import KeyLimits
from nobleflow.protocol.ledger import Identifier, Receipt, Sequence, TransferKind, UnixSeconds, WorkerAccount
from nobleflow.protocol.revocations import RevocationEntry, describe_unconfirmed_revocation
from nobleflow.protocol.usage import UsageGroup, build_user_label, parse_dimensions, round_start_time

_SEARCH_TIMEOUT_SECONDS = 20.0
_DEFAULT_USAGE_SECONDS = 86400

ENDPOINTS: list[Endpoint] = []
routes: list[Route] = []


def _add_endpoint(method: str, path: str) -> Callable[[Handler], Handler]:
    def register_handler(handler: Handler) -> Handler:
        ENDPOINTS.append(endpoint := Endpoint(method, path, handler))
        routes.append(Route(method.upper(), endpoint.path, endpoint.handle_request))
        return handler

    return register_handler


# Wallets and keys.


@_add_endpoint("post", "/wallets")
async def create_wallet(context: ApiContext, body: documents.WalletBody) -> ManagedWallet:
    """Create a wallet. An existing one is returned unchanged."""
    await call_ledger(context, ledger.CreateWallets([body.wallet_id], body.balance))
    return await _load_wallet(context, body.wallet_id)


@_add_endpoint("get", "/wallets")
async def list_wallets(
    context: ApiContext, after: Identifier | None = None, limit: ItemCount = 100
) -> documents.ManagedWalletList:
    """List the wallets in a fixed order. `after` is the last id of the previous page."""
    page = await call_ledger(context, ledger.ListWallets(after, limit))
    return documents.ManagedWalletList([ManagedWallet(*astuple(wallet)) for wallet in page.wallets])


@_add_endpoint("get", "/wallets/{wallet_id}")
async def get_managed_wallet(context: ApiContext, wallet_id: Identifier) -> ManagedWallet:
    """Get a wallet."""
    return await _load_wallet(context, wallet_id)


@_add_endpoint("put", "/wallets/{wallet_id}/concurrency-limit")
async def set_concurrency_limit(
    context: ApiContext, wallet_id: Identifier, body: documents.ConcurrencyLimitBody
) -> ManagedWallet:
    """Limit a wallet's open streams. Null removes the limit."""
    return await _change_wallet(context, ledger.SetConcurrencyLimit(wallet_id, body.concurrency_limit))


@_add_endpoint("post", "/wallets/{wallet_id}/deposits")
async def deposit_credits(context: ApiContext, wallet_id: Identifier, body: documents.DepositBody) -> ManagedWallet:
    """Add credits, once for each deposit_id."""
    return await _change_wallet(context, ledger.Deposit(wallet_id, body.deposit_id, body.amount))


@_add_endpoint("post", "/wallets/{wallet_id}/refunds")
async def refund_credits(context: ApiContext, wallet_id: Identifier, body: documents.RefundBody) -> ManagedWallet:
    """Take available credits out of a wallet, once for each refund_id."""
    return await _change_wallet(context, ledger.Refund(wallet_id, body.refund_id, body.amount))


@_add_endpoint("post", "/wallets/{wallet_id}/keys")
async def create_key(context: ApiContext, wallet_id: Identifier, body: documents.KeyBody) -> documents.IssuedKey:
    """Create an API key. The same key_id gives the same key; the default is a random one."""
    key_id = body.key_id or generate_id("key")
    has_limits = await wait_for_ledger(
        administration.register_key(context.ledger, wallet_id, key_id, body.limits, LEDGER_TIMEOUT_SECONDS)
    )
    return documents.IssuedKey(
        wallet_id, key_id, sign_api_key(context.secrets, wallet_id, key_id, has_limits=has_limits)
    )


@_add_endpoint("get", "/wallets/{wallet_id}/keys")
async def list_keys(
    context: ApiContext, wallet_id: Identifier, after: Identifier | None = None, limit: ItemCount = 100
) -> documents.KeyList:
    """List a wallet's keys in a fixed order. `after` is the last key_id of the previous page."""
    await _load_wallet(context, wallet_id)
    page = await call_ledger(context, ledger.ListKeys(wallet_id, (wallet_id, after) if after else None, limit))
    return documents.KeyList(page.keys)


@_add_endpoint("get", "/wallets/{wallet_id}/keys/{key_id}")
async def get_key(context: ApiContext, wallet_id: Identifier, key_id: Identifier) -> ledger.KeyInfo:
    """Get a key's limits, and what it has spent of its budget."""
    if key := await _find_key(context, wallet_id, key_id):
        return key
    raise RequestError("invalid", f"the limits of a key {ledger.NEEDS_LOG_MESSAGE}")


@_add_endpoint("put", "/wallets/{wallet_id}/keys/{key_id}/limits")
async def set_key_limits(
    context: ApiContext, wallet_id: Identifier, key_id: Identifier, body: KeyLimits
) -> ledger.KeyInfo:
    """Replace all limits of a key. One that is omitted is removed."""
    await _find_key(context, wallet_id, key_id)
    await call_ledger(context, ledger.SetKeyLimits(wallet_id, key_id, body))
    return cast("ledger.KeyInfo", await _find_key(context, wallet_id, key_id))


@_add_endpoint("delete", "/wallets/{wallet_id}/keys/{key_id}")
async def revoke_key(
    context: ApiContext, wallet_id: Identifier, key_id: Identifier, allow_unknown: bool = False
) -> documents.Revoked:
    """Revoke an API key permanently, and cancel its open streams. An unknown one gets 404 without allow_unknown."""
    if not allow_unknown:
        await _find_key(context, wallet_id, key_id)
    await call_ledger(context, ledger.RevokeKey(wallet_id, key_id))
    await _confirm_revocation(context, ("key", wallet_id, key_id))
    return documents.Revoked(is_revoked=True)


# Volunteers.


@_add_endpoint("post", "/volunteers")
async def enroll_volunteers(context: ApiContext, body: documents.EnrollmentBody) -> documents.CredentialList:
    """Return the current credential of each worker id, new or not."""
    revocations = await call_ledger(context, ledger.GetRevocations([], body.worker_ids))
    if revocations.worker_ids:
        raise RequestError("conflict", f"worker_ids={revocations.worker_ids} are revoked permanently")
    credential_ids = dict(revocations.reissues)
    is_replaced = context.revocations.is_credential_replaced
    if worker_ids := [id_ for id_ in body.worker_ids if is_replaced(id_, credential_ids.get(id_, ""))]:
        raise RequestError("conflict", f"the ledger lacks the newest credential of {worker_ids=}; reissue it")
    await wait_for_ledger(administration.record_workers(context.ledger, body.worker_ids, LEDGER_TIMEOUT_SECONDS))
    return documents.CredentialList(
        [_issue_credential(context, id_, credential_ids.get(id_, ""), body.max_slots) for id_ in body.worker_ids]
    )


@_add_endpoint("get", "/volunteers")
async def list_volunteers(
    context: ApiContext, after: Identifier | None = None, limit: ItemCount = 100
) -> documents.VolunteerList:
    """List the workers that were ever paid or replaced, by id. `after` is the last id of the previous page."""
    return documents.VolunteerList((await call_ledger(context, ledger.ListWorkerAccounts(after, limit))).accounts)


@_add_endpoint("get", "/volunteers/{worker_id}")
async def get_volunteer(context: ApiContext, worker_id: Identifier) -> WorkerAccount:
    """Get a worker's earnings, which are 0 for an unknown one."""
    return (await call_ledger(context, ledger.GetWorkerAccounts([worker_id]))).accounts[0]


@_add_endpoint("delete", "/volunteers/{worker_id}")
async def revoke_volunteer(
    context: ApiContext, worker_id: Identifier, allow_unknown: bool = False
) -> documents.Revoked:
    """Disconnect a worker and refuse its id permanently. An unknown one gets 404 without allow_unknown."""
    if not allow_unknown:
        await wait_for_ledger(administration.require_known_worker(context.ledger, worker_id, LEDGER_TIMEOUT_SECONDS))
    await call_ledger(context, ledger.RevokeWorker(worker_id))
    await _confirm_revocation(context, ("worker", worker_id, ""))
    return documents.Revoked(is_revoked=True)


@_add_endpoint("post", "/volunteers/{worker_id}/credentials")
async def reissue_credential(
    context: ApiContext, worker_id: Identifier, body: documents.CredentialBody
) -> IssuedCredential:
    """Create a new credential and refuse the earlier ones, once for each credential_id. The default is a random one."""
    credential_id = body.credential_id or generate_id("credential")
    # A replaced id is a repeat. A restored ledger may lack it, and would take it as the newest.
    if not context.revocations.is_credential_replaced(worker_id, credential_id):
        await call_ledger(context, ledger.ReissueCredential(worker_id, credential_id))
    await _confirm_revocation(context, ("issued", worker_id, credential_id))
    return _issue_credential(context, worker_id, credential_id, body.max_slots)


@_add_endpoint("post", "/volunteers/{worker_id}/payouts")
async def pay_out_earnings(context: ApiContext, worker_id: Identifier, body: documents.PayoutBody) -> WorkerAccount:
    """Take earnings out of the ledger, once for each payout_id."""
    operation = ledger.WithdrawEarnings("payout", worker_id, body.payout_id, body.amount)
    return (await call_ledger(context, operation)).accounts[0]


@_add_endpoint("post", "/payouts")
async def pay_out_in_bulk(context: ApiContext, body: documents.BulkPayoutBody) -> documents.PayoutResultList:
    """Pay out to many workers, each once for the payout_id. A refused payout does not affect the others."""
    call = administration.pay_out_earnings(context.ledger, body.payout_id, body.payouts, LEDGER_TIMEOUT_SECONDS)
    return documents.PayoutResultList(await wait_for_ledger(call))


@_add_endpoint("post", "/volunteers/{worker_id}/clawbacks")
async def claw_back_earnings(context: ApiContext, worker_id: Identifier, body: documents.ClawbackBody) -> WorkerAccount:
    """Move unpaid earnings to the operator's revenue, once for each clawback_id."""
    operation = ledger.WithdrawEarnings("clawback", worker_id, body.clawback_id, body.amount)
    return (await call_ledger(context, operation)).accounts[0]


# Invitations.


@_add_endpoint("post", "/invitations")
async def create_invitation(context: ApiContext, body: documents.InvitationBody) -> documents.IssuedInvitation:
    """Create an invitation that enrolls up to max_volunteers workers. The same invitation_id gives the same one."""
    invitation_id = body.invitation_id or generate_id("invited")
    result = await call_ledger(context, ledger.CreateInvitation(invitation_id, body.max_volunteers, body.max_slots))
    token = sign_invitation(context.secrets, invitation_id)
    return documents.IssuedInvitation(**asdict(result.invitations[0]), invitation=token)


@_add_endpoint("get", "/invitations")
async def list_invitations(
    context: ApiContext, after: InvitationId | None = None, limit: ItemCount = 100
) -> documents.ManagedInvitationList:
    """List the invitations by id. `after` is the last id of the previous page."""
    page = await call_ledger(context, ledger.ListInvitations(after, limit))
    return documents.ManagedInvitationList(page.invitations)


@_add_endpoint("get", "/invitations/{invitation_id}")
async def get_invitation(context: ApiContext, invitation_id: InvitationId) -> ledger.Invitation:
    """Get an invitation's limits, and how many volunteers it has enrolled."""
    return (await call_ledger(context, ledger.GetInvitation(invitation_id))).invitations[0]


@_add_endpoint("delete", "/invitations/{invitation_id}")
async def revoke_invitation(context: ApiContext, invitation_id: InvitationId) -> ledger.Invitation:
    """Refuse further volunteers permanently. Those that have joined stay."""
    return await wait_for_ledger(
        administration.revoke_invitation(context.ledger, invitation_id, LEDGER_TIMEOUT_SECONDS)
    )


# Usage, receipts and transfers.


@_add_endpoint("get", "/usage")
async def get_usage(
    context: ApiContext,
    wallet_id: Identifier | None = None,
    key_id: Identifier | None = None,
    user: str | None = None,
    model: ledger.Label | None = None,
    since: UnixSeconds | None = None,
    until: UnixSeconds = ledger.MAX_UNIX_SECONDS,
    group_by: str | None = None,
    after: str | None = None,
    limit: ItemCount = 100,
) -> documents.UsagePage:
    """Add up the settled streams, by default of the last 24 hours. `after` is the `next` of the previous page."""
    try:
        dimensions = None if group_by is None else parse_dimensions(group_by)
        group = msgspec.msgpack.decode(bytes.fromhex(after), type=UsageGroup) if after else None
    except (ValueError, msgspec.DecodeError) as error:
        raise RequestError("invalid", f"invalid group_by or after: {error}") from None
    if since is None:
        since = round_start_time(max(int(context.ledger.get_receipt_time()) - _DEFAULT_USAGE_SECONDS, 0))
    filters = wallet_id, key_id, build_user_label(user), model
    operation = ledger.GetUsage(since, until, *filters, dimensions, group, limit, _SEARCH_TIMEOUT_SECONDS)
    report = await call_ledger(context, operation, _SEARCH_TIMEOUT_SECONDS + LEDGER_TIMEOUT_SECONDS)
    cursor = msgspec.msgpack.encode(report.next_group).hex() if report.next_group else None
    return documents.UsagePage(report.since, report.rows, report.total, cursor, report.group_by)


@_add_endpoint("get", "/receipts")
async def list_receipts(
    context: ApiContext,
    wallet_id: Identifier | None = None,
    worker_id: Identifier | None = None,
    only_open: bool = False,
    since: UnixSeconds = 0,
    before: Receipt | None = None,
    limit: ItemCount = 100,
) -> documents.ManagedReceiptList:
    """List receipts, the newest first. `before` is the last receipt of the previous page."""
    operation = ledger.ListReceipts(wallet_id, only_open, before, limit, worker_id, since, _SEARCH_TIMEOUT_SECONDS)
    page = await call_ledger(context, operation, _SEARCH_TIMEOUT_SECONDS + LEDGER_TIMEOUT_SECONDS)
    return documents.ManagedReceiptList([ManagedReceipt(**describe_receipt(info)) for info in page.receipts])


@_add_endpoint("get", "/receipts/{receipt}")
async def get_managed_receipt(context: ApiContext, receipt: Receipt) -> ManagedReceipt:
    """Get any wallet's receipt."""
    return await _load_receipt(context, receipt)


@_add_endpoint("post", "/receipts/{receipt}/refund")
async def refund_receipt(context: ApiContext, receipt: Receipt) -> ManagedWallet:
    """Return a receipt's charge to its wallet, once. The worker keeps its pay."""
    wallet_id = (await _load_receipt(context, receipt)).wallet_id
    return await _change_wallet(context, ledger.RefundReceipt(wallet_id, receipt))


@_add_endpoint("get", "/transfers")
async def list_transfers(
    context: ApiContext,
    account_id: Identifier | None = None,
    kind: TransferKind | None = None,
    before: Sequence | None = None,
    limit: ItemCount = 100,
) -> documents.TransferList:
    """List the transfers of wallets and workers, the newest first. `before` is the last sequence received."""
    page = await call_ledger(context, ledger.ListTransfers(account_id, kind, before, limit))
    return documents.TransferList(page.transfers)


async def _confirm_revocation(context: ApiContext, entry: RevocationEntry) -> None:
    if router_ids := await context.find_unconfirmed_routers(entry):
        raise RequestError("unavailable", describe_unconfirmed_revocation(router_ids))


async def _find_key(context: ApiContext, wallet_id: str, key_id: str) -> ledger.KeyInfo | None:
    return await wait_for_ledger(administration.find_key(context.ledger, wallet_id, key_id, LEDGER_TIMEOUT_SECONDS))


async def _load_wallet(context: ApiContext, wallet_id: str) -> ManagedWallet:
    (wallet,) = (await call_ledger(context, ledger.GetWallets([wallet_id]))).wallets
    if wallet is None:
        raise RequestError("not_found", f"{wallet_id=} does not exist")
    return ManagedWallet(*astuple(wallet))


async def _change_wallet(context: ApiContext, operation: ledger.Operation[ledger.WalletInfo]) -> ManagedWallet:
    return ManagedWallet(*astuple(await call_ledger(context, operation)))


async def _load_receipt(context: ApiContext, receipt: str) -> ManagedReceipt:
    (info,) = (await call_ledger(context, ledger.GetReceipts([receipt]))).receipts
    if info is None:
        raise build_not_found_error(receipt)
    return ManagedReceipt(**describe_receipt(info))


def _issue_credential(context: ApiContext, worker_id: str, credential_id: str, max_slots: int) -> IssuedCredential:
    return IssuedCredential(worker_id, sign_worker_credential(context.secrets, worker_id, credential_id, max_slots))
