# web-3: 15,000 characters failed on a slow uplink, although 17,000 succeeded

Status: fixed

**Found by** a tester who tried the product as a new user (a model).

**Cause.** A body above 16,000 bytes gets another round, with a longer timeout and later hedges, after all routers have timed out.
That limit assumed one upload. At 4,000 bytes/s, a request and its two hedges send 45,000 bytes, and none finishes in 6 s.

**Rule.** The limit applies to the bytes of the request and its unanswered hedges together, in Python and JavaScript.
A lower constant would have given every silent cluster the longer round, also for clients that do not hedge.

**Test.** `test_long_prompt_is_accepted_over_a_slow_uplink` in Chromium, and `TestShortRetryTimeoutAllowsOneSlowUpload`.

**Cost.** With three silent routers, a body of 5,400 to 16,000 bytes gives up one round of 26 s later.
