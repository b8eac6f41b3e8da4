# known-10: a settlement that the database refused once was never repeated

**Found by** an independent tester of the known issues (a model).

**How it showed.** A wallet's row was damaged when its stream ended, and was then repaired. The receipt stayed reserved,
and nobody was charged or paid.

**Cause.** The ledger's client turned a constraint violation into the final answer `conflict`.

**Fix.** The client repeats a settlement, a withdrawal or a release every 10 s while the database refuses it. Only the
rules' answer is final. Nothing else was tried.

**Test.** `test_settlement_that_the_database_refuses_is_repeated_after_the_repair`.

**Cost.** The stream stays in its segment until the row is repaired, and each attempt splits one batch; not measured.
