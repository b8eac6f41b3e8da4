# recovery-5: a zeroed timeline history file crashes the node at every start

Status: fixed

**Found by** an independent test of release 0.6.0 (run by a model).

**How it showed.** A traceback with `ValueError`, and exit code 1. With an empty file, the node waited because "the histories conflict".

**Cause.** The file was parsed outside the measurement, which turns errors into an unreadable copy, and again when the clone replaced the database. An empty file looks like a placeholder, so the history ended before the WAL's timeline.

**Fix.** Only the measurement prepares the directory, and it refuses a history that lacks the replayed timeline. A database whose history cannot be parsed counts as not superseded, so it is kept beside the clone.

**Test.** `test_standbys_with_a_zeroed_and_an_empty_history_file_are_cloned`.

**Cost.** None.

**A regression on the way.** The fix of dependency-3 read the segment size from `pg_controldata`, which prints 0 for a zeroed file, and in PostgreSQL 18 warns only on stderr. This find's control showed that the node then
restarted without end. A wrong checksum now makes the database unreadable, and `test_standby_with_a_zeroed_control_file_is_cloned` covers it.
