# durability-4: A disk from before a restore outranked the current ones

- **Found by** an independent tester (a model), on real nodes.
- **Cause.** A restore uses timeline numbers again, and only numbers were compared.
- **Fix.** Each promotion leaves a random id in a comment of the history file, and conflicting histories block. A ledger id was rejected: it misses numbers that are reused after a lost disk.
- **Test.** `tests/unit/ledger/test_ledger_node_rules.py`. The tester's script failed before the fix and passed once after it. Its control passes.
- **Cost.** An operator resolves a conflict. Not measured.
