"""Stores the ledger's progress, so that a process notices a ledger that was replaced while it was down."""

import asyncio
import contextlib
import os
import zlib
from pathlib import Path

from nobleflow.ledger.client import LedgerClient

STORE_INTERVAL_SECONDS = 5.0

_PROGRESS_BYTES = 16


def read_progress(path: Path) -> int:
    """Return 0 if the file is missing or damaged."""
    try:
        content = path.read_bytes()
    except OSError:
        return 0
    progress = int.from_bytes(content[:_PROGRESS_BYTES])
    return progress if content == _encode_progress(progress) else 0


async def store_progress(ledger: LedgerClient, path: Path) -> None:
    """Run until cancelled. A failed write is repeated; the journal reports the disk's failure."""
    stored_progress = None
    while True:
        await asyncio.sleep(STORE_INTERVAL_SECONDS)
        if (progress := ledger.progress) != stored_progress:
            with contextlib.suppress(OSError):
                await asyncio.to_thread(_write_progress, path, progress)
                stored_progress = progress


def _write_progress(path: Path, progress: int) -> None:
    """An earlier value also shows an empty ledger, so the file is overwritten in place and not synced."""
    with open(os.open(path, os.O_WRONLY | os.O_CREAT, 0o600), "wb") as file:
        file.truncate(file.write(_encode_progress(progress)))


def _encode_progress(progress: int) -> bytes:
    content = progress.to_bytes(_PROGRESS_BYTES)
    return content + zlib.crc32(content).to_bytes(4)
