# reads-2: after one crash, a request with item references took up to 11 s

**Found by** an independent tester of the fixes to reads and close reports (a model).

**How it showed.** With one router killed and a healthy ledger, 256 references took 11.0 s instead of 0.21 s. With the ledger 50 ms
away, 40 took 4.7 s.

**Cause.** A regression from the second fix of [fences-1](fences-1-deletion-fails-after-a-drain.md). Each reference is a query and a
read, in sequence, and each waited for its own lookup in the ledger.

**Fix.** That fix is undone. This bug followed every crash and drain, whereas fences-1 needs a drain during a partition.

**Rejected option.** Resolving references concurrently would load more answers than `max_request_bytes` allows, and still cost the
ledger an operation for each read after a crash.

**Test.** `test_one_silent_holder_does_not_make_reads_ask_the_ledger`.

**Cost.** fences-1 and fences-3 are open as before. While two holders are silent, each reference still waits for the ledger twice.
