"""Runs llguidance for the routers, in child processes, because a schema is hostile input."""
