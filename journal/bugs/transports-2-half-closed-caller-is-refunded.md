# transports-2: a caller that half-closed after the probe got its answer and a refund

Status: fixed

**Found by** an independent test of the fix of credits-3 (run by a model).

**How it showed.** Non-streaming callers without a key shut down their sending side within 12 ms of the status line's first byte. 86 of 126 got the whole answer for nothing.

**Cause.** The router took the FIN for the caller's departure and refunded it, but still wrote the response.

**Fix.** A connection whose answer is refunded is reset instead. A caller that half-closes before the probe still gets its answer, and pays.

**Test.** `test_caller_that_half_closes_at_any_time_pays_if_it_gets_its_whole_answer`. The first case passes on real processes.

**Cost.** A caller that half-closes in those milliseconds must repeat its request.
