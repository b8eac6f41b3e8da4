# procedures-3: the replay of a complete WAL archive followed an abandoned timeline

Status: fixed

**Found by** an independent test of release 0.6.0 (run by a model).

**How it showed.** A wallet had 100 or 200 of its 600 credits after a replay, and every command exited with 0. Either a
trial had run in the same directory, or a replayed backup had been restored twice, with a failover in the first attempt.

**Cause.** The replay copied the backup over the trial's directory, whose `pg_wal` had the trial's timeline. And the
manual exempted a replayed backup from starting a new archive. The second restore then used timeline N+2 again, while
the first one's N+3 stayed in the archive, and PostgreSQL follows the highest number.

**Fix.** The replay removes its directory and its log first. The exemption is gone: every restore, and
`accept-single-copy`, starts a new archive. The restored backup is that archive's base, so no commit is uncovered meanwhile.

**Failed attempts and rejected options.** All were rejected by reasoning, and none was built.

- Select the newest timeline whose ancestors have the archive's promotion ids. It misses a first attempt that skipped
  a term, because nothing then contradicts its history. The segments of both attempts also share names.
- Let `archive_command` refuse a different history file. Two nodes rightly archive different bytes under one name, such
  as an abandoned promotion and its placeholder, so it would stop a healthy archive.
- Select the timeline of the most recently written segment. A node that returns archives old segments late.

**Test.** `test_replay_ignores_the_files_of_a_trial` and `test_new_archive_continues_a_backup_that_was_restored_twice`.

**Cost.** A replay no longer crosses a restore, so a backup from before it needs the `earlier.*` directory. Nothing
enforces the step: a node cannot see the archive.
