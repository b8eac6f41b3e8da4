# partitions-2: half of the routers keep their idle workers without the ledger

Status: fixed

**Found by** an independent tester of the router's core (a model).

**How it showed.** Two of four routers lost the other two and the ledger, and had no stream. A handoff on the ledger's side
ended as `no_replacement` beside their idle worker, in 2 of 2 runs. So did one when two of five routers had only an unread stream.

**Cause.** The fix of [minority-1](minority-1-minority-sends-away-replacements.md) moves workers only from fewer than half of the routers, and counts unread streams.

**Fix.** Half of the routers count as a minority. Two halves without the ledger or a stream then exchange their idle workers, which harms no stream. With open streams, the workers ask the other side. [Design and measurements](../workers-across-partitions.md).

**Test.** `test_idle_worker_leaves_half_of_the_routers_without_the_ledger` and `test_handoff_gets_an_idle_worker_from_the_other_side`.

**Cost.** That exchange.
