"""Errors in the settings of a node."""


class ConfigError(ValueError):
    """An invalid argument, variable or file. The command line reports it with exit code 2."""
