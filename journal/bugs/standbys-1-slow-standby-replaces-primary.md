# standbys-1: A retained slow standby replaces the healthy primary, and stops the ledger

Status: open

## Found by

standbys-1, independent tester of the ledger's standbys (a model).

## How it showed

The only synchronous standby got a round trip of 600 ms while the other standby was being cloned. After about 7 s the
sync key named only the slow node. It was promoted and got no standby (latency-1), so no deposit succeeded until its
links recovered. Nothing was lost. Two nodes were impaired for about 15 s, and then only one.

It is a regression, by the logs from the fix of storage-5 (844364d). 70fb5b3 failed in 2 of 2 runs, and 0373369 committed
again after the clone in 2 of 2. The control, which cuts the links instead, passed.

## Cause

`LedgerHa._must_keep_standbys` retains the slow standby in the sync key until the other has caught up. Commits wait
meanwhile, so `Watchdog._watch_commits` on the slow standby revokes the leader lock with `excludes_leader=True`. It does
not check whether the third node reaches the primary.

## Other attempts and options

No fix was tried. The fix of storage-5 was kept, because that bug needed only one slow node, and this one needs two
impaired nodes. A standby might skip the revocation while both of its own links are slow and the third node reaches the
primary.

## Test

`test_standbys_1_*` in `tests/known_issues/test_ledger_latency_issues.py` shows the revocation in virtual time. Its mock
sync key always names the slow standby, so a fix that changes only the retention needs another test.
