"""Runs `nobleflow` commands as an operator does."""

import asyncio
import json
import subprocess
import sys
from typing import Any

from nobleflow.bench.cluster import LocalCluster

NOBLEFLOW = [sys.executable, "-m", "nobleflow"]


async def run_command(*arguments: object, expected_code: int = 0, stdin: str = "") -> subprocess.CompletedProcess[str]:
    command = [*NOBLEFLOW, *map(str, arguments)]
    result = await asyncio.to_thread(subprocess.run, command, input=stdin, capture_output=True, text=True, timeout=120)
    assert result.returncode == expected_code, result
    return result


async def run_json_command(cluster: LocalCluster, *arguments: object, expected_code: int = 0) -> Any:
    options = ["--json", "--data-dir", cluster.config.directory]
    return json.loads((await run_command(*arguments, *options, expected_code=expected_code)).stdout)
