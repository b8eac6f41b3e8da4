# charges-3: the retry of a keyless `background` call returned an earlier call's answer

Status: fixed

**Rule.** A keyless retry [gets a new answer, and the ledger refunds an earlier attempt](../retry-refunds.md). The test is
`test_call_pays_once_if_its_first_attempt_arrives_between_two_retries` in `tests/simulation/billing/test_retry_refunds.py`. The rest of
this file describes 0.4.0, in which a retry joined a stream.

**Found by** an independent tester of the fixes to charges, pay and rotation (a model), and as trace-1 by an
independent tester of a recorded load (a model).

**How it showed.** The router's packets to the client were lost for 2.1 s during the second of two identical calls.

**Cause.** The fix of [known-3](known-3-late-background-attempt.md) recorded a first attempt only after its
verification, so the retry knew of no first attempt.

**Fix.** The attempt is recorded on arrival, as for every other request.

**Test.** `test_retry_of_an_unverified_background_attempt_gets_its_own_answer`.

**Cost, and what remains.** A first attempt that arrives between two retries of its own call, the first of which has ended
but lost its response, looks like a new call. The second retry then pays again, as it does without `background`.
Routers receive the attempts 1, 0 and 2 also from two calls, if one attempt of each reached no router. Joining the
earlier stream would then give the second call a wrong answer. Expected to fail:
`test_charges_3_call_pays_once_if_its_first_attempt_arrives_between_two_retries`.
