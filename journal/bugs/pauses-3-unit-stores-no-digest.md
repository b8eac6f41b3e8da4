# pauses-3: under the systemd unit, a worker never stored its model's digest

**Found by** an independent tester of the fixes to retries, pauses and workers (a model).

**How it showed.** With the unit's directories imitated by a read-only mount, a restarted worker accepted a replaced
model file.

**Cause.** The fix of [edge-2](edge-2-replaced-model-file.md) wrote to `--pause-dir`, which that unit cannot write, and
ignored the error.

**Fix.** The digest is stored beside the renewed credential. Nothing else was tried.

**Test.** `test_restarted_worker_refuses_a_file_that_was_replaced_under_a_remote_server`.

**Cost.** None.
