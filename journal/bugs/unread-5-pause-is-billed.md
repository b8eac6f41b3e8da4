# unread-5: a leader billed its own pause to clients that had left

Status: open

**Found by** an independent tester of a recorded load under faults (a model).

**How it showed.** A leader and one follower were paused, and their clients closed. After 8 s, each stream was charged
178 to 252 tokens that nobody received, and 778 after 25 s.

**Cause.** A reader stays verified until it closes or its lease expires. After the pause, the leader read the workers'
backlog before either. [record-3](record-3-departed-reader-after-pause.md) had covered only new readers.

**Fix.** Before it handles a message, a process checks whether it has not run for 1 s. If so, all its readers are
verified again. Nothing else was tried.

**Test.** `test_leader_verifies_its_readers_after_its_own_pause`. Without the fix, a client that got 21 tokens pays for
101.

**Cost.** After such a pause, tokens wait for a round trip to the client, and workers send their backlog again.

**What remains.** A shorter pause is still billed. A busy process often does not run for a few tenths of a second, and
verifying all its readers each time would add to its overload. Expected to fail:
`test_unread_5_leader_does_not_bill_its_short_pause_to_a_reader_that_left`, with 33 tokens charged for 21.

A tester (a model) proposed to verify only local readers with a pending FIN. That was not tried.
