"""The JSON file that holds a cluster's secrets. Nodes reload it, so rotation needs no restart."""

import asyncio
import logging
from pathlib import Path

import msgspec

from nobleflow.network.errors import ConfigError
from nobleflow.network.files import replace_file
from nobleflow.protocol.credentials import Secrets

RELOAD_INTERVAL_SECONDS = 1.0

logger = logging.getLogger(__name__)


def read_secrets(path: Path) -> Secrets:
    try:
        mode = path.stat().st_mode & 0o777
        secrets = msgspec.json.decode(path.read_bytes(), type=Secrets)
    except (OSError, ValueError) as error:
        raise ConfigError(f"cannot read secrets_file={path}: {error}") from error
    if mode & 0o077:
        raise ConfigError(f"secrets_file={path} has mode {mode:04o}; it must be 0600 or stricter")
    return secrets


def write_secrets(path: Path, secrets: Secrets) -> None:
    replace_file(path, msgspec.json.format(msgspec.json.encode(secrets)) + b"\n")


async def watch_secrets(path: Path, secrets: Secrets) -> None:
    """Update `secrets` in place whenever `path` changes, until cancelled. An invalid file changes nothing."""
    reported_error = ""
    while True:
        await asyncio.sleep(RELOAD_INTERVAL_SECONDS)
        try:
            current = await asyncio.to_thread(read_secrets, path)
        except ConfigError as error:
            if str(error) != reported_error:
                reported_error = str(error)
                logger.error("secrets not reloaded", extra={"reason": reported_error})
            continue
        reported_error = ""
        if current != secrets:
            for name in Secrets.__struct_fields__:
                setattr(secrets, name, getattr(current, name))
            logger.info("secrets reloaded")
