"""The `nobleflow` command. Only the module of the requested command is imported, which keeps start-up quick."""

import importlib
import io
import sys
from collections.abc import Iterable
from typing import Annotated

import typer

from nobleflow.cli.common import CommandError, ExitCode, print_error
from nobleflow.network.errors import ConfigError

# Each module of this package defines `app = typer.Typer()` with these top-level commands and groups.
MODULE_COMMANDS: dict[str, tuple[str, ...]] = {
    "demo": ("demo",),
    "dev": ("dev",),
    "chat": ("chat",),
    "worker": ("worker", "fingerprint"),
    "router": ("router", "config"),
    "operations": ("status", "drain", "segment"),
    "secrets": ("secrets",),
    "ledger_node": ("ledger",),  # Adds its commands to the group of cli/ledger.py.
    "accounts": ("wallet", "key", "volunteer", "receipt"),
    "bench": ("bench", "bench-host", "bench-describe", "bench-pool"),
    "check": ("check",),
}


def _print_version(is_requested: bool) -> None:
    if is_requested:
        from importlib.metadata import version

        print(f"nobleflow {version('nobleflow')}")
        raise typer.Exit


def build_app(module_names: Iterable[str] = MODULE_COMMANDS) -> typer.Typer:
    app = typer.Typer(no_args_is_help=True, add_completion=False, pretty_exceptions_enable=False)

    @app.callback()
    def describe_product(
        version: Annotated[bool, typer.Option("--version", callback=_print_version, help="Print the version.")] = False,
    ) -> None:
        """A streaming router that continues an answer at the next token when its worker vanishes, and bills once."""

    for module_name in module_names:
        app.add_typer(importlib.import_module(f"nobleflow.cli.{module_name}").app)
    return app


def main() -> None:
    if isinstance(sys.stdout, io.TextIOWrapper):
        sys.stdout.reconfigure(encoding="utf-8")  # The locale's encoding may lack an answer's characters.
    command = sys.argv[1] if len(sys.argv) > 1 else ""
    module_names = [name for name, commands in MODULE_COMMANDS.items() if command in commands]
    try:
        build_app(module_names or MODULE_COMMANDS)(prog_name="nobleflow")
    except ConfigError as error:
        print_error(str(error))
        sys.exit(ExitCode.INVALID)
    except CommandError as error:
        print_error(str(error))
        sys.exit(error.exit_code)
