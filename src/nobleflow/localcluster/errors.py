"""Failures of the local cluster itself, as opposed to the faults that it injects."""


class ClusterError(Exception):
    pass


class PrivilegeError(ClusterError):
    """The requested faults need privileges or programs that this process does not have."""
