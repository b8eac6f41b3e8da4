"""Local clusters, workloads, faults, the history checker and reports."""
