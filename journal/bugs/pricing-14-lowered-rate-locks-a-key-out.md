# pricing-14: lowering a key's rate locked it out for 40 minutes

Status: fixed

**Found by** an independent test of release 0.6.0 (run by a model).

**How it showed.** A key had used 20,000 of 100,000 tokens a minute. With the limit lowered to 500, it was refused after an
idle minute.

**Cause.** The bucket kept its level, and drained at the new rate.

**Fix.** A lower rate scales the level by the same factor.

**Failed attempts and rejected options.** Capping the level at the limit would forgive a real debt whenever any limit changes.

**Test.** `test_lower_rate_takes_no_longer_to_drain`.

**Cost.** None.
