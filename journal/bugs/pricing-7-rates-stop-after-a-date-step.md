# pricing-7: with the ledger's date behind its last expired hour, rates never refilled

Status: fixed

**Found by** an independent test of release 0.6.0 (run by a model).

**How it showed.** After the date had stepped back by more than the retention, a key got 429 for good after its first burst.

**Cause.** The buckets drained by the time for new receipts, which stands still at the end of the expired hours.

**Fix.** They drain by the clock itself, and so does the limit on reports of closed calls.

**Failed attempts and rejected options.** None.

**Test.** `test_rate_refills_while_the_date_is_in_an_expired_partition`.

**Cost.** None.
