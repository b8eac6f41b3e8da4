"""Runs the system programs that set up network namespaces and file systems."""

import asyncio
import os
import shlex
import shutil
import subprocess
import sys
from pathlib import Path

from nobleflow.localcluster.errors import ClusterError, PrivilegeError


def require_privileges(purpose: str, programs: list[str]) -> None:
    if sys.platform != "linux" or os.geteuid() != 0 or not all(shutil.which(program) for program in programs):
        raise PrivilegeError(f"{purpose} need Linux, root privileges and these programs: {', '.join(programs)}")


async def run_program(*arguments: str | Path, input_text: str = "") -> str:
    """Return the program's standard output, or raise ClusterError with its standard error."""
    result = await asyncio.to_thread(subprocess.run, arguments, input=input_text, capture_output=True, text=True)
    if result.returncode != 0:
        command = shlex.join(map(str, arguments))
        raise ClusterError(f"{command} exited with code {result.returncode}: {result.stderr.strip()}")
    return result.stdout
