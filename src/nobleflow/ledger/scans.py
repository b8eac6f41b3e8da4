"""Reads that run beside the writer."""

from nobleflow.ledger.audit import audit_ledger
from nobleflow.ledger.rules import describe_receipt, describe_revocations
from nobleflow.ledger.state import ReceiptRecord, get_time_bound
from nobleflow.ledger.storage import RECEIPT_COLUMNS, LedgerStorage, Query
from nobleflow.protocol.identifiers import decode_receipt
from nobleflow.protocol.ledger import (
    MAX_BULK_ITEMS,
    Audit,
    ListReceipts,
    ListRevocations,
    ReceiptPage,
    Result,
    Revocations,
    ScanOperation,
)


async def run_scan(storage: LedgerStorage, operation: ScanOperation) -> Result:
    match operation:
        case ListReceipts():
            return await _list_receipts(storage, operation)
        case ListRevocations():
            return await _list_revocations(storage, operation.after_sequence)
        case Audit():
            return await audit_ledger(storage)


async def _list_receipts(storage: LedgerStorage, operation: ListReceipts) -> ReceiptPage:
    before = decode_receipt(operation.before) if operation.before else get_time_bound(2**32)
    condition = "state = 'reserved'" if operation.only_open else "state IN ('reserved', 'settled')"
    parameters: tuple[object, ...] = (before, operation.limit)
    if operation.wallet_id is not None:
        condition += " AND wallet_id = $3"
        parameters += (operation.wallet_id,)
    sql = f"SELECT {RECEIPT_COLUMNS} FROM receipts WHERE receipt < $1 AND {condition} ORDER BY receipt DESC LIMIT $2"
    (rows,) = await storage.read_snapshot(Query(sql, parameters))
    return ReceiptPage([describe_receipt(ReceiptRecord(*row)) for row in rows])


async def _list_revocations(storage: LedgerStorage, after_sequence: int) -> Revocations:
    sql = "SELECT sequence, subject FROM revocations WHERE sequence > $1 ORDER BY sequence LIMIT $2"
    (rows,) = await storage.read_snapshot(Query(sql, (after_sequence, MAX_BULK_ITEMS)))
    return describe_revocations(rows[-1][0] if rows else after_sequence, (subject for _, subject in rows))
