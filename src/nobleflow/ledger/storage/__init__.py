"""The ledger's databases."""
