# partitions-6: rebalancing sent workers back behind a cut link, and their streams were interrupted

**Found by** an independent tester of the router's core (a model).

**How it showed.** The link between a leader and a router outside its segment was cut for 50 s. That router's workers moved away
with their jobs, and rebalancing sent them back. After 13 s, one or two of eight streams ended as `no_replacement` or lost their
worker, in 4 of 4 runs.

**Cause.** Rebalancing preferred the latest arrivals. The router behind the cut link added up all visits of a job as one failed
search, and then stopped moving its worker.

**Fix.** Rebalancing skips a worker while it has a job that it brought from another connection.

**Rejected option.** Restarting the search's clock after an absence needs proof that the job advanced, which `Hello` lacks. Without
it, two sides of a partition would send a worker to each other for ever.

**Test.** `test_rebalancing_does_not_send_a_job_back_behind_a_cut_link`.

**Cost.** A router that returns gets workers that have finished those jobs, or others than its own. A drain can still send a worker back
behind the cut link, once for each drained router; the tester saw a stall of 12 s from that.

An independent tester of this fix (a model) measured the delay as reads-5. After a rolling restart with answers of 50 to 150 s, all 24
workers stayed on one router for over 50 s, and even shares took 177 s instead of 26 s. With short answers they took 24 s. No stream failed.
