"""The optional parts of the installation. This module needs only the standard library."""

from importlib.util import find_spec

from nobleflow.network.errors import ConfigError

_CLI_MODULES = ("typer",)
_WORKER_MODULES = (*_CLI_MODULES, "picows", "psutil")
_ROUTER_MODULES = (
    *_WORKER_MODULES,
    "asyncpg",
    "cryptography",
    "httptools",
    "numba",
    "prometheus_client",
    "uvloop",
)

# The modules whose presence shows that an extra of pyproject.toml is installed.
EXTRA_MODULES = {
    "cli": _CLI_MODULES,
    "worker": _WORKER_MODULES,
    "router": _ROUTER_MODULES,
    "postgres": (*_ROUTER_MODULES, "patroni", "psycopg"),
    "bench": (*_ROUTER_MODULES, "matplotlib"),
}


def has_extra(extra: str) -> bool:
    return all(find_spec(module_name) is not None for module_name in EXTRA_MODULES[extra])


def require_extra(extra: str, feature: str) -> None:
    """Call this before importing the modules of `feature`."""
    if not has_extra(extra):
        raise ConfigError(f'{feature} needs the "{extra}" extra: pip install "nobleflow[{extra}]"')
