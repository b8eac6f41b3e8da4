# connectors-7 of 0.6.0: only four requests waited for the credits of closed ones

Status: fixed

**Found by** an independent test of release 0.6.0 (run by a model).

**How it showed.** A wallet closed eight streams and sent eight requests. Four got 402.

**Cause.** A process let four requests of a wallet wait, so that a flood could not fill it.

**Fix.** It lets one wait for each of the wallet's open streams, and at least four.

**Failed attempts and rejected options.** A 429 for the excess would make SDKs repeat requests that no close will help.

**Test.** `test_each_closed_request_may_have_a_successor_that_waits`.

**Cost.** None. The waiting requests of a wallet share one read.
