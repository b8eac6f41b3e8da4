"""TLS contexts, and the rule that plaintext outside loopback needs an explicit flag."""

import contextlib
import ssl
from pathlib import Path

from nobleflow.network.addresses import is_loopback
from nobleflow.network.errors import ConfigError


def create_server_context(cert_file: str | Path | None, key_file: str | Path | None) -> ssl.SSLContext | None:
    """Return None, meaning plaintext, if neither file is given."""
    if not cert_file and not key_file:
        return None
    if not cert_file or not key_file:
        raise ConfigError(f"tls_cert_file={cert_file!r} and tls_key_file={key_file!r} must be set together")
    context = ssl.create_default_context(ssl.Purpose.CLIENT_AUTH)
    # Two tickets cost 0.14 ms of each handshake, and only the process that issued them could resume their session.
    context.num_tickets = 0
    try:
        context.load_cert_chain(cert_file, key_file)
    except OSError as error:
        raise ConfigError(f"cannot load tls_cert_file={cert_file} with tls_key_file={key_file}: {error}") from error
    return context


def create_client_context(ca_file: str | Path | None) -> ssl.SSLContext:
    """Verify servers and their host names against `ca_file`, or against the system's authorities if None."""
    try:
        return ssl.create_default_context(cafile=ca_file)
    except OSError as error:
        raise ConfigError(f"cannot load tls_ca_file={ca_file}: {error}") from error


def create_operator_context(ca_file: str | Path | None) -> ssl.SSLContext:
    """Trust `ca_file` and the system's authorities: a router's client port has its node or its public certificate."""
    context = create_client_context(ca_file)
    if ca_file:
        context.load_default_certs()
    return context


def use_standard_tls_engine(context: ssl.SSLContext) -> ssl.SSLContext:
    """Return `context`. aiofastnet's own engine writes each peer's certificate to a temporary file, which can fail."""
    context._aiofastnet_force_fallback_ssl = True  # type: ignore[attr-defined]
    return context


def verify_own_certificate(server_context: ssl.SSLContext, client_context: ssl.SSLContext, host: str) -> None:
    """Run a handshake in memory, so that a node whose peers would refuse its certificate does not start."""
    if reason := find_handshake_error(server_context, client_context, host):
        raise ConfigError(f"tls_cert_file is not valid for {host=} under tls_ca_file: {reason}")


def find_handshake_error(
    server_context: ssl.SSLContext, client_context: ssl.SSLContext, host: str | None
) -> str | None:
    """Return why a handshake in memory fails, or None if it succeeds."""
    to_server, to_client = ssl.MemoryBIO(), ssl.MemoryBIO()
    server = server_context.wrap_bio(to_server, to_client, server_side=True)
    try:
        client = client_context.wrap_bio(to_client, to_server, server_hostname=host)
        for side in (client, server, client):
            with contextlib.suppress(ssl.SSLWantReadError):
                side.do_handshake()
    except (ValueError, ssl.SSLError) as error:
        return str(error)
    return None


def require_tls_outside_loopback(host: str, *, has_tls: bool, allow_plaintext: bool) -> None:
    if not (has_tls or allow_plaintext or is_loopback(host)):
        raise ConfigError(
            f"{host=} is not a loopback address, so it needs TLS (--tls-cert-file, --tls-key-file, --tls-ca-file) "
            "or, on a trusted network, --allow-plaintext"
        )
