"""`nobleflow volunteer`: credentials and earnings."""

from typing import Annotated

import msgspec
import typer

from nobleflow.cli.account_options import (
    AllowUnknownOption,
    AmountArgument,
    IdArgument,
    LimitOption,
    MaxSlotsOption,
    NewIdArgument,
    TransferIdOption,
    compute_start_time,
    declare_id_option,
)
from nobleflow.cli.admin_client import AdminAccess
from nobleflow.cli.common import (
    CommandError,
    ForceOption,
    JsonOption,
    print_record,
    print_records,
)
from nobleflow.cli.ledger_access import COMMAND_TIMEOUT_SECONDS, LedgerAccess
from nobleflow.cli.option_groups import expand_option_groups
from nobleflow.cli.revocations import confirm_revocation
from nobleflow.cli.volunteer_list import list_volunteers
from nobleflow.ledger import administration
from nobleflow.ledger.administration import Payout, PayoutResult
from nobleflow.ledger.client import BULK_TIMEOUT_SECONDS, LedgerClient
from nobleflow.network.errors import ConfigError
from nobleflow.protocol.credentials import DEFAULT_MAX_SLOTS, generate_id, sign_worker_credential
from nobleflow.protocol.ledger import (
    MAX_BULK_ITEMS,
    GetWorkerAccounts,
    ListSelfDealing,
    ListWorkerAccounts,
    ReissueCredential,
    RevokeWorker,
    SelfDealingPair,
    WithdrawEarnings,
    WorkerAccountList,
)

app = typer.Typer()
volunteer_app = typer.Typer(no_args_is_help=True, help="Enroll, list, pay and revoke volunteers.")
app.add_typer(volunteer_app, name="volunteer")

_ENROLLMENT_TIMEOUT_SECONDS = 3.0

AlreadySentOption = Annotated[
    bool,
    typer.Option(
        "--already-sent",
        help="After a restore: record money that was sent. It takes at most the balance, even if withheld.",
    ),
]


@volunteer_app.command("enroll")
@expand_option_groups
def enroll_volunteer(
    ledger: LedgerAccess,
    worker_id: NewIdArgument = None,
    max_slots: MaxSlotsOption = DEFAULT_MAX_SLOTS,
    as_json: JsonOption = False,
) -> None:
    """Create the first credential of one worker. For an id that was ever reissued, use `reissue` instead."""
    worker_ids = [worker_id := worker_id or generate_id("worker")]
    credential = sign_worker_credential(ledger.read_secrets(), worker_id, max_slots=max_slots)
    try:
        ledger.run_procedure(
            lambda client: administration.record_workers(client, worker_ids, _ENROLLMENT_TIMEOUT_SECONDS)
        )
    except (CommandError, ConfigError) as error:
        message = f"the credential is valid, but the ledger records {worker_id=} only once it connects: {error}"
        typer.echo(f"warning: {message}", err=True)
    print_record({"worker_id": worker_id, "credential": credential}, as_json=as_json)


@volunteer_app.command("reissue")
@expand_option_groups
def reissue_credential(
    ledger: LedgerAccess,
    admin: AdminAccess,
    worker_id: IdArgument,
    credential_id: Annotated[str | None, declare_id_option("To repeat a reissue. Default: a random one.")] = None,
    max_slots: MaxSlotsOption = DEFAULT_MAX_SLOTS,
    force: ForceOption = False,
    as_json: JsonOption = False,
) -> None:
    """Create a new credential for a worker, and refuse its earlier ones. It keeps its id and its earnings."""
    if not force:
        typer.confirm(f"Disconnect {worker_id=} and refuse its current credential?", abort=True, err=True)
    credential_id = credential_id or generate_id("credential")
    ledger.execute(ReissueCredential(worker_id, credential_id))
    credential = sign_worker_credential(ledger.read_secrets(), worker_id, credential_id, max_slots)
    # A worker reads the text output as its credential file, so that has no further field.
    record = {"worker_id": worker_id, "credential": credential}
    print_record(record | {"credential_id": credential_id} if as_json else record, as_json=as_json)
    confirm_revocation(admin, ("issued", worker_id, credential_id))  # The new one is valid even if this fails.


@volunteer_app.command("revoke")
@expand_option_groups
def revoke_volunteer(
    ledger: LedgerAccess,
    admin: AdminAccess,
    worker_id: IdArgument,
    allow_unknown: AllowUnknownOption = False,
    force: ForceOption = False,
    as_json: JsonOption = False,
) -> None:
    """Disconnect a worker and refuse its id permanently. It keeps its earnings."""
    if not force:
        typer.confirm(f"Revoke {worker_id=} permanently?", abort=True, err=True)
    if not allow_unknown:
        ledger.run_procedure(
            lambda client: administration.require_known_worker(client, worker_id, COMMAND_TIMEOUT_SECONDS)
        )
    ledger.execute(RevokeWorker(worker_id))
    confirm_revocation(admin, ("worker", worker_id, ""))
    print_record({"worker_id": worker_id, "is_revoked": True}, as_json=as_json)


volunteer_app.command("list")(list_volunteers)


@volunteer_app.command("earnings")
@expand_option_groups
def show_earnings(ledger: LedgerAccess, worker_id: IdArgument, as_json: JsonOption = False) -> None:
    """Show a worker's lifetime earnings, and the balance that it is still owed."""
    _print_account(ledger.execute(GetWorkerAccounts([worker_id])), as_json=as_json)


@volunteer_app.command("payout")
@expand_option_groups
def pay_out_earnings(
    ledger: LedgerAccess,
    worker_id: IdArgument,
    amount: AmountArgument,
    payout_id: TransferIdOption,
    already_sent: AlreadySentOption = False,
    as_json: JsonOption = False,
) -> None:
    """Take earnings out of the ledger, once for each payout id. Run it before you send the money."""
    operation = WithdrawEarnings("payout", worker_id, payout_id, amount, already_sent)
    _print_account(ledger.execute(operation), as_json=as_json)


@volunteer_app.command("balances")
@expand_option_groups
def list_balances(
    ledger: LedgerAccess,
    min_amount: Annotated[int, typer.Option(min=1, help="Omit a worker that is owed less.")] = 1,
    as_json: JsonOption = False,
) -> None:
    """List what each worker is owed, less the pay that awaits audits. With --json, that is the file for `payouts`."""

    async def read_pages(client: LedgerClient) -> list[Payout]:
        payouts: list[Payout] = []
        operation = ListWorkerAccounts(None, MAX_BULK_ITEMS)
        while page := (await client.execute(operation, COMMAND_TIMEOUT_SECONDS)).accounts:
            amounts = ((account.worker_id, account.balance - account.withheld) for account in page)
            payouts += (Payout(worker_id, amount) for worker_id, amount in amounts if amount >= min_amount)
            operation = ListWorkerAccounts(page[-1].worker_id, MAX_BULK_ITEMS)
        return payouts

    print_records(Payout, ledger.run_procedure(read_pages), as_json=as_json)


@volunteer_app.command("payouts")
@expand_option_groups
def pay_out_in_bulk(
    ledger: LedgerAccess,
    payouts_file: Annotated[typer.FileBinaryRead, typer.Argument(help="As `balances --json` prints it.")],
    payout_id: TransferIdOption,
    already_sent: AlreadySentOption = False,
    as_json: JsonOption = False,
) -> None:
    """Run `payout` for each worker of a file. It exits with 1 if any is refused, and the others still apply."""
    try:
        payouts = msgspec.json.decode(payouts_file.read(), type=list[Payout])
    except (msgspec.DecodeError, UnicodeDecodeError) as error:
        raise ConfigError(f"invalid payouts_file: {error}") from None
    ledger.execute(GetWorkerAccounts([]))  # An unreachable ledger fails here, after the short timeout.
    results = ledger.run_procedure(
        lambda client: administration.pay_out_earnings(
            client, payout_id, payouts, BULK_TIMEOUT_SECONDS, is_sent=already_sent
        )
    )
    refusals = [result for result in results if result.status != "paid"]
    # The status `paid` tells the operator to send the money.
    print_records(PayoutResult, refusals if already_sent else results, as_json=as_json)
    if refusals:
        raise CommandError(f"{len(refusals)} of {len(results)} payouts were refused")


@volunteer_app.command("clawback")
@expand_option_groups
def claw_back_earnings(
    ledger: LedgerAccess,
    worker_id: IdArgument,
    amount: AmountArgument,
    clawback_id: TransferIdOption,
    as_json: JsonOption = False,
) -> None:
    """Move unpaid earnings to the operator's revenue, once for each clawback id."""
    _print_account(ledger.execute(WithdrawEarnings("clawback", worker_id, clawback_id, amount)), as_json=as_json)


@volunteer_app.command("self-dealing")
@expand_option_groups
def list_self_dealing(
    ledger: LedgerAccess,
    hours: Annotated[float, typer.Option(min=0, help="The period, up to now. All its receipts are read.")] = 24,
    min_paid: Annotated[int, typer.Option(min=1, help="Omit a wallet that paid the worker fewer credits.")] = 5000,
    limit: LimitOption = 50,
    timeout_seconds: Annotated[float, typer.Option(min=1)] = 3600,
    as_json: JsonOption = False,
) -> None:
    """List wallets that spend far more on one worker, as when a user cancels until its own is assigned."""
    report = ledger.execute_long_scan(ListSelfDealing(compute_start_time(hours), min_paid, limit), timeout_seconds)
    print_records(SelfDealingPair, report.pairs, as_json=as_json)


def _print_account(result: WorkerAccountList, *, as_json: bool) -> None:
    (account,) = result.accounts
    causes = ", ".join(f"{count} {cause}" for cause, count in account.unpaid_counts.items()) or None
    print_record(account if as_json else msgspec.structs.asdict(account) | {"unpaid_counts": causes}, as_json=as_json)
