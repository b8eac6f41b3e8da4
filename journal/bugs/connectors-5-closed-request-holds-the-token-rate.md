# connectors-5 of 0.6.0: after a close, a key with a token rate waited 39 s instead of 2 s

Status: fixed

**Found by** an independent test of release 0.6.0 (run by a model).

**How it showed.** A user stopped an answer and asked again. The request got 429 with `Retry-After: 39`.

**Cause.** A request waited for a closed one's credits and concurrency, but not for its hold on the token rate.

**Fix.** A request waits exactly if it would be accepted without the open streams, whichever limit refuses it.

**Failed attempts and rejected options.** A short `Retry-After` would be untrue whenever the other stream keeps running.

**Test.** `test_openai_request_waits_for_the_token_rate_that_a_closed_one_holds`.

**Cost.** A 429 that open streams cause comes up to 3 s later.
