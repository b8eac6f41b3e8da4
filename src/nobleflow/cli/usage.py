"""`nobleflow usage`: what was spent, by hour, wallet, key, user and model."""

from itertools import compress
from typing import Annotated

import typer
from msgspec.structs import astuple, replace

from nobleflow.cli.account_options import compute_start_time, declare_id_option
from nobleflow.cli.common import JsonOption, format_time, print_json, print_table
from nobleflow.cli.ledger_access import COMMAND_TIMEOUT_SECONDS, LedgerAccess
from nobleflow.cli.option_groups import expand_option_groups
from nobleflow.network.errors import ConfigError
from nobleflow.protocol.ledger import GetUsage
from nobleflow.protocol.usage import (
    MAX_USAGE_ROWS,
    USAGE_DIMENSIONS,
    UsageRow,
    build_user_label,
    parse_dimensions,
    round_start_time,
)

app = typer.Typer()

_SUM_COLUMNS = "requests", "prompt tokens", "tokens", "charged", "refunded", "paid"
_GROUP_BY_HELP = f"One row for each combination of these. Default: {','.join(USAGE_DIMENSIONS)}, or hour,model if many."


@app.command("usage")
@expand_option_groups
def show_usage(
    ledger: LedgerAccess,
    wallet_id: Annotated[str | None, declare_id_option("Only this wallet's.")] = None,
    key_id: Annotated[str | None, declare_id_option("Only this key's. With --wallet-id it is much faster.")] = None,
    user: Annotated[str | None, typer.Option(help="Only the requests with this `user`.")] = None,
    model: Annotated[str | None, typer.Option(help="Only this model's.")] = None,
    hours: Annotated[float, typer.Option(min=0, help="The period, up to now.")] = 24,
    group_by: Annotated[str | None, typer.Option(help=_GROUP_BY_HELP)] = None,
    timeout_seconds: Annotated[float, typer.Option(min=1, help="For reading all wallets' receipts.")] = 600,
    as_json: JsonOption = False,
) -> None:
    """Add up the requests, tokens and credits of the settled streams."""
    try:
        dimensions = None if group_by is None else parse_dimensions(group_by)
    except ValueError as error:
        raise ConfigError(str(error)) from None
    since = compute_start_time(hours)
    operation = GetUsage(
        round_start_time(since) if hours >= 1 else since,
        wallet_id=wallet_id,
        key_id=key_id,
        user=build_user_label(user),
        model=model,
        group_by=dimensions,
        limit=MAX_USAGE_ROWS,
        timeout_seconds=timeout_seconds,
    )
    report = ledger.execute_long_scan(operation, timeout_seconds + COMMAND_TIMEOUT_SECONDS)
    if report.since > operation.since:
        typer.echo(f"warning: receipts before {format_time(report.since)} have expired; see the exports", err=True)
    page, usage_rows, dimensions = report, report.rows, report.group_by
    if group_by is None and dimensions != USAGE_DIMENSIONS:
        typer.echo("note: the period has too many receipts for more groups; give --wallet-id or --group-by", err=True)
    while page.next_group:
        page = ledger.execute(replace(operation, after=page.next_group), timeout_seconds + COMMAND_TIMEOUT_SECONDS)
        usage_rows += page.rows
    # Streams may settle between two pages, so no page's total is that of all these rows.
    sums = zip(*(astuple(row)[len(USAGE_DIMENSIONS) :] for row in usage_rows), strict=True)
    total = UsageRow(None, None, None, None, None, *map(sum, sums)) if usage_rows else report.total
    if as_json:
        print_json({"since": report.since, "rows": usage_rows, "total": total, "group_by": dimensions})
        return
    shown = [name in dimensions for name in USAGE_DIMENSIONS] + [True] * len(_SUM_COLUMNS)
    rows = [list(compress(_build_cells(row), shown)) for row in (*usage_rows, total)]
    if dimensions:
        rows[-1][0] = "total"
    print_table(list(compress((*USAGE_DIMENSIONS, *_SUM_COLUMNS), shown)), rows if dimensions else rows[-1:])


def _build_cells(row: UsageRow) -> list[object]:
    return [row.hour and format_time(row.hour), *astuple(row)[1:]]
