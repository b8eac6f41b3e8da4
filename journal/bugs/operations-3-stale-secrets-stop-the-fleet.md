# operations-3: one router that missed a signing rotation made the whole fleet exit

Status: fixed

**Found by** an independent tester of operations (a model).

**How it showed.** The router returned with its old secrets file, served keys of the retired secret, and answered the
workers that the others sent it with 401. 20 of 24 workers exited, and `status` exited with 0.

**Cause.** Routers never compared their secrets.

**Fix.** Each process asks up to six other routers every second for the ids of their secrets and their step in each
rotation, which the file already shows. It uses the newest lists, as far as it has their secrets. If it lacks the
current signing secret, it fails `/readyz`, attracts no workers, answers keys and workers with 503, and cancels no
stream of that secret. After a start it admits nobody until the first comparison, for at most a second. `status` reports
every router with an older file. A router that lacks the new secret follows only if most of the routers that it has
asked are ahead. That left the retired secret valid if half of them missed the same rotation.

An independent tester of the open bugs' proofs (a model) objected that an operator's confirmation was possible and not built.
The runbook's `retire` step now has `--permanent`, which logs the ids of the secret and its successor among the ledger's
revocations. A router that has this entry drops the secret without any vote. The ledger refuses the entry unless its own
secrets file has promoted that successor, so a rotation that was rehearsed on a copy retires nothing.

**What remains.** The majority still decides for routers that reach neither the ledger nor a router with the entry, and after a
`retire` without `--permanent`. The former cannot be told from a cluster without a rotation, where keys must resume their
streams during an outage of the ledger.

**Rejected options.** Following any one router would let one stale file stop all others after a secret was replaced by
hand. Recording a retirement without the operator's word would make one wrong file permanent, also if the ledger's file
had to agree, because a router and the ledger can share a file. A version field in the file would be
refused by nodes of the earlier release.

**Failed attempt.** Each rotated secret named the first one of its chain, and one peer with a later version of the same
file sufficed. That was undone, because one file with a rehearsed or undone rotation then stopped all other routers
([charges-1](charges-1-one-wrong-file-outvotes.md)). The routers cannot tell that case from a majority that missed a
rotation: the files are the same. Only a separate confirmation by the operator could.

**Test.** `test_router_that_missed_a_rotation_takes_no_retired_key_and_stops_no_worker`,
`test_two_routers_that_missed_a_rotation_refuse_the_retired_secret`,
`test_rotation_of_a_copy_of_the_file_retires_nothing_in_the_ledger` and `tests/unit/router/test_secrets_sync.py`.

**Cost.** Up to six small peer calls a second for each process; not measured. `promote` and `retire` take effect on the nearest routers of one that has them. `status` exits with 4 while a new file is being copied.
A permanent retirement needs the ledger, and an earlier file cannot undo it.

## Closed in 0.5.0
The text above describes 0.4.0, whose expected failure is gone. Routers that are cut off together still cannot know of a revocation, but it now
[succeeds only once every router has confirmed it](../revocation-confirmation.md), and otherwise names them. The record in the ledger is the default of `retire`.

**Test.** On real processes, `test_signing_secret_is_not_retired_while_two_routers_that_missed_the_rotation_are_cut_off`.
