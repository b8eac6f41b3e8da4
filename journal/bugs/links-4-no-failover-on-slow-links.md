# links-4: with slow links between all nodes, a primary that commits nothing is not replaced

Status: open

**Found by** an independent tester of the fixes to the ledger nodes (a model).

**How it showed.** All links had a round trip of 340 ms, and the primary lost the routers. The ledger stopped, in one run. At 250 ms it
recovered in 19 s.

**Cause.** Since the fix of [standbys-1](standbys-1-slow-standby-replaces-primary.md), a standby with only slow links replaces no primary that responds.

**Fix.** None was tried. The code before did fail over, and stopped too, because of [latency-1](latency-1-slow-primary-without-standby.md).

**Test.** `test_links_4_stalled_primary_is_replaced_although_all_links_are_slow`, expected to fail.

**Cost.** None.
