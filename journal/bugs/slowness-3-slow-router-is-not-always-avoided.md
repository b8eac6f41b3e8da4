# slowness-3: a slow router lost its flag among four routers, and got a drained router's segment

Status: fixed

**Found by** an independent test of the design for [slow routers](../slow-routers.md) (run by a model), as two leads. No release has the bug. It was reproduced in tests, and not on real processes.

**Cause.** At most a quarter of the *live* routers may be slow. Over lossy links a peer times out now and then, so four counted as three, which cleared the flag. And a drain stopped avoiding slow
successors after 15 s, which is just when it transfers a full segment.

**Fix.** A router counts for 30 s after its last heartbeat. A drain avoids slow successors for 17 s.

**Test.** `test_one_of_four_routers_stays_slow_while_a_peer_has_only_briefly_timed_out` in `tests/unit/cluster/test_slowness.py`, and `test_drain_does_not_hand_a_full_segment_to_a_slow_router` in `tests/simulation/router/test_slow_router.py`.

**Cost.** A drain whose only successor is slow takes 2 s longer.

A third lead is intended: a router stays slow for as long as its links lose packets, even without load.
