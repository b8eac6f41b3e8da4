# presence-1: behind a proxy, a keyless streaming retry left its own stream and paid twice

**Found by** an independent tester of the fixes to readers and retries (a model).

**How it showed.** An identical call had ended 3 s before. The next one lost its response behind HAProxy, and paid 644
credits for 400 tokens, or 800 with `background`.

**Cause.** The fix of regressions-4 verified the reader after any recent identical call, and the proxy's TCP answered
for the client that had gone.

**Fix.** Routers also share when an attempt was last refused. A streaming or `background` retry leaves a stream that is
being read only within 10 s of that.

**Failed attempts and rejected options.** Recording the completion of streaming calls would not cover an earlier call
that was closed.

**Test.** `test_streaming_retry_joins_its_own_attempt_that_a_proxy_still_acknowledges`.

**Cost.** Three small messages for each refused keyless SDK attempt. Without a refusal, overlapping identical streaming
calls can share an answer (open-11). After one, this bug remains, as minority-2.
