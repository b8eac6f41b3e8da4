# known-7: overlapping graceful restarts of over 10 s stranded streams

Status: fixed

## Found
known-7, from the known issues of release 0.3.0; reproduced by an independent tester (a model).

## How it showed
With one of three routers dead and the second rebooting, the third exited with 0 after 10 s. The streams then waited for the
dead one.

## Cause
The wait for the other restart had its own limit, after which the drain counted as complete.

## Fix
A drain is complete only when its exit is safe ([the rule](../graceful-exits.md)). The leader now waits for all of
`drain_timeout_seconds`, and then exits with 1.

The control of the expected failure then showed that, with a gracefully stopped third router, the leader did not wait at all
once both followers had resigned: a restart of 2 s stranded the streams. It now waits for the documented 10 s.

## Other attempts, and limits
Partly fixed. After that timeout the streams still wait for the third router. If the third was itself stopped gracefully,
the overlap looks like a shutdown of the cluster, and the limit stays 10 s with exit code 0. If all three drain at once, the
leader does not wait (erasures-2).

Records of a clean stop on both disks would remove both limits, but are unsafe as they stand: a member that cannot write may
vote, restart, and show its record again, while the other returns from a backup. Refusing such votes would stop segments
that advance today.

## Test
`tests/simulation/router/test_graceful_exits.py`: `test_leader_waits_for_a_slow_restart_of_its_only_follower` and
`test_leader_waits_for_its_follower_although_the_third_router_stopped_gracefully`.

## Cost
Stopping the last router of a cluster that has just lost one takes `drain_timeout_seconds` while streams are open. If a healthy
cluster is stopped one router at a time, the last one can take 10 s.

## The fix in 0.7.0
The last member [seals the generation in the ledger](../ledger-arbitration.md) before it exits, and any two members then continue. The ledger admits only each member's first boot,
which is what a record on a disk could not ensure. That covers all three cases: a failed third router, a stopped one, and three concurrent drains.
Without the ledger, or below cluster version 3, the earlier waits and limits apply.

`tests/simulation/router/test_graceful_exits.py`: `test_stream_continues_after_a_restart_that_outlasts_the_other_routers_drain`, which was the expected failure, and
`test_stream_continues_on_any_two_routers_after_overlapping_graceful_stops`. `tests/integration/test_router_loss.py`: `test_any_two_routers_continue_after_overlapping_graceful_stops`.
The test of the slow restart above is now `test_leader_that_cannot_seal_waits_for_a_slow_restart_of_its_only_follower`.

Beside a failed router, the last one now exits with 0 after 10 s, instead of with 1 after `drain_timeout_seconds`. A shutdown of all routers without the ledger takes up to 1 s longer.
