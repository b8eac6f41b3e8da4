# procedures-7: on a busy cluster, the steps after a restore released no stale reservation

Status: fixed

**Found by** an independent test of release 0.6.0 (run by a model).

**How it showed.** `receipt list --open` showed 50 running streams and no notice. 80 older reservations kept 12,000 credits.

**Cause.** The list is the newest page, and did not say that it was full. The release also took one process for each receipt.

**Fix.** A full page prints the `--before` of the next. `receipt release-ended` reads every page, and releases what no
router will settle. See [the steps of a restore](../restore-steps.md#stale-reservations).

**Failed attempts and rejected options.** Releasing everything before the backup's time would make running streams free.

**Test.** `tests/integration/test_restore_steps.py` and `tests/unit/test_stale_reservations.py`.

**Cost.** None outside the command.
