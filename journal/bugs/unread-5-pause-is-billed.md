# unread-5: a leader billed its own pause to clients that had left

Status: fixed

**Found by** an independent tester of a recorded load under faults (a model).

**How it showed.** A leader and one follower were paused, and their clients closed. After 8 s, each stream was charged
178 to 252 tokens that nobody received, and 778 after 25 s.

**Cause.** A reader stays verified until it closes or its lease expires. After the pause, the leader read the workers'
backlog before either. [record-3](record-3-departed-reader-after-pause.md) had covered only new readers.

**Fix.** Before it handles a message, a process checks whether it has not run for 1 s. If so, all its readers are
verified again.

**Test.** `test_leader_verifies_its_readers_after_its_own_pause`. Without the fix, a client that got 21 tokens pays for
101.

**Cost.** After such a pause, tokens wait for a round trip to the client, and workers send their backlog again.

**The second fix.** A pause below 1 s was still billed: 33 tokens for 21 in the simulator, and 31 for 10 after a `SIGSTOP` of 0.4 s.
The leader now [checks its readers after 0.1 s](../verification-after-pauses.md). For local readers it looks for a pending FIN, as a
tester (a model) had proposed.

**Its tests.** `tests/simulation/billing/test_short_pauses.py`, and `tests/integration/test_leader_pauses.py` on real processes.
