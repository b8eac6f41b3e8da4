"""How a volunteer's command reaches the routers, and where it finds the worker's credential."""

import hashlib
import os
import re
from collections.abc import Callable
from pathlib import Path
from typing import Annotated
from urllib.parse import urlsplit

from nobleflow.cli.common import CommandError, declare_option, split_list
from nobleflow.cli.pause import DEFAULT_PAUSE_DIR
from nobleflow.network.addresses import is_loopback
from nobleflow.network.errors import ConfigError
from nobleflow.network.files import read_text_file
from nobleflow.worker.credentials import CredentialStore, parse_credential
from nobleflow.worker.enrollment import VolunteerClient
from nobleflow.worker.interface import WorkerError
from nobleflow.worker.status import Event

CREDENTIAL_VARIABLE = "NOBLEFLOW_WORKER_CREDENTIAL"
_INVITATION_PATTERN = re.compile(r"nfi\.[\w-]+\.[0-9a-f]{40}", re.ASCII)

WorkerUrlsOption = Annotated[
    list[str], declare_option("router", "ws:// or wss:// URL of a router's worker port. Repeatable.")
]
CredentialFileOption = Annotated[
    Path | None,
    declare_option(
        "credential-file", f"Holds the credential. Default: ${CREDENTIAL_VARIABLE}, or the one from an invitation."
    ),
]
WorkerCaFileOption = Annotated[
    Path | None, declare_option("tls-ca-file", "PEM authorities for wss, and further ones for downloads.")
]


def parse_router_urls(values: list[str], *, allow_plaintext: bool) -> list[str]:
    urls = split_list(",".join(values))
    for url in urls or [""]:
        try:
            parts = urlsplit(url)
            if parts.scheme not in ("ws", "wss") or not parts.hostname or parts.port == 0:
                raise ValueError("expected ws://host:port or wss://host:port")
        except ValueError as error:
            raise ConfigError(f"router={url!r}: {error}") from error
        if parts.scheme == "ws" and not (allow_plaintext or is_loopback(parts.hostname)):
            raise ConfigError(f"router={url!r} would send the credential unencrypted: use wss:// or --allow-plaintext")
    return urls


def find_credential_file(credential_file: Path | None, router_urls: list[str]) -> Path | None:
    """Return None for the environment's credential. A default file names its router, so no other cluster gets it."""
    if credential_file or os.environ.get(CREDENTIAL_VARIABLE):
        return credential_file
    names = (re.sub(r"[^\w.-]", "_", urlsplit(url).netloc.lower()) for url in router_urls)
    files = [DEFAULT_PAUSE_DIR / "credentials" / f"{name}.credential" for name in names]
    return next(filter(os.path.exists, files), files[0])


def join_cluster(
    client: VolunteerClient, invitation: str, credential_file: Path | None, print_event: Callable[[Event], None]
) -> None:
    """It does nothing if the volunteer has a credential, so the same command serves every later start."""
    if not _INVITATION_PATTERN.fullmatch(invitation := invitation.strip()):
        raise ConfigError("--invitation must be the whole invitation (nfi...) that the operator sent")
    try:
        if credential_file and not credential_file.exists():
            client.redeem_invitation(invitation, credential_file, print_event)
    except (OSError, ValueError) as error:
        raise ConfigError(f"cannot write credential_file={credential_file}: {error}") from error
    except WorkerError as error:
        raise CommandError(f"cannot join: {error}") from error


def load_credentials(credential_file: Path | None) -> CredentialStore:
    try:
        text = read_text_file(credential_file) if credential_file else os.environ[CREDENTIAL_VARIABLE]
    except (OSError, ValueError) as error:
        advice = f"; give --invitation, --credential-file or ${CREDENTIAL_VARIABLE}" * isinstance(
            error, FileNotFoundError
        )
        raise ConfigError(f"cannot read credential_file={credential_file}: {error}{advice}") from error
    if (credential := parse_credential(text)) is None:
        raise ConfigError(
            f"--credential-file or ${CREDENTIAL_VARIABLE} must hold the credential (nfw...) that "
            "`nobleflow volunteer enroll` printed. An invitation (nfi...) belongs in --invitation"
        )
    # The renewals of a credential from the environment go to a file that is named after it.
    renewal_file = DEFAULT_PAUSE_DIR / f"{hashlib.sha256(credential.encode()).hexdigest()[:16]}.credential"
    return CredentialStore(credential, credential_file or renewal_file)
