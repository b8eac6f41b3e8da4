"""Finds the streams that a conviction reverses, and the pay that a pardon restores. The ledger applies each once."""

import asyncio
import re
import time
from collections.abc import AsyncIterator, Iterable

from nobleflow.ledger.client import BULK_TIMEOUT_SECONDS, LedgerClient, LedgerError
from nobleflow.ledger.state import get_time_bound
from nobleflow.protocol.audits import REVERSAL_ID_PREFIX, WorkerAudit
from nobleflow.protocol.identifiers import encode_receipt
from nobleflow.protocol.ledger import ListReceipts, ListTransfers, ReceiptInfo, RestorePay, ReverseReceipt

PAGE_SIZE = 500
SCAN_TIMEOUT_SECONDS = 600.0
PERIOD_TIMEOUT_SECONDS = 300.0
"""The service ends the scan before the client gives up, so that no abandoned scan occupies it."""
MIN_PERIOD_SECONDS = 30
_REVERSAL_ID_PATTERN = re.compile(rf"{REVERSAL_ID_PREFIX}(nf_[0-9a-v]{{56}})")


async def reverse_streams(ledger: LedgerClient, audit: WorkerAudit) -> None:
    """Cover the samples of `audit`, which include every stream that settled after the conviction.

    The convicting sample also stands for the earlier failure, and for all paid streams after the last passed one.
    After a pardon, it raises LedgerError.
    """
    receipts = {sample.receipt for sample in audit.samples}
    if audit.failed_receipts[-1] in receipts:
        receipts.update(audit.failed_receipts)
        async for page in _list_unverified_receipts(ledger, audit):
            await _apply_to_receipts(ledger, ReverseReceipt, audit, (info.receipt for info in page))
    await _apply_to_receipts(ledger, ReverseReceipt, audit, sorted(receipts))


async def _list_unverified_receipts(ledger: LedgerClient, audit: WorkerAudit) -> AsyncIterator[list[ReceiptInfo]]:
    """The payee has no index, so each scan covers only a period that the ledger can read within its timeout."""
    search = ListReceipts(limit=PAGE_SIZE, worker_id=audit.worker_id, timeout_seconds=PERIOD_TIMEOUT_SECONDS)
    search.min_audit_sequence, end_time = audit.verified_sequence + 1, int(ledger.get_receipt_time())
    period_seconds = max(MIN_PERIOD_SECONDS, end_time - audit.unverified_since)
    while True:
        search.since, started_at = max(audit.unverified_since, end_time - period_seconds), time.monotonic()
        try:
            page = (await ledger.execute(search, SCAN_TIMEOUT_SECONDS)).receipts
        except LedgerError as error:
            if error.code != "invalid" or period_seconds <= MIN_PERIOD_SECONDS:
                raise
            period_seconds = max(MIN_PERIOD_SECONDS, period_seconds // 8)
            continue
        is_quick = time.monotonic() - started_at < PERIOD_TIMEOUT_SECONDS / 4
        yield page
        if len(page) == PAGE_SIZE:
            search.before, end_time = page[-1].receipt, min(end_time, page[-1].created_at)
        elif search.since > audit.unverified_since:
            search.before, end_time = encode_receipt(get_time_bound(search.since).ljust(35, b"\0")), search.since
            period_seconds *= 2 if is_quick else 1
        else:
            return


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
