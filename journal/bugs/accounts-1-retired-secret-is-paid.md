# accounts-1: a worker was paid for its open streams after its signing secret was retired

**Found by** an independent tester of the ledger's fixes (a model).

**How it showed.** After a rotation with `--leaked`, `retire` cancelled a stream, and the worker with the old credential
earned all of its tokens. After the first fix, that still happened without `--leaked` if the stream had no reader or a
new leader.

**Cause.** Neither ASSIGN nor the settlement knew the credential's secret. Later, only a job's report could tell a leader
whether its worker had renewed.

**Fix.** ASSIGN stores the secret's id. Routers keep two more facts with their revocations: which secrets have leaked, and
with which secret each worker connected during a rotation. The latter spreads by gossip. If the secret is retired at the
end, the leader withholds the pay, unless the worker has renewed and the secret has not leaked.

**Rejected options.** Withholding for every retired secret of ASSIGN would also take the pay of a worker that renewed. A
journal record for each renewal would miss a worker whose job was stopped, because its router knows nothing of that stream.

**Test.** `test_worker_of_a_retired_secret_earns_nothing_under_a_new_leader`, and the tests of pay in
`tests/integration/test_lagging_secrets.py`.

**Cost.** Nine more bytes in each offer and ASSIGN, 12 small calls a second from each process, and up to two permanent
entries for each worker and rotation. A leader that has not yet learned of a renewal, as just after its own start,
withholds the pay of a stream whose job has not reported to it.
