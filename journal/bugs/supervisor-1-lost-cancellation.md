# supervisor-1: a ledger node did not restart its servers after Patroni had died

**Found by** a failure of `test_servers_of_a_killed_subreaper_end_and_the_node_rejoins` on a busy machine, which a
developer traced (a model).

**How it showed.** Patroni was killed. For 30 s, the node logged nothing, and its PostgreSQL and ledger service kept
running.

**Cause.** The restart cancels the node's tasks. On Python 3.11, `asyncio.wait_for` drops a cancellation that arrives
together with its result, and the task that reads the service's reports used it in a loop. The logs fit that, but do not
prove it for that run.

**Fix.** The servers use `asyncio.timeout` in all five places.

**Failed attempts and rejected options.** The status requests were suspected first. They lost none of about 900
cancellations at random moments.

**Test.** `test_cancellation_that_coincides_with_a_report_ends_the_reader`.

**Cost.** None.
