# accounts-2: after a restore, an admitted credential worked unpaid

**Found by** an independent tester of the ledger's fixes (a model).

**How it showed.** A volunteer got a new credential after the restore, and the operator then repeated a lost, older
reissue. The routers admitted the new credential, and the ledger paid only the older one.

**Cause.** The ledger takes the last reissue in its log as current. Since
[ledger-14](ledger-14-reissue-after-restore.md), routers ignored a reissue whose id they knew as replaced.

**Fix.** The management API does not send a reissue that the router knows as replaced. If the command sends one, the
routers refuse the credential before it in the log too, so nobody works unpaid. `POST /volunteers` then gets 409 until
the next reissue.

**Rejected options.** Admitting the older credential again would undo a revocation.

**Test.** `test_credential_that_the_restored_ledger_no_longer_pays_is_refused`.

**Cost.** After a restore, `POST /volunteers` gets 409 for a worker whose reissue has not been repeated.
