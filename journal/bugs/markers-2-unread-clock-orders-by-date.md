# markers-2: a step of the date changed the pay although no router had restarted

**Found by** an independent tester of the fixes to the ledger (a model).

**How it showed.** A stream ended while the routers were cut off from the ledger. The ledger restarted with an earlier
date, revoked the worker, and restarted again. The worker earned 0 instead of 60.

**Cause.** No router had read the monotonic clock of the service that recorded the revocation, so the dates were
compared.

**Fix.** None. It is a case of what remains of history-8, and is tracked there.

**Test.** The expected failure of history-8, in which no process has read both clocks either.

**Cost.** None.
