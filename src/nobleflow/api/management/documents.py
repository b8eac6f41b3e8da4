"""The JSON bodies of the management API. An unknown field in a request is an error."""

from typing import Annotated

from msgspec import Meta, Struct

from nobleflow.ledger.administration import Payout, PayoutResult
from nobleflow.protocol.credentials import DEFAULT_MAX_SLOTS, MaxSlots
from nobleflow.protocol.diagnosis import Diagnosis
from nobleflow.protocol.invitations import InvitationId, IssuedCredential, MaxVolunteers
from nobleflow.protocol.keys import NO_LIMITS, KeyLimits
from nobleflow.protocol.ledger import (
    MAX_CREDITS,
    Amount,
    ConcurrencyLimit,
    Identifier,
    Invitation,
    KeyInfo,
    ReceiptInfo,
    Transfer,
    TransferId,
    WalletInfo,
    WorkerAccount,
)
from nobleflow.protocol.usage import UsageDimension, UsageRow

MAX_ITEMS = 1000
"""Of a page or an enrolment. Encoding or signing them delays the process's streams by a few milliseconds."""

ItemCount = Annotated[int, Meta(ge=1, le=MAX_ITEMS)]


class RequestBody(Struct, forbid_unknown_fields=True):
    pass


class WalletBody(RequestBody):
    wallet_id: Identifier
    balance: Annotated[int, Meta(ge=0, le=MAX_CREDITS)] = 0


class ConcurrencyLimitBody(RequestBody):
    concurrency_limit: ConcurrencyLimit | None


class DepositBody(RequestBody):
    deposit_id: TransferId
    amount: Amount


class RefundBody(RequestBody):
    refund_id: TransferId
    amount: Amount


class KeyBody(RequestBody):
    key_id: Identifier | None = None
    limits: KeyLimits = NO_LIMITS


class EnrollmentBody(RequestBody):
    worker_ids: Annotated[list[Identifier], Meta(min_length=1, max_length=MAX_ITEMS)]
    max_slots: MaxSlots = DEFAULT_MAX_SLOTS


class InvitationBody(RequestBody):
    max_volunteers: MaxVolunteers
    invitation_id: InvitationId | None = None
    max_slots: MaxSlots = DEFAULT_MAX_SLOTS


class CredentialBody(RequestBody):
    credential_id: Identifier | None = None
    max_slots: MaxSlots = DEFAULT_MAX_SLOTS


class PayoutBody(RequestBody):
    payout_id: TransferId
    amount: Amount


class BulkPayoutBody(RequestBody):
    payout_id: TransferId
    payouts: Annotated[list[Payout], Meta(min_length=1, max_length=MAX_ITEMS)]


class ClawbackBody(RequestBody):
    clawback_id: TransferId
    amount: Amount


class ManagedWallet(WalletInfo, array_like=False, tag=False):
    pass


class ManagedReceipt(ReceiptInfo, array_like=False):
    diagnosis: Diagnosis | None = None  # type: ignore[assignment]  # The ledger has it encoded.


class IssuedKey(Struct):
    wallet_id: str
    key_id: str
    api_key: str


class IssuedInvitation(Invitation):
    invitation: str


class ManagedInvitationList(Struct):
    invitations: list[Invitation]


class Revoked(Struct):
    is_revoked: bool


class ManagedWalletList(Struct):
    wallets: list[ManagedWallet]


class KeyList(Struct):
    keys: list[KeyInfo]


class PayoutResultList(Struct):
    payouts: list[PayoutResult]


class UsagePage(Struct):
    since: int
    """Later than the request's, if earlier receipts have expired."""
    rows: list[UsageRow]
    total: UsageRow
    """Of all pages."""
    next: str | None
    group_by: tuple[UsageDimension, ...]


class CredentialList(Struct):
    credentials: list[IssuedCredential]


class VolunteerList(Struct):
    volunteers: list[WorkerAccount]


class ManagedReceiptList(Struct):
    receipts: list[ManagedReceipt]


class TransferList(Struct):
    transfers: list[Transfer]
