"""Reloads certificates while a node runs, and finds out when they expire."""

import asyncio
import contextlib
import logging
import ssl
from collections.abc import Callable, Iterator, Mapping, Sequence
from datetime import UTC, datetime
from fnmatch import fnmatchcase
from ipaddress import ip_address
from pathlib import Path

from cryptography import x509
from cryptography.hazmat.primitives.serialization import Encoding

from nobleflow.network.accepted_files import AcceptedFiles, open_copy
from nobleflow.network.addresses import parse_address
from nobleflow.network.errors import ConfigError
from nobleflow.network.link import HANDSHAKE_TIMEOUT_SECONDS
from nobleflow.network.secrets_file import RELOAD_INTERVAL_SECONDS
from nobleflow.network.tls import create_operator_context, create_server_context, find_handshake_error

_EXTENSIONS_TAG, _DNS_NAME_TAG, _IP_ADDRESS_TAG, _KEY_ID_TAG = 0xA3, 0x82, 0x87, 0x80
_ALTERNATIVE_NAME_OID, _AUTHORITY_KEY_OID = b"\x55\x1d\x11", b"\x55\x1d\x23"

logger = logging.getLogger(__name__)


async def watch_authorities(ca_file: str | Path | None, contexts: Sequence[ssl.SSLContext]) -> None:
    """Add the new authorities of `ca_file` to `contexts`, until cancelled. A removed one stays trusted."""

    def load_file() -> Callable[[], None]:
        for context in contexts:
            context.load_verify_locations(ca_file)  # OpenSSL locks the store, so handshakes may run meanwhile.
        return lambda: None

    await watch_certificates([ca_file], load_file)


async def watch_certificates(
    files: Sequence[str | Path | None],
    load_files: Callable[[], Callable[[], None]],
    accepted_files: AcceptedFiles | None = None,
) -> None:
    """Load `files` after each change, until cancelled. An exception, as for half of a new pair, changes nothing.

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
                apply_files = await asyncio.to_thread(load_files)
                # `load_files` reads a file more than once, so it may have checked one version and loaded another.
                if await asyncio.to_thread(_read_files, paths) != contents:
                    known_contents = []
                    continue
                apply_files()
                if accepted_files:
                    await asyncio.to_thread(accepted_files.store_contents, _map_contents(files, contents))
            except Exception as error:  # The parsers of certificates raise many types, and no file may end the process.
                # The attempt is repeated, because a new certificate may not be valid yet by this machine's clock.
                known_contents = []
                if str(error) != reported_error:
                    reported_error = str(error)
                    logger.error("certificates not reloaded", extra={"reason": reported_error})
            else:
                known_contents, reported_error = contents, ""
                logger.info("certificates loaded")


def accept_initial_files(files: Sequence[str | Path | None], accepted_files: AcceptedFiles) -> None:
    accepted_files.store_contents(_map_contents(files, _read_files([Path(file) for file in files if file])))


class RenewalValidator:
    """Refuses a certificate that clients would reject although they accept the one in use."""

    def __init__(
        self,
        cert_file: str | Path,
        key_file: str | Path,
        ca_file: str | Path | None = None,
        copy_paths: Mapping[str, str] | None = None,
    ) -> None:
        """`copy_paths`, from `AcceptedFiles.open_copies`, has the pair in use if the files may differ from it."""
        self._cert_file = cert_file
        self._key_file = key_file
        self._ca_file = ca_file
        if copy_paths:
            cert_file, key_file = copy_paths[str(cert_file)], copy_paths[str(key_file)]
        self._certificate = _read_certificate(cert_file)
        self.initial_key_algorithm = self._certificate.public_key_algorithm_oid
        self._context = self._load_context(cert_file, key_file)
        self._contents = _read_files([Path(cert_file)])

    def validate_files(self) -> Callable[[], None]:
        """Raise ConfigError, or return the function to call once the files' present content is in use."""
        certificate, context = _read_certificate(self._cert_file), self._load_context(self._cert_file, self._key_file)
        contents = _read_files([Path(self._cert_file)])
        if contents != self._contents and (reason := self._find_defect(certificate, context)):
            raise ConfigError(f"tls_cert_file={self._cert_file} {reason}")

        def record_renewal() -> None:
            self._certificate, self._context, self._contents = certificate, context, contents

        return record_renewal

    def _find_defect(self, certificate: x509.Certificate, context: ssl.SSLContext) -> str | None:
        start_time, end_time = certificate.not_valid_before_utc, certificate.not_valid_after_utc
        if not start_time <= datetime.now(UTC) <= end_time:
            return f"is valid only from {start_time} to {end_time}"
        names, previous_names = _list_names(certificate), _list_names(self._certificate)
        if previous_names and not any(_do_names_match(name, other) for name in names for other in previous_names):
            return f"has {names=}, but none of {previous_names=}; changing all names needs a restart"
        client_context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        client_context.check_hostname = False
        # Trusting the certificate itself leaves the checks of its key and its purpose.
        client_context.load_verify_locations(cadata=certificate.public_bytes(Encoding.DER))
        client_context.verify_flags |= ssl.VERIFY_X509_PARTIAL_CHAIN
        if reason := find_handshake_error(context, client_context, None):
            return f"fails a handshake: {reason}"
        client_context = create_operator_context(self._ca_file)
        client_context.check_hostname = False
        if not (reason := find_handshake_error(context, client_context, None)):
            return None
        if not find_handshake_error(self._context, client_context, None):
            return f"is not trusted, unlike the certificate in use: {reason}"
        # Clients trust the issuer of the certificate in use, even if this node does not know it.
        if _identify_issuer(certificate) != _identify_issuer(self._certificate):
            return f"has another issuer than the certificate in use, and tls_ca_file={self._ca_file} lacks it: {reason}"
        return None

    @staticmethod
    def _load_context(cert_file: str | Path, key_file: str | Path) -> ssl.SSLContext:
        context = create_server_context(cert_file, key_file)
        assert context is not None
        return context


class CertificateInstaller:
    """Puts a renewed certificate into a listener's context. An SNI callback that swaps contexts crashes aiofastnet."""

    def __init__(
        self,
        context: ssl.SSLContext,
        cert_file: str | Path,
        key_file: str | Path,
        ca_file: str | Path | None = None,
        copy_paths: Mapping[str, str] | None = None,
    ) -> None:
        self._context = context
        self._validator = RenewalValidator(cert_file, key_file, ca_file, copy_paths)
        self._cert_file = cert_file
        self._key_file = key_file

    def load_files(self) -> Callable[[], None]:
        """Return a function that installs the files' present content without reading them again."""
        contents = _read_files([Path(self._cert_file), Path(self._key_file)])
        # OpenSSL keeps one certificate for each algorithm, so it would go on serving the old one.
        if _read_certificate(self._cert_file).public_key_algorithm_oid != self._validator.initial_key_algorithm:
            raise ConfigError(f"tls_cert_file={self._cert_file} has another key algorithm, which needs a restart")
        self._load_contents(ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER), contents)  # A failure leaves a context unusable.
        record_renewal = self._validator.validate_files()

        def install_certificate() -> None:
            self._load_contents(self._context, contents)
            record_renewal()

        return install_certificate

    def _load_contents(self, context: ssl.SSLContext, contents: list[bytes]) -> None:
        certificate, key = contents or (b"", b"")
        try:
            with open_copy(certificate) as cert_path, open_copy(key) as key_path:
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


def _list_names(certificate: x509.Certificate) -> list[str]:
    """Return the host names and addresses."""
    names = []
    with contextlib.suppress(ValueError):
        for tag, name in _list_extension_fields(certificate, _ALTERNATIVE_NAME_OID):
            if tag == _DNS_NAME_TAG:
                names.append(name.decode(errors="replace").lower())
            elif tag == _IP_ADDRESS_TAG and len(name) in (4, 16):
                names.append(str(ip_address(name)))
    return names


def _identify_issuer(certificate: x509.Certificate) -> tuple[x509.Name, bytes | None]:
    """Return its name and the id of its key, because two authorities can have the same name."""
    return certificate.issuer, dict(_list_extension_fields(certificate, _AUTHORITY_KEY_OID)).get(_KEY_ID_TAG)


def _list_extension_fields(certificate: x509.Certificate, extension_oid: bytes) -> Iterator[tuple[int, bytes]]:
    """`certificate.extensions` fails if any entry has an unsupported type."""
    extensions = dict(_parse_sequence(certificate.tbs_certificate_bytes)).get(_EXTENSIONS_TAG, b"")
    for _, extension in _parse_sequence(extensions):
        (_, oid), *_, (_, value) = _parse_elements(extension)
        if oid == extension_oid:
            yield from _parse_sequence(value)


def _parse_sequence(der: bytes) -> Iterator[tuple[int, bytes]]:
    for _, content in _parse_elements(der):
        yield from _parse_elements(content)


def _parse_elements(der: bytes) -> Iterator[tuple[int, bytes]]:
    """Yield the tag and the content of each consecutive DER element."""
    while der:
        (tag, length), offset = der[:2], 2
        if length & 0x80:
            offset += length & 0x7F
            length = int.from_bytes(der[2:offset])
        yield tag, der[offset : offset + length]
        der = der[offset + length :]


def _do_names_match(first_name: str, second_name: str) -> bool:
    """Either name may have a wildcard."""
    return fnmatchcase(first_name, second_name) or fnmatchcase(second_name, first_name)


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


def _map_contents(files: Sequence[str | Path | None], contents: list[bytes]) -> dict[str, bytes]:
    return dict(zip((str(file) for file in files if file), contents, strict=False))
