# stress-3: after a 429, identical non-streaming SDK calls got another call's answer

Status: fixed

**Found by** an independent stress tester (a model).

**How it showed.** Without any fault, at five times the capacity, 187 calls succeeded with 65 answers. One answer went to 23 calls.

**Cause.** A retry left the stream that another call was reading, and then took the last completed answer of any identical call.

**Rule.** A keyless retry [gets a new answer, and the ledger refunds an earlier attempt](../retry-refunds.md). On real processes, the same
load gave 80 successful calls 80 distinct answers.

**Test.** `test_retry_after_a_refusal_gets_its_own_answer_beside_an_ended_and_a_running_identical_call` in
`tests/simulation/billing/test_retry_refunds.py`.

**Cost.** Each such retry refunds one identical answer that was delivered, within the wallet's budget.
