# open-2: A diverged standby could acknowledge a commit that it lacked

- **Found by** a review of the ledger's safety (a model), on plain PostgreSQL only.
- **Cause.** PostgreSQL compares only positions, and Patroni accepts any standby (`*`) after a promotion.
- **Fix.** A standby connects only if its WAL is a prefix of the primary's, which names only standbys that have replayed its timeline.
- **Test.** `tests/unit/ledger/test_ledger_node_history.py` covers only the prefix rule.
- **Cost.** More steps in a failover. It caused [node-1](node-1-upgraded-primary.md). Not measured.
