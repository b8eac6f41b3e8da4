"""`nobleflow receipt show`: a receipt's whole history, for a support question."""

from datetime import UTC, datetime
from typing import Any

from msgspec.structs import asdict

from nobleflow.cli.admin_client import AdminAccess, AdminClient
from nobleflow.cli.common import (
    CommandError,
    JsonOption,
    print_json,
    print_record,
    print_table,
)
from nobleflow.cli.ledger_access import LedgerAccess
from nobleflow.cli.option_groups import expand_option_groups
from nobleflow.network.errors import ConfigError
from nobleflow.protocol.identifiers import parse_receipt
from nobleflow.protocol.ledger import GetReceipts


@expand_option_groups
def show_receipt(ledger: LedgerAccess, admin: AdminAccess, receipt: str, as_json: JsonOption = False) -> None:
    """Show a receipt's charge and payee and, while the journal retains the stream, its workers and its end."""
    try:
        segment_id = parse_receipt(receipt).segment_id
    except ValueError as error:
        raise ConfigError(str(error)) from error
    (record,) = ledger.execute(GetReceipts([receipt])).receipts
    if record is None:
        raise CommandError(f"the ledger has no {receipt=}: it was never accepted, or it is past retention")
    fields: dict[str, Any] = asdict(record) | {"segment_id": segment_id.hex()}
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


def _describe_stream(stream: dict[str, Any]) -> dict[str, object]:
    end = stream["end"]
    return {
        "model": stream["model"],
        "created_at": _format_time(stream["created_at"]),
        "token_count": stream["token_count"],
        "end": end and (f"interrupted ({end['error']['code']})" if "error" in end else f"done ({end['reason']})"),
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
            _format_time(assignment["assigned_at"]),
        ]
        for assignment, end_offset in zip(assignments, end_offsets, strict=False)
    ]


def _format_time(unix_time: float) -> str:
    return datetime.fromtimestamp(unix_time, UTC).isoformat(timespec="milliseconds")
