# pools-4: two routers that were cut off together kept their idle workers

**Found by** an independent tester of the fixes to pools and permits (a model).

**How it showed.** Two of five routers lost the others and the ledger. On the other side, a handoff ended as
`no_replacement`.

**Cause.** Idle workers were moved only from a router without a quorum, and these two had one.

**Fix.** A router that reaches neither the ledger nor most routers sends its idle workers to those that it cannot reach.

**Failed attempts and rejected options.** A move without a target only sent the workers back and forth between the two.

**Test.** `test_idle_workers_leave_two_routers_that_are_cut_off_together_without_the_ledger`.

**Cost.** If most routers and the ledger are really down, idle workers try them about every 5 s. A minority that has open
streams [keeps its workers](minority-1-minority-sends-away-replacements.md).

That remainder is open, and is tracked as minority-1.
