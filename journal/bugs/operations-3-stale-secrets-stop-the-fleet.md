# operations-3: one router that missed a signing rotation made the whole fleet exit

Status: open

**Found by** an independent tester of operations (a model).

**How it showed.** The router returned with its old secrets file, served keys of the retired secret, and answered the
workers that the others sent it with 401. 20 of 24 workers exited, and `status` exited with 0.

**Cause.** Routers never compared their secrets.

**Fix.** Each process asks up to six other routers every second for the ids of their secrets and their step in each
rotation, which the file already shows. It uses the newest lists, as far as it has their secrets. If it lacks the
current signing secret, it fails `/readyz`, attracts no workers, answers keys and workers with 503, and cancels no
stream of that secret. After a start it admits nobody until the first comparison, for at most a second. `status` reports
every router with an older file. A router that lacks the new secret follows only if most of the routers that it has
asked are ahead, or if one has retired its secret: each rotated secret names the first one of its chain, which tells a
later version of a file from an unrelated one.

**What remains.** If half of the routers missed a rotation that the command of 0.3.0 began, whose secret names no chain,
they keep the retired secret. If half missed `add`, they also answer new keys with 401 between `promote` and `retire`.
`status` reports both.

**Rejected options.** Following any one router would let one stale file stop all others after a secret was replaced by
hand. Storing retired ids as revocations would make one wrong file permanent. A version field in the file would be
refused by nodes of the earlier release.

**Test.** `test_router_that_missed_a_rotation_takes_no_retired_key_and_stops_no_worker` and
`tests/unit/router/test_secrets_sync.py`.

**Cost.** Up to six small peer calls a second for each process; not measured. `promote` and `retire` take effect on the nearest routers of one that has them. `status` exits with 4 while a new file is being copied. After a completed rotation is undone, one
router that still has its file stops the others.

The expected failure in `tests/known_issues/test_operator_issues.py` shows what remains:
`test_operations_3_two_routers_that_missed_a_rotation_by_0_3_0_refuse_the_retired_secret`.
