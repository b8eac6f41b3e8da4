"""Runs the scripts in clients/javascript/test, which print JSON lines."""

import asyncio
import contextlib
import json
import os
from collections.abc import AsyncGenerator
from pathlib import Path
from typing import Any

SCRIPT_DIRECTORY = Path(__file__).parents[2] / "clients" / "javascript" / "test"


async def stream_script(
    name: str, ca_file: str | None = None, **parameters: Any
) -> AsyncGenerator[dict[str, Any], None]:
    environment = os.environ | ({"NODE_EXTRA_CA_CERTS": ca_file} if ca_file else {})
    process = await asyncio.create_subprocess_exec(
        "node",
        "--expose-gc",
        SCRIPT_DIRECTORY / name,
        json.dumps(parameters),
        stdout=asyncio.subprocess.PIPE,
        env=environment,
    )
    try:
        async for line in process.stdout:
            yield json.loads(line)
        assert await process.wait() == 0, f"{name} failed; `make test` installs its dependencies"
    finally:
        with contextlib.suppress(ProcessLookupError):
            process.terminate()
        await process.wait()


async def run_script(name: str, **parameters: Any) -> list[dict[str, Any]]:
    return [record async for record in stream_script(name, **parameters)]
