"""Refunds a convicted worker's streams, and claws its pay back. Every step may be repeated, and applies once."""

import asyncio
import logging
from collections.abc import Sequence

from nobleflow.ledger.client import BULK_TIMEOUT_SECONDS, LedgerClient, LedgerError
from nobleflow.protocol.audits import WorkerAudit
from nobleflow.protocol.ledger import ListReceipts, Operation, ReceiptInfo, RefundReceipt, WithdrawEarnings

PAGE_SIZE = 500
SCAN_TIMEOUT_SECONDS = 600.0

logger = logging.getLogger(__name__)


async def reverse_streams(ledger: LedgerClient, audit: WorkerAudit) -> None:
    """Cover the samples of `audit`, which include every stream that settled after the conviction.

    The convicting sample also stands for the earlier failure, and for all paid streams after the last passed one.
    """
    worker_id, receipts = audit.worker_id, {sample.receipt for sample in audit.samples}
    if audit.failed_receipts[-1] in receipts:
        receipts.update(audit.failed_receipts)
        search = ListReceipts(limit=PAGE_SIZE, worker_id=worker_id, since=audit.unverified_since)
        search.min_audit_sequence = audit.verified_sequence + 1
        while True:
            page = (await ledger.execute(search, SCAN_TIMEOUT_SECONDS)).receipts
            await _reverse_receipts(ledger, worker_id, page)
            if len(page) < PAGE_SIZE:
                break
            search.before = page[-1].receipt
    await _reverse_receipts(ledger, worker_id, await ledger.get_receipts(sorted(receipts)))


async def _reverse_receipts(ledger: LedgerClient, worker_id: str, receipts: Sequence[ReceiptInfo | None]) -> None:
    operations: list[Operation[object]] = []
    for info in filter(None, receipts):
        if info.refunded < info.charged:
            operations.append(RefundReceipt(info.wallet_id, info.receipt))
        if info.paid_worker_id == worker_id and info.paid_amount:
            operations.append(WithdrawEarnings("clawback", worker_id, f"audit:{info.receipt}", info.paid_amount))
    calls = (ledger.execute(operation, BULK_TIMEOUT_SECONDS) for operation in operations)
    for result in await asyncio.gather(*calls, return_exceptions=True):
        if isinstance(result, LedgerError) and result.code in ("insufficient_balance", "not_found"):
            # The pay had been released and paid out, or the receipt has left the ledger.
            logger.warning("reversal refused", extra={"worker_id": worker_id, "reason": result.message})
        elif isinstance(result, BaseException):
            raise result
