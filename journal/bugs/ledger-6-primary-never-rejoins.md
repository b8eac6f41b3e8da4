# ledger-6: A primary that returned late never rejoined

- **Found by** an independent tester (a model), on real nodes.
- **Cause.** After `pg_rewind` it waited for removed WAL, in a state that the repair ignored.
- **Fix.** `pg_rewind` is gone, and a diverged node is cloned. The change caused [node-2](node-2-standby-without-wal.md).
- **Test.** `tests/integration/test_ledger_node_durability.py` (not run against the unfixed code). The tester's script failed before the fix and passed once after it. Its control passes.
- **Cost.** A full clone whenever a former primary has diverged. Not measured.
