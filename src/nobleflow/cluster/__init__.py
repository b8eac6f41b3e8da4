"""Membership and the links between router processes."""
