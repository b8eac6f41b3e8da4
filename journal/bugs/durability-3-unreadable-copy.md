# durability-3: One failed start made the nodes give up the newest disk

- **Found by** an independent tester (a model), on real nodes.
- **Cause.** An unreadable copy was taken for the one lost disk, and never measured again.
- **Fix.** It blocks the formation, and is measured again.
- **Test.** `tests/unit/ledger/test_ledger_node_rules.py`. The tester's script failed before the fix and passed once after it. Its control passes.
- **Cost.** With a damaged disk, a restart of all nodes needs an operator. Not measured.
