"""Finds wallets that steer their credits to a worker, such as by cancelling requests until it is assigned.

A client cannot choose its worker, so an honest wallet's answers are about equally long on all of them. The test
compares those lengths and ignores how the short ones ended, because a stop string ends an answer as well as a cancel.
"""

from nobleflow.ledger.state import get_time_bound
from nobleflow.ledger.storage import LedgerStorage, Query
from nobleflow.protocol.ledger import ListSelfDealing, SelfDealingPair, SelfDealingReport

MIN_LENGTH_RATIO = 5
"""Of the mean payment to the worker to the mean charge of the wallet's other receipts."""

_PAIRS = f"""
    SELECT * FROM (
        SELECT wallet_id, worker_id, paid, receipt_count, cancelled_count,
               sum(charged) OVER wallet - charged AS other_charged,
               sum(receipt_count) OVER wallet - receipt_count AS other_receipt_count,
               sum(cancelled_count) OVER wallet - cancelled_count AS other_cancelled_count
        FROM (
            SELECT wallet_id, worker_id, sum(paid) AS paid, sum(charged) AS charged, count(*) AS receipt_count,
                   count(*) FILTER (WHERE end_reason IN ('cancelled', 'abandoned')) AS cancelled_count
            FROM receipts WHERE receipt >= $1 AND state = 'settled' GROUP BY wallet_id, worker_id
        ) AS pairs WINDOW wallet AS (PARTITION BY wallet_id)
    ) AS comparisons
    WHERE paid >= $2 AND paid * other_receipt_count > {MIN_LENGTH_RATIO} * other_charged * receipt_count
    ORDER BY paid DESC, wallet_id, worker_id LIMIT $3"""


async def list_self_dealing(storage: LedgerStorage, operation: ListSelfDealing) -> SelfDealingReport:
    parameters = get_time_bound(operation.since), operation.min_paid, operation.limit
    (rows,) = await storage.read_snapshot(Query(_PAIRS, parameters))
    return SelfDealingReport([SelfDealingPair(row[0], row[1], *map(int, row[2:])) for row in rows])
