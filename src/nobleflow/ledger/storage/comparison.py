"""The periodic comparison of whole tables, which finds the damaged pages that no request reads.

Each storage keeps two copies of every row, and compares them in each read and write. See journal/ledger-mirror.md.
"""

import asyncio
import contextlib
import logging

from nobleflow.ledger.storage.interface import LedgerStorage, StorageUnavailableError

FIRST_COMPARISON_SECONDS = 3600.0
"""After a start, so that frequent restarts do not prevent every comparison."""
COMPARISON_INTERVAL_SECONDS = 86400.0
MIN_COMPARISON_INTERVAL_SECONDS = 1.0
COMPARISON_RETRY_SECONDS = 60.0

logger = logging.getLogger(__name__)


async def compare_copies_periodically(storage: LedgerStorage) -> None:
    """Run until cancelled, so that one copy of a row is repaired before the other is damaged too."""
    delay_seconds = FIRST_COMPARISON_SECONDS
    while True:
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(delay_seconds):
                await storage.damage.needs_comparison.wait()
        storage.damage.needs_comparison.clear()
        try:
            await storage.compare_copies()
        except StorageUnavailableError as error:
            logger.warning("comparison of the ledger's copies failed", extra={"reason": str(error)})
            delay_seconds = COMPARISON_RETRY_SECONDS
        else:
            logger.info("both copies of the ledger are equal")
            delay_seconds = COMPARISON_INTERVAL_SECONDS
        await asyncio.sleep(MIN_COMPARISON_INTERVAL_SECONDS)
