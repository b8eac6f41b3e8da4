"""Directed checks of single promises, each on a new cluster with default settings."""
