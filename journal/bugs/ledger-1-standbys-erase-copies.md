# ledger-1: A network fault of the primary made both standbys erase their databases

- **Found by** an independent tester (a model), on real nodes.
- **Cause.** The clone command removed the old copy first, and Patroni also removes it after a failed clone.
- **Fix.** Patroni removes nothing. A complete clone that continues the local history is exchanged atomically.
- **Test.** `tests/unit/ledger/test_ledger_node_history.py`. The tester's script failed before the fix and passed once after it. Its control passes.
- **Cost.** Twice the database's disk space. Not measured.
