"""Stores the ledger's commit markers, so that a process notices a ledger that was replaced while it was down."""

import asyncio
import contextlib
import os
import zlib
from pathlib import Path

import msgspec

from nobleflow.ledger.known_ledger import KnownLedger

STORE_INTERVAL_SECONDS = 5.0

_CHECKSUM_BYTES = 4


def read_progress(path: Path) -> dict[bytes, int]:
    """Return `KnownLedger.commit_counts`, which is empty if the file is missing or damaged."""
    try:
        content = path.read_bytes()
        progress = msgspec.msgpack.decode(content[:-_CHECKSUM_BYTES], type=dict[bytes, int])
    except (OSError, msgspec.DecodeError):
        return {}
    return progress if content == _encode_progress(progress) else {}


async def store_progress(ledger: KnownLedger, path: Path) -> None:
    """Run until cancelled. A failed write is repeated; the journal reports the disk's failure."""
    stored_progress = None
    while True:
        await asyncio.sleep(STORE_INTERVAL_SECONDS)
        if (progress := dict(ledger.commit_counts)) != stored_progress:
            with contextlib.suppress(OSError):
                await asyncio.to_thread(_write_progress, path, progress)
                stored_progress = progress


def _write_progress(path: Path, progress: dict[bytes, int]) -> None:
    """An earlier value also shows an empty ledger, so the file is overwritten in place and not synced."""
    with open(os.open(path, os.O_WRONLY | os.O_CREAT, 0o600), "wb") as file:
        file.truncate(file.write(_encode_progress(progress)))


def _encode_progress(progress: dict[bytes, int]) -> bytes:
    content = msgspec.msgpack.encode(progress)
    return content + zlib.crc32(content).to_bytes(_CHECKSUM_BYTES)
