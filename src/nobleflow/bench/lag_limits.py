"""How late a load process may be in a valid run."""

LATE_THRESHOLD_SECONDS = 0.02
MAX_LATE_RATIO = 0.02
"""The share of the time in which a process may exceed `LATE_THRESHOLD_SECONDS`."""
MAX_LAG_SECONDS = 0.5
