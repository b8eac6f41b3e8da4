"""Recomputes every stored balance from the transfers and the receipts, independently of the rules."""

from collections import Counter
from collections.abc import AsyncIterator, Awaitable, Callable, Iterable, Sequence
from dataclasses import dataclass, field

from nobleflow.ledger.state import ReceiptRecord
from nobleflow.ledger.storage.interface import LedgerStorage, Query, Row, build_filtered_query
from nobleflow.ledger.wallets.refund_rows import (
    BUDGET_SUBJECT_PREFIX,
    PRICE_SUBJECT_PREFIX,
    REVERSAL_INFIX,
    ROUTER_FAILURE_SUFFIX,
)
from nobleflow.ledger.wallets.refund_rules import BUDGET_ALLOWANCE, DEPOSIT_TO_BUDGET_RATIO
from nobleflow.protocol.identifiers import decode_receipt, encode_receipt, get_segment_time
from nobleflow.protocol.ledger import MAX_UNIX_SECONDS, AuditReport

MAX_REPORTED_ACCOUNTS = 100
_REFUND_PAGE_ROWS = 500
_RECEIPT_LENGTH = len(encode_receipt(bytes(35)))

# In these two, each value is the stored amount minus the recomputed one.
_WALLET_DIFFERENCES = f"""
    SELECT wallet_id, sum(deposited), sum(balance), sum(reserved), sum(open_count) FROM (
        SELECT wallet_id, deposited, balance, reserved, open_count FROM wallets
        UNION ALL SELECT account_id, -amount, -amount, 0, 0 FROM transfers WHERE kind = 'deposit'
        UNION ALL SELECT account_id, 0, amount, 0, 0 FROM transfers WHERE kind = 'refund'
        UNION ALL SELECT account_id, 0, -amount, 0, 0 FROM transfers WHERE kind = 'receipt_refund'
        UNION ALL SELECT wallet_id, 0, charged, 0, 0 FROM archived_charges
        UNION ALL SELECT wallet_id, 0, sum(charged),
                         -sum(CASE WHEN state = 'reserved' THEN reserved ELSE 0 END),
                         -count(*) FILTER (WHERE state = 'reserved')
                  FROM all_receipts GROUP BY wallet_id
    ) AS entries GROUP BY wallet_id
    HAVING sum(deposited) <> 0 OR sum(balance) <> 0 OR sum(reserved) <> 0 OR sum(open_count) <> 0
    ORDER BY wallet_id LIMIT {MAX_REPORTED_ACCOUNTS}"""
_WORKER_DIFFERENCES = f"""
    SELECT worker_id, sum(earned), sum(paid_out), sum(clawed_back) FROM (
        SELECT worker_id, earned, 0 AS paid_out, 0 AS clawed_back FROM earnings
        UNION ALL SELECT worker_id, 0, paid_out, clawed_back FROM withdrawals
        UNION ALL SELECT worker_id, -paid, 0, 0 FROM archived_earnings
        UNION ALL SELECT worker_id, -sum(paid), 0, 0 FROM all_receipts WHERE paid > 0 GROUP BY worker_id
        UNION ALL SELECT account_id, 0, -amount, 0 FROM transfers WHERE kind = 'payout'
        UNION ALL SELECT account_id, 0, 0, -amount FROM transfers WHERE kind = 'clawback'
        UNION ALL SELECT account_id, 0, 0, amount FROM transfers WHERE kind = 'restoration'
    ) AS entries GROUP BY worker_id
    HAVING sum(earned) <> 0 OR sum(paid_out) <> 0 OR sum(clawed_back) <> 0
    ORDER BY worker_id LIMIT {MAX_REPORTED_ACCOUNTS}"""
WITHDRAWAL_DIFFERENCES = f"""
    SELECT worker_id, 0, sum(paid_out), sum(clawed_back) FROM (
        SELECT worker_id, paid_out, clawed_back FROM withdrawals
        UNION ALL SELECT account_id, -amount, 0 FROM transfers WHERE kind = 'payout'
        UNION ALL SELECT account_id, 0, -amount FROM transfers WHERE kind = 'clawback'
        UNION ALL SELECT account_id, 0, amount FROM transfers WHERE kind = 'restoration'
    ) AS entries GROUP BY worker_id HAVING sum(paid_out) <> 0 OR sum(clawed_back) <> 0
    ORDER BY worker_id LIMIT {MAX_REPORTED_ACCOUNTS}"""
_OVERDRAWN_WORKERS = f"""
    SELECT worker_id FROM withdrawals
    WHERE paid_out + clawed_back
          > (SELECT coalesce(sum(earned), 0) FROM earnings WHERE worker_id = withdrawals.worker_id)
    ORDER BY worker_id LIMIT {MAX_REPORTED_ACCOUNTS}"""
# The id of an operator's refund is the receipt, and that of an automatic one is longer.
IS_AUTOMATIC_REFUND = f"""kind = 'receipt_refund' AND length(transfer_id) > {_RECEIPT_LENGTH}
    AND transfer_id NOT LIKE '%{REVERSAL_INFIX}%' AND transfer_id NOT LIKE '%{ROUTER_FAILURE_SUFFIX}'"""
WALLET_BUDGET = f"""{BUDGET_ALLOWANCE} * (
        SELECT coalesce(max(next_attempt), 1) FROM fences WHERE subject = '{PRICE_SUBJECT_PREFIX}' || account_id
    ) + (
        SELECT coalesce(sum(amount), 0) FROM transfers WHERE account_id = refunds.account_id AND kind = 'deposit'
    ) / {DEPOSIT_TO_BUDGET_RATIO}"""
"""Of the wallet `refunds.account_id`."""
EXCEEDED_BUDGETS = f"""
    SELECT account_id FROM (
        SELECT account_id, sum(amount) AS refunded FROM transfers
        WHERE {IS_AUTOMATIC_REFUND} GROUP BY account_id
    ) AS refunds LEFT JOIN fences ON subject = '{BUDGET_SUBJECT_PREFIX}' || account_id
    WHERE refunded > coalesce(next_attempt, 0) OR refunded > {WALLET_BUDGET}
    ORDER BY account_id LIMIT {MAX_REPORTED_ACCOUNTS}"""
_RECEIPT_REFUNDS = f"""
    SELECT sequence, substr(transfer_id, 1, {_RECEIPT_LENGTH}), account_id, (
        SELECT sum(amount) FROM transfers WHERE account_id = refunds.account_id AND kind = 'receipt_refund'
        AND transfer_id >= substr(refunds.transfer_id, 1, {_RECEIPT_LENGTH})
        AND transfer_id < substr(refunds.transfer_id, 1, {_RECEIPT_LENGTH}) || ';'
    ) FROM transfers AS refunds WHERE kind = 'receipt_refund'"""
"""Each refund with the sum of its receipt's. In the order of `sequence`, their receipts share few pages."""
_EXPIRY_TIME = "SELECT max(expired_before) FROM totals"
_TRANSFER_SUMS = "SELECT kind, sum(amount) FROM transfers GROUP BY kind"
_SUMS = """
    SELECT * FROM
        (SELECT sum(deposits), sum(operator_revenue) FROM totals) AS stored,
        (SELECT count(*), sum(balance), sum(reserved) FROM wallets) AS balances,
        (SELECT sum(earned) FROM earnings) AS earned,
        (SELECT sum(paid_out + clawed_back) FROM withdrawals) AS withdrawn,
        (SELECT count(*) FILTER (WHERE state = 'reserved'), count(*) FILTER (WHERE state = 'settled')
         FROM all_receipts) AS counts"""


@dataclass(slots=True)
class AuditSums:
    stored_deposits: int = 0
    retained: int = 0
    wallet_count: int = 0
    balances: int = 0
    reserved: int = 0
    earned: int = 0
    withdrawn: int = 0
    open_count: int = 0
    settled_count: int = 0
    transferred: Counter[str] = field(default_factory=Counter, kw_only=True)
    """By kind."""


async def audit_ledger(storage: LedgerStorage) -> AuditReport:
    queries = _WALLET_DIFFERENCES, _WORKER_DIFFERENCES, _OVERDRAWN_WORKERS, EXCEEDED_BUDGETS, _TRANSFER_SUMS, _SUMS
    wallet_rows, worker_rows, overdrawn_rows, budget_rows, transfer_rows, (sums,) = await storage.read_snapshot(
        *map(Query, queries)
    )
    transferred = Counter({kind: int(amount) for kind, amount in transfer_rows})
    return build_report(
        AuditSums(*(int(value or 0) for value in sums), transferred=transferred),
        wallet_rows=wallet_rows,
        worker_rows=worker_rows,
        overdrawn_worker_ids=[worker_id for (worker_id,) in overdrawn_rows],
        budget_rows=budget_rows,
        receipt_violations=await list_excess_refunds(storage),
    )


def build_report(
    sums: AuditSums,
    *,
    wallet_rows: Sequence[Row],
    worker_rows: Sequence[Row],
    overdrawn_worker_ids: Sequence[str],
    budget_rows: Sequence[Row],
    receipt_violations: Sequence[str],
) -> AuditReport:
    stored_deposits, balances, transferred = sums.stored_deposits, sums.balances, sums.transferred
    deposits, refunds, payouts = transferred["deposit"], transferred["refund"], transferred["payout"]
    earnings = sums.earned - sums.withdrawn
    revenue = sums.retained + transferred["clawback"] - transferred["restoration"] - transferred["receipt_refund"]

    violations = _describe_differences("wallet_id", ("deposited", "balance", "reserved", "open_count"), wallet_rows)
    violations += _describe_differences("worker_id", ("earned", "paid_out", "clawed_back"), worker_rows)
    for worker_id in overdrawn_worker_ids[:MAX_REPORTED_ACCOUNTS]:
        violations.append(f"worker_id={worker_id}: more was withdrawn than earned")
    violations += [f"wallet_id={wallet_id}: the automatic refunds exceed the budget" for (wallet_id,) in budget_rows]
    violations += receipt_violations[:MAX_REPORTED_ACCOUNTS]
    if stored_deposits != deposits:
        violations.append(f"{stored_deposits=} differs from the sum of {deposits=}")
    if deposits != balances + earnings + revenue + refunds + payouts:
        violations.append(f"{deposits=} differs from {balances=} + {earnings=} + {revenue=} + {refunds=} + {payouts=}")
    return AuditReport(
        deposits=deposits,
        balances=balances,
        reserved=sums.reserved,
        worker_earnings=earnings,
        operator_revenue=revenue,
        wallet_count=sums.wallet_count,
        open_receipt_count=sums.open_count,
        settled_receipt_count=sums.settled_count,
        violations=violations,
        refunds=refunds,
        payouts=payouts,
    )


async def list_excess_refunds(
    storage: LedgerStorage, read_page_records: Callable[[Iterable[bytes]], Awaitable[list[ReceiptRecord]]] | None = None
) -> list[str]:
    """Compare each retained receipt's refunds with its charge. A charge never changes, so a later snapshot will do."""
    (((expired_before,),),) = await storage.read_snapshot(Query(_EXPIRY_TIME))
    first_receipt = encode_receipt(min(expired_before, MAX_UNIX_SECONDS).to_bytes(4).ljust(35, b"\0"))
    violations = []
    async for refunds in _scan_refund_sums(storage, first_receipt):
        selection = "SELECT receipt, wallet_id, charged FROM all_receipts WHERE true"
        query = build_filtered_query(selection, {"receipt IN": tuple(receipt for receipt, _ in refunds)}, "receipt")
        records = await read_page_records(receipt for receipt, _ in refunds) if read_page_records else []
        receipt_rows, ((expired_before,),) = await storage.read_snapshot(query, Query(_EXPIRY_TIME))
        charges = {(receipt, wallet_id): charged for receipt, wallet_id, charged in receipt_rows}
        charges |= {(record.receipt, record.wallet_id): record.charged for record in records}
        for (receipt, wallet_id), refunded in refunds.items():
            charged = charges.get((receipt, wallet_id), 0)
            if refunded > charged and get_segment_time(receipt) >= expired_before:
                violations.append(f"receipt={encode_receipt(receipt)}: {refunded=} to {wallet_id=} exceeds {charged=}")
    return list(dict.fromkeys(violations))


async def _scan_refund_sums(storage: LedgerStorage, first_receipt: str) -> AsyncIterator[dict[tuple[bytes, str], int]]:
    """Yield pages of sums by receipt and wallet. A receipt with several refunds may be in several pages."""
    filters: dict[str, object] = {"transfer_id >=": first_receipt}
    while True:
        (rows,) = await storage.read_snapshot(
            build_filtered_query(_RECEIPT_REFUNDS, filters, "sequence", _REFUND_PAGE_ROWS)
        )
        if not rows:
            return
        yield {(decode_receipt(receipt), wallet_id): int(amount) for _, receipt, wallet_id, amount in rows}
        filters["sequence >"] = rows[-1][0]


def _describe_differences(id_name: str, column_names: Sequence[str], rows: Sequence[Row]) -> list[str]:
    return [
        f"{id_name}={account_id}: {name} differs by {int(difference):+} from its transfers and receipts"
        for account_id, *differences in rows[:MAX_REPORTED_ACCOUNTS]
        for name, difference in zip(column_names, differences, strict=True)
        if difference
    ]
