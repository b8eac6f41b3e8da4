"""One router process, and the supervisor of a machine's processes."""
