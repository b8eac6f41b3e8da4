# latency-1: A slow primary that has no synchronous standby yet cannot be replaced

Status: open

## Found by

latency-1, the fixer of storage-5 (a model), from the source. An independent tester of the ledger's standbys (a model)
reproduced it on real processes.

## How it showed

The primary was killed and restarted, and its successor's links slowed down at its promotion. The ledger stopped in 2 of
2 runs at a round trip of 600 ms, and in 2 of 2 at 200 ms. The log repeated `cannot read the history of leader` with a
`TimeoutError`. The control, which adds the 600 ms only after `ledger status` exits with 0, passed.

## Cause

1. The sync key names only the primary after a promotion or formation, and while one last standby replaces another. If
   the primary's links are then too slow for a new replication connection, no standby enters the key, and none may be
   promoted.
2. A standby follows a new primary only after reading its history. `LedgerHa._fetch_history` has a timeout of 1 s for a
   new TLS connection and a query together.

## Other attempts and options

No fix was tried. A longer timeout in `_fetch_history`, and longer replication timeouts while the key names no standby,
might let one enter it.

## Test

`test_latency_1_*` in `tests/known_issues/test_ledger_latency_issues.py` shows cause 2 in virtual time, with a mock
connection that needs six round trips. It does not cover PostgreSQL's replication timeouts.

## Review of the changed test

`LedgerHa` now replaces `get_replica_timeline`, so the mock is set after its construction. An independent reviewer of
the tests (a model) found the test as strict: both cases fail at the last assertion, and pass if the timeout of
`_fetch_history` is 5 s.
