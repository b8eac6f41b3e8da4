"""Reloads certificates while a node runs, and finds out when they expire."""

import asyncio
import contextlib
import logging
import ssl
from collections.abc import Callable, Sequence
from pathlib import Path
from typing import TypeVar

from cryptography import x509

from nobleflow.network.addresses import parse_address
from nobleflow.network.errors import ConfigError
from nobleflow.network.link import HANDSHAKE_TIMEOUT_SECONDS
from nobleflow.network.secrets_file import RELOAD_INTERVAL_SECONDS

LoadedT = TypeVar("LoadedT")

logger = logging.getLogger(__name__)


async def watch_certificates(
    files: Sequence[str | Path | None], load_files: Callable[[], LoadedT], apply_result: Callable[[LoadedT], None]
) -> None:
    """Load `files` after each change, until cancelled. A ConfigError, as for half of a new pair, changes nothing."""
    paths = [Path(file) for file in files if file]
    known_contents: list[bytes] = []
    reported_error = ""
    while paths:
        await asyncio.sleep(RELOAD_INTERVAL_SECONDS)
        # The first round loads them again, because they may have changed since the start.
        if (contents := await asyncio.to_thread(_read_files, paths)) != known_contents:
            try:
                apply_result(await asyncio.to_thread(load_files))
            except ConfigError as error:
                # The attempt is repeated, because a new certificate may not be valid yet by this machine's clock.
                known_contents = []
                if str(error) != reported_error:
                    reported_error = str(error)
                    logger.error("certificates not reloaded", extra={"reason": reported_error})
            else:
                known_contents, reported_error = contents, ""
                logger.info("certificates loaded")


class CertificateInstaller:
    """Puts a renewed certificate into a listener's context. An SNI callback that swaps contexts crashes aiofastnet."""

    def __init__(self, context: ssl.SSLContext, cert_file: str | Path, key_file: str | Path) -> None:
        self._context = context
        self._cert_file = cert_file
        self._key_file = key_file
        self._key_algorithm = _read_certificate(cert_file).public_key_algorithm_oid

    def install_certificate(self) -> None:
        """The files must have loaded into another context just before, because a failure leaves this one unusable."""
        # OpenSSL keeps one certificate for each algorithm, so it would go on serving the old one.
        if _read_certificate(self._cert_file).public_key_algorithm_oid != self._key_algorithm:
            raise ConfigError(f"tls_cert_file={self._cert_file} has another key algorithm, which needs a restart")
        try:
            self._context.load_cert_chain(self._cert_file, self._key_file)
        except OSError as error:
            raise ConfigError(f"tls_cert_file={self._cert_file} changed while it was loaded: {error}") from error


def read_expiry_time(cert_file: str | Path) -> float:
    """Return the Unix time at which the file's first certificate expires."""
    return _read_certificate(cert_file).not_valid_after_utc.timestamp()


async def fetch_expiry_time(address: str, context: ssl.SSLContext) -> float | None:
    """Return when the certificate served at `address` expires: 0 if it is not valid, and None without an answer."""
    try:
        async with asyncio.timeout(HANDSHAKE_TIMEOUT_SECONDS):
            _, writer = await asyncio.open_connection(*parse_address(address), ssl=context)
    except ssl.SSLCertVerificationError:
        return 0.0
    except OSError as error:
        error.__traceback__ = None  # aiofastnet's frames refer to the error, which would be a cycle.
        return None
    with contextlib.closing(writer):
        return float(ssl.cert_time_to_seconds(writer.get_extra_info("peercert")["notAfter"]))


def _read_certificate(cert_file: str | Path) -> x509.Certificate:
    try:
        return x509.load_pem_x509_certificate(Path(cert_file).read_bytes())
    except (OSError, ValueError) as error:
        raise ConfigError(f"cannot read tls_cert_file={cert_file}: {error}") from error


def _read_files(paths: list[Path]) -> list[bytes]:
    try:
        return [path.read_bytes() for path in paths]
    except OSError:
        return []
