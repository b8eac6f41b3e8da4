# primaries-1: a damaged page on the primary keeps a replaced node from rejoining

Status: open

**Found by** an independent tester of the fixes to the ledger nodes (a model).

**How it showed.** A page that no request reads was damaged on the primary, and a standby restarted with an empty disk.
Every clone failed for 60 s, in 2 of 2 runs. `ledger status` exited with 4, without a `waiting_reason`.

**Cause.** `_run_base_backup` in `ledger/node/clone.py` clones only the primary, and nothing handles pg_basebackup's
checksum failure.

**Fix.** None. No fix was tried, for lack of time.

**Test.** `test_primaries_1_empty_node_gets_a_database_despite_a_damaged_page_on_the_primary`, expected to fail. Its
pg_basebackup is a stub that fails unless it is asked for a standby. A fix that replaces the primary instead needs a
test with real nodes.

**Cost.** None.

**What remains.** The ledger runs on two nodes until the operator restarts the primary, as `docs/ledger-failover.md`
says.
