# runbook-1: DELETE got 503 in a healthy cluster that had forgotten two of the response's first routers

**Found by** an independent tester of the upgrade and the runbook (a model).

**How it showed.** Both were drained under 0.3.0 before the upgrade, or had been dead for `member_retention_seconds`.
`drain` refused them as unknown.

**Cause.** A deletion needs all but one of a segment's first members to answer or to be retired. Only gossip could
retire one, and segments can outlast its memory.

**Fix.** `drain` of an unknown router asks every process to record it as retired. It fails only if no segment names that
router.

**Failed attempts and rejected options.** Treating every forgotten router as retired would let two routers beyond a long
partition serve a deleted response.

**Test.** `test_drain_of_forgotten_routers_lets_their_responses_be_deleted`.

**Cost.** The upgrade has one more step if routers were removed shortly before it.
