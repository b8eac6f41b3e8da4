"""Clients' responses, and the reads of backlogs and ended streams."""
