# Elections without a random delay

## Problem
When a router is killed, both followers see the link reset within about a millisecond. If both campaign, the vote splits,
and every stream of the segment waits for a retry. If the first asks too early, the second still believes in the leader
and refuses its pre-vote.

## Options
We compared these by reasoning; only the last was built.

| Option | Delay it adds |
|---|---|
| Randomized timeouts, as in Raft | The random delay on every failover, and sometimes a split |
| A fixed stagger between the two followers | The stagger, whenever the first has the shorter log or asks too early |
| Both start at once, and a ranking breaks the tie | None |

A member that is in a pre-vote refuses a competitor with a shorter log, or with an equal log and a lower rank. With the
refusal it sends its own request again, because the competitor evidently has no leader any more. The rank is a hash of
segment and process, so the two followers share a dead leader's segments.

The ranking applies for one election timeout only. A member that outranks the others but cannot win (it is recovering and
reaches only one peer) would otherwise block them for good.

`test_link_reset_elects_in_one_term_without_a_timeout` covers both orders of noticing, and either follower lagging. The
new leader has term 2 without any simulated time passing: the cost is round trips and three syncs in sequence.

## Related choices
- **Transfer steps down first.** The leader sends the rest of its log and the transfer message, and stops leading in the
  same flush. Waiting for the follower to catch up would need a state in which proposals are refused.
- **A stall is not silence.** Timeouts run on a clock that advances by at most 0.1 s between two calls.
- **CheckQuorum counts a recovering follower** once it has both term reports, because it can then finish with this leader
  alone. Stepping down would make the segment wait for all three members.
