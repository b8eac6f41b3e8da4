# minority-2: behind a proxy, a keyless retry pays twice within 10 s of a refusal

Status: fixed

**Rule.** A keyless retry [gets a new answer, and the ledger refunds an earlier attempt](../retry-refunds.md). The test is
`test_retry_beside_its_proxied_attempt_pays_once_after_an_identical_call_was_refused` in `tests/simulation/billing/test_retry_refunds.py`.
The rest of this file describes 0.4.0, in which a retry joined a stream.

**Found by** an independent tester of the fixes to partitions and retries (a model).

**How it showed.** In the case of presence-1, the earlier identical call had got 429. A `background` call paid 800
credits for 400 tokens.

**Cause.** The retry is taken for that of the refused call, and the proxy passes the verification for its lost first
attempt.

**Fix.** The window was 65 s, and is now 10 s, which still covers the SDKs' backoff.
It cannot be closed. The router gets the same bytes if the refused call retries while another client reads the stream, which
is regressions-4.

**Failed attempts and rejected options.** Ignoring refusals from before the stream's arrival would give such a retry
another call's answer, without any fault. This bug needs a refusal, a proxy and a lost response, so that fix was kept.

**Test.** `test_minority_2_retry_after_a_refused_identical_call_joins_its_own_attempt_behind_a_proxy`, expected to fail.

**Cost.** None.

**What remains.** That window. An `Idempotency-Key` or our transport avoids it.
