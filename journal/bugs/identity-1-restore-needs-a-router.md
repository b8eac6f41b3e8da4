# identity-1: the restore's first step kept the cluster version from an earlier backup

Status: fixed

**Found by** an independent test of the fixes for release 0.7.0 (run by a model), before that release.

**How it showed.** A backup from before `upgrade finalize` was restored with all routers stopped. Three nodes waited for etcd, which was uninstalled,
and a SQLite ledger refused a key's limits.

**Cause.** Only a router tells a restored ledger the version. Two fixes that were made at the same time contradicted each other: one relied on that,
and the other began every restore by stopping the routers.

**Fix.** The step starts one router until it has reached the ledger. Alone it has no quorum, so it starts no stream. A command that sends the version
would need the operator to know it.

**Test.** The tester's two scripts pass with that step. They need release 0.5.0, and are not in the test suite.

**Cost.** One more step for such a backup.
