# presence-2: concurrent retries invalidated each other's verification

**Found by** an independent tester of the fixes to readers and retries (a model).

**How it showed.** At a round trip of 150 ms, 20 of 30 identical calls got one answer, and its reader stalled for 2.7 s.

**Cause.** Each retry replaced the challenge before the previous one was answered.

**Fix.** A retry starts a verification only if the reader has been verified for 0.3 s. Nothing else was tried.

**Test.** `test_many_retries_neither_stall_nor_join_a_stream_whose_reader_is_distant`.

**Cost.** None.
