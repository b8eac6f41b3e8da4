"""The journal's files and their formats."""
