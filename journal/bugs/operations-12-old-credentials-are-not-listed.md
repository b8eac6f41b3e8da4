# operations-12: `volunteer list --old-credentials` omitted the workers of a router that missed `promote`

**Found by** an independent tester of operations (a model).

**How it showed.** The list was empty and `status` exited with 0, and `retire` then locked a connected worker out.

**Cause.** Each process compared credentials with its own first signing secret.

**Fix.** A router takes `promote` from the others, as in [operations-3](operations-3-stale-secrets-stop-the-fleet.md),
so it renews or lists those workers. `status` names it.

**Rejected options.** Correcting only the list would have left the credentials unrenewed.

**Test.** `test_router_that_missed_promote_and_retire_is_reported_and_follows_both`.

**Cost.** That of operations-3.
