"""Keeps prompts and keys out of core files, which no deletion reaches."""

import sys
from contextlib import suppress
from pathlib import Path


def disable_core_files() -> None:
    """Child processes, such as a worker's llama-server, inherit both settings."""
    if sys.platform != "win32":
        import resource

        resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
        # Linux ignores that limit if `core_pattern` is a pipe. This filter leaves all memory out of the dump.
        with suppress(OSError):
            Path("/proc/self/coredump_filter").write_text("0")
