# partitions-3: a router that committed streams refused their workers, and interrupted them

**Found by** an independent tester of the router's core (a model).

**How it showed.** One of three routers drained, and kept running for an OpenAI answer. The worker's router then stopped or
crashed. The other two kept their quorum, but nobody accepted the worker, and both streams ended as `no_replacement`, in 6 of 6
runs. Three disks below `journal_min_free_bytes` had the same effect.

**Cause.** A process accepted workers only if it could open a new segment, which needs a peer that neither drains nor is low
on space. The 10 s of a handoff run whenever the stream's own segment has a quorum.

**Fix.** A process also serves while one of its open segments has a leader. A drain had taken `is_serving` to mean that a peer
accepts new streams, and now checks for two healthy routers too.

**Rejected option.** Accepting only workers that bring jobs would leave a handoff without the idle ones.

**Test.** `test_router_that_commits_a_stream_accepts_its_worker_although_no_segment_can_open`.

**Changed test.** `test_drain_waits_for_an_election_that_needs_its_vote[3]` failed after the fix. It killed the drained router
0.1 s after sending its resignation, whereas a process exits with 0 only once that is confirmed. It had passed because the
leader with the failing disk stepped down just after the resignation; now the returning workers make it write, and step down,
earlier. The test now waits for the real condition. Its faults, times and assertion are unchanged. An independent
tester (a model) confirmed that the old case was wrong, and found one mutant that only the old case of five routers caught. That case
runs in both forms.

**Cost.** One pass over the open segments for each published load, while no segment can open.
