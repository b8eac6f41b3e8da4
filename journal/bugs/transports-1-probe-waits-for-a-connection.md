# transports-1: the JavaScript transport gave up on healthy calls if its connections were limited

Status: fixed

**Found by** an independent test of the fix of sdks-2 (run by a model).

**How it showed.** With a dispatcher of two connections, two calls of 115 s failed after 92 s with "every router has failed".

**Cause.** The probe waited in the dispatcher's queue behind the calls, and its timeout counted as the router's failure.

**Fix.** With a `dispatcher`, or outside Node.js, only a probe's error or 5xx counts.

**Rejected.** Counting other calls' responses helps batches, but not long calls. A probe without the dispatcher would bypass its proxy and certificates.

**Test.** `test_javascript_call_continues_while_its_probe_waits_for_a_pooled_connection`. The first case passes on real processes.

**Cost.** Such a call waits beyond its retry timeout while its router is silent and all others fail, as in 0.6.0.

**What remains.** By reading, a limit in Node.js's global dispatcher is not noticed.
