"""The log format: wallets and receipts in memory, with one stored row for each batch. See journal/ledger-log.md."""
