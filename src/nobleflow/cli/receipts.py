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
    print_table,
)
from nobleflow.cli.ledger_access import COMMAND_TIMEOUT_SECONDS, LedgerAccess
from nobleflow.cli.option_groups import expand_option_groups
from nobleflow.cli.stale_reservations import release_ended_receipts
from nobleflow.network.errors import ConfigError
from nobleflow.protocol.diagnosis import Diagnosis, describe_receipt
from nobleflow.protocol.identifiers import parse_receipt
from nobleflow.protocol.ledger import GetReceipts, ListReceipts, ReceiptInfo, RefundReceipt

_UNLISTED_FIELDS = ("output_credits_per_token", "prompt_credits", "worker_share_percent", "diagnosis")
_LISTED_FIELDS = [name for name in ReceiptInfo.__struct_fields__ if name not in _UNLISTED_FIELDS]

app = typer.Typer()
receipt_app = typer.Typer(no_args_is_help=True, help="List, show, refund and release receipts.")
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
    receipts = list(map(describe_receipt, page.receipts))
    if as_json:
        print_json(receipts)
    else:
        print_table([*_LISTED_FIELDS, "seconds"], map(_build_list_row, receipts))
    if len(receipts) == limit:
        typer.echo(f"There may be more: repeat this with --before {page.receipts[-1].receipt}", err=True)


receipt_app.command("release-ended")(release_ended_receipts)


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
    """Show a receipt's charge, payee and timing and, while the journal retains the stream, its workers."""
    fields = describe_receipt(_get_receipt(ledger, receipt))
    fields["segment_id"] = parse_receipt(receipt).segment_id.hex()
    stream, stream_error = None, None
    try:
        client = AdminClient(admin)
        stream = client.send_request("GET", f"/admin/streams/{receipt}", dict[str, Any])
    except (CommandError, ConfigError) as error:
        stream_error = str(error)
    if as_json:
        print_json(fields | {"stream": stream, "stream_error": stream_error})
        return
    diagnosis = fields.pop("diagnosis")
    print_record(fields | (_describe_stream(stream) if stream else {"stream_error": stream_error}), as_json=False)
    if diagnosis:
        _print_diagnosis(diagnosis)
    if stream:
        print()
        print_table(["epoch", "worker", "tokens", "cause", "assigned at"], _list_assignment_rows(stream))


def _build_list_row(receipt: dict[str, Any]) -> list[object]:
    fields, diagnosis = receipt | {"created_at": format_time(receipt["created_at"])}, receipt["diagnosis"]
    return [*(fields[name] for name in _LISTED_FIELDS), diagnosis and f"{diagnosis.total_seconds:.1f}"]


def _print_diagnosis(diagnosis: Diagnosis) -> None:
    stall, token_count = diagnosis.longest_stall, diagnosis.prompt_token_count
    notes = {
        "prefill": token_count and f"{token_count} prompt tokens",
        "generation": stall and f"longest stall: {stall.seconds:.2f} s before token {stall.offset} ({stall.cause})",
        "total": "the stream had no reader for a part of it" if diagnosis.has_lost_reader else None,
    }
    phases = asdict(diagnosis.phase_seconds) | {"total": diagnosis.total_seconds}
    print()
    print_table(
        ["phase", "seconds", "note"], [[name, f"{seconds:.3f}", notes.get(name)] for name, seconds in phases.items()]
    )
    if count := diagnosis.handoff_count:
        print()
        print_table(
            ["handoff", "seconds after acceptance", "before token", "cause"],
            [
                [f"{number} of {count}", f"{handoff.seconds_after_acceptance:.3f}", handoff.offset, handoff.cause]
                for number, handoff in enumerate(diagnosis.handoffs, 1)
            ],
        )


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
