"""Assembles the commands' modules into one Typer application and runs it."""

import importlib
import sys
from collections.abc import Mapping, Sequence
from typing import Annotated, Any

import typer
from typer.core import TyperGroup

from nobleflow.cli.common import CommandError, ExitCode, print_error
from nobleflow.cli.extras import has_extra
from nobleflow.cli.output_streams import redact_credentials
from nobleflow.network.errors import ConfigError


class _RedactingGroup(TyperGroup):
    """Typer's usage errors quote the argument that they refuse."""

    def invoke(self, ctx: Any) -> Any:
        try:
            return super().invoke(ctx)
        except typer.TyperException as error:
            error.message = redact_credentials(error.message)
            raise


def _print_version(is_requested: bool) -> None:
    if is_requested:
        from importlib.metadata import version

        print(f"nobleflow {version('nobleflow')}")
        raise typer.Exit


def run_application(modules: Mapping[str, tuple[str, Sequence[str]]]) -> None:
    """`modules` gives the extra and the commands of each module name."""
    app = typer.Typer(cls=_RedactingGroup, no_args_is_help=True, add_completion=False, pretty_exceptions_enable=False)

    @app.callback()
    def describe_product(
        version: Annotated[bool, typer.Option("--version", callback=_print_version, help="Print the version.")] = False,
    ) -> None:
        """A streaming router that continues an answer at the next token when its worker vanishes, and bills once."""

    for module_name, (extra, commands) in modules.items():
        if has_extra(extra):
            app.add_typer(importlib.import_module(f"nobleflow.cli.{module_name}").app)
        else:
            for command in commands:
                app.command(command, help=f'Needs the "{extra}" extra.', rich_help_panel="Not installed")(lambda: None)
    try:
        app(prog_name="nobleflow")
    except ConfigError as error:
        print_error(str(error))
        sys.exit(ExitCode.INVALID)
    except CommandError as error:
        print_error(str(error))
        sys.exit(error.exit_code)
