# trace-1: the retry of a keyless `background` call returned an earlier call's answer

**Found by** an independent tester of a recorded load (a model).

**How it showed.** The connection became half-open once the request was sent, 5 s after an identical call. No node
failed.

**Cause.** The first attempt's arrival was recorded only after its client was verified, which never happened.

**Fix.** It is recorded before the verification. [charges-3](charges-3-background-retry-gets-earlier-answer.md) has the
same cause, the rejected options and what remains.

**Test.** `test_retry_of_an_unverified_background_attempt_gets_its_own_answer`.

**Cost.** That of charges-3.
