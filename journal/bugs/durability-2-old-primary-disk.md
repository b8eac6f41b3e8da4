# durability-2: An old disk became a synchronous standby without a refund

- **Found by** an independent tester (a model), on real nodes.
- **Cause.** Recovery in single-user mode wrote on the old timeline, up to the same position as the real shutdown.
- **Fix.** Every server starts as a standby, so a timeline has one writer.
- **Test.** `tests/integration/test_ledger_node_durability.py` (not run against the unfixed code). The tester's script failed before the fix and passed once after it. Its control was not run.
- **Cost.** A joining node replays its WAL once more. Not measured.
