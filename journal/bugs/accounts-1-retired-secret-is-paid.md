# accounts-1: a worker was paid for its open streams after its signing secret was retired

Status: open

**Found by** an independent tester of the ledger's fixes (a model).

**How it showed.** After a rotation with `--leaked`, `retire` cancelled a stream, and the worker with the old credential
earned all of its tokens.

**Cause.** Neither ASSIGN nor the settlement knew the credential's secret.

**Fix.** ASSIGN stores the secret's id, and routers keep the ids of leaked secrets with their revocations. The leader
withholds the pay if that secret has leaked and is retired at the end. Any other retired secret counts if the job
has reported to this leader, because the leader then knows of a renewal.

**What remains.** Without `--leaked`, a leader that has had no report from the job still pays it, as when it takes over just
after `retire`, or when the stream has no reader. Closing that needs a journal record for each renewal, which was not attempted.

**Rejected options.** Withholding for every retired secret of ASSIGN would also take the pay of a worker that renewed its
credential during the epoch.

**Test.** `test_worker_of_a_leaked_secret_earns_nothing_for_a_stream_that_its_retirement_cancels` and
`test_stream_that_a_retirement_cancels_pays_only_a_worker_that_renewed`.

**Cost.** Nine more bytes in each offer and ASSIGN.

The expected failure in `tests/known_issues/test_operator_issues.py` shows what remains:
`test_accounts_1_worker_of_a_retired_secret_earns_nothing_under_a_new_leader`.
