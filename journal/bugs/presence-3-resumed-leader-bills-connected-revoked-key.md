# presence-3: a resumed leader billed a revoked key's backlog if its reader was still connected

**Found by** an independent tester of the fixes to readers and retries (a model).

**How it showed.** Four of six streams paid 503 to 642 credits, where at most 154 tokens existed 2 s after the
revocation.

**Cause.** The fix of workload-1 exempted verified readers.

**Fix.** Every stream now waits for the ledger's revocations. Nothing else was tried.

**Test.** `test_paused_leader_bills_a_background_stream_only_after_it_has_read_the_revocations`, with `has_reader`.

**Cost.** After a leader's pause of over 1 s, tokens wait for one answer of the ledger, or 1.5 s during its outage.
