# review-10: an exception in one rule would stop the whole ledger

Status: fixed

**Found by** an independent review of the design of release 0.6.0 (by a model). No trigger is known, so it was shown with an injected exception.

**Cause.** Only a violated constraint was bisected to its operation. Any other exception ended the service, and the router would send the same operation to each successor. An exception in a scan sent no response.

**Fix.** An exception in a rule counts as a violated constraint: the transaction stores nothing, the batch is bisected, and only that operation is refused, with its traceback in the log. Routers repeat a refused settlement every 10 s.
A scan answers with its exception. An exception of the storage or the cache still ends the service, because its state may then be wrong.

**Test.** `tests/integration/ledger/test_defective_rules.py`, on both databases. Both tests failed before the fix.

**Cost.** None without a defect.
