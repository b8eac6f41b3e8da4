# upgrade-3: one crash of the primary left a permanent gap in the WAL archive

**Found by** an independent tester of upgrades, backups and restores (a model).

**How it showed.** The primary was killed while a segment waited for its archiver. Nothing reported a failure. A later
replay exited with 0, and lacked every deposit from that segment on.

**Cause.** With `archive_mode=on`, standbys mark received segments as archived, and the former primary returns as a
standby. The manual gave no settings.

**Fix.** Nodes refuse `archive_mode=on`. The manual gives `always`, with a command that all three may run on the same
file.

**Failed attempts and rejected options.** Turning `on` into `always` silently would run an operator's command on three
nodes at once, which can corrupt a file or fail for ever.

**Test.** `test_wal_archive_has_no_gap_after_a_failover` uses the manual's settings.

**Cost.** Each file is written three times. Operators who archive must change two settings at the upgrade.

The test of durability-2 had used `archive_mode=on`, and now uses `always`.
