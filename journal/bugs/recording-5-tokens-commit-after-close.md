# recording-5: a client that left while commits stalled paid for the whole stall

Status: fixed

**Found by** an independent test of release 0.6.0 (run by a model).

**How it showed.** Both followers' disks stalled for 2.3 s, and the client reset its connection after 2 s. It paid for 75 to 81 tokens that were
proposed after that.

**Cause.** After 0.15 s without a commit the leader kept its records unproposed, but the fence still accepted tokens. Closing the writer did not take
them back.

**Fix.** Such a segment's [runs wait before the fence](../held-runs.md), and meet it when the commit arrives.

**Test.** `tests/simulation/billing/test_late_commits.py`.

**Cost.** One dictionary test for each batch. A worker that leaves during such a stall has not delivered its held tokens, so it is replaced and unpaid
even if it had finished.
