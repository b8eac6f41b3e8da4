"""Recomputes every stored balance from the transfers and the receipts, independently of the rules."""

from collections import Counter
from collections.abc import Sequence

from nobleflow.ledger.storage import LedgerStorage, Query, Row
from nobleflow.protocol.ledger import AuditReport

MAX_REPORTED_ACCOUNTS = 100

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
    ) AS entries GROUP BY worker_id
    HAVING sum(earned) <> 0 OR sum(paid_out) <> 0 OR sum(clawed_back) <> 0
    ORDER BY worker_id LIMIT {MAX_REPORTED_ACCOUNTS}"""
_OVERDRAWN_WORKERS = f"""
    SELECT worker_id FROM withdrawals
    WHERE paid_out + clawed_back
          > (SELECT coalesce(sum(earned), 0) FROM earnings WHERE worker_id = withdrawals.worker_id)
    ORDER BY worker_id LIMIT {MAX_REPORTED_ACCOUNTS}"""
_TRANSFER_SUMS = "SELECT kind, sum(amount) FROM transfers GROUP BY kind"
_SUMS = """
    SELECT * FROM
        (SELECT sum(deposits), sum(operator_revenue) FROM totals) AS stored,
        (SELECT count(*), sum(balance), sum(reserved) FROM wallets) AS balances,
        (SELECT sum(earned) FROM earnings) AS earned,
        (SELECT sum(paid_out + clawed_back) FROM withdrawals) AS withdrawn,
        (SELECT count(*) FILTER (WHERE state = 'reserved'), count(*) FILTER (WHERE state = 'settled')
         FROM all_receipts) AS counts"""


async def audit_ledger(storage: LedgerStorage) -> AuditReport:
    wallet_rows, worker_rows, overdrawn_rows, transfer_rows, (sums,) = await storage.read_snapshot(
        *map(Query, (_WALLET_DIFFERENCES, _WORKER_DIFFERENCES, _OVERDRAWN_WORKERS, _TRANSFER_SUMS, _SUMS))
    )
    stored_deposits, retained, wallet_count, balances, reserved, earned, withdrawn, open_count, settled_count = (
        int(value or 0) for value in sums
    )
    transferred = Counter({kind: int(amount) for kind, amount in transfer_rows})
    deposits, refunds, payouts = transferred["deposit"], transferred["refund"], transferred["payout"]
    earnings = earned - withdrawn
    revenue = retained + transferred["clawback"] - transferred["receipt_refund"]

    violations = _describe_differences("wallet_id", ("deposited", "balance", "reserved", "open_count"), wallet_rows)
    violations += _describe_differences("worker_id", ("earned", "paid_out", "clawed_back"), worker_rows)
    violations += [f"worker_id={worker_id}: more was withdrawn than earned" for (worker_id,) in overdrawn_rows]
    if stored_deposits != deposits:
        violations.append(f"{stored_deposits=} differs from the sum of {deposits=}")
    if deposits != balances + earnings + revenue + refunds + payouts:
        violations.append(f"{deposits=} differs from {balances=} + {earnings=} + {revenue=} + {refunds=} + {payouts=}")
    return AuditReport(
        deposits=deposits,
        balances=balances,
        reserved=reserved,
        worker_earnings=earnings,
        operator_revenue=revenue,
        wallet_count=wallet_count,
        open_receipt_count=open_count,
        settled_receipt_count=settled_count,
        violations=violations,
        refunds=refunds,
        payouts=payouts,
    )


def _describe_differences(id_name: str, column_names: Sequence[str], rows: Sequence[Row]) -> list[str]:
    return [
        f"{id_name}={account_id}: {name} differs by {int(difference):+} from its transfers and receipts"
        for account_id, *differences in rows
        for name, difference in zip(column_names, differences, strict=True)
        if difference
    ]
