"""Costs and thresholds. Nothing here changes a pool or sends a message."""
