# restore-1: the steps after a restore omit a lost `retire --permanent`

**Found by** a tester (a model), as a lead from the manual.

**How it showed.** Not on a cluster. A restore loses every revocation after the backup, and the steps repeated all of them
but a signing secret's retirement. Routers that missed the rotation would then accept the old secret again (operations-3).

**Cause.** The retirement entered the ledger after those steps were written. It also cannot be repeated on the current
secrets file, which no longer has the old secret.

**Fix.** The runbook keeps a copy of the promoted file, and the restore repeats the step on it. No code changed.

**Test.** `test_retirement_that_the_ledger_lacks_is_repeated_on_a_promoted_copy` runs that step against a ledger without the
record. It also passes before the change, because only the manual was wrong.

**Cost.** The operator keeps the old secret until the next backup.
