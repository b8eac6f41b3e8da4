"""The nobleflow command."""
