# saturation-6: two processes with eight times the peak's streams stop delivering tokens

Status: open

**Found by** a run of `nobleflow bench` that tested a drain with 5,000 long streams.

**How it shows.** Three routers of one process had 15,700 streams of 10 tokens a second, and one was drained. Its clients and workers moved without harm. When its
segment was taken over, the throughput fell from 115,000 tokens a second to about 100, and had not recovered 25 s later. Release 0.6.0 does the same.

**Cause.** It is known only in part. The takeover starts 5,250 leaders in one pass of 1.05 s, and so long a pause verifies all readers again. Afterwards both
processes had passes of 0.1 to 0.6 s. Each pass of over 0.1 s asks the kernel about every local reader, which took 16% of the time. Writes to sockets took 23%.

**Fix.** None was tried. A segment answers for all its streams from the moment it leads, and the check of readers must precede the next token, so neither
loop can simply continue in a later pass.

**Test.** `test_saturation_6_takeover_is_spread_over_several_passes`, expected to fail.
