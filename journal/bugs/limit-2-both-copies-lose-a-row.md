# limit-2: money moved twice after both copies had lost a row

Status: fixed

**Found by** a review of the limits in the manual of release 0.6.0 (by a model). It also covers unlisted-12, in which a repair cannot see rows that are zeroed in one copy and unreadable in the other.

**How it showed.** With a row of `transfers` removed from both copies, a repeated deposit was applied again. Without a row of `withdrawals`, the worker was owed its whole earnings again. Only `ledger audit` noticed.

**Cause.** A table cannot tell a lost row from one that never existed. The log's pages can, because a tree lists them.

**Fix.** Each transfer that an operation can repeat, and each worker's withdrawals, now also have a row in a page. The rules use it where the table lacks the row or has a smaller amount, and the worker's next withdrawal writes the table's row again.
Revocations were [already covered](../audit-of-the-replay.md), and three empty directories by [the ledger's id](../ledger-identity.md).

**Options.** Refusing the operation would be as safe, but the right answer is known. Moving the tables into pages would need a new format, and lose the lists by SQL. The new rows need no cluster version, because a service of 0.6.0 replays pages that it does not know.

**What remains.** Transfers that 0.6.0 recorded have no such row, and `ledger audit` reports their loss. Fences have none either. Routers hold the deletions and the cluster version too, and the audit checks the refund budgets.

**Test.** `tests/integration/ledger/test_lost_transfers.py`, which failed before the fix.

**Cost.** One page row for each deposit, refund and payout. Reservations and settlements write none. The time was not measured.
