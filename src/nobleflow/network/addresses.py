"""`host:port` addresses."""

import ipaddress
from urllib.parse import urlsplit

from nobleflow.network.errors import ConfigError


def parse_address(address: str) -> tuple[str, int]:
    """Return the host and the port of `host:port` or `[ipv6]:port`."""
    try:
        parts = urlsplit(f"//{address}")
        if parts.hostname and parts.port and parts.netloc == address:
            return parts.hostname, parts.port
    except ValueError:
        pass
    raise ConfigError(f"{address=} must be host:port, with a port from 1 to 65535")


def format_address(host: str, port: int) -> str:
    return f"[{host}]:{port}" if ":" in host else f"{host}:{port}"


def is_loopback(host: str) -> bool:
    try:
        return ipaddress.ip_address(host).is_loopback
    except ValueError:
        return host == "localhost"
