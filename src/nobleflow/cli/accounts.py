"""The commands for wallets and transfers."""

from operator import attrgetter
from typing import Annotated

import typer

from nobleflow.cli.account_options import (
    AmountArgument,
    IdArgument,
    LimitOption,
    NewIdArgument,
    TransferIdOption,
    declare_id_option,
)
from nobleflow.cli.common import CommandError, JsonOption, print_record, print_records
from nobleflow.cli.ledger_access import COMMAND_TIMEOUT_SECONDS, LedgerAccess
from nobleflow.cli.option_groups import expand_option_groups
from nobleflow.ledger.client import LedgerClient
from nobleflow.network.errors import ConfigError
from nobleflow.protocol.credentials import generate_id
from nobleflow.protocol.ledger import (
    MAX_BULK_ITEMS,
    MAX_CREDITS,
    MAX_TOKEN_COUNT,
    CreateWallets,
    Deposit,
    GetWallets,
    ListTransfers,
    ListWallets,
    Refund,
    SetConcurrencyLimit,
    Transfer,
    TransferKind,
    WalletInfo,
)

app = typer.Typer()
wallet_app = typer.Typer(no_args_is_help=True, help="Create, fund, refund, limit, list and show wallets.")
transfer_app = typer.Typer(no_args_is_help=True, help="List deposits, refunds, payouts, clawbacks and restorations.")
app.add_typer(wallet_app, name="wallet")
app.add_typer(transfer_app, name="transfer")


@wallet_app.command("create")
@expand_option_groups
def create_wallet(
    ledger: LedgerAccess,
    wallet_id: NewIdArgument = None,
    balance: Annotated[int, typer.Option(min=0, max=MAX_CREDITS, help="The initial credits.")] = 0,
    as_json: JsonOption = False,
) -> None:
    """Create a wallet. If it exists, it is shown unchanged."""
    wallet_id = wallet_id or generate_id("wallet")
    # The count of `CreateWallets` cannot tell: it is also 0 if the first response was lost.
    if wallet := ledger.execute(GetWallets([wallet_id])).wallets[0]:
        typer.echo(f"{wallet_id=} already exists and is unchanged, with deposited={wallet.deposited}", err=True)
    ledger.execute(CreateWallets([wallet_id], balance))
    print_record(_get_wallet(ledger, wallet_id), as_json=as_json)


@wallet_app.command("deposit")
@expand_option_groups
def deposit_credits(
    ledger: LedgerAccess,
    wallet_id: IdArgument,
    amount: AmountArgument,
    deposit_id: TransferIdOption,
    as_json: JsonOption = False,
) -> None:
    """Add credits to a wallet, once for each deposit id."""
    print_record(ledger.execute(Deposit(wallet_id, deposit_id, amount)), as_json=as_json)


@wallet_app.command("refund")
@expand_option_groups
def refund_credits(
    ledger: LedgerAccess,
    wallet_id: IdArgument,
    amount: AmountArgument,
    refund_id: TransferIdOption,
    as_json: JsonOption = False,
) -> None:
    """Take unspent credits out of a wallet whose payment was returned, once for each refund id."""
    print_record(ledger.execute(Refund(wallet_id, refund_id, amount, attempt=0)), as_json=as_json)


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
    print_record(ledger.execute(SetConcurrencyLimit(wallet_id, stream_count)), as_json=as_json)


@wallet_app.command("show")
@expand_option_groups
def show_wallet(ledger: LedgerAccess, wallet_id: IdArgument, as_json: JsonOption = False) -> None:
    """Show a wallet's balance and reservations."""
    print_record(_get_wallet(ledger, wallet_id), as_json=as_json)


@wallet_app.command("list")
@expand_option_groups
def list_wallets(ledger: LedgerAccess, as_json: JsonOption = False) -> None:
    """List all wallets."""

    async def read_pages(client: LedgerClient) -> list[WalletInfo]:
        wallets: list[WalletInfo] = []
        operation = ListWallets(None, MAX_BULK_ITEMS)
        while page := (await client.execute(operation, COMMAND_TIMEOUT_SECONDS)).wallets:
            wallets += page
            operation = ListWallets(page[-1].wallet_id, MAX_BULK_ITEMS)
        return wallets

    print_records(WalletInfo, sorted(ledger.run_procedure(read_pages), key=attrgetter("wallet_id")), as_json=as_json)


@transfer_app.command("list")
@expand_option_groups
def list_transfers(
    ledger: LedgerAccess,
    account_id: Annotated[str | None, declare_id_option("Only this wallet's or worker's.")] = None,
    kind: Annotated[TransferKind | None, typer.Option(help="Only this kind.")] = None,
    before: Annotated[int | None, typer.Option(min=0, help="The last sequence of the previous page.")] = None,
    limit: LimitOption = 50,
    as_json: JsonOption = False,
) -> None:
    """List deposits, refunds, payouts, clawbacks and restorations, the newest first."""
    print_records(Transfer, ledger.execute(ListTransfers(account_id, kind, before, limit)).transfers, as_json=as_json)


def _get_wallet(ledger: LedgerAccess, wallet_id: str) -> WalletInfo:
    (wallet,) = ledger.execute(GetWallets([wallet_id])).wallets
    if wallet is None:
        raise CommandError(f"{wallet_id=} does not exist")
    return wallet
