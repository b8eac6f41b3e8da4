# charges-5: an upgraded standby deposed a healthy primary of the previous release

**Found by** an independent tester of the fixes to billing and rotation (a model).

**How it showed.** During the rolling upgrade, a loop of `wallet deposit` caused two failovers in 30 s.

**Cause.** The fix of [failover-5](failover-5-old-primary-after-migration.md) took an old primary's missing activity for a
stall, and each command's first probe of the standby for a waiting client.

**Fix.** The standby reads the schema version from such a primary, and counts it as stalled only after the migration.

**Test.** `tests/unit/ledger/test_stall_detector.py`: the case `previous_release` expects no failover again, and
`test_primary_of_the_previous_release_is_replaced_after_the_migration`.

**Cost.** Two short connections a second from each upgraded standby to an old primary. As in 0.3.0, such a primary is not
replaced if it hangs before the migration.
