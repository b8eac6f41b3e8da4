"""What the service does in the background after the switch to the log, in small transactions.

It copies the wallets and the revocations to pages. Until then, a transaction reads their tables too. It also takes the
refunds that release 0.4.0 made out of the wallets' budgets, which that release did not have.
"""

from collections.abc import Sequence

from nobleflow.ledger.log.transaction import LogTransaction
from nobleflow.ledger.state import Steps
from nobleflow.ledger.storage.interface import Row
from nobleflow.ledger.wallets.audit import IS_AUTOMATIC_REFUND
from nobleflow.ledger.wallets.refund_rows import BUDGET_SUBJECT_PREFIX, format_budget_subject
from nobleflow.ledger.wallets.refund_rules import DEPOSIT_TO_BUDGET_RATIO

IMPORT_SELECTIONS = {
    "revocations": "SELECT subject FROM revocations WHERE true",
    "wallets": "SELECT wallet_id FROM wallets WHERE true",
    # A later refund raises both terms equally, so the difference is still right when it is applied.
    "withdrawn_budgets": f"""
        SELECT account_id, used - coalesce(next_attempt, 0) FROM (
            SELECT account_id,
                   sum(CASE kind WHEN 'refund' THEN amount / {DEPOSIT_TO_BUDGET_RATIO} ELSE amount END) AS used
            FROM transfers WHERE kind = 'refund' OR {IS_AUTOMATIC_REFUND} GROUP BY account_id
        ) AS budgets LEFT JOIN fences ON subject = '{BUDGET_SUBJECT_PREFIX}' || account_id
        WHERE used > coalesce(next_attempt, 0)""",
}


def import_rows(name: str, cursor: str, rows: Sequence[Row], is_last: bool, transaction: LogTransaction) -> Steps[None]:
    """`rows` follow `cursor` in the selection `name`."""
    cursors, state, keys = transaction.switch.import_cursors, transaction.state, [row[0] for row in rows]
    if cursors.get(name) != cursor:
        return  # Another service has imported them.
    if name == "revocations":
        yield from transaction.store_revocations(keys)
    elif name == "wallets":
        yield from transaction.load_wallets(keys)
        transaction.store_wallets(state.wallets.values())
    else:
        amounts = {format_budget_subject(wallet_id): int(amount) for wallet_id, amount in rows}
        yield from transaction.load_fences(set(amounts))
        state.changes.fences = {subject: state.fences.get(subject, 0) + amount for subject, amount in amounts.items()}
    if is_last:
        del cursors[name]
    else:
        cursors[name] = keys[-1]
    transaction.store_switch()
