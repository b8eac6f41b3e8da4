"""The secrets and TLS contexts that a router's settings name, which follow changes of their files."""

import asyncio
import contextlib
import ssl
from collections.abc import Callable, Mapping
from dataclasses import dataclass, field
from functools import partial
from pathlib import Path

from nobleflow.connections.tls_context import TlsContext
from nobleflow.network.accepted_files import AcceptedFiles
from nobleflow.network.certificates import (
    CertificateInstaller,
    RenewalValidator,
    fetch_expiry_time,
    read_expiry_time,
    watch_certificates,
)
from nobleflow.network.errors import ConfigError
from nobleflow.network.secrets_file import read_secrets
from nobleflow.network.tls import (
    create_client_context,
    create_server_context,
    use_standard_tls_engine,
    verify_own_certificate,
)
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


def list_certificate_files(config: RouterConfig) -> list[str]:
    node_files = [config.tls_cert_file, config.tls_key_file, config.tls_ca_file]
    return [*node_files, config.public_tls_cert_file, config.public_tls_key_file]


def restore_security(config: RouterConfig, accepted_files: AcceptedFiles) -> Security:
    """Use the certificates that the router last accepted, or the present files if those are no longer valid."""
    with accepted_files.open_copies() as copy_paths, contextlib.suppress(ConfigError):
        return load_security(config, copy_paths)
    return load_security(config)


def load_security(config: RouterConfig, copy_paths: Mapping[str, str] | None = None) -> Security:
    """`copy_paths` has, by certificate file, the path to read in its place."""
    security = _load_certificates(config, read_secrets(Path(config.secrets_file)), copy_paths or {})
    ca_file = config.tls_ca_file or None
    if context := security.peer_server_context:
        installer = CertificateInstaller(context, config.tls_cert_file, config.tls_key_file, ca_file, copy_paths)
        security.renewal_checks.append(installer.load_files)
    if config.public_tls_cert_file:
        key_file = config.public_tls_key_file or config.tls_key_file
        validator = RenewalValidator(config.public_tls_cert_file, key_file, ca_file, copy_paths)
        security.renewal_checks.append(validator.validate_files)
    return security


async def reload_certificates(
    config: RouterConfig, security: Security, accepted_files: AcceptedFiles, handle_reload: Callable[[], None]
) -> None:
    """Update `security` in place, until cancelled. An authority stays trusted until the process restarts."""

    def load_files() -> Callable[[], None]:
        installations = [check_renewal() for check_renewal in security.renewal_checks]
        return partial(apply_certificates, installations, _load_certificates(config, security.secrets, {}))

    def apply_certificates(installations: list[Callable[[], None]], loaded: Security) -> None:
        for install_certificate in installations:
            install_certificate()
        security.public_server_context = loaded.public_server_context
        security.expiry_times |= loaded.expiry_times
        if security.link_client_context and loaded.link_client_context:
            for authority in loaded.link_client_context.get_ca_certs(binary_form=True):
                security.link_client_context.load_verify_locations(cadata=authority)
        handle_reload()

    await watch_certificates(list_certificate_files(config), load_files, accepted_files)


async def monitor_ledger_certificates(config: RouterConfig, security: Security) -> None:
    """Ledger services export no metrics, and a link shows only the certificate that it was opened with."""
    while context := security.link_client_context:
        for address in config.ledger_addresses:
            if (expiry_time := await fetch_expiry_time(address, context)) is not None:
                security.expiry_times[address] = expiry_time
        await asyncio.sleep(LEDGER_CERTIFICATE_INTERVAL_SECONDS)


def _load_certificates(config: RouterConfig, secrets: Secrets, copy_paths: Mapping[str, str]) -> Security:
    paths = (copy_paths.get(file, file) for file in list_certificate_files(config))
    cert_file, key_file, ca_file, public_cert_file, public_key_file = paths
    server_context = create_server_context(cert_file, key_file)
    public_cert_file, public_key_file = public_cert_file or cert_file, public_key_file or key_file
    client_context = use_standard_tls_engine(create_client_context(ca_file)) if ca_file else None
    if server_context and client_context:
        verify_own_certificate(server_context, client_context, config.get_advertise_host())
    return Security(
        secrets=secrets,
        public_server_context=TlsContext(public_cert_file, public_key_file) if public_cert_file else None,
        peer_server_context=server_context,
        link_client_context=client_context,
        expiry_times={
            file: read_expiry_time(copy_paths.get(file, file))
            for file in (config.tls_cert_file, config.public_tls_cert_file)
            if file
        },
    )
