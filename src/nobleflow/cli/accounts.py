"""The commands for wallets, API keys, volunteers and receipts."""

import secrets
from typing import Annotated

import typer
from msgspec.structs import asdict, astuple

from nobleflow.cli.common import (
    DEFAULT_DATA_DIR,
    CommandError,
    DataDirOption,
    ForceOption,
    JsonOption,
    SecretsFileOption,
    print_json,
    print_record,
    print_table,
    resolve_secrets,
)
from nobleflow.cli.ledger_access import LedgerAccess
from nobleflow.cli.option_groups import expand_option_groups
from nobleflow.cli.receipt_history import show_receipt
from nobleflow.network.errors import ConfigError
from nobleflow.protocol.credentials import IDENTIFIER_PATTERN, sign_api_key, sign_worker_credential
from nobleflow.protocol.identifiers import decode_receipt
from nobleflow.protocol.ledger import (
    MAX_BULK_ITEMS,
    MAX_CREDITS,
    MAX_TOKEN_COUNT,
    CreateWallets,
    Deposit,
    GetEarnings,
    GetWallets,
    ListReceipts,
    ReceiptInfo,
    RevokeKey,
    RevokeWorker,
    SetConcurrencyLimit,
    WalletInfo,
)

app = typer.Typer()
wallet_app = typer.Typer(no_args_is_help=True, help="Create, fund, limit and show wallets.")
key_app = typer.Typer(no_args_is_help=True, help="Create and revoke API keys.")
volunteer_app = typer.Typer(no_args_is_help=True, help="Enroll and revoke volunteers, and show their earnings.")
receipt_app = typer.Typer(no_args_is_help=True, help="List and show receipts.")
app.add_typer(wallet_app, name="wallet")
app.add_typer(key_app, name="key")
app.add_typer(volunteer_app, name="volunteer")
app.add_typer(receipt_app, name="receipt")
receipt_app.command("show")(show_receipt)


def _validate_identifier(value: str | None) -> str | None:
    if value is not None and not IDENTIFIER_PATTERN.fullmatch(value):
        raise typer.BadParameter(f"{value[:200]!r} must match {IDENTIFIER_PATTERN.pattern}")
    return value


IdArgument = Annotated[str, typer.Argument(callback=_validate_identifier)]
NewIdArgument = Annotated[str | None, typer.Argument(callback=_validate_identifier, help="Default: a random id.")]


@wallet_app.command("create")
@expand_option_groups
def create_wallet(
    ledger: LedgerAccess,
    wallet_id: NewIdArgument = None,
    balance: Annotated[int, typer.Option(min=0, max=MAX_CREDITS, help="The initial credits.")] = 0,
    as_json: JsonOption = False,
) -> None:
    """Create a wallet. If it exists, it is shown unchanged."""
    wallet_id = wallet_id or _generate_id("wallet")
    if not ledger.execute(CreateWallets([wallet_id], balance)).count:
        typer.echo(f"{wallet_id=} already exists; add credits with `nobleflow wallet deposit`", err=True)
    print_record(asdict(_get_wallet(ledger, wallet_id)), as_json=as_json)


@wallet_app.command("deposit")
@expand_option_groups
def deposit_credits(
    ledger: LedgerAccess,
    wallet_id: IdArgument,
    amount: Annotated[int, typer.Argument(min=1, max=MAX_CREDITS)],
    deposit_id: Annotated[
        str, typer.Option(callback=_validate_identifier, help="Such as a payment's id. A repeat adds nothing.")
    ],
    as_json: JsonOption = False,
) -> None:
    """Add credits to a wallet, once for each deposit id."""
    print_record(asdict(ledger.execute(Deposit(wallet_id, deposit_id, amount))), as_json=as_json)


@wallet_app.command("limit")
@expand_option_groups
def set_concurrency_limit(
    ledger: LedgerAccess,
    wallet_id: IdArgument,
    stream_count: Annotated[int | None, typer.Argument(min=0, max=MAX_TOKEN_COUNT)] = None,
    unlimited: Annotated[bool, typer.Option("--unlimited", help="Remove the limit.")] = False,
    as_json: JsonOption = False,
) -> None:
    """Limit the streams that a wallet can have open at once."""
    if unlimited == (stream_count is not None):
        raise ConfigError("give exactly one of STREAM_COUNT and --unlimited")
    print_record(asdict(ledger.execute(SetConcurrencyLimit(wallet_id, stream_count))), as_json=as_json)


@wallet_app.command("show")
@expand_option_groups
def show_wallet(ledger: LedgerAccess, wallet_id: IdArgument, as_json: JsonOption = False) -> None:
    """Show a wallet's balance and reservations."""
    print_record(asdict(_get_wallet(ledger, wallet_id)), as_json=as_json)


@key_app.command("create")
@expand_option_groups
def create_key(ledger: LedgerAccess, wallet_id: IdArgument, as_json: JsonOption = False) -> None:
    """Create an API key that spends from a wallet. It is not stored: keep its key_id to revoke it."""
    _get_wallet(ledger, wallet_id)
    key_id = _generate_id("key")
    api_key = sign_api_key(ledger.read_secrets(), wallet_id, key_id)
    print_record({"wallet_id": wallet_id, "key_id": key_id, "api_key": api_key}, as_json=as_json)


@key_app.command("revoke")
@expand_option_groups
def revoke_key(
    ledger: LedgerAccess,
    wallet_id: IdArgument,
    key_id: IdArgument,
    force: ForceOption = False,
    as_json: JsonOption = False,
) -> None:
    """Revoke an API key permanently. A key reads nfk.WALLET_ID.KEY_ID.SIGNATURE."""
    if not force:
        typer.confirm(f"Revoke {key_id=} of {wallet_id=} permanently?", abort=True, err=True)
    ledger.execute(RevokeKey(wallet_id, key_id))
    print_record({"wallet_id": wallet_id, "key_id": key_id, "is_revoked": True}, as_json=as_json)


@volunteer_app.command("enroll")
def enroll_volunteer(
    worker_id: NewIdArgument = None,
    data_dir: DataDirOption = DEFAULT_DATA_DIR,
    secrets_file: SecretsFileOption = None,
    as_json: JsonOption = False,
) -> None:
    """Create the credential for one worker. A worker id that was revoked stays revoked."""
    worker_id = worker_id or _generate_id("worker")
    credential = sign_worker_credential(resolve_secrets(secrets_file, data_dir), worker_id)
    print_record({"worker_id": worker_id, "credential": credential}, as_json=as_json)


@volunteer_app.command("revoke")
@expand_option_groups
def revoke_volunteer(
    ledger: LedgerAccess, worker_id: IdArgument, force: ForceOption = False, as_json: JsonOption = False
) -> None:
    """Disconnect a worker and refuse its credential permanently. It keeps its earnings."""
    if not force:
        typer.confirm(f"Revoke {worker_id=} permanently?", abort=True, err=True)
    ledger.execute(RevokeWorker(worker_id))
    print_record({"worker_id": worker_id, "is_revoked": True}, as_json=as_json)


@volunteer_app.command("earnings")
@expand_option_groups
def show_earnings(ledger: LedgerAccess, worker_id: IdArgument, as_json: JsonOption = False) -> None:
    """Show the credits that a worker has earned."""
    (earnings,) = ledger.execute(GetEarnings([worker_id])).earnings
    print_record({"worker_id": worker_id, "earnings": earnings}, as_json=as_json)


@receipt_app.command("list")
@expand_option_groups
def list_receipts(
    ledger: LedgerAccess,
    wallet_id: Annotated[str | None, typer.Option(callback=_validate_identifier, help="Only this wallet's.")] = None,
    only_open: Annotated[bool, typer.Option("--open", help="Only those that are not settled yet.")] = False,
    before: Annotated[str | None, typer.Option(help="The last receipt of the previous page.")] = None,
    limit: Annotated[int, typer.Option(min=1, max=MAX_BULK_ITEMS)] = 50,
    timeout_seconds: Annotated[float, typer.Option(min=1, help="--open alone can read every receipt.")] = 30,
    as_json: JsonOption = False,
) -> None:
    """List receipts, the newest first."""
    if before is not None:
        try:
            decode_receipt(before)
        except ValueError as error:
            raise ConfigError(f"--before: {error}") from error
    receipts = ledger.execute(ListReceipts(wallet_id, only_open, before, limit), timeout_seconds).receipts
    if as_json:
        print_json([asdict(receipt) for receipt in receipts])
    else:
        print_table(ReceiptInfo.__struct_fields__, map(astuple, receipts))


def _generate_id(kind: str) -> str:
    return f"{kind}-{secrets.token_hex(8)}"


def _get_wallet(ledger: LedgerAccess, wallet_id: str) -> WalletInfo:
    (wallet,) = ledger.execute(GetWallets([wallet_id])).wallets
    if wallet is None:
        raise CommandError(f"{wallet_id=} does not exist")
    return wallet
