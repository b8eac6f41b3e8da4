"""The worker's credential, which a router may renew and the volunteer may replace while the worker runs."""

import contextlib
import re
from pathlib import Path

from nobleflow.network.files import read_text_file, replace_file

_CREDENTIAL_PATTERN = re.compile(r"(?:worker_id +\S+\s+credential +)?(nfw\.[\w.-]{1,256})", re.ASCII)
"""The credential alone, or the whole output of `nobleflow volunteer enroll`."""


def parse_credential(text: str) -> str | None:
    match = _CREDENTIAL_PATTERN.fullmatch(text.strip())
    return match[1] if match else None


class CredentialStore:
    def __init__(self, credential: str, path: Path) -> None:
        """A credential in `path` takes precedence over `credential`. The file need not exist."""
        self.path = path
        self._credentials = [credential]
        """The newest last. An earlier one is used again if the routers refuse the later ones."""
        self._stored_credential: str | None = credential
        self.reload_file()

    @property
    def credential(self) -> str:
        return self._credentials[-1]

    def reload_file(self) -> None:
        """A file that is missing or half written changes nothing."""
        with contextlib.suppress(OSError, ValueError):
            credential = parse_credential(read_text_file(self.path))
            if credential and credential != self._stored_credential:
                self._stored_credential = credential
                self._credentials.append(credential)

    def save_renewal(self, credential: str) -> None:
        """Raise OSError or ValueError. Only a stored renewal is used, so the routers know who still needs one."""
        if parse_credential(credential) != credential:
            raise ValueError("the router sent a malformed credential")
        self.path.parent.mkdir(parents=True, exist_ok=True)
        replace_file(self.path.resolve(), f"{credential}\n".encode())
        self._stored_credential = None  # A renewal that a lagging router once refused is used again.
        self.reload_file()

    def discard_credential(self, credential: str) -> bool:
        """Return whether another one remains to be tried."""
        self.reload_file()
        other_credentials = [other for other in self._credentials if other != credential]
        self._credentials = other_credentials or self._credentials
        return bool(other_credentials)
