"""Runs system commands and the public `nobleflow` command."""

import asyncio
import json
import os
import sys
from pathlib import Path
from typing import Any

NOBLEFLOW = [sys.executable, "-m", "nobleflow"]


class CommandError(Exception):
    pass


def read_admin_token(secrets_file: Path) -> str:
    return json.loads(secrets_file.read_text())["admin_tokens"][0]


async def run_command(*arguments: object, input_text: str = "", allowed_codes: tuple[int, ...] = (0,)) -> str:
    pipe = asyncio.subprocess.PIPE
    # Unbuffered, CPython drops the rest of a large write to a pipe if the write is interrupted.
    environment = os.environ | {"PYTHONUNBUFFERED": ""}
    process = await asyncio.create_subprocess_exec(
        *map(str, arguments), stdin=pipe, stdout=pipe, stderr=pipe, env=environment
    )
    output, errors = await process.communicate(input_text.encode())
    if process.returncode not in allowed_codes:
        raise CommandError(f"{arguments} exited with {process.returncode}: {(output + errors).decode()[-2000:]}")
    return output.decode()


class LedgerCommands:
    def __init__(self, ledger_addresses: str, secrets_file: Path) -> None:
        self.secrets_options = ["--secrets-file", secrets_file, "--json"]
        self.options = ["--ledger-addresses", ledger_addresses, *self.secrets_options]
        self.semaphore = asyncio.Semaphore(3)

    async def run(self, *arguments: object, allowed_codes: tuple[int, ...] = (0,), timeout_seconds: float = 600) -> Any:
        """Repeat an idempotent command until it succeeds, and return its JSON output."""
        options = self.secrets_options if arguments[:2] == ("volunteer", "enroll") else self.options
        deadline = asyncio.get_running_loop().time() + timeout_seconds
        while True:
            try:
                async with self.semaphore:
                    return json.loads(await run_command(*NOBLEFLOW, *arguments, *options, allowed_codes=allowed_codes))
            except CommandError:
                if asyncio.get_running_loop().time() > deadline:
                    raise
                await asyncio.sleep(1)

    async def list_receipts(self, *filters: str) -> list[dict[str, Any]]:
        page_size = 5000
        receipts: list[dict[str, Any]] = []
        while True:
            cursor = ["--before", receipts[-1]["receipt"]] if receipts else []
            page = await self.run("receipt", "list", "--limit", page_size, *filters, *cursor)
            receipts += page
            if len(page) < page_size:
                return receipts
