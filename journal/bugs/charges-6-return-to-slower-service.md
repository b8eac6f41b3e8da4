# charges-6: routers kept returning to the slower of two ledger services

**Found by** an independent tester of the fixes to charges, pay and rotation (a model).

**How it showed.** Commits took 0.5 s, and the responses of the preferred service were 2 s late. 145 of 250 calls got
503.

**Cause.** The fix of [accounts-6](accounts-6-split-routers-collapse.md) moved to the lower address whenever it answered
a probe, however late, and repeated the calls in flight.

**Fix.** The preferred service is selected only if its probe took at most 0.4 s longer than the active one's probe, or
than the present wait.

**Test.** `test_client_does_not_return_to_a_preferred_service_that_is_clearly_slower`.

**Cost.** None.
