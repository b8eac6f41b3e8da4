"""Keeps a process's shared tables in a file, so that they survive a restart of all routers at once."""

import asyncio
import logging
import time
from pathlib import Path

import msgspec

from nobleflow.cluster.shared_tables import SharedEntries, SharedTables
from nobleflow.journal.storage.records import add_checksum, remove_checksum
from nobleflow.network.files import replace_file

logger = logging.getLogger(__name__)

SAVE_INTERVAL_SECONDS = 5.0


class _SavedTables(msgspec.Struct, array_like=True):
    """This is a stored format."""

    saved_at: float
    """Unix time. A wrong date can only end a limit early, or repeat the part that remained."""
    messages: list[SharedEntries]


async def store_shared_tables(tables: SharedTables, path: Path) -> None:
    """Merge the file of an earlier boot, and then save each change until cancelled."""
    if saved := await asyncio.to_thread(_read_tables, path):
        saved_at = time.monotonic() - max(time.time() - saved.saved_at, 0)
        for message in saved.messages:
            tables.receive_entries(message, saved_at)
            await asyncio.sleep(0)
    while True:
        await asyncio.sleep(SAVE_INTERVAL_SECONDS)
        if tables.has_unsaved_change():
            saved = _SavedTables(time.time(), [])
            for message in tables.export_stored_tables(time.monotonic()):
                saved.messages.append(message)
                await asyncio.sleep(0)
            try:
                await asyncio.to_thread(replace_file, path, add_checksum(msgspec.msgpack.encode(saved)))
            except OSError as error:
                logger.warning("shared tables not saved", extra={"reason": str(error)})


def _read_tables(path: Path) -> _SavedTables | None:
    """The neighbors have the same entries, so a missing or damaged file counts as empty."""
    try:
        return msgspec.msgpack.decode(remove_checksum(path.read_bytes()) or b"", type=_SavedTables)
    except (OSError, msgspec.DecodeError):
        return None
