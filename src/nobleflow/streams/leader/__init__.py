"""One stream at the process that leads it."""
