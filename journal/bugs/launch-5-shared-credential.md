# launch-5: workers that shared a credential each got its slot limit

Status: fixed

**Found by** a tester who tried the product as a new operator (a model).

**How it showed.** Three workers with one credential all earned, with 21 slots against a limit of 8. `volunteer list` showed one.

**Cause.** Only the process that held a connection knew of it.

**Rule.** A credential has one live worker in the cluster. The later of two is rejected, and the id is quarantined. See [the decision](../shared-credentials.md).

**Test.** `test_second_worker_of_a_credential_exits_and_the_first_keeps_its_answer`, and `tests/unit/router/test_worker_directory.py`.
