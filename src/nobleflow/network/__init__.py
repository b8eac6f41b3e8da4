"""Authenticated links and TLS, shared by routers and the ledger."""
