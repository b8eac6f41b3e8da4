"""`nobleflow receipt release-ended`: releases the reservations whose settlements a restore has lost."""

import asyncio
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from typing import Annotated, Any

import typer

from nobleflow.cli.account_options import compute_start_time
from nobleflow.cli.admin_client import AdminAccess, AdminClient, AdminRefusalError
from nobleflow.cli.common import CommandError, ExitCode, ForceOption, JsonOption, print_record
from nobleflow.cli.ledger_access import LedgerAccess
from nobleflow.cli.option_groups import expand_option_groups
from nobleflow.ledger.client import BULK_TIMEOUT_SECONDS, LedgerClient
from nobleflow.protocol.ledger import MAX_BULK_ITEMS, GetWallets, ListReceipts, ReceiptInfo, ReleaseReceipt
from nobleflow.streams.messages import NOT_FOUND_MESSAGE

MIN_UNKNOWN_AGE_SECONDS = 60
"""The routers may yet accept the stream of a newer reservation."""
_THREAD_COUNT = 16


@expand_option_groups
def release_ended_receipts(
    ledger: LedgerAccess,
    admin: AdminAccess,
    hours: Annotated[float | None, typer.Option(min=0, help="Only those of this period, up to now.")] = None,
    timeout_seconds: Annotated[float, typer.Option(min=1, help="Without --hours, it reads every receipt.")] = 3600,
    force: ForceOption = False,
    as_json: JsonOption = False,
) -> None:
    """After a restore: release every open reservation that no router will settle. Running streams keep theirs."""
    if not force:
        typer.confirm("Those streams will be neither charged nor paid. Continue?", abort=True, err=True)
    admin_client, errors = AdminClient(admin), list[str]()
    admin_client.send_request("GET", "/admin/status", dict[str, Any])  # Unreachable routers fail here, and only once.
    counts = Counter(released_count=0, running_count=0, unknown_count=0)

    async def release_receipt(client: LedgerClient, executor: ThreadPoolExecutor, info: ReceiptInfo) -> None:
        age_seconds = client.get_receipt_time() - info.created_at
        try:
            is_ended = await asyncio.wrap_future(
                executor.submit(is_stream_ended, admin_client, info.receipt, age_seconds)
            )
        except CommandError as error:
            errors.append(f"receipt={info.receipt}: {error}")
            counts["unknown_count"] += 1
            return
        if is_ended:  # It changes nothing if the stream has settled since the list.
            result = await client.execute(ReleaseReceipt(info.receipt, info.wallet_id), BULK_TIMEOUT_SECONDS)
            counts["released_count"] += result.count
        else:
            counts["running_count"] += 1

    async def release_pages(client: LedgerClient) -> None:
        search = ListReceipts(only_open=True, limit=MAX_BULK_ITEMS, since=compute_start_time(hours))
        with ThreadPoolExecutor(_THREAD_COUNT) as executor:
            while True:
                page = (await client.execute(search, timeout_seconds)).receipts
                await asyncio.gather(*(release_receipt(client, executor, info) for info in page))
                if len(page) < search.limit:
                    return
                search.before = page[-1].receipt

    ledger.execute(GetWallets([]))  # An unreachable ledger fails here, after the short timeout.
    ledger.run_procedure(release_pages)
    print_record(counts, as_json=as_json)
    if errors:
        raise CommandError(
            f"{len(errors)} reservations stay, so repeat this; the first is {errors[0]}", ExitCode.UNHEALTHY
        )


def is_stream_ended(client: AdminClient, receipt: str, age_seconds: float) -> bool:
    """Return whether the routers will send no settlement. Raise CommandError if they cannot tell."""
    try:
        stream = client.send_request("GET", f"/admin/streams/{receipt}", dict[str, Any])
    except AdminRefusalError as error:
        # A proxy or a wrong URL gives 404 too.
        is_unknown = error.status == 410 or (error.status, str(error)) == (404, NOT_FOUND_MESSAGE)
        if is_unknown and age_seconds >= MIN_UNKNOWN_AGE_SECONDS:
            return True
        raise
    return bool(stream["is_settled"] or stream["is_settlement_refused"])
