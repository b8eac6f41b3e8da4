# seeds-2: a keyless streaming retry left its own stream, which was still billed

**Found by** the simulator's seed `clients 7`, traced by a developer (a model).

**How it showed.** Beside identical calls, the repeat of a half-open streaming call got 429, and its first stream ran
on.

**Cause.** The fix of [known-2](known-2-retry-after-a-stopped-twin.md) assumed that a half-open attempt is free. That
holds only for a non-streaming one.

**Fix.** A retry leaves only a non-streaming call's stream. Nothing else was tried.

**Test.** `test_streaming_retry_continues_its_half_open_attempt_beside_an_identical_call`.

**Cost.** Overlapping identical streaming calls shared an answer again, until the fix of
[regressions-4](regressions-4-refused-streaming-calls-share-answers.md).
