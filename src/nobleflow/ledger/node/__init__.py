"""One of three replicated ledger nodes: PostgreSQL and the ledger service under one supervisor."""
