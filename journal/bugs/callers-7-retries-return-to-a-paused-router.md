# callers-7: the SDK's retries returned to a paused router

Status: fixed

**Found by** an independent test of the clients (run by a model).

**How it showed.** One router was paused, and the SDK's `timeout` was below 10 s plus the answer's duration. Every non-streaming call through either transport failed after three timeouts, beside two healthy routers.

**Cause.** Each retry of the SDK is a new operation, which starts at the router that answered last.

**Fix.** A router at which a call has timed out is avoided for 10 s, like one that has answered `overloaded`. The retry keeps the call's key, so it continues the same stream if that router was only slow.
JavaScript cannot tell the SDK's timeout from the application's abort, so there any abort after 3 s without a response counts.

**Test.** `test_retry_after_the_sdks_timeout_starts_at_another_router`, in both languages. On real processes the first call now succeeds after 10.7 s, and after 25.4 s with 600 tokens.

**Cost.** After such a timeout at a healthy router, the client's conversations may lose their cached contexts once.
