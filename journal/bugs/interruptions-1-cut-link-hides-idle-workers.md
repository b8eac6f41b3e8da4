# interruptions-1: one cut link hides idle workers from a handoff

Status: open

**Found by** an independent tester of the fixes to routers and clients (a model).

**How it showed.** The link between a stream's leader and a router outside its segment was cut, and the only idle worker was on that
router. When the stream's worker died, it ended as `no_replacement`, in 4 of 4 runs. It also did in 7 of 9 with three routers of
three processes, while the router that reached both others drained.

**Cause.** Gossip passes through other routers, so that router stays alive and keeps its idle workers. Reads are forwarded around a cut
link, but requests for slots are not.

**Fix.** None was tried. It needs a transfer of the leadership, or forwarding for all of a job's messages.

**Test.** `test_interruptions_1_handoff_reaches_an_idle_worker_behind_a_cut_link`, expected to fail.

**Cost.** None.
