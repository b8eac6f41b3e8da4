"""Runs the core with real sockets, timers and disks, in one process for each CPU core."""
