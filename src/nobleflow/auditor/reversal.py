"""Finds the streams that a conviction reverses, and the pay that a pardon restores. The ledger applies each once."""

import asyncio
import re
from collections.abc import Iterable

from nobleflow.ledger.client import BULK_TIMEOUT_SECONDS, LedgerClient
from nobleflow.protocol.audits import REVERSAL_ID_PREFIX, WorkerAudit
from nobleflow.protocol.ledger import ListReceipts, ListTransfers, RestorePay, ReverseReceipt

PAGE_SIZE = 500
SCAN_TIMEOUT_SECONDS = 600.0
_REVERSAL_ID_PATTERN = re.compile(rf"{REVERSAL_ID_PREFIX}(nf_[0-9a-v]{{56}})")


async def reverse_streams(ledger: LedgerClient, audit: WorkerAudit) -> None:
    """Cover the samples of `audit`, which include every stream that settled after the conviction.

    The convicting sample also stands for the earlier failure, and for all paid streams after the last passed one.
    After a pardon, it raises LedgerError.
    """
    receipts = {sample.receipt for sample in audit.samples}
    if audit.failed_receipts[-1] in receipts:
        receipts.update(audit.failed_receipts)
        search = ListReceipts(limit=PAGE_SIZE, worker_id=audit.worker_id, since=audit.unverified_since)
        search.min_audit_sequence = audit.verified_sequence + 1
        while True:
            page = (await ledger.execute(search, SCAN_TIMEOUT_SECONDS)).receipts
            await _apply_to_receipts(ledger, ReverseReceipt, audit, (info.receipt for info in page))
            if len(page) < PAGE_SIZE:
                break
            search.before = page[-1].receipt
    await _apply_to_receipts(ledger, ReverseReceipt, audit, sorted(receipts))


async def restore_reversed_pay(ledger: LedgerClient, audit: WorkerAudit) -> int:
    """`audit` is the result of a pardon. Return the credits that stay clawed back."""
    search, lost_pay = ListTransfers(audit.worker_id, "clawback", limit=PAGE_SIZE), 0
    while page := (await ledger.execute(search, SCAN_TIMEOUT_SECONDS)).transfers:
        matches = (_REVERSAL_ID_PATTERN.fullmatch(transfer.transfer_id) for transfer in page)
        lost_pay += await _apply_to_receipts(ledger, RestorePay, audit, (match[1] for match in matches if match))
        search.before = page[-1].sequence
    return lost_pay


async def _apply_to_receipts(
    ledger: LedgerClient, operation_type: type[ReverseReceipt | RestorePay], audit: WorkerAudit, receipts: Iterable[str]
) -> int:
    operations = (operation_type(audit.worker_id, audit.change_number, receipt) for receipt in receipts)
    calls = (ledger.execute(operation, BULK_TIMEOUT_SECONDS) for operation in operations)
    lost_pay = 0
    for result in await asyncio.gather(*calls, return_exceptions=True):
        if isinstance(result, BaseException):
            raise result
        lost_pay += result.lost_pay
    return lost_pay
