# admin-6: `upgrade finalize` exited with 1, but the version rose

Status: fixed

**Found by** an independent test of release 0.6.0 (run by a model).

**How it showed.** The first router crashed just after it had stored the version. The second answered that nothing had
changed. The operator turned a router back, which exited for good when the first one returned.

**Cause.** The router raised its own file first, so for a moment the decision was on one disk. The command also reported
only its last attempt.

**Fix.** The router sends `RaiseClusterVersion` to the ledger. The service adopts the version after that commit, and its
links announce it. The command exits with 4 if an attempt was sent and got no result.

**Failed attempts and rejected options.** The commit alone is not enough, even if a refusal raised a fence: a paused
router may read the request only after the command has ended, and it then looks like a new one.

**Test.** `tests/unit/router/test_finalize_upgrade.py` and `test_one_commit_raises_the_version_also_for_an_earlier_release`.

**Cost.** The command needs a ledger that can commit. Before, it only needed the services' handshakes.
