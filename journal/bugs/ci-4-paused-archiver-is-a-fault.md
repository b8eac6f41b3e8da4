# ci-4: a test waited for a healthy ledger while it kept an archiver paused

Status: fixed

**Found by** a run of `test_wal_archive_has_no_gap_after_a_failover` on overloaded cores.

**Cause.** The test pauses one node's archiver for good, and then waited until no node had a fault. That node rightly reports its stalled archive some seconds after its restart, so the test passed only if the node joined first.

**Fix.** The test ignores that one fault of that one node. A first version waited only for the roles, which an independent check found weaker. Its limits and its assertion on the restored balance are unchanged. The product was right.
