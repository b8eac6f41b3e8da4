# pages-2: old tables of receipts were never merged on PostgreSQL 15

Status: fixed

**Found by** a developer (a model), who ran the tests of [the mirror](../ledger-mirror.md) on PostgreSQL 15.

**How it showed.** The new repair failed with `function max(bytea) does not exist`. It had its query from the merge of old tables, which
therefore failed too. A ledger without `--export-dir` would have kept a table for every hour.

**Cause.** PostgreSQL 18 has that aggregate, and 15 does not. The test suite runs on 18.

**Fix.** The value is the same in every row of `totals`, so both read the first.

**Test.** `tests/integration/ledger/test_merged_receipts.py`, when it runs on PostgreSQL 15.

**Cost.** None.
