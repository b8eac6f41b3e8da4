"""One of three replicated ledger nodes: PostgreSQL, Patroni, etcd and the ledger service under one supervisor."""
