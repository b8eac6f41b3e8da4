"""Checks, independently of the rules, that convictions and pardons have created no credits beyond the budgets."""

from collections import Counter

from nobleflow.ledger.log.storage import LogStorage
from nobleflow.ledger.storage.interface import build_filtered_query
from nobleflow.ledger.wallets.audit import IS_AUTOMATIC_REFUND, WALLET_BUDGET
from nobleflow.ledger.wallets.refund_rows import REVERSAL_INFIX
from nobleflow.protocol.audits import REVERSAL_ID_PREFIX
from nobleflow.protocol.identifiers import decode_receipt

_PAGE_ROWS = 500
_REVERSAL_TRANSFERS = f"""
    SELECT sequence, account_id, kind, transfer_id, amount FROM transfers
    WHERE (kind = 'receipt_refund' AND transfer_id LIKE '%{REVERSAL_INFIX}%'
           OR kind IN ('clawback', 'restoration') AND transfer_id LIKE '{REVERSAL_ID_PREFIX}%')"""
_REMAINING_BUDGETS = f"""
    SELECT account_id, {WALLET_BUDGET} - refunded FROM (
        SELECT account_id, sum(CASE WHEN {IS_AUTOMATIC_REFUND} THEN amount ELSE 0 END) AS refunded
        FROM transfers WHERE kind IN ('deposit', 'receipt_refund') GROUP BY account_id
    ) AS refunds WHERE true"""


async def list_excess_reversals(log: LogStorage, last_sequence: int) -> list[str]:
    """Read the transfers up to `last_sequence`. A budget never falls here, so a later one will do."""
    refunds: Counter[str] = Counter()
    lost_pay: Counter[tuple[str, str]] = Counter()
    async for rows in log.scan_rows(_REVERSAL_TRANSFERS, 0, {"sequence <=": last_sequence}):
        for _, account_id, kind, transfer_id, amount in rows:
            if kind == "receipt_refund":
                refunds[transfer_id.partition(":")[0]] += amount
            else:
                receipt = transfer_id.removeprefix(REVERSAL_ID_PREFIX)
                lost_pay[account_id, receipt] += amount if kind == "clawback" else -amount
    gains: Counter[str] = Counter()
    receipts = sorted(refunds)
    for index in range(0, len(receipts), _PAGE_ROWS):
        page = {decode_receipt(receipt): receipt for receipt in receipts[index : index + _PAGE_ROWS]}
        for record in await log.read_records(page):
            receipt = page[record.receipt]
            kept_pay = record.paid - lost_pay[record.worker_id or "", receipt]
            gains[record.wallet_id] += max(refunds[receipt] + kept_pay - record.charged, 0)
    violations, wallet_ids = [], sorted(+gains)
    for index in range(0, len(wallet_ids), _PAGE_ROWS):
        filters: dict[str, object] = {"account_id IN": tuple(wallet_ids[index : index + _PAGE_ROWS])}
        query = build_filtered_query(_REMAINING_BUDGETS, filters, "account_id")
        for wallet_id, remaining_budget in (await log.read_snapshot(query))[0]:
            if (gain := gains[wallet_id]) > (budget := int(remaining_budget)):
                violations.append(f"wallet_id={wallet_id}: its reversed receipts have {gain=}, but {budget=}")
    return violations
