# fleet-3: repeated moves stranded a healthy worker on a router that could not reach the leader

**Found by** an independent tester of the fixes to handoffs and workers (a model).

**How it showed.** A model's only router returned with its link to the streams' leader cut. The worker was moved there
and back several times and then stayed, and three streams ended as `no_replacement`.

**Cause.** The fix of handoffs-2 repeated the move within seconds. The target added up the visits' searches, and after
13 s took the jobs for replaced.

**Fix.** The move is repeated only after two minutes, when the target has forgotten the last visit. It is announced to
all processes, because five that each moved the worker once could also reach the 13 s.

**Test.** `test_guest_is_not_sent_back_to_a_router_that_still_counts_its_last_search` and
`test_no_process_repeats_the_move_of_a_guest`.

**Cost.** After a failed move, the worker's free slots stay unused for up to two minutes. Each move stalls its streams
for about 1 s.
