# unlisted-3: one key's identical keyless retries cost the ledger five times as much

Status: open

**Found by** a review of the journal of release 0.6.0 (by a model).

**How it shows.** On SQLite, in batches of 200 and on a busy machine, a reservation or settlement of one call group took 263 µs of CPU time as a retry, and 50 µs as a first attempt. About 2,000 such requests a second would fill the ledger's thread.
Refused retries are throttled once the ledger is slow, and a key's `requests_per_minute` limits the accepted ones. No real cluster was overloaded this way.

**Cause.** Each operation [recomputes its group's refund](../retry-refunds.md) from up to 256 attempts and 256 retries.

**Proposed fix.** No fix was built. Skipping the work once the budget is used up would not help, because refused retries use no budget. Smaller groups would refund the wrong answer more often.
The sum could be kept for each group during a batch.

**Test.** `test_unlisted_3_work_of_a_retry_does_not_grow_with_its_call_group`, expected to fail.
