# routing-1: one reconnection during a search interrupted the stream beside a free slot

Status: fixed

**Found by** an independent test of release 0.6.0 (run by a model).

**How it showed.** A stream lost its worker, and the only free slots were on a worker with a slow prefill. The client reconnected after 5 s. The stream ended
as `no_replacement` after 10.3 s. A pause of the leader for 0.3 s had the same effect.

**Cause.** A search declines slow slots until its stream has had no token for 6 s. The writer set the time of the last token whenever a reader was verified, which
restarted those 6 s, but not the 10 s of the search.

**Fix.** Only a token sets that time. The search reads the stream's [`TokenWait`](../postponed-deadlines.md), which a reader's absence only pauses.

**Test.** `test_reconnection_does_not_prolong_the_refusal_of_a_slow_slot`, in `tests/simulation/scheduling/test_postponed_deadlines.py`.

**What remains.** Each new search still prefers good slots for 0.5 s, so a slow slot that appears in the last 0.5 s of the 10 s can be missed.
