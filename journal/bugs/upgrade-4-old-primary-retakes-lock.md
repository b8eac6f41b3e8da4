# upgrade-4: a promoted node of 0.3.0 retakes each revoked lock

Status: open

**Found by** an independent tester of upgrades, backups and restores (a model).

**How it showed.** After two crashes in a rolling upgrade, the last node of 0.3.0 was the primary of a migrated schema.
Its standbys revoked its lock seven times in 90 s, and nothing committed.

**Cause.** The fix of [failover-5](failover-5-old-primary-after-migration.md) excludes the deposed primary by a rule
that 0.3.0 does not have.

**Fix.** None in the code, which is the released one. The upgrade checklist now says to upgrade the remaining nodes at
once after a failover.

**Failed attempts and rejected options.** Revoking the lock was the attempt. Delaying the migration would need a service
that runs on both schemas.

**Test.** The expected failure of failover-5, whose cause this shares: a node of 0.3.0 stays a candidate.

**Cost.** None.

**What remains.** The ledger stops until that node is upgraded or stopped. Nothing is lost.
