# trace-3: a streaming call through the transport paid for two streams

**Found by** an independent tester of a recorded load under faults (a model).

**How it showed.** A proxy lost a response and closed the connection while the first token was being committed. The next
attempt came 4 s later, and the call cost 1 to 3 credits more than its answer.

**Cause.** Whether a transport's close cancels was decided by the tokens that its connection had been sent. The leader
had already proposed some, so the cancelled stream had a charge, and the next attempt replaced it.

**Fix.** The leader ignores such a close once it has proposed a token. The transport reports a deliberate close
separately, as it does after the first token.

**Test.** `test_transport_call_pays_once_if_its_connection_closes_while_the_first_token_commits`.

**Cost.** A caller that gives up in that moment without having read its receipt kept its reservation, until the fix of
[limits-2](limits-2-abort-before-receipt.md).
