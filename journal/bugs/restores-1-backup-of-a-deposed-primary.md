# restores-1: the documented backup copied a deposed primary

Status: fixed

**Found by** an independent test of the operators' procedures (run by a model).

**How it showed.** The primary's machine was cut off, and the others elected a new one. The backup and `pg_dump` on the first machine exited with 0, and lacked a deposit that was confirmed 30 s earlier.
The WAL archive could not be replayed onto that backup, because its checkpoint lay on the abandoned timeline.

**Cause.** A primary without peers commits nothing, but stays out of recovery, so it satisfies `target_session_attrs=primary`. Patroni had demoted it after some seconds, and the nodes' own election does not.

**Fix.** The command tries each host, and uses the first on which a transaction commits. That needs a standby of the current term, so the server has every commit that was confirmed before. A base backup is followed by
a second commit on the same timeline, and is removed without it. The command now also runs `pg_dump`, with `--dump`, because a separate `pg_dump` could choose another host than the one that was checked.

**Options.** Demoting a primary without peers would also protect a plain `pg_dump`, but only after a timeout, and it would change the election. `statement_timeout` cannot bound the commit:
PostgreSQL ends a cancelled wait for a standby with a warning and success. So the client is killed instead.

**Test.** `test_backups_skip_a_primary_that_is_cut_off` on real nodes, and `test_backup_is_removed_if_its_source_no_longer_commits`. The first case now exits with 1.

**Cost.** A deposed primary delays the command by 30 s. A ledger without any standby gets no backup from it, and the manual names the plain programs for that rescue. Scripts that call `pg_dump` must change.
