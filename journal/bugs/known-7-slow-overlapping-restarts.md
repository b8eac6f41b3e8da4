# known-7: overlapping graceful restarts of over 10 s stranded streams

Status: open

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

The expected failure in `tests/known_issues/test_journal_issues.py` shows what remains:
`test_known_7_stream_continues_after_overlapping_graceful_restarts`.
