# storage-2: a paused ledger service held a lock without a timeout

**Found by** an independent tester of the storage (a model).

**How it showed.** A service was paused while it created an hour's partition. The second service accepted no request for
the 60 s observed.

**Cause.** asyncpg prepares a statement without a Sync message. The backend stays active, where
`idle_in_transaction_session_timeout` does not apply.

**Fix.** Creating a partition, deleting one and migrating prepare no statement while they hold a lock.

**Rejected options.** `transaction_timeout` needs PostgreSQL 17.

**Test.** `test_schema_changes_hold_no_lock_while_an_active_backend_waits_for_the_service`.

**Cost.** The database needs PL/pgSQL, which is installed by default. A scan still prepares statements under a shared lock,
so a service that is paused there delays the removal of old tables, and a migration.
