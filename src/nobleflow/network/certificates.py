"""Reloads certificates while a node runs, and finds out when they expire."""

import asyncio
import contextlib
import logging
import ssl
from collections.abc import Callable, Sequence
from functools import partial
from pathlib import Path
from tempfile import TemporaryFile

from cryptography import x509

from nobleflow.network.addresses import parse_address
from nobleflow.network.errors import ConfigError
from nobleflow.network.link import HANDSHAKE_TIMEOUT_SECONDS
from nobleflow.network.secrets_file import RELOAD_INTERVAL_SECONDS

logger = logging.getLogger(__name__)


async def watch_certificates(files: Sequence[str | Path | None], load_files: Callable[[], Callable[[], None]]) -> None:
    """Load `files` after each change, until cancelled. A ConfigError, as for half of a new pair, changes nothing.

    `load_files` runs in a thread. It returns the function that applies the result on the event loop.
    """
    paths = [Path(file) for file in files if file]
    known_contents: list[bytes] = []
    reported_error = ""
    while paths:
        await asyncio.sleep(RELOAD_INTERVAL_SECONDS)
        # The first round loads them again, because they may have changed since the start.
        if (contents := await asyncio.to_thread(_read_files, paths)) != known_contents:
            try:
                (await asyncio.to_thread(load_files))()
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

    def load_files(self) -> Callable[[], None]:
        """Return a function that installs the files' present content without reading them again."""
        contents = _read_files([Path(self._cert_file), Path(self._key_file)])
        # OpenSSL keeps one certificate for each algorithm, so it would go on serving the old one.
        if _read_certificate(self._cert_file).public_key_algorithm_oid != self._key_algorithm:
            raise ConfigError(f"tls_cert_file={self._cert_file} has another key algorithm, which needs a restart")
        self._load_contents(ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER), contents)  # A failure leaves a context unusable.
        return partial(self._load_contents, self._context, contents)

    def _load_contents(self, context: ssl.SSLContext, contents: list[bytes]) -> None:
        """The `ssl` module accepts only paths, so it gets those of two unlinked files in memory."""
        try:
            with TemporaryFile(dir="/dev/shm") as cert_copy, TemporaryFile(dir="/dev/shm") as key_copy:
                cert_path, key_path = (Path(f"/proc/self/fd/{file.fileno()}") for file in (cert_copy, key_copy))
                for path, content in zip((cert_path, key_path), contents, strict=False):
                    path.write_bytes(content)
                context.load_cert_chain(cert_path, key_path)
        except OSError as error:
            files = f"tls_cert_file={self._cert_file} with tls_key_file={self._key_file}"
            raise ConfigError(f"cannot load {files}: {error}") from error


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
