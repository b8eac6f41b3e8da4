# edge-4: a replaced credential could disconnect the volunteer's worker

**Found by** an independent tester of hostile input (a model).

**How it showed.** Connections with the old credential sent only WebSocket pings. The routers closed the real worker's
connections for exceeding its CPU share, and it lost its pay.

**Cause.** Work was charged to the worker id from the upgrade on, before any revocation check.

**Fix.** Work is charged to the worker id and the credential id, so a replaced credential spends only its own share.

**Rejected options.** A 401 at the upgrade would lose the `rejected` frame that tells the volunteer why.

**Test.** `test_replaced_credential_does_not_share_the_cpu_budget_of_the_new_one`.

**Cost.** None known.
