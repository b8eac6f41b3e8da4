"""The JSON files that hold a cluster's secrets. Nodes reload them, so rotation needs no restart."""

import asyncio
import logging
from collections.abc import Callable
from pathlib import Path
from typing import TypeVar

import msgspec

from nobleflow.network.errors import ConfigError
from nobleflow.network.files import read_text_file, replace_file
from nobleflow.protocol.credentials import LedgerSecrets, Secrets

RELOAD_INTERVAL_SECONDS = 1.0

SecretsT = TypeVar("SecretsT", Secrets, LedgerSecrets)

logger = logging.getLogger(__name__)


def get_ledger_secrets_file(secrets_file: Path) -> Path:
    """Return the file that only ledger machines have: `secrets.ledger.json` beside `secrets.json`."""
    return secrets_file.with_name(f"{secrets_file.name.removesuffix('.json')}.ledger.json")


def read_secrets(path: Path) -> Secrets:
    return _read_private_file(path, Secrets)


def read_ledger_secrets(secrets_file: Path) -> LedgerSecrets:
    """Read the file that belongs to `secrets_file`."""
    path = get_ledger_secrets_file(secrets_file)
    if not path.exists():
        raise ConfigError(
            f"{path} is missing: copy it from where `nobleflow secrets generate` ran, or if there is none yet, "
            f"create it once with `nobleflow secrets split {secrets_file}`"
        )
    return _read_private_file(path, LedgerSecrets)


def write_secrets(path: Path, secrets: Secrets | LedgerSecrets) -> None:
    replace_file(path, msgspec.json.format(msgspec.json.encode(secrets)) + b"\n")


async def watch_secrets(path: Path, secrets: SecretsT, handle_change: Callable[[], None] = lambda: None) -> None:
    """Update `secrets` in place whenever `path` changes, until cancelled. An invalid file changes nothing."""
    reported_error = ""
    while True:
        await asyncio.sleep(RELOAD_INTERVAL_SECONDS)
        try:
            current = await asyncio.to_thread(_read_private_file, path, type(secrets))
        except ConfigError as error:
            if str(error) != reported_error:
                reported_error = str(error)
                logger.error("secrets not reloaded", extra={"reason": reported_error})
            continue
        reported_error = ""
        if current != secrets:
            for name in secrets.__struct_fields__:
                setattr(secrets, name, getattr(current, name))
            handle_change()
            logger.info("secrets reloaded")


def _read_private_file(path: Path, secrets_type: type[SecretsT]) -> SecretsT:
    try:
        mode = path.stat().st_mode & 0o777
        secrets = msgspec.json.decode(read_text_file(path), type=secrets_type)
    except (OSError, ValueError) as error:
        raise ConfigError(f"cannot read secrets_file={path}: {error}") from error
    if mode & 0o077:
        raise ConfigError(f"secrets_file={path} has mode {mode:04o}; it must be 0600 or stricter")
    return secrets
