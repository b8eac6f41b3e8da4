# combined-4: `Retry-After` said 60 s for a debt of 19 minutes

Status: fixed

**Found by** an independent test of release 0.6.0 (run by a model).

**How it showed.** A key with 100 tokens a minute got 2,000 in one answer without `max_tokens`, and was refused again after
each wait.

**Cause.** The header was capped at a minute, which is the longest wait without a debt.

**Fix.** It has the whole wait.

**Failed attempts and rejected options.** None.

**Test.** `test_retry_after_covers_the_debt_of_an_answer_without_max_tokens`.

**Cost.** None.
