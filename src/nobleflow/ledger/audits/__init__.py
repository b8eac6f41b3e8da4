"""The ledger's part in auditing workers: the sample, the consequences of verdicts, and the withheld pay."""
