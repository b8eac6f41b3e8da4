# callers-6: a `background` call ran twice if its repeat got 429

Status: fixed

**Found by** an independent test of release 0.6.0 (run by a model).

**How it showed.** The first response was lost, and the repeat reached a router with too many uploads in flight. Two streams ran, for 200
credits instead of 100, through both transports.

**Cause.** That 429, like a 408, precedes the key's lookup. The transports passed it to the SDK, whose retry got a new key. A close report
ends the first stream of other calls, but not of a `background` call.

**Fix.** While an earlier attempt of such a call has an unknown outcome, the transport repeats the call itself after 408 and 429. A refusal
for the wallet's or key's limits still goes to the SDK, because the repeat of an accepted request never gets one. Passing the key on to the
SDK's retry would have failed with `max_retries=0`, and after the last retry.

**Test.** `test_background_call_keeps_its_key_while_an_attempt_has_an_unknown_outcome`.

**Cost.** If the overload lasts, such a call ends with a connection error at the retry timeout, instead of with 429.
