# durability-6: A misplaced backup was deleted, and an empty ledger created

- **Found by** an independent tester (a model), on real nodes.
- **Cause.** Any directory without `global/pg_control` was removed.
- **Fix.** The node keeps it, and waits with that reason.
- **Test.** `tests/integration/test_ledger_node_durability.py` (not run against the unfixed code). The tester's script failed before the fix and passed once after it. Its control passes.
- **Cost.** An operator must move the directory. Not measured.
