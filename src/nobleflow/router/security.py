"""The secrets and TLS contexts that a router's settings name."""

import ssl
from dataclasses import dataclass
from pathlib import Path

from nobleflow.connections.tls_context import TlsContext
from nobleflow.network.secrets_file import read_secrets
from nobleflow.network.tls import create_client_context, create_server_context, verify_own_certificate
from nobleflow.protocol.credentials import Secrets
from nobleflow.router.config import RouterConfig


@dataclass(frozen=True, slots=True)
class Security:
    """A context is None where the connection is plaintext."""

    secrets: Secrets
    public_server_context: TlsContext | None
    peer_server_context: ssl.SSLContext | None
    link_client_context: ssl.SSLContext | None


def load_security(config: RouterConfig) -> Security:
    server_context = create_server_context(config.tls_cert_file, config.tls_key_file)
    public_cert_file = config.public_tls_cert_file or config.tls_cert_file
    public_key_file = config.public_tls_key_file or config.tls_key_file
    client_context = create_client_context(config.tls_ca_file) if config.tls_ca_file else None
    if server_context and client_context:
        verify_own_certificate(server_context, client_context, config.get_advertise_host())
    return Security(
        secrets=read_secrets(Path(config.secrets_file)),
        public_server_context=TlsContext(public_cert_file, public_key_file) if public_cert_file else None,
        peer_server_context=server_context,
        link_client_context=client_context,
    )
