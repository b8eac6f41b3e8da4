# primaries-3: an intermittently read damaged page causes repeated stalls before a failover

Status: open

**Found by** an independent tester of the fixes to the ledger nodes (a model).

**How it showed.** One caller repeated a deposit to a wallet on a damaged page 2 to 8 s after each 503. In 6 runs the
primary changed only after 2 to 6 timeouts, about 13 to 40 s, where the manual says "5 s more". The tester called the
find arguable, because the primary commits between the requests.

**Cause.** A request expires after 4 s, less than `FAILOVER_TIMEOUT_SECONDS` (5 s), and `StallDetector.record_sample`,
from the fix of failover-1, resets its timer between the requests.

**Fix.** None. No fix was tried, for lack of time.

**Test.** `test_primaries_3_two_stalls_of_four_seconds_cause_a_failover`, expected to fail. It gives the detector
synthetic samples, and passes without the 2 s between the stalls.

**Cost.** None.

**What remains.** Each such request delays other wallets' requests until the primary changes. It changed in every run.
