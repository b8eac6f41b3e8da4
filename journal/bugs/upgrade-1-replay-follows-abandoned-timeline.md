# upgrade-1: a second replay of the WAL archive restored the history that the first had abandoned

**Found by** an independent tester of upgrades, backups and restores (a model).

**How it showed.** After a point-in-time restore and more deposits, the same backup was replayed to the archive's end.
Those deposits were lost, and the one that had been undone was back. Every command exited with 0.

**Cause.** The manual's temporary server had no archiver. The archive lacked its timeline's history file, and
PostgreSQL's search for the latest timeline stops at the first missing number.

**Fix.** That server archives its timeline. The commands also keep the original backup, which a failed replay used to
consume.

**Test.** `test_wal_archive_is_replayed_up_to_the_target` runs the manual's commands twice.

**Cost.** Disk space for one more copy of the backup, and write access to the archive. A trial replay must use a copy of
the archive.
