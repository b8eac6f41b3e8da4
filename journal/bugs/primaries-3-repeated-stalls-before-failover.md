# primaries-3: an intermittently read damaged page causes repeated stalls before a failover

**Found by** an independent tester of the fixes to the ledger nodes (a model).

**How it showed.** One caller repeated a deposit to a wallet on a damaged page 2 to 8 s after each 503. In 6 runs the
primary changed only after 2 to 6 timeouts, about 13 to 40 s, where the manual says "5 s more". The tester called the
find arguable, because the primary commits between the requests.

**Cause.** A request expires after 4 s, less than `FAILOVER_TIMEOUT_SECONDS` (5 s), and `StallDetector.record_sample`,
from the fix of failover-1, resets its timer between the requests.

**Fix.** The first checksum failure now starts a [switchover](primaries-1-damaged-page-blocks-clone.md). For other read
errors, `StallDetector` adds up the samples with failed batches and waiting clients, until none has failed for 30 s. That
timeout also doubles with each failover. Nothing else was tried.

**Test.** `test_stalls_from_failed_batches_accumulate`.

**Cost.** A batch that fails on every node causes its first failover sooner.
