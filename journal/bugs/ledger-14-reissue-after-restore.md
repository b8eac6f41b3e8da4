# ledger-14: after a restore, no reissue refused a credential that was issued after the backup

**Found by** an independent tester of the ledger (a model).

**How it showed.** The credential kept serving streams and was paid, after two further reissues.

**Cause.** Routers refused only the credential ids that the ledger's log named as replaced, and the restore had removed
that id. The command could not repeat a reissue with its id.

**Fix.** Routers keep their entries across a restore, and a reissue replaces every id that they know. A worker with
known reissues is admitted only with one of their ids. That refusal is not permanent, because a new id may still be on
its way. `volunteer reissue --credential-id` repeats a reissue.

**Rejected options.** A permanent refusal of an unknown id would stop a worker that connects right after its reissue.

**Test.** `test_reissue_after_a_restore_refuses_the_credential_that_the_ledger_lost`.

**Cost.** A worker that connects within half a second of its second or later reissue may have to reconnect once.
