"""Writes export files. Their storage is shared and may hang, so only daemon threads access it."""

import asyncio
import gzip
import hashlib
import logging
import tempfile
import zlib
from collections.abc import AsyncIterator, Generator
from concurrent.futures import Future
from pathlib import Path

from nobleflow.network.files import sync_path
from nobleflow.network.threads import DaemonExecutor

HANG_WARNING_SECONDS = 60.0

logger = logging.getLogger(__name__)


async def write_export(path: Path, pages: AsyncIterator[bytes]) -> None:
    """Create `path` atomically and durably. A cancellation does not wait for the storage."""
    executor, writer = DaemonExecutor(), _write_pages(path)
    future: Future[None]

    async def send_page(page: bytes | None) -> None:
        nonlocal future
        future = executor.submit(writer.send, page)
        step = asyncio.wrap_future(future)
        try:
            while not (await asyncio.wait([step], timeout=HANG_WARNING_SECONDS))[0]:
                logger.warning("export storage does not respond", extra={"path": str(path)})
            step.result()
        finally:
            step.cancel()

    try:
        await send_page(None)
        async for page in pages:
            await send_page(page)
        await send_page(None)
    finally:
        future.add_done_callback(lambda _: executor.submit(writer.close))


def _write_pages(path: Path) -> Generator[None, bytes | None, None]:
    """Sending None starts it, and sending None again publishes the file. An earlier `close` discards the file."""
    path.parent.mkdir(mode=0o700, parents=True, exist_ok=True)
    with tempfile.TemporaryDirectory(dir=path.parent, prefix=".partial-") as temporary_directory:
        temporary_path = Path(temporary_directory, path.name)
        with gzip.open(temporary_path, "wb", compresslevel=3) as file:
            while (page := (yield)) is not None:
                file.write(page)
        sync_path(temporary_path)
        temporary_path.replace(_select_export_path(path, temporary_path))
    for directory in (path.parent, path.parent.parent):
        sync_path(directory)
    yield


def _select_export_path(path: Path, new_export: Path) -> Path:
    """A restored ledger exports an hour again, with other receipts. That export is named after its content."""
    if not path.exists() or (digest := _compute_export_digest(new_export)) == _compute_export_digest(path):
        return path
    return path.with_name(path.name.replace(".", f"-{digest}.", 1))


def _compute_export_digest(path: Path) -> str:
    with gzip.open(path) as file:
        try:
            return hashlib.file_digest(file, "sha256").hexdigest()[:16]
        except (gzip.BadGzipFile, EOFError, zlib.error):
            return "damaged"
