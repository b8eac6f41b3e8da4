"""A load process: simulated clients and workers on real connections, and what they record."""
