# standbys-9: `ledger status` briefly stopped reporting a slow standby

Status: fixed

**Found by** `test_commits_do_not_wait_for_a_slow_standby_and_the_status_reports_it`, which failed in one of three full runs. Release 0.6.0 has the same code.

**How it showed.** A standby with syncs of 2 s was reported as slow. A moment later, `ledger status` exited with 0.

**Cause.** One threshold both began and ended the report. Such a standby catches up after each sync, so a score that had just reached the threshold fell below it again.

**Fix.** The score jumps to its maximum at the threshold. That test is unchanged.

**Test.** `test_standby_that_catches_up_after_each_slow_sync_stays_slow` in `tests/unit/ledger/test_election.py`.

**Cost.** A standby that was only briefly slow is reported for about 2 s longer.
