# interrupts-3: a blocking stream with two reading threads ended before `done`

**Found by** an independent tester of the fixes to the clients (a model).

**How it showed.** `StopIteration` was raised 176 times in 400 tokens.

**Cause.** Since the fix of [connectors-18](connectors-18-interrupted-read-skips-tokens.md), a read has two steps, and
it took an empty buffer after the first for the end.

**Fix.** It waits again unless the stream is done. Nothing else was tried.

**Test.** `test_blocking_read_continues_if_another_thread_has_taken_its_tokens`.

**Cost.** None.
