"""Runs `nobleflow` commands as an operator does."""

import asyncio
import json
import subprocess
import sys
from pathlib import Path
from typing import Any

from nobleflow.localcluster import LocalCluster

NOBLEFLOW = [sys.executable, "-m", "nobleflow"]


async def run_program(
    *command: object, expected_code: int = 0, stdin: str = "", cwd: Path | None = None, timeout_seconds: float = 120
) -> subprocess.CompletedProcess[str]:
    options = {"input": stdin, "cwd": cwd, "capture_output": True, "text": True, "timeout": timeout_seconds}
    result = await asyncio.to_thread(subprocess.run, list(map(str, command)), **options)
    assert result.returncode == expected_code, result
    return result


async def run_command(*arguments: object, **options: Any) -> subprocess.CompletedProcess[str]:
    return await run_program(*NOBLEFLOW, *arguments, **options)


async def run_json_command(cluster: LocalCluster, *arguments: object, expected_code: int = 0) -> Any:
    options = ["--json", "--data-dir", cluster.config.directory]
    return json.loads((await run_command(*arguments, *options, expected_code=expected_code)).stdout)
