"""What the ledger stores for the cluster besides money: fences and revocations."""
