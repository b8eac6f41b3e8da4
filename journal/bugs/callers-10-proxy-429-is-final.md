# callers-10: the native clients took a proxy's 429 as final

Status: fixed

**Found by** an independent test of release 0.6.0 (run by a model).

**How it showed.** A 429 whose body was cut ended a JavaScript stream once under faults.

**Cause.** Only the code `overloaded` was retried, and a 429 without a router's document has none.

**Fix.** Such a 429 is retried with the same backoff.

**Test.** `test_native_client_retries_after_the_429_of_a_proxy` and `test_read_returns_contiguous_text_or_throws`.

**Cost.** A proxy's lasting 429 raises only at the retry timeout.
