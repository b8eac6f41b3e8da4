# saturation-6: two processes with eight times the peak's streams stop delivering tokens

Status: open

**Found by** a run of `nobleflow bench` that tested a drain with 5,000 long streams.

**How it shows.** Three routers of one process had 15,700 streams of 10 tokens a second, and one was drained. Its clients and workers moved without harm. When its
segment was taken over, the throughput fell from 115,000 tokens a second to about 100, and had not recovered 25 s later. Release 0.6.0 does the same.

**Cause.** It is known only in part. The takeover starts 5,250 leaders in one pass of 1.05 s, and so long a pause verifies all readers again. Afterwards both
processes had passes of 0.1 to 0.6 s. Each pass of over 0.1 s asks the kernel about every local reader, which took 16% of the time. Writes to sockets took 23%.

**Fix.** The takeover now [starts its leaders on demand](../takeover-latency.md). **That was not enough:** in one run with 15,300 streams, the throughput fell to 13,000 tokens a second for 5 s,
recovered for 10 s, and then stayed near 0 for the remaining 20 s. The check of readers must precede the next token, so it cannot continue in a later pass. One `epoll_wait` could replace
its system calls, which was not tried.

**Test.** `test_saturation_6_late_pass_takes_no_system_call_for_each_reader`, expected to fail. It shows one cause, and not the collapse.
