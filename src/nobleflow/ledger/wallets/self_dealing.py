"""Finds wallets that steer their credits to a worker, such as by cancelling requests until it is assigned.

An honest wallet's answers are about equally long on all workers, and are spread over many. The test ignores how the
short ones ended, because a stop string ends an answer as well as a cancel. It also reports a wallet that spent nearly
everything on one worker: placement prefers a router's own workers, so with few of them no cancel is needed.
"""

from collections import defaultdict
from collections.abc import Iterator, Sequence

from nobleflow.ledger.state import get_time_bound
from nobleflow.ledger.storage.interface import MAX_LIST_DELAY_SECONDS, LedgerStorage, Query
from nobleflow.protocol.ledger import ListSelfDealing, SelfDealingPair, SelfDealingReport

MIN_RATIO = 5
"""Of the payments to the worker to the charges of the wallet's other receipts, in their means or in their sums."""
CANCELLED_END_REASONS = "cancelled", "abandoned"

_PAIRS = f"""
    SELECT * FROM (
        SELECT wallet_id, worker_id, paid, receipt_count, cancelled_count,
               sum(charged) OVER wallet - charged AS other_charged,
               sum(receipt_count) OVER wallet - receipt_count AS other_receipt_count,
               sum(cancelled_count) OVER wallet - cancelled_count AS other_cancelled_count
        FROM (
            SELECT wallet_id, worker_id, sum(paid) AS paid, sum(charged) AS charged, count(*) AS receipt_count,
                   count(*) FILTER (WHERE end_reason IN {CANCELLED_END_REASONS}) AS cancelled_count
            FROM all_receipts WHERE receipt >= $1 AND list_time >= $4 AND state = 'settled'
            GROUP BY wallet_id, worker_id
        ) AS pairs WINDOW wallet AS (PARTITION BY wallet_id)
    ) AS comparisons
    WHERE paid >= $2 AND (paid * other_receipt_count > {MIN_RATIO} * other_charged * receipt_count
                          OR paid > {MIN_RATIO} * other_charged)
    ORDER BY paid DESC, wallet_id, worker_id LIMIT $3"""


def select_suspicious_pairs(
    sums: Sequence[tuple[str, str | None, int, int, int, int, int]], min_paid: int
) -> Iterator[SelfDealingPair]:
    """`sums` has every row of some wallets, with the columns of the innermost query of `_PAIRS`.

    After `paid`, it also has what a share of 100% would have paid. Only that is comparable with the charges.
    """
    totals: defaultdict[str, list[int]] = defaultdict(lambda: [0] * 3)
    for wallet_id, _, _, _, *values in sums:
        totals[wallet_id] = [sum(pair) for pair in zip(totals[wallet_id], values, strict=True)]
    for wallet_id, worker_id, paid, gross, charged, receipt_count, cancelled_count in sums:
        total_charged, total_count, total_cancelled = totals[wallet_id]
        other_charged, other_count = total_charged - charged, total_count - receipt_count
        threshold = MIN_RATIO * other_charged
        if worker_id and paid >= min_paid and (gross * other_count > threshold * receipt_count or gross > threshold):
            other_sums = other_charged, other_count, total_cancelled - cancelled_count
            yield SelfDealingPair(wallet_id, worker_id, paid, receipt_count, cancelled_count, *other_sums)


async def list_self_dealing(storage: LedgerStorage, operation: ListSelfDealing) -> SelfDealingReport:
    first_receipt = get_time_bound(operation.since - MAX_LIST_DELAY_SECONDS)
    parameters = first_receipt, operation.min_paid, operation.limit, operation.since
    (rows,) = await storage.read_snapshot(Query(_PAIRS, parameters))
    return SelfDealingReport([SelfDealingPair(row[0], row[1], *map(int, row[2:])) for row in rows])
