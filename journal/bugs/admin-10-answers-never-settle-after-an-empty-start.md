# admin-10: after the ledger had run without its disk, ended answers never settled

Status: fixed

**Found by** an independent test of release 0.6.0 (run by a model).

**How it showed.** The real ledger returned without a lost commit, but 200 credits stayed reserved, and nobody was
charged or paid. `status` and `ledger audit` exited with 0.

**Cause.** The routers noticed the empty ledger, and used it anyway. It answered each pending settlement with `conflict`,
which the journal stores as final. Its other answers were as wrong: no deletion, no revocation and no generation
(limit-2's three empty directories).

**Fix.** A client sends nothing but its probe to a ledger with another id. See [the design](../ledger-identity.md).

**Failed attempts and rejected options.** Repeating a refused settlement would never end after a real restore, and would
leave the other answers.

**Test.** `test_settlement_waits_for_the_return_of_its_ledger`.

**Cost.** New requests get 503 instead of 401 meanwhile.
