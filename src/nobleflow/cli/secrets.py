"""`nobleflow secrets`: create the secrets file, and rotate its entries in three steps without downtime."""

import contextlib
import copy
import os
import sys
from collections.abc import Iterator
from enum import StrEnum
from pathlib import Path
from typing import Annotated

import msgspec
import typer

from nobleflow.cli.common import (
    DEFAULT_DATA_DIR,
    AllowPlaintextOption,
    CommandError,
    DataDirOption,
    ForceOption,
    JsonOption,
    LedgerAddressesOption,
    RouterUrlOption,
    TlsCaFileOption,
    print_record,
)
from nobleflow.cli.extras import require_extra
from nobleflow.network.errors import ConfigError
from nobleflow.network.files import read_text_file
from nobleflow.network.secrets_file import get_ledger_secrets_file, read_ledger_secrets, read_secrets, write_secrets
from nobleflow.protocol.credentials import (
    LedgerSecrets,
    Secrets,
    compute_secret_id,
    derive_metrics_token,
    generate_secret,
    generate_secrets,
)
from nobleflow.protocol.ledger import RetireSecret
from nobleflow.protocol.secret_versions import compute_list_version, get_secret_generation

app = typer.Typer()
secrets_app = typer.Typer(no_args_is_help=True, help="Create and rotate the cluster's secrets.")
app.add_typer(secrets_app, name="secrets")


class SecretKind(StrEnum):
    CLUSTER = "cluster"
    SIGNING = "signing"
    ADMIN = "admin"
    MANAGEMENT = "management"
    LEDGER = "ledger"


class RotationStep(StrEnum):
    ADD = "add"
    PROMOTE = "promote"
    RETIRE = "retire"


@secrets_app.command("generate")
def generate_secrets_file(secrets_file: Path) -> None:
    """Write FILE.json for every node, and FILE.ledger.json for replicated ledger nodes only, with mode 0600."""
    ledger_secrets_file = get_ledger_secrets_file(secrets_file)
    _require_missing_file(secrets_file)
    _require_missing_file(ledger_secrets_file)
    _save_secrets(secrets_file, generate_secrets())
    _save_secrets(ledger_secrets_file, LedgerSecrets([generate_secret()]))
    typer.echo(f"wrote {secrets_file} for every node, and {ledger_secrets_file} for ledger nodes only", err=True)


@secrets_app.command("split")
def split_ledger_secret(secrets_file: Path) -> None:
    """Write FILE.ledger.json for ledger nodes that still trust the cluster secret, and begin to rotate away from it."""
    ledger_secrets_file = get_ledger_secrets_file(secrets_file)
    _require_missing_file(ledger_secrets_file)
    cluster_secret, *other_secrets = read_secrets(secrets_file).cluster_secrets
    if other_secrets:
        raise ConfigError(f"secrets_file={secrets_file} has several cluster_secrets; finish that rotation first")
    _save_secrets(ledger_secrets_file, LedgerSecrets([cluster_secret, _generate_successor(cluster_secret)]))
    typer.echo(f"wrote {ledger_secrets_file}; `secrets rotate --kind ledger` must still promote and retire", err=True)


@secrets_app.command("metrics-token")
def print_metrics_token(secrets_file: Path) -> None:
    """Print the bearer token with which Prometheus may read /metrics. It changes with the admin token."""
    typer.echo(derive_metrics_token(read_secrets(secrets_file).admin_tokens[0]))


@secrets_app.command("management-token")
def print_management_token(secrets_file: Path) -> None:
    """Print the bearer token of the management API. A file without one gets one; copy it to every router then."""
    secrets = read_secrets(secrets_file)
    if not secrets.management_tokens:
        previous = copy.deepcopy(secrets)
        secrets.management_tokens.append(generate_secret())
        _save_secrets(secrets_file, secrets, previous)
        typer.echo(f"added the token to {secrets_file}; copy that file to every router", err=True)
    typer.echo(secrets.management_tokens[0])


@secrets_app.command("rotate")
def rotate_secret(
    secrets_file: Path,
    kind: Annotated[SecretKind, typer.Option(help="The list to change. That of `ledger` is in FILE.ledger.json.")],
    step: Annotated[
        RotationStep,
        typer.Option(help="add: accept a new secret. promote: use the new secret. retire: accept only that one."),
    ],
    leaked: Annotated[
        bool, typer.Option("--leaked", help="The old signing secret has leaked, so renew no credential that it signed.")
    ] = False,
    permanent: Annotated[
        bool | None,
        typer.Option(
            help="By default, a signing secret's retirement is recorded in the ledger, and every router must confirm "
            "it. --no-permanent changes only the file.",
            show_default=False,
        ),
    ] = None,
    data_dir: DataDirOption = DEFAULT_DATA_DIR,
    ledger_addresses: LedgerAddressesOption = None,
    router_url: RouterUrlOption = None,
    tls_ca_file: TlsCaFileOption = None,
    allow_plaintext: AllowPlaintextOption = False,
    force: ForceOption = False,
    as_json: JsonOption = False,
) -> None:
    """Apply one step of a rotation. Copy the file to every node before the next step; nodes reload it by themselves."""
    secrets: Secrets | LedgerSecrets
    if leaked and kind != SecretKind.SIGNING:
        raise ConfigError(f"--leaked applies only to --kind signing, not to {kind}")
    retires_signing_secret = (kind, step) == (SecretKind.SIGNING, RotationStep.RETIRE)
    permanent = retires_signing_secret if permanent is None else permanent
    if permanent and not retires_signing_secret:
        raise ConfigError(f"--permanent applies only to --kind signing --step retire, not to {kind} and {step}")
    if kind == SecretKind.LEDGER:
        secrets = read_ledger_secrets(secrets_file)
        secrets_file, entries = get_ledger_secrets_file(secrets_file), secrets.ledger_secrets
    else:
        secrets = read_secrets(secrets_file)
        entries = {
            SecretKind.CLUSTER: secrets.cluster_secrets,
            SecretKind.SIGNING: secrets.signing_secrets,
            SecretKind.ADMIN: secrets.admin_tokens,
            SecretKind.MANAGEMENT: secrets.management_tokens,
        }[kind]
    previous = copy.deepcopy(secrets)
    if not entries:
        raise ConfigError(f"secrets_file={secrets_file} has no {kind} token to rotate")
    next_step = (RotationStep.PROMOTE, RotationStep.RETIRE, RotationStep.ADD)[compute_list_version(entries).step_index]
    if step != next_step:
        raise ConfigError(f"--step {step} is out of order: the next step for --kind {kind} is {next_step}")
    if leaked and step == RotationStep.RETIRE and isinstance(secrets, Secrets) and not secrets.is_signing_secret_leaked:
        raise ConfigError(
            "--leaked is too late at --step retire, because forged credentials may have been renewed: "
            "retire without it, and then rotate again with `--step add --leaked`"
        )
    if step == RotationStep.ADD:
        entries.append(_generate_successor(entries[0]))
    elif step == RotationStep.PROMOTE:
        entries.sort(key=get_secret_generation, reverse=True)
    else:
        if not force:
            if kind == SecretKind.SIGNING:
                typer.echo("`nobleflow volunteer list --old-credentials` names the workers at risk.", err=True)
                if not permanent:
                    typer.echo("With --no-permanent, routers that miss this rotation may keep the secret.", err=True)
            typer.confirm(f"Whatever relies on the old {kind} secret will be refused. Continue?", abort=True, err=True)
        if permanent:  # Before the file changes, so that the step can be repeated after a failure.
            require_extra("router", "retiring a signing secret")
            from nobleflow.cli.admin_client import AdminAccess
            from nobleflow.cli.ledger_access import LedgerAccess
            from nobleflow.cli.revocations import confirm_revocation

            ledger = LedgerAccess(data_dir, ledger_addresses, secrets_file, tls_ca_file)
            admin = AdminAccess(data_dir, router_url, None, secrets_file, tls_ca_file, allow_plaintext)
            successor_id, *retired_ids = map(compute_secret_id, entries)
            for secret_id in retired_ids:
                ledger.execute(RetireSecret(secret_id, successor_id))
            for secret_id in retired_ids:
                confirm_revocation(admin, ("retired", secret_id, successor_id))
        del entries[1:]
    if kind == SecretKind.SIGNING and isinstance(secrets, Secrets):
        secrets.is_signing_secret_leaked = (leaked or secrets.is_signing_secret_leaked) and step != RotationStep.RETIRE
    _save_secrets(secrets_file, secrets, previous)
    if kind == SecretKind.ADMIN and step == RotationStep.PROMOTE:
        typer.echo("Before `retire`, give Prometheus the new output of `nobleflow secrets metrics-token`.", err=True)
    print_record({"kind": kind, "step": step, "accepted_secret_count": len(entries)}, as_json=as_json)


def _generate_successor(secret: str) -> str:
    return f"g{get_secret_generation(secret) + 1}-{generate_secret()}"


def _require_missing_file(path: Path) -> None:
    if path.exists():
        raise ConfigError(f"secrets_file={path} exists; replacing it would lock out everything that relies on it")


@contextlib.contextmanager
def _lock_directory(path: Path) -> Iterator[None]:
    with contextlib.ExitStack() as stack:
        if sys.platform != "win32":  # Windows cannot open a directory.
            import fcntl

            stack.callback(os.close, descriptor := os.open(path, os.O_RDONLY))
            fcntl.flock(descriptor, fcntl.LOCK_EX)
        yield


def _save_secrets(
    secrets_file: Path, secrets: Secrets | LedgerSecrets, previous: Secrets | LedgerSecrets | None = None
) -> None:
    """Replace `previous`, which is None for a new file. Fail if another command has written the file meanwhile."""
    try:
        with _lock_directory(secrets_file.parent):
            if previous is None:
                _require_missing_file(secrets_file)
            elif msgspec.json.decode(read_text_file(secrets_file), type=type(previous)) != previous:
                raise CommandError(f"secrets_file={secrets_file} has changed meanwhile; repeat the command")
            write_secrets(secrets_file, secrets)
    except OSError as error:
        raise CommandError(f"cannot write secrets_file={secrets_file}: {error}") from error
