# pages-6: one of two starting services exited while it created the record of commits

Status: fixed

**Found by** a rare failure of `test_interrupted_copy_of_schema_5_continues`, and once on real processes by an independent tester (a model).

**How it showed.** `CREATE SCHEMA commit_log` violated a unique index of `pg_namespace`, although `DROP SCHEMA IF EXISTS` preceded it under a lock.

**Cause.** The session had cached the schema's absence, and waiting for an advisory lock does not refresh that cache. Our first test passed without the fix: in a new session, the
first schema change misses other caches, which refreshes all.

**Fix.** The schema's lock also locks a table, which refreshes the cache for the migrations too. A service that finds a valid record under the lock keeps it.

**Test.** `test_two_services_that_waited_for_the_schema_lock_create_one_commit_log`.

**Cost.** None.
