"""`nobleflow volunteer list`: every worker's standing, as its volunteer sees it."""

from collections.abc import Callable
from typing import Annotated, Any

import typer

from nobleflow.api.operations import WorkerPage
from nobleflow.cli.account_options import declare_id_option
from nobleflow.cli.admin_client import AdminAccess, AdminClient
from nobleflow.cli.common import JsonOption, print_json, print_table
from nobleflow.cli.option_groups import expand_option_groups
from nobleflow.network.errors import ConfigError
from nobleflow.protocol.standing import WorkerStatus

_COLUMNS: dict[str, Callable[[WorkerStatus], Any]] = {
    "worker": lambda worker: worker.worker_id,
    "router": lambda worker: worker.connection and worker.connection.router_id,
    "model": lambda worker: worker.connection and worker.connection.model,
    "used": lambda worker: worker.connection and worker.connection.used_slot_count,
    "slots": lambda worker: worker.connection and worker.connection.slot_count,
    "over-limit": lambda worker: (
        worker.connection and max(0, worker.connection.declared_slot_count - worker.connection.slot_count)
    ),
    "tokens/s": lambda worker: worker.connection and round(worker.connection.decode_tokens_per_second),
    "prefill/s": lambda worker: worker.connection and round(worker.connection.prefill_tokens_per_second),
    "rtt-ms": lambda worker: worker.connection and round(1000 * worker.connection.round_trip_seconds),
    "gaps": lambda worker: worker.connection and worker.connection.gap_count,
    "unpaid": lambda worker: sum(worker.count_unpaid_answers().values()),
    "main-cause": lambda worker: next(iter(worker.count_unpaid_answers()), None),
    "quarantines": lambda worker: worker.quarantine.count if worker.quarantine else 0,
    "last-cause": lambda worker: worker.quarantine and worker.quarantine.last_cause,
    "seconds-left": lambda worker: worker.quarantine and worker.quarantine.remaining_seconds,
    "audit": lambda worker: worker.audit_state or None,
    "withheld": lambda worker: worker.withheld,
    "earnings": lambda worker: worker.earnings,
    "balance": lambda worker: worker.balance,
}


@expand_option_groups
def list_volunteers(
    admin: AdminAccess,
    sort: Annotated[str, typer.Option(help=f"One of {', '.join(_COLUMNS)}. The highest number is first.")] = "worker",
    invitation_id: Annotated[str | None, declare_id_option("Only the workers that joined with it.")] = None,
    old_credentials: Annotated[
        bool, typer.Option("--old-credentials", help="Only connected workers that rely on the old signing secret.")
    ] = False,
    as_json: JsonOption = False,
) -> None:
    """List the workers with their slots, speeds, unpaid answers, quarantines, audit states and earnings."""
    if (get_value := _COLUMNS.get(sort.lower())) is None:
        raise ConfigError(f"{sort=} must be one of {', '.join(_COLUMNS)}")
    workers = _fetch_workers(AdminClient(admin))
    if invitation_id:
        workers = [worker for worker in workers if worker.worker_id.rpartition("-")[0] == invitation_id]
    if old_credentials:
        if offline_count := sum(worker.connection is None for worker in workers):
            typer.echo(f"warning: {offline_count} workers are offline, and may hold an old credential too", err=True)
        workers = [worker for worker in workers if worker.connection and worker.connection.has_old_credential]
    workers.sort(key=lambda worker: _build_sort_key(get_value(worker)))
    if as_json:
        print_json(workers)
    else:
        print_table(list(_COLUMNS), ([get_cell(worker) for get_cell in _COLUMNS.values()] for worker in workers))


def _fetch_workers(client: AdminClient) -> list[WorkerStatus]:
    path = "/admin/workers"
    workers: list[WorkerStatus] = []
    while (page := client.send_request("GET", path, WorkerPage)).workers:
        if page.silent_process_count:
            typer.echo(f"warning: {page.silent_process_count} router processes did not list their workers", err=True)
        workers += page.workers
        path = f"/admin/workers?after={workers[-1].worker_id}"
    return workers


def _build_sort_key(value: str | float | None) -> tuple[bool, str | float]:
    """Text ascends, numbers descend, and empty cells are last."""
    return value is None, value if isinstance(value, str) else -(value or 0)
