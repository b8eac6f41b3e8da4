"""`nobleflow ledger serve`, `audit` and `release`."""

import asyncio
import contextlib
import signal
import ssl
from collections.abc import Awaitable, Callable
from functools import partial
from pathlib import Path
from typing import Annotated

import msgspec
import typer

from nobleflow.cli.common import (
    AllowPlaintextOption,
    CommandError,
    ExitCode,
    ForceOption,
    JsonOption,
    TlsCaFileOption,
    TlsCertFileOption,
    TlsKeyFileOption,
    print_error,
    print_record,
)
from nobleflow.cli.ledger_access import LedgerAccess
from nobleflow.cli.option_groups import expand_option_groups
from nobleflow.ledger.client import LEDGER_SERVICE
from nobleflow.ledger.service.writer_process import WriterProcess, start_writer_processes
from nobleflow.ledger.storage.interface import TableStorage
from nobleflow.ledger.storage.postgres import PostgresStorage
from nobleflow.ledger.storage.sqlite import SqliteStorage
from nobleflow.ledger.wallets.expiry_rules import DEFAULT_RETENTION_DAYS
from nobleflow.network.accepted_files import AcceptedFiles
from nobleflow.network.addresses import format_address
from nobleflow.network.certificates import CertificateInstaller, accept_initial_files, watch_certificates
from nobleflow.network.errors import ConfigError
from nobleflow.network.event_loop import configure_server_process, run_event_loop
from nobleflow.network.huge_pages import maintain_huge_pages
from nobleflow.network.link import LinkOptions
from nobleflow.network.logs import configure_logging
from nobleflow.network.secrets_file import read_secrets, watch_secrets
from nobleflow.network.tasks import run_background_tasks
from nobleflow.network.tls import create_operator_context, create_server_context, require_tls_outside_loopback
from nobleflow.network.version_file import load_cluster_version
from nobleflow.protocol.identifiers import parse_receipt
from nobleflow.protocol.ledger import RELEASED_END_REASON, Audit, ConfirmLedger, GetReceipts, ReleaseReceipt
from nobleflow.protocol.versions import ClusterVersion

app = typer.Typer()
ledger_app = typer.Typer(no_args_is_help=True, help="Run and audit the ledger.")
app.add_typer(ledger_app, name="ledger")

RetentionDaysOption = Annotated[
    int, typer.Option(envvar="NOBLEFLOW_RETENTION_DAYS", min=1, help="Older receipts are exported, then deleted.")
]
ExportDirOption = Annotated[
    Path | None,
    typer.Option(
        envvar="NOBLEFLOW_EXPORT_DIR",
        parser=Path,  # The default parser calls stat(), which blocks while the storage hangs.
        metavar="PATH",
        help="Where old receipts go. Default: DATA_DIR/exports with SQLite; with PostgreSQL, nothing is deleted.",
    ),
]


@ledger_app.command("serve")
def run_service(
    secrets_file: Annotated[Path, typer.Option(envvar="NOBLEFLOW_SECRETS_FILE", help="The cluster's secrets file.")],
    data_dir: Annotated[Path | None, typer.Option(help="Store the ledger in SQLite, in this directory.")] = None,
    dsn: Annotated[str | None, typer.Option(envvar="NOBLEFLOW_DSN", help="Store the ledger in PostgreSQL.")] = None,
    host: Annotated[str, typer.Option(envvar="NOBLEFLOW_HOST", help="The address to listen on.")] = "127.0.0.1",
    port: Annotated[int, typer.Option(min=1, max=65535, help="The port to listen on.")] = 8430,
    retention_days: RetentionDaysOption = DEFAULT_RETENTION_DAYS,
    export_dir: ExportDirOption = None,
    switch_to_log: Annotated[
        bool,
        typer.Option(
            envvar="NOBLEFLOW_SWITCH_TO_LOG",
            help="Store the ledger as a log from cluster version 2 on, which cannot be undone.",
        ),
    ] = True,
    tls_cert_file: TlsCertFileOption = None,
    tls_key_file: TlsKeyFileOption = None,
    tls_ca_file: TlsCaFileOption = None,
    allow_plaintext: AllowPlaintextOption = False,
    activity_descriptor: Annotated[int | None, typer.Option(hidden=True)] = None,
    accepted_files_descriptor: Annotated[int | None, typer.Option(hidden=True)] = None,
    node_data_dir: Annotated[Path | None, typer.Option(hidden=True)] = None,
) -> None:
    """Run the ledger service on embedded SQLite or on an existing PostgreSQL database."""
    storage: TableStorage
    if dsn and not data_dir:
        storage = PostgresStorage(dsn)
    elif data_dir and not dsn:
        storage = SqliteStorage(data_dir)
        export_dir = export_dir or data_dir / "exports"
    else:
        raise ConfigError("give exactly one of --data-dir (SQLite) and --dsn (PostgreSQL)")
    tls_context, reloaders = _load_certificate(tls_cert_file, tls_key_file, tls_ca_file, accepted_files_descriptor)
    require_tls_outside_loopback(host, has_tls=tls_context is not None, allow_plaintext=allow_plaintext)
    # A standby cannot store the version in its database, and must not be promoted with a release that is too old.
    cluster_version = load_cluster_version(node_data_dir) if node_data_dir else ClusterVersion()
    options = LinkOptions(LEDGER_SERVICE, read_secrets(secrets_file), tls_context, cluster_version=cluster_version)
    address = format_address(host, port)
    reloaders.append(partial(watch_secrets, secrets_file, options.secrets))

    async def serve_until_signal(writers: list[WriterProcess]) -> None:
        # Neither the other commands nor the writer processes pay the half second and the memory for Numba.
        from nobleflow.ledger.log.storage import LogStorage
        from nobleflow.ledger.service.retention import RetentionPolicy
        from nobleflow.ledger.service.server import serve_ledger

        retention = RetentionPolicy(retention_days * 86400, export_dir) if export_dir else None
        service_task = asyncio.create_task(
            serve_ledger(
                LogStorage(storage, starts_log=switch_to_log), address, options, retention, writers, activity_descriptor
            )
        )
        for signal_number in (signal.SIGINT, signal.SIGTERM):
            asyncio.get_running_loop().add_signal_handler(signal_number, service_task.cancel)
        with run_background_tasks([*reloaders, maintain_huge_pages]):
            await asyncio.wait([service_task])
        if not service_task.cancelled():
            service_task.result()

    configure_server_process()
    try:
        with contextlib.ExitStack() as stack:
            writers = stack.enter_context(start_writer_processes(dsn)) if dsn else []
            configure_logging()
            run_event_loop(serve_until_signal(writers))
    except ChildProcessError as error:
        raise CommandError(str(error)) from error
    except OSError as error:
        raise CommandError(f"cannot serve on {address}: {error}") from error


@ledger_app.command("audit")
@expand_option_groups
def run_audit(
    ledger: LedgerAccess,
    timeout_seconds: Annotated[float, typer.Option(min=1, help="The audit reads every stored receipt.")] = 3600,
    as_json: JsonOption = False,
) -> None:
    """Recompute every balance from transfers and receipts. Exit code 4 means that the ledger does not balance."""
    report = ledger.execute_long_scan(Audit(), timeout_seconds)
    fields = msgspec.structs.asdict(report) | {"is_balanced": not report.violations}
    print_record(fields if as_json else fields | {"violations": len(report.violations)}, as_json=as_json)
    for violation in report.violations:
        print_error(violation)
    if report.violations:
        raise typer.Exit(ExitCode.UNHEALTHY)


@ledger_app.command("confirm")
@expand_option_groups
def confirm_ledger(
    ledger: LedgerAccess,
    replaced_id: Annotated[str, typer.Argument(help="The id of the lost ledger, from a router's log.")],
    force: ForceOption = False,
    as_json: JsonOption = False,
) -> None:
    """Give up a lost ledger: let the routers that expect it use the one that runs now."""
    if not force:
        typer.confirm("Its balances and unsettled answers will be lost. Continue?", abort=True, err=True)
    ledger.execute(ConfirmLedger(replaced_id))
    print_record({"replaced_id": replaced_id}, as_json=as_json)


@ledger_app.command("release")
@expand_option_groups
def release_receipt(
    ledger: LedgerAccess,
    receipt: Annotated[str, typer.Argument(help="An open receipt whose stream no longer runs.")],
    force: ForceOption = False,
    as_json: JsonOption = False,
) -> None:
    """After a restore from a backup: release the reservation of a stream that had already ended."""
    try:
        segment_id = parse_receipt(receipt).segment_id
    except ValueError as error:
        raise ConfigError(str(error)) from error
    if not force:
        typer.confirm("The stream will be neither charged nor paid. Continue?", abort=True, err=True)
    (info,) = ledger.execute(GetReceipts([receipt])).receipts
    is_released = False
    if info and info.state == "reserved":
        ledger.execute(ReleaseReceipt(receipt, info.wallet_id))
        # The operation's own count is 0 if its first response was lost.
        (info,) = ledger.execute(GetReceipts([receipt])).receipts
        is_released = info is not None and info.end_reason == RELEASED_END_REASON
    print_record({"segment_id": segment_id.hex(), "released_count": int(is_released)}, as_json=as_json)


def _load_certificate(
    cert_file: Path | None, key_file: Path | None, ca_file: Path | None, descriptor: int | None
) -> tuple[ssl.SSLContext | None, list[Callable[[], Awaitable[None]]]]:
    """Return the context and its reloaders. `descriptor` is that of the supervising node's AcceptedFiles."""
    if not (cert_file and key_file):
        return create_server_context(cert_file, key_file), []
    files = str(cert_file), str(key_file)
    accepted_files = AcceptedFiles.create_empty() if descriptor is None else AcceptedFiles(descriptor)
    with accepted_files.open_copies() as copy_paths:
        context = create_server_context(*(copy_paths.get(file, file) for file in files))
        assert context is not None
        installer = CertificateInstaller(context, *files, ca_file, copy_paths)
    if not copy_paths:
        create_operator_context(ca_file)  # An unreadable file would otherwise refuse every renewal.
        accept_initial_files(files, accepted_files)
    return context, [partial(watch_certificates, files, installer.load_files, accepted_files)]
