# latency-1: A slow primary that has no synchronous standby yet cannot be replaced

Status: fixed from cluster version 2 on, by [the election](../ledger-failover-election.md) that replaces Patroni and etcd. The test is
`test_successor_with_slow_links_commits_and_the_restarted_node_joins`, on real nodes, in `tests/integration/test_ledger_node_availability.py`.
The rest of this entry describes version 1.

## Found by

latency-1, the fixer of storage-5 (a model), from the source. An independent test of the ledger's standbys (run by a model)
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
3. The watchdog's probe had the same timeout for a new connection. It never connected, so the first synchronous standby
   revoked the leader lock every few seconds, and the primary took it again.
4. While the old primary is away, etcd's quorum needs the slow link. At 600 ms a follower's request then exceeds the
   timeouts of 1 s in Patroni and in the startup barrier, so the old primary cannot join.

## Partial fix

Causes 2 and 3 are fixed. The timeout of `_fetch_history` doubles from 1 s to 8 s for one leader lock, and the probe has 4 s
to connect. With only the first change, cause 3 stopped the ledger again.

Deposits resumed after 9 s and 12 s in 2 of 2 runs at 200 ms. At 340 ms they resumed in one run with an MTU of 60,000,
but not in one with 1,500 (cause 1: `terminating walreceiver due to timeout`). At 600 ms they did not (cause 4).

## Other attempts and options

Longer replication timeouts would lengthen the stall after every silent failure of a standby, and longer etcd timeouts every
failover. Neither was tried.

## Test

`test_standby_follows_a_new_primary_with_slow_links` and `test_probe_connects_to_a_primary_with_slow_links` cover the fixed
causes. `test_latency_1_*` in `tests/known_issues/test_ledger_latency_issues.py` shows cause 4 in virtual time. No test
covers PostgreSQL's replication timeouts.

## Cost

Reading the history blocks Patroni's loop on a standby for up to 8 s instead of 1 s, after earlier timeouts with the same
leader. After a partition, the probe can reconnect about 1 s later.
