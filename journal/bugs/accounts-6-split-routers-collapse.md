# accounts-6: slow commits still failed requests if routers used different services

**Found by** an independent tester of the ledger's fixes (a model).

**How it showed.** With commits of 0.65 s and one router on the second service, about two thirds of the calls got 503.

**Cause.** A client stayed with whichever service answered its first probe. The two services then made each other repeat
their transactions. The fix of [ledger-16](ledger-16-two-services-collapse-on-slow-commits.md) had removed only the
conflicts of probes.

**Fix.** A client moves to a service with a lower address whenever that answers a probe. Clients probe at their start
and after 0.4 s of silence, so they converge when commits are slow.

**Rejected options.** Probing the preferred service periodically would make a standby node believe that clients cannot
reach the primary.

**Test.** `test_clients_select_the_same_service_whichever_answers_first`.

**Cost.** A client may repeat its calls in flight once. All routers must spell the addresses alike.
