# upgrade-2: a restored node reused the WAL archive's timeline numbers

**Found by** an independent tester of upgrades, backups and restores (a model).

**How it showed.** After the restore of a plain base backup, the node overwrote the archive's files of timeline 3. The
replay of a new backup selected the stale timeline 4, and failed.

**Cause.** PostgreSQL numbers a timeline by the history files that it can see, and a node cannot see the archive. The
manual did not mention it.

**Fix.** The restore procedure moves the archive's contents away too, and ends with a new backup.

**Failed attempts and rejected options.** Nodes could be given `restore_command`, but a standby would then replay
records that no primary of its cluster has sent, which the election's proof excludes.

**Test.** `test_wal_archive_is_usable_after_the_restore_of_a_base_backup`.

**Cost.** One more step. Nothing detects that an operator has left it out.

The tester's reading led to three more changes: `pg_upgrade` needs a new archive too, the replay removes a
standby's `standby.signal`, and the conversion of a dump no longer exits with 0 after a failure.
`test_conversion_of_a_damaged_dump_fails` covers the last, and `test_replay_of_a_backup_with_standby_signal_ends` the second.
