# charges-4: a worker that replaced its leaked credential during an answer was not paid

**Found by** an independent tester of the fixes to charges, pay and rotation (a model).

**How it showed.** The runbook's steps for a leak ran during an answer. The worker reconnected with its new credential
before `retire`, wrote all 600 tokens and earned 0.

**Cause.** The fix of [accounts-1](accounts-1-retired-secret-is-paid.md) judged the secret of ASSIGN, which a
reconnection does not change. It had also put that secret's id into the `assignments` that users read.

**Fix.** The reports of a restored job name its connection's secret, and one valid secret suffices. `assignments` omits
the id.

**Test.** `test_worker_that_replaces_a_leaked_credential_during_an_answer_is_paid`.

**Cost.** One more byte in each job report, and nine for a restored job.
