# backlogs-2: a router with short stalls noticed a partition 1 s late

**Status.** Fixed.

**Found by** an independent test (run by a model) of [the backlog](../backlogs.md), which had caused it.

**How it showed.** A router that was stopped for 0.45 s in every 1.25 s was cut off. It sent `unavailable` to a Chat client after 3.57 and 3.55 s, against 2.51 s before the backlog and 2.34 s without stalls.

**Cause.** Its own lag added up to 1 s to each lease and each search, and postponed the check of the search's timeout, although no frame came from the peers.

**Fix.** A backlog extends a lease or a reader's search, and postpones its repetitions, only while frames still come from the peers. A peer is silent after `LEASE_TIMEOUT_SECONDS` and one backlog without a frame,
counted up to the last read. The two assertions of `protocol/timeouts.py` now include that backlog. The same case on real processes then took 2.50 and 2.51 s.

| Option | Result |
|---|---|
| No extension once the probes call the router cut off | Not built. A probe times out after 0.3 s, which a saturated peer exceeds. |
| Silent peers extend no lease and no search | 2.86 s, because the timeout is checked only when a repetition is due |
| **That, and they postpone no repetition** | 2.50 s |

**Tests.** The two `test_own_stalls_...` in `tests/simulation/router/test_partition_stalls.py`. Without the fix, the error takes 3.56 s instead of 2.51 s, and the lease 1.47 s instead of 1.23 s.

**Cost.** Saturated peers that keep sending are treated as before. The crashes at saturation were not measured again on real processes.

**Not changed.** While frames arrive, as in a partition in one direction, a lease and a search may each still last 1 s longer, so 4 s together. That exceeds `REATTACHMENT_SECONDS`, as a raised timeout factor also does.
A search among live members after a leader's crash keeps its extension too. No harm from that was seen.
