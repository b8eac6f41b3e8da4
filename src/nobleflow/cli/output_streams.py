"""Keeps what a command prints complete, and free of the credentials that its error messages might quote."""

import os
import re
import sys

_CREDENTIAL_PATTERN = re.compile(
    r"""
    (?<=\bnf[kwim]\.)\w[\w.-]*      # An API key, a worker credential, an invitation or a metrics token.
    | \b[0-9a-f]{64}\b              # A generated secret or token.
    | (?<=://)[^\s/@:]*:\S*(?=@)    # The user and password of a URL.
    """,
    re.VERBOSE,
)


def redact_credentials(message: str) -> str:
    """A credential that was given in place of an id or a path must not reach a log through the error message."""
    return _CREDENTIAL_PATTERN.sub("<redacted>", message)


def reopen_output_streams() -> None:
    """Replace stdout and stderr by line-buffered UTF-8 streams, which complete a partial write.

    With PYTHONUNBUFFERED, Python discards what a pipe did not take in one system call, and reports no error.
    The locale's encoding may lack an answer's characters.
    """
    for name in ("stdout", "stderr"):
        if (stream := getattr(sys, name)) is None:
            continue
        if sys.platform != "win32":
            os.set_blocking(stream.fileno(), True)  # A parent can pass a non-blocking pipe.
        reopened = open(stream.fileno(), "w", 1, encoding="utf-8", errors="backslashreplace", closefd=False)  # noqa: SIM115
        setattr(sys, name, reopened)
