"""Replicated segments: consensus, recovery and storage."""
