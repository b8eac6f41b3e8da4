"""The `nobleflow` command. Only the module of the requested command is imported, which keeps start-up quick."""

import gc
import os
import sys

from nobleflow.cli.core_files import disable_core_files
from nobleflow.cli.extras import require_extra
from nobleflow.cli.output_streams import reopen_output_streams
from nobleflow.network.errors import ConfigError

# Each module of this package defines `app = typer.Typer()`. The values are its extra and its top-level commands.
COMMAND_MODULES: dict[str, tuple[str, tuple[str, ...]]] = {
    "demo": ("router", ("demo",)),
    "dev": ("router", ("dev",)),
    "chat": ("cli", ("chat",)),
    "worker": ("worker", ("worker", "fingerprint")),
    "standing": ("worker", ("standing",)),
    "pause": ("worker", ("pause", "resume")),
    "calibrate": ("router", ("calibrate",)),
    "router": ("router", ("router", "compile", "config")),
    "operations": ("cli", ("status", "drain", "segment", "upgrade")),
    "secrets": ("cli", ("secrets",)),
    "ledger_node": ("router", ("ledger",)),  # Adds its commands to the group of cli/ledger.py.
    "accounts": ("router", ("wallet", "transfer")),
    "keys": ("router", ("key",)),
    "usage": ("router", ("usage",)),
    "volunteers": ("router", ("volunteer",)),
    "invitations": ("router", ("invitation",)),
    "auditor": ("router", ("auditor", "audit")),
    "receipts": ("router", ("receipt",)),
    "bench": ("bench", ("bench", "bench-host", "bench-describe", "bench-pool")),
    "check": ("router", ("check",)),
}


def main() -> None:
    reopen_output_streams()
    disable_core_files()
    command = sys.argv[1] if len(sys.argv) > 1 else ""
    if command == "router":
        # Its imports create almost no garbage, and NumPy would start a thread per CPU for routines that it never calls.
        gc.set_threshold(1_000_000)
        os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")
    modules = {name: (extra, commands) for name, (extra, commands) in COMMAND_MODULES.items() if command in commands}
    try:
        for extra, _ in modules.values():
            require_extra(extra, f"`nobleflow {command}`")
        require_extra("cli", "the `nobleflow` command")
    except ConfigError as error:
        print(f"error: {error}", file=sys.stderr)
        sys.exit(2)

    from nobleflow.cli.application import run_application

    run_application(modules or COMMAND_MODULES)
