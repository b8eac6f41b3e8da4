"""Recomputes every stored balance from the deposits and the receipts, independently of the rules."""

from nobleflow.ledger.storage import LedgerStorage, Query
from nobleflow.protocol.ledger import AuditReport

MAX_REPORTED_ACCOUNTS = 100

# In these two, each value is the stored amount minus the recomputed one.
_WALLET_DIFFERENCES = f"""
    SELECT wallet_id, sum(deposited), sum(balance), sum(reserved), sum(open_count) FROM (
        SELECT wallet_id, deposited, balance, reserved, open_count FROM wallets
        UNION ALL SELECT wallet_id, -amount, -amount, 0, 0 FROM deposits
        UNION ALL SELECT wallet_id, 0, charged, 0, 0 FROM archived_charges
        UNION ALL SELECT wallet_id, 0, sum(charged),
                         -sum(CASE WHEN state = 'reserved' THEN reserved ELSE 0 END),
                         -count(*) FILTER (WHERE state = 'reserved')
                  FROM receipts GROUP BY wallet_id
    ) AS entries GROUP BY wallet_id
    HAVING sum(deposited) <> 0 OR sum(balance) <> 0 OR sum(reserved) <> 0 OR sum(open_count) <> 0
    ORDER BY wallet_id LIMIT {MAX_REPORTED_ACCOUNTS}"""
_WORKER_DIFFERENCES = f"""
    SELECT worker_id, sum(earned) FROM (
        SELECT worker_id, earned FROM earnings
        UNION ALL SELECT worker_id, -paid FROM archived_earnings
        UNION ALL SELECT worker_id, -sum(paid) FROM receipts WHERE paid > 0 GROUP BY worker_id
    ) AS entries GROUP BY worker_id
    HAVING sum(earned) <> 0 ORDER BY worker_id LIMIT {MAX_REPORTED_ACCOUNTS}"""
_SUMS = """
    SELECT * FROM
        (SELECT sum(deposits), sum(operator_revenue) FROM totals) AS stored,
        (SELECT sum(amount) FROM deposits) AS deposited,
        (SELECT count(*), sum(balance), sum(reserved) FROM wallets) AS balances,
        (SELECT sum(earned) FROM earnings) AS earned,
        (SELECT count(*) FILTER (WHERE state = 'reserved'), count(*) FILTER (WHERE state = 'settled') FROM receipts)
            AS counts"""


async def audit_ledger(storage: LedgerStorage) -> AuditReport:
    wallet_rows, worker_rows, (sums,) = await storage.read_snapshot(
        Query(_WALLET_DIFFERENCES), Query(_WORKER_DIFFERENCES), Query(_SUMS)
    )
    stored_deposits, revenue, deposits, wallet_count, balances, reserved, earnings, open_count, settled_count = (
        int(value or 0) for value in sums
    )
    violations = [
        f"wallet_id={wallet_id}: {name} differs by {int(difference):+} from its deposits and receipts"
        for wallet_id, *differences in wallet_rows
        for name, difference in zip(("deposited", "balance", "reserved", "open_count"), differences, strict=True)
        if difference
    ]
    violations += [
        f"worker_id={worker_id}: earned differs by {int(difference):+} from its receipts"
        for worker_id, difference in worker_rows
    ]
    if stored_deposits != deposits:
        violations.append(f"{stored_deposits=} differs from the sum of {deposits=}")
    if deposits != balances + earnings + revenue:
        violations.append(f"{deposits=} differs from {balances=} + {earnings=} + {revenue=}")
    return AuditReport(
        deposits, balances, reserved, earnings, revenue, wallet_count, open_count, settled_count, violations
    )
