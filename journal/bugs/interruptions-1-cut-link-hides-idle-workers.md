# interruptions-1: one cut link hides idle workers from a handoff

Status: fixed

**Found by** an independent tester of the fixes to routers and clients (a model).

**How it showed.** The link between a stream's leader and a router outside its segment was cut, and the only idle worker was on that
router. When the stream's worker died, it ended as `no_replacement`, in 4 of 4 runs. It also did in 7 of 9 with three routers of
three processes, while the router that reached both others drained.

**Cause.** Gossip passes through other routers, so that router stays alive and keeps its idle workers. Reads are forwarded around a cut
link, but requests for slots are not.

**Fix.** A search announces its demand, with the routers that do not answer it. Such a router confirms the cut link with a probe, and moves a worker with a free slot to a router that the search reaches. [Design and measurements](../workers-across-partitions.md).

**Test.** `test_handoff_reaches_an_idle_worker_behind_a_cut_link` and two variants in `tests/simulation/scheduling/test_workers_across_partitions.py`. The first expected the end `length` for an answer that ends as `stop`, which is corrected.

**Cost.** The handoff took 1.9 s on real processes. A busy worker stays if no third router accepts workers.
