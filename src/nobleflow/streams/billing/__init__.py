"""Whether a stream's caller pays, and what its settlement is."""
