"""`nobleflow router`, and the commands for its configuration file."""

import importlib
import os
import signal
from inspect import Parameter
from pathlib import Path
from typing import Annotated, Any

import msgspec
import typer

from nobleflow.cli.common import JsonOption, print_record
from nobleflow.cli.option_groups import set_signature
from nobleflow.network.errors import ConfigError
from nobleflow.router.config_sources import (
    CONFIG_FILE_VARIABLE,
    Setting,
    build_sample_config,
    format_toml_value,
    list_settings,
    load_config,
)
from nobleflow.router.runtime.config_watcher import ConfigWatcher
from nobleflow.router.runtime.moderation import read_moderation_token
from nobleflow.router.runtime.security import load_security
from nobleflow.router.runtime.vocabulary_files import read_model_vocabulary

app = typer.Typer()
config_app = typer.Typer(no_args_is_help=True, help="Print or validate a router's configuration file.")


def start_router(config: Path | None, **options: list[str] | str | bool | None) -> None:
    """Run a router: a supervisor and one process per core. SIGTERM drains it, and a second signal ends it at once.

    A flag overrides its NOBLEFLOW_* variable, which overrides the key in --config. Changes of the models and of
    some limits in that file apply while the router runs, and at once after SIGHUP.
    """
    flags = {
        name: value if isinstance(value, list) else [str(value)] for name, value in options.items() if value is not None
    }
    watcher = ConfigWatcher(config, os.environ, flags)
    signal.signal(signal.SIGHUP, watcher.request_reload)  # Before the import, which may compile for half a minute.
    from nobleflow.router.runtime.startup import run_router

    raise typer.Exit(run_router(watcher))


@app.command("compile")
def compile_data_plane() -> None:
    """Compile the routers' and the ledger's loops into $XDG_CACHE_HOME/nobleflow, so that no start has to."""
    from nobleflow.dataplane.kernels.cache import write_errors

    importlib.import_module("nobleflow.router.runtime.process")
    importlib.import_module("nobleflow.ledger.log.row_kernels")
    if write_errors:
        raise ConfigError(f"set XDG_CACHE_HOME to a directory in which compiled code can be cached: {write_errors[0]}")


def _build_annotation(setting: Setting) -> Any:
    flag = setting.name.replace("_", "-")
    has_default = setting.default not in (msgspec.NODEFAULT, "", (), None)
    option = {"help": setting.description, "show_default": has_default and format_toml_value(setting.default)}
    if isinstance(setting.type, msgspec.inspect.BoolType):
        return Annotated[bool | None, typer.Option(f"--{flag}/--no-{flag}", **option)]  # type: ignore[call-overload]
    value_type = list[str] | None if setting.is_list else str | None
    return Annotated[value_type, typer.Option(f"--{flag}", metavar="VALUE", **option)]  # type: ignore[call-overload]


_ANNOTATIONS = {
    "config": Annotated[Path | None, typer.Option(envvar=CONFIG_FILE_VARIABLE, help="A TOML file of settings.")],
    **{setting.name: _build_annotation(setting) for setting in list_settings()},
}
set_signature(
    start_router,
    [Parameter(name, Parameter.KEYWORD_ONLY, default=None, annotation=value) for name, value in _ANNOTATIONS.items()],
)
app.command("router")(start_router)
app.add_typer(config_app, name="config")


@config_app.command("sample")
def print_sample_config() -> None:
    """Print a file with every setting, its description and its default."""
    print(build_sample_config(), end="")


@config_app.command("validate")
def validate_config(config_file: Path, as_json: JsonOption = False) -> None:
    """Check a file, the environment, and the secrets and certificates that they name. Print the effective settings."""
    config = load_config(config_file, os.environ, {})
    load_security(config)
    read_moderation_token(config)
    for model in config.models:
        read_model_vocabulary(model)
    settings = msgspec.structs.asdict(config)
    print_record(
        settings if as_json else {name: format_toml_value(settings[name]) for name in settings}, as_json=as_json
    )
