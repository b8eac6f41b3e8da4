# partitions-2: half of the routers keep their idle workers without the ledger

Status: open

**Found by** an independent tester of the router's core (a model).

**How it showed.** Two of four routers lost the other two and the ledger, and had no stream. A handoff on the ledger's side
ended as `no_replacement` beside their idle worker, in 2 of 2 runs. So did one when two of five routers had only an unread stream.

**Cause.** The fix of [minority-1](minority-1-minority-sends-away-replacements.md) moves workers only from fewer than half of the routers, and counts unread streams.

**Fix.** None was built. Counting a half as a minority was the rule before minority-1, under which two halves without the
ledger exchanged their workers. A tie-break by router id helps only if the ledger is on the winning side. An unread stream
can be resumed, and then needs those workers.

**Test.** `test_partitions_2_idle_worker_leaves_half_of_the_routers_without_the_ledger`, expected to fail. minority-1's
expected failure covers the open stream.

**Cost.** None.
