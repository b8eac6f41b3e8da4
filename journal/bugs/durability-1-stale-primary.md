# durability-1: A primary that resumed from a pause took the lock, and both current nodes were rewound

- **Found by** an independent tester (a model), on real nodes.
- **Cause.** Patroni creates an absent leader key when it renews an expired lease, without a look at the sync key.
- **Fix.** Each write of the leader or sync key requires, in its own etcd transaction, that the sync key names the writer. A check before the write would not survive a pause.
- **Test.** `tests/integration/test_ledger_node_durability.py` (not run against the unfixed code). The tester's script failed before the fix and passed once after it. Its control passes.
- **Cost.** One more etcd read for each such write. Not measured.
