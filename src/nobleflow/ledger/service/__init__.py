"""The process that applies the rules to batches of operations."""
