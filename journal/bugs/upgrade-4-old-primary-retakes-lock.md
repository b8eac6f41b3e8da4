# upgrade-4: a promoted node of 0.3.0 retook each revoked lock

**Found by** an independent tester of upgrades, backups and restores (a model).

**How it showed.** After two crashes in a rolling upgrade, the last node of 0.3.0 was the primary of a migrated schema.
Its standbys revoked its lock seven times in 90 s, and nothing committed.

**Cause.** The first fix of [failover-5](failover-5-old-primary-after-migration.md) excluded the deposed primary by a
rule that 0.3.0 does not have.

**Fix.** An old node is no longer promoted beside an upgraded standby, and the tester's case passes. The file of
failover-5 has the cases that remain. The upgrade checklist says to upgrade the remaining nodes at once after a
failover.

**Test.** `tests/unit/ledger/test_standby_selection.py`.

**Cost.** That of failover-5.
