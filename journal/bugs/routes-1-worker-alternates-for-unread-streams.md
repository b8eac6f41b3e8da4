# routes-1: a worker with an unread stream on each side of a partition alternated again

**Found by** an independent tester of the fixes to forwarding and partitions (a model).

**How it showed.** It reconnected 23 times in 20 s, and 14 of 18 new requests got 429.

**Cause.** The fix of [pauses-5](pauses-5-worker-stays-for-unread-stream.md) read the priority of the job that is cut
off. A restored job has none until its leader answers.

**Fix.** A job that is known to be unread does not start the moves, and any other counts as unread after 6 s of them.

**Failed attempts and rejected options.** With only the limit of 6 s, the tester's script still counted 16
reconnections.

**Test.** `test_worker_with_unread_streams_on_both_sides_of_a_partition_stays_on_one`.

**Cost.** The worker may stay on the side without the ledger, as it does with a single job there.
