# ledger-10: A dump of a standby failed, and made a failover take 27 s

- **Found by** an independent tester (a model), on real nodes.
- **Cause.** The standby sent no feedback, and replay waited up to 30 s for the dump.
- **Fix.** `hot_standby_feedback` is on, and replay waits at most 1 s.
- **Test.** `test_snapshot_on_a_standby_survives_vacuum_and_delays_no_replay`, which fails without the feedback. The tester's script failed before the fix and passed once after it. Its control passes.
- **Cost.** A dump of a standby delays vacuum on the primary. Not measured.
