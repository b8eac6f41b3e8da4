# saturation-6: two processes with eight times the peak's streams stop delivering tokens

Status: open

**Found by** a run of `nobleflow bench` that tested a drain with 5,000 long streams.

**How it shows.** Three routers of one process had 15,700 streams of 10 tokens a second, and one was drained. Its clients and workers moved without harm. When its
segment was taken over, the throughput fell from 115,000 tokens a second to about 100, and had not recovered 25 s later. Release 0.6.0 does the same.

**Cause.** It is known only in part. The takeover starts 5,250 leaders in one pass of 1.05 s, and so long a pause verifies all readers again. Afterwards both
processes had passes of 0.1 to 0.6 s. Each pass of over 0.1 s asks the kernel about every local reader, which took 16% of the time. Writes to sockets took 23%.

**Fix.** The takeover now [starts its leaders on demand](../takeover-latency.md). **That was not enough:** in one run with 15,300 streams, the throughput fell to 13,000 tokens a second for 5 s,
recovered for 10 s, and then stayed near 0 for the remaining 20 s.

One `epoll_wait` now replaces the system calls for all readers, at the cost of one `epoll_ctl` for each connection, and [repetitions wait for late event loops](../backlogs.md). **That was not enough either.** Of two runs with 15,959 streams,
one recovered within about 8 s. The other delivered tokens only in bursts for the remaining 25 s, and its segments changed their leaders five more times.

**What remains.** Both processes are at 85 to 98% of their CPU time before the takeover. Each round of renewals is then 2,600 messages in each direction, and a link is read for 256 KiB in a pass. Frames were up to 1.7 s late, and commits waited behind them.
Renewals cannot wait that long, because a leader removes a reader after 1.5 s, which bounds the charge to a client that has left.

**Test.** `test_saturation_6_requests_are_not_repeated_while_their_answers_wait_in_a_link`, expected to fail. The fixed part has `tests/simulation/router/test_late_event_loops.py` and `tests/unit/connections/test_disconnections.py`.
