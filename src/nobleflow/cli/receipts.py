"""`nobleflow receipt`: answers to support questions about charges."""

from typing import Annotated, Any

import typer
from msgspec.structs import asdict

from nobleflow.cli.account_options import (
    LimitOption,
    ReceiptArgument,
    compute_start_time,
    declare_id_option,
    validate_receipt,
)
from nobleflow.cli.admin_client import AdminAccess, AdminClient
from nobleflow.cli.common import (
    CommandError,
    JsonOption,
    format_time,
    print_json,
    print_record,
    print_records,
    print_table,
)
from nobleflow.cli.ledger_access import COMMAND_TIMEOUT_SECONDS, LedgerAccess
from nobleflow.cli.option_groups import expand_option_groups
from nobleflow.network.errors import ConfigError
from nobleflow.protocol.identifiers import parse_receipt
from nobleflow.protocol.ledger import GetReceipts, ListReceipts, ReceiptInfo, RefundReceipt

app = typer.Typer()
receipt_app = typer.Typer(no_args_is_help=True, help="List, show and refund receipts.")
app.add_typer(receipt_app, name="receipt")


@receipt_app.command("list")
@expand_option_groups
def list_receipts(
    ledger: LedgerAccess,
    wallet_id: Annotated[str | None, declare_id_option("Only this wallet's.")] = None,
    worker_id: Annotated[str | None, declare_id_option("Only those with this payee.")] = None,
    only_open: Annotated[bool, typer.Option("--open", help="Only those that are not settled yet.")] = False,
    hours: Annotated[float | None, typer.Option(min=0, help="Only those of this period, up to now.")] = None,
    before: Annotated[
        str | None, typer.Option(callback=validate_receipt, help="The last of the previous page.")
    ] = None,
    limit: LimitOption = 50,
    timeout_seconds: Annotated[float, typer.Option(min=1, help="--open and --worker-id can read every receipt.")] = 30,
    as_json: JsonOption = False,
) -> None:
    """List receipts, the newest first."""
    operation = ListReceipts(wallet_id, only_open, before, limit, worker_id, compute_start_time(hours), timeout_seconds)
    page = ledger.execute_long_scan(operation, timeout_seconds + COMMAND_TIMEOUT_SECONDS)
    print_records(ReceiptInfo, page.receipts, as_json=as_json)


@receipt_app.command("refund")
@expand_option_groups
def refund_receipt(ledger: LedgerAccess, receipt: ReceiptArgument, as_json: JsonOption = False) -> None:
    """Return a receipt's charge to its wallet, once. The worker keeps its pay unless you claw it back."""
    wallet = ledger.execute(RefundReceipt(_get_receipt(ledger, receipt).wallet_id, receipt))
    print_record(wallet, as_json=as_json)


@receipt_app.command("show")
@expand_option_groups
def show_receipt(
    ledger: LedgerAccess, admin: AdminAccess, receipt: ReceiptArgument, as_json: JsonOption = False
) -> None:
    """Show a receipt's charge, payee and end and, while the journal retains the stream, its workers and timing."""
    fields: dict[str, Any] = asdict(_get_receipt(ledger, receipt))
    fields["segment_id"] = parse_receipt(receipt).segment_id.hex()
    stream, stream_error = None, None
    try:
        client = AdminClient(admin)
        stream = client.send_request("GET", f"/admin/streams/{receipt}", dict[str, Any])
    except (CommandError, ConfigError) as error:
        stream_error = str(error)
    if as_json:
        print_json(fields | {"stream": stream, "stream_error": stream_error})
    elif stream is None:
        print_record(fields | {"stream_error": stream_error}, as_json=False)
    else:
        print_record(fields | _describe_stream(stream), as_json=False)
        print()
        print_table(["epoch", "worker", "tokens", "cause", "assigned at"], _list_assignment_rows(stream))


def _get_receipt(ledger: LedgerAccess, receipt: str) -> ReceiptInfo:
    (record,) = ledger.execute(GetReceipts([receipt])).receipts
    if record is None:
        raise CommandError(f"the ledger has no {receipt=}: it was never accepted, or it is past retention")
    return record


def _describe_stream(stream: dict[str, Any]) -> dict[str, object]:
    end, first_token_seconds, stall = stream["end"], stream["time_to_first_token_seconds"], stream["longest_stall"]
    return {
        "token_count": stream["token_count"],
        "end": end and (f"interrupted ({end['error']['code']})" if "error" in end else f"done ({end['reason']})"),
        "time_to_first_token": None if first_token_seconds is None else f"{first_token_seconds:.2f} s",
        "longest_stall": stall and f"{stall['seconds']:.2f} s before token {stall['offset']}",
        "longest_stall_started_at": stall and stall["started_at"],
        "longest_stall_cause": stall and stall["cause"],
        "routers": ", ".join(router_id or "forgotten" for router_id in stream["replica_router_ids"]),
    }


def _list_assignment_rows(stream: dict[str, Any]) -> list[list[object]]:
    assignments = stream["assignments"]
    end_offsets = [*(assignment["start_offset"] for assignment in assignments[1:]), stream["token_count"]]
    return [
        [
            assignment["epoch"],
            assignment["worker_id"],
            f"{assignment['start_offset']}-{end_offset - 1}" if end_offset > assignment["start_offset"] else None,
            assignment["cause"],
            format_time(assignment["assigned_at"]),
        ]
        for assignment, end_offset in zip(assignments, end_offsets, strict=False)
    ]
