"""`nobleflow ledger node` and `nobleflow ledger status`."""

import asyncio
from pathlib import Path
from typing import Annotated

import typer

from nobleflow.cli.common import (
    DEFAULT_DATA_DIR,
    AllowPlaintextOption,
    CommandError,
    DataDirOption,
    ExitCode,
    JsonOption,
    LedgerAddressesOption,
    SecretsFileOption,
    TlsCertFileOption,
    TlsKeyFileOption,
    print_json,
    print_table,
    resolve_ledger_addresses,
    resolve_secrets_file,
    split_list,
)
from nobleflow.cli.extras import require_extra
from nobleflow.cli.ledger import ExportDirOption, RetentionDaysOption, ledger_app
from nobleflow.ledger.node.binaries import MissingExecutableError, find_executable
from nobleflow.ledger.node.config import PORT_COUNT, Member, NodeConfig, parse_members
from nobleflow.ledger.node.recovery import NodeStatus, is_fully_replicated
from nobleflow.ledger.wallets.expiry_rules import DEFAULT_RETENTION_DAYS
from nobleflow.network.addresses import parse_address
from nobleflow.network.errors import ConfigError
from nobleflow.network.logs import configure_logging
from nobleflow.network.secrets_file import read_ledger_secrets, read_secrets
from nobleflow.network.tls import create_server_context, require_tls_outside_loopback
from nobleflow.network.version_file import load_cluster_version

app = typer.Typer()
app.add_typer(ledger_app, name="ledger")


@ledger_app.command("node")
def run_ledger_node(
    address: Annotated[
        str, typer.Option(help=f"This node's host:port, one of --members. It uses {PORT_COUNT} consecutive ports.")
    ],
    members: Annotated[str, typer.Option(help="host:port of all three nodes, separated by commas.")],
    data_dir: Annotated[Path, typer.Option(help="Where this node stores its data.")],
    secrets_file: Annotated[
        Path, typer.Option(envvar="NOBLEFLOW_SECRETS_FILE", help="FILE.json, with FILE.ledger.json beside it.")
    ],
    postgres_parameter: Annotated[
        list[str] | None, typer.Option(help="NAME=VALUE, such as shared_buffers=8GB. May be repeated.")
    ] = None,
    retention_days: RetentionDaysOption = DEFAULT_RETENTION_DAYS,
    export_dir: ExportDirOption = None,
    tls_cert_file: TlsCertFileOption = None,
    tls_key_file: TlsKeyFileOption = None,
    allow_plaintext: AllowPlaintextOption = False,
) -> None:
    """Run one of three replicated ledger nodes: the ledger service and PostgreSQL."""
    member = Member(*parse_address(address))
    has_tls = create_server_context(tls_cert_file, tls_key_file) is not None
    require_tls_outside_loopback(member.host, has_tls=has_tls, allow_plaintext=allow_plaintext)
    read_secrets(secrets_file)  # The service would otherwise fail and be restarted without end.
    load_cluster_version(data_dir)
    paths = {"export-dir": export_dir, "tls-cert-file": tls_cert_file, "tls-key-file": tls_key_file}
    config = NodeConfig(
        member=member,
        members=parse_members(split_list(members)),
        data_directory=data_dir.resolve(),
        secrets_file=secrets_file,
        postgres_parameters=_parse_parameters(postgres_parameter or []),
        service_arguments=[
            f"--retention-days={retention_days}",
            f"--node-data-dir={data_dir.resolve()}",
            *(f"--{name}={path}" for name, path in paths.items() if path),
            *(["--allow-plaintext"] if allow_plaintext else []),
        ],
    )
    require_extra("postgres", "a replicated ledger")
    try:
        find_executable("postgres")
    except MissingExecutableError as error:
        raise ConfigError(str(error)) from error

    from nobleflow.ledger.node.supervisor import run_node

    configure_logging(node=member.service_address)
    try:
        asyncio.run(run_node(config))
    except OSError as error:
        raise CommandError(f"cannot run the node at {address}: {error}") from error


@ledger_app.command("status")
def show_status(
    data_dir: DataDirOption = DEFAULT_DATA_DIR,
    ledger_addresses: LedgerAddressesOption = None,
    secrets_file: SecretsFileOption = None,
    as_json: JsonOption = False,
) -> None:
    """Show the role of each replicated ledger node. Exit code 0 means that any one of them may be stopped."""
    addresses = resolve_ledger_addresses(ledger_addresses, data_dir)
    if len(addresses) == 1:
        raise ConfigError(f"ledger_addresses={addresses} is a single service; only three replicated nodes have roles")
    members = parse_members(addresses)
    secrets_file = resolve_secrets_file(secrets_file, data_dir)
    ledger_secrets = read_ledger_secrets(secrets_file).ledger_secrets
    if not set(ledger_secrets).isdisjoint(read_secrets(secrets_file).cluster_secrets):
        typer.echo("warning: routers can be PostgreSQL superusers until `secrets rotate --kind ledger` ends", err=True)
    require_extra("postgres", "a replicated ledger")

    from nobleflow.ledger.node.status import fetch_statuses, open_operator_session

    async def fetch_all_statuses() -> dict[str, NodeStatus]:
        async with open_operator_session(ledger_secrets) as session:
            return await fetch_statuses(session, members, timeout_seconds=3)

    statuses = asyncio.run(fetch_all_statuses())
    nodes = [_describe_node(member, statuses.get(member.name)) for member in members]
    if as_json:
        print_json({"is_fully_replicated": is_fully_replicated(statuses), "nodes": nodes})
    else:
        print_table(list(nodes[0]), [list(node.values()) for node in nodes])
    if not is_fully_replicated(statuses):
        raise typer.Exit(ExitCode.UNHEALTHY if statuses else ExitCode.UNREACHABLE)


def _describe_node(member: Member, status: NodeStatus | None) -> dict[str, object]:
    return {
        "address": member.service_address,
        "role": status.role if status else "unreachable",
        "pending_rotations": status and status.pending_rotation_count,
        "waiting_reason": status and (status.waiting_reason or status.find_fault()),
    }


def _parse_parameters(assignments: list[str]) -> dict[str, str]:
    if invalid := [assignment for assignment in assignments if "=" not in assignment]:
        raise ConfigError(f"postgres_parameter={invalid[0]!r} must be NAME=VALUE")
    pairs = (assignment.split("=", 1) for assignment in assignments)
    return {name.lower().replace("-", "_"): value for name, value in pairs}  # As PostgreSQL reads its options.
