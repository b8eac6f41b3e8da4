"""`host:port` addresses and web origins."""

import ipaddress
import re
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


def is_valid_host(host: str) -> bool:
    try:
        return bool(ipaddress.ip_address(host) if ":" in host else re.fullmatch(rb"[\w.-]+", host.encode("idna")))
    except ValueError:
        return False


def normalize_origin(origin: str) -> str:
    """Return `origin` as a browser sends it: in lower case and ASCII, without a slash or a default port."""
    try:
        parts = urlsplit(origin)
        has_only_host = parts.path in ("", "/") and not any(character in origin for character in "?#@* ")
        if parts.scheme and parts.hostname and has_only_host:
            port = 0 if parts.port == {"http": 80, "https": 443}.get(parts.scheme) else parts.port or 0
            return f"{parts.scheme}://{format_address(parts.hostname.encode('idna').decode(), port)}".removesuffix(":0")
    except ValueError:
        pass
    raise ConfigError(f"{origin=} in cors_origins must be * or scheme://host[:port], such as https://app.example.com")


def is_loopback(host: str) -> bool:
    try:
        return ipaddress.ip_address(host).is_loopback
    except ValueError:
        return host == "localhost"
