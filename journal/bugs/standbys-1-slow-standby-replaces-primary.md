# standbys-1: A retained slow standby replaces the healthy primary, and stops the ledger

Status: fixed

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

## Fix

A standby does not replace a stalled primary while the primary needs over 0.3 s to respond and the third node is slow or
absent too. As the primary it would get no standby. The rule only omits a revocation, so it cannot lose a commit.

At 600 and 800 ms, the slow standby became the primary and stopped the ledger in 2 of 2 runs before the fix. In 2 of 2
after it, the primary stayed and committed at its full rate after the clone.

## Other attempts and options

None failed. Requiring `has_primary_contact` of the third node would miss one that is down or still waits to join.

## Test

`test_standby_with_only_slow_links_does_not_replace_a_stalled_primary`.

## Cost

If all links are slow, or the primary's are while a node is down, a primary that responds but commits nothing is not
replaced. If the third node is not fast, the replacement of a stalled primary waits up to 6 s longer for the two responses.
