# limit-11: after a restore, newer keys were valid without their budgets

Status: fixed for keys that are issued at cluster version 3

**Found by** its own manual, as a limit.

**How it showed.** A key that was created with a budget after the backup could spend its whole wallet after the restore.

**Cause.** Routers verify a key by its signature alone. To the ledger, a key without a row has no limits.

**Fix.** A key that has limits when it is issued is signed in another domain, and looks the same. The router passes that to
the reservation, which is `unauthorized` unless the ledger has limits for the key.

**Failed attempts and rejected options.** Refusing every unregistered key would load a key's page for each reservation,
would not work for wallets from before the log, and would lock out the keys that an earlier restore has lost. A prefix in
the key's id would miss the ids that operators choose.

**Test.** `test_key_that_was_issued_with_limits_is_refused_without_them` and `test_key_whose_limits_a_restore_has_lost_is_refused`.

**Cost.** Verifying such a key, or an invalid one, takes a second HMAC.

**What remains.** A restore loses each later change, so also a later limit of an unlimited key, what a key has spent since,
and the later enrollments of an invitation. Nothing in a key or an invitation could record those.
