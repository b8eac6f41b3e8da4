"""The secrets and TLS contexts that a router's settings name, which follow changes of their files."""

import asyncio
import ssl
from collections.abc import Callable
from dataclasses import dataclass, field
from functools import partial
from pathlib import Path

from nobleflow.connections.tls_context import TlsContext
from nobleflow.network.certificates import (
    CertificateInstaller,
    RenewalValidator,
    fetch_expiry_time,
    read_expiry_time,
    watch_certificates,
)
from nobleflow.network.secrets_file import read_secrets
from nobleflow.network.tls import create_client_context, create_server_context, verify_own_certificate
from nobleflow.protocol.credentials import Secrets
from nobleflow.router.config import RouterConfig

LEDGER_CERTIFICATE_INTERVAL_SECONDS = 10.0


@dataclass(slots=True)
class Security:
    """A context is None where the connection is plaintext."""

    secrets: Secrets
    public_server_context: TlsContext | None
    peer_server_context: ssl.SSLContext | None
    link_client_context: ssl.SSLContext | None
    expiry_times: dict[str, float]
    """Of the certificates: by file, or by the address of a ledger service."""
    renewal_checks: list[Callable[[], Callable[[], None]]] = field(default_factory=list)
    """Each raises ConfigError for invalid files, or returns the function that makes them the current ones."""


def load_security(config: RouterConfig) -> Security:
    security = _load_certificates(config, read_secrets(Path(config.secrets_file)))
    ca_file = config.tls_ca_file or None
    if context := security.peer_server_context:
        installer = CertificateInstaller(context, config.tls_cert_file, config.tls_key_file, ca_file)
        security.renewal_checks.append(installer.load_files)
    if config.public_tls_cert_file:
        key_file = config.public_tls_key_file or config.tls_key_file
        security.renewal_checks.append(RenewalValidator(config.public_tls_cert_file, key_file, ca_file).validate_files)
    return security


async def reload_certificates(config: RouterConfig, security: Security, handle_reload: Callable[[], None]) -> None:
    """Update `security` in place, until cancelled. An authority stays trusted until the process restarts."""

    def load_files() -> Callable[[], None]:
        installations = [check_renewal() for check_renewal in security.renewal_checks]
        return partial(apply_certificates, installations, _load_certificates(config, security.secrets))

    def apply_certificates(installations: list[Callable[[], None]], loaded: Security) -> None:
        for install_certificate in installations:
            install_certificate()
        security.public_server_context = loaded.public_server_context
        security.expiry_times |= loaded.expiry_times
        if security.link_client_context and loaded.link_client_context:
            for authority in loaded.link_client_context.get_ca_certs(binary_form=True):
                security.link_client_context.load_verify_locations(cadata=authority)
        handle_reload()

    files = [config.tls_cert_file, config.tls_key_file, config.tls_ca_file]
    files += [config.public_tls_cert_file, config.public_tls_key_file]
    await watch_certificates(files, load_files)


async def monitor_ledger_certificates(config: RouterConfig, security: Security) -> None:
    """Ledger services export no metrics, and a link shows only the certificate that it was opened with."""
    while context := security.link_client_context:
        for address in config.ledger_addresses:
            if (expiry_time := await fetch_expiry_time(address, context)) is not None:
                security.expiry_times[address] = expiry_time
        await asyncio.sleep(LEDGER_CERTIFICATE_INTERVAL_SECONDS)


def _load_certificates(config: RouterConfig, secrets: Secrets) -> Security:
    server_context = create_server_context(config.tls_cert_file, config.tls_key_file)
    public_cert_file = config.public_tls_cert_file or config.tls_cert_file
    public_key_file = config.public_tls_key_file or config.tls_key_file
    client_context = create_client_context(config.tls_ca_file) if config.tls_ca_file else None
    if server_context and client_context:
        verify_own_certificate(server_context, client_context, config.get_advertise_host())
    return Security(
        secrets=secrets,
        public_server_context=TlsContext(public_cert_file, public_key_file) if public_cert_file else None,
        peer_server_context=server_context,
        link_client_context=client_context,
        expiry_times={file: read_expiry_time(file) for file in (config.tls_cert_file, public_cert_file) if file},
    )
