# identity-2: a late mount made the real ledger finalize an upgrade

Status: fixed

**Found by** an independent test of the fixes for release 0.7.0 (run by a model), before that release.

**How it showed.** The upgraded SQLite service started on a mount point that it could not write, and retried until the disk arrived. The real ledger
then stored cluster version 3, and refused all its routers of 0.6.0.

**Cause.** `is_new` was set before the creation, and stayed set after it had failed. Release 0.6.0 has the same flag.

**Fix.** SQLite sets it only after the creation. A database can also be replaced after that, so for both storages the newest version goes only to a
ledger without a deposit or a stored version.

**Test.** `test_ledger_that_arrives_after_a_failed_start_keeps_its_version` in `tests/integration/ledger/test_identity.py`.

**Cost.** If a second service deposits into a new ledger before its creator has stored the version, the cluster starts at version 1, and needs
`upgrade finalize`.
