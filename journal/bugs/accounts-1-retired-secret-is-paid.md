# accounts-1: a worker was paid for its open streams after its signing secret was retired

Status: open

**Found by** an independent tester of the ledger's fixes (a model).

**How it showed.** After a rotation with `--leaked`, `retire` cancelled a stream, and the worker with the old credential
earned all of its tokens.

**Cause.** Neither ASSIGN nor the settlement knew the credential's secret.

**Fix.** ASSIGN stores the secret's id, and routers keep the ids of leaked secrets with their revocations. The leader
withholds the pay if that secret has leaked and is retired at the end. After a rotation without `--leaked`, a worker
that missed its renewal is still paid for streams that end without a handoff, and the manual now says so.

**Rejected options.** Withholding for every retired secret would also take the pay of a worker that renewed its
credential during the epoch. The leader does not learn of a renewal.

**Test.** `test_worker_of_a_leaked_secret_earns_nothing_for_a_stream_that_its_retirement_cancels`.

**Cost.** Nine more bytes in each offer and ASSIGN.

The expected failure in `tests/known_issues/test_operator_issues.py` shows what remains:
`test_accounts_1_worker_of_a_retired_secret_earns_nothing_for_its_open_stream`.
