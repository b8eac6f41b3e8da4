# reports-4: in JavaScript, the call after an abort got 402 if the first router was down

**Found by** an independent tester of the fixes to the transports (a model).

**How it showed.** It followed 16 of 180 aborts.

**Cause.** The router dropped a close between a repeated attempt's two readers (workload-3), and the transport reports
such an abort only after 10 s.

**Fix.** That close now cancels like any other. Nothing else was tried.

**Test.** `test_close_between_two_readers_of_a_repeated_attempt_releases_its_credits`.

**Cost.** None.
