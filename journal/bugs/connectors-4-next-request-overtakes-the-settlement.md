# connectors-4 of 0.6.0: a native request that followed `done` got 402 or 429

Status: fixed

**Found by** an independent test of release 0.6.0 (run by a model).

**How it showed.** One caller sent requests strictly in turn, with a concurrency limit of 1 or credits for one reservation.
15 to 20% of those that reached another process were refused.

**Cause.** A leader sends the end before it settles, and the next reservation overtakes that. Only OpenAI's routes waited
for credits that open streams hold.

**Fix.** Every request that only open streams block waits, a native one for 0.5 s.

**Failed attempts and rejected options.** Sending the end after the settlement would make every answer wait for the ledger.

**Test.** `test_native_request_is_not_refused_for_a_stream_that_has_just_ended`.

**Cost.** Such a refusal comes 0.6 s later, and costs up to four more reads of the wallet. A settlement that takes longer can
still be overtaken.
