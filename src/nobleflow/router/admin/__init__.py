"""The operator's routes, status documents and metrics."""
