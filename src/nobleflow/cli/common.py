"""Options, output and exit codes that the commands share.

A connection option that is neither given nor in the environment comes from the `cluster.json` of `nobleflow dev`.
"""

import re
import sys
from collections.abc import Iterable, Mapping, Sequence
from datetime import UTC, datetime
from enum import IntEnum
from pathlib import Path
from typing import Annotated, Any, TypeVar
from urllib.parse import urlsplit

import msgspec
import typer

from nobleflow.cli.output_streams import redact_credentials
from nobleflow.network.addresses import is_loopback, parse_address
from nobleflow.network.errors import ConfigError
from nobleflow.network.files import read_text_file
from nobleflow.network.secrets_file import read_secrets
from nobleflow.protocol.credentials import Secrets

DEFAULT_DATA_DIR = Path("nobleflow-data")

RecordT = TypeVar("RecordT", bound=msgspec.Struct)

_CONTROL_CHARACTERS = re.compile("[\x00-\x1f\x7f-\x9f\u2028\u2029\u202a-\u202e\u2066-\u2069]")


class ExitCode(IntEnum):
    FAILURE = 1
    INVALID = 2
    UNREACHABLE = 3
    UNHEALTHY = 4


class CommandError(Exception):
    """Ends the command with a message on stderr and no traceback."""

    def __init__(self, message: str, exit_code: ExitCode = ExitCode.FAILURE) -> None:
        super().__init__(message)
        self.exit_code = exit_code


def declare_option(name: str, help_text: str, **limits: Any) -> Any:
    """Return the option `--name`, which is also a NOBLEFLOW_* variable."""
    return typer.Option(f"--{name}", envvar=f"NOBLEFLOW_{name.upper().replace('-', '_')}", help=help_text, **limits)


DataDirOption = Annotated[
    Path, declare_option("data-dir", "A directory of `nobleflow dev`; its cluster.json supplies missing options.")
]
SecretsFileOption = Annotated[Path | None, declare_option("secrets-file", "The cluster's secrets file.")]
LedgerAddressesOption = Annotated[
    str | None, declare_option("ledger-addresses", "host:port of each ledger service, separated by commas.")
]
RouterUrlOption = Annotated[str | None, declare_option("router-url", "URLs of routers, separated by commas.")]
AdminTokenOption = Annotated[str | None, declare_option("admin-token", "Default: the one in the secrets file.")]
ApiKeyOption = Annotated[str | None, declare_option("api-key", "An API key from `nobleflow key create`.")]
TlsCertFileOption = Annotated[Path | None, declare_option("tls-cert-file", "This node's PEM certificate chain.")]
TlsKeyFileOption = Annotated[Path | None, declare_option("tls-key-file", "The PEM private key of the certificate.")]
TlsCaFileOption = Annotated[Path | None, declare_option("tls-ca-file", "PEM authorities that sign the nodes.")]
AllowPlaintextOption = Annotated[bool, declare_option("allow-plaintext", "Allow links without TLS outside loopback.")]
JsonOption = Annotated[bool, typer.Option("--json", help="Print JSON with stable field names.")]
ForceOption = Annotated[bool, typer.Option("--force", help="Do not ask for confirmation.")]


def read_cluster_field(data_dir: Path, field: str, option_name: str) -> Any:
    """Return `field` of the local cluster's description, which stands in for the missing option `option_name`."""
    path = data_dir / "cluster.json"
    try:
        return msgspec.json.decode(read_text_file(path), type=dict)[field]
    except (OSError, ValueError, KeyError) as error:
        reason = f"no {field!r} in it" if isinstance(error, KeyError) else getattr(error, "strerror", error)
        raise ConfigError(
            f"give --{option_name}, or the --data-dir of a running `nobleflow dev` ({path}: {reason})"
        ) from error


def resolve_secrets_file(secrets_file: Path | None, data_dir: Path) -> Path:
    return secrets_file or Path(read_cluster_field(data_dir, "secrets_file", "secrets-file"))


def resolve_secrets(secrets_file: Path | None, data_dir: Path) -> Secrets:
    return read_secrets(resolve_secrets_file(secrets_file, data_dir))


def resolve_ledger_addresses(ledger_addresses: str | None, data_dir: Path) -> list[str]:
    if not ledger_addresses:
        return [node["address"] for node in read_cluster_field(data_dir, "ledger", "ledger-addresses")]
    addresses = split_list(ledger_addresses)
    for address in addresses:
        parse_address(address)
    return addresses


def check_encryption(url: str, *, allow_plaintext: bool) -> None:
    """Raise ConfigError if a credential that is sent to `url` would leave this machine unencrypted."""
    try:
        parts = urlsplit(url)
    except ValueError as error:
        raise ConfigError(f"--router-url is invalid: {error}") from None
    if not (parts.scheme == "https" or allow_plaintext or is_loopback(parts.hostname or "")):
        raise ConfigError(
            f"host={parts.hostname!r} of --router-url is not a loopback address, so it needs https:// "
            "or, on a trusted network, --allow-plaintext"
        )


def resolve_router_urls(router_url: str | None, data_dir: Path, *, allow_plaintext: bool) -> list[str]:
    if not router_url:
        return [router["url"] for router in read_cluster_field(data_dir, "routers", "router-url")]
    urls = [url.rstrip("/") for url in split_list(router_url)]
    if not urls or not all(url.startswith(("http://", "https://")) for url in urls):
        raise ConfigError(f"each URL of {router_url=} must start with http:// or https://")
    for url in urls:
        check_encryption(url, allow_plaintext=allow_plaintext)
    return urls


def resolve_admin_token(admin_token: str | None, secrets_file: Path | None, data_dir: Path) -> str:
    if admin_token:
        return _parse_token(admin_token, "admin-token")
    if secrets_file:
        return read_secrets(secrets_file).admin_tokens[0]
    return _parse_token(str(read_cluster_field(data_dir, "admin_token", "admin-token")), "admin-token")


def resolve_api_key(api_key: str | None, data_dir: Path) -> str:
    return _parse_token(api_key or str(read_cluster_field(data_dir, "api_key", "api-key")), "api-key")


def _parse_token(text: str, option_name: str) -> str:
    """`$(cat FILE)` keeps a file's byte order mark and CR. An HTTP library's error would quote the whole token."""
    token = text.removeprefix("\ufeff").strip()
    if not (token.isascii() and token.isprintable()):
        raise ConfigError(f"--{option_name} must be one line of printable ASCII characters")
    return token


def split_list(text: str) -> list[str]:
    return [item.strip() for item in text.split(",") if item.strip()]


def escape_control_characters(text: str, *, keep: str = "") -> str:
    """Return `text` with terminal control characters, except those in `keep`, written as escape sequences."""
    return _CONTROL_CHARACTERS.sub(
        lambda match: match[0] if match[0] in keep else match[0].encode("unicode_escape").decode(), text
    )


def print_error(message: str) -> None:
    print(f"error: {escape_control_characters(redact_credentials(message))}", file=sys.stderr)


def print_json(value: object) -> None:
    print(msgspec.json.format(msgspec.json.encode(value)).decode())


def print_table(headers: Sequence[str], rows: Iterable[Sequence[object]]) -> None:
    """Print aligned columns. Cells are never truncated or wrapped, so receipts and keys can be copied."""
    _print_columns([[header.upper() for header in headers], *rows])


def print_record(record: msgspec.Struct | Mapping[str, object], *, as_json: bool) -> None:
    """Print one object: as JSON, or as one line for each field."""
    fields = msgspec.structs.asdict(record) if isinstance(record, msgspec.Struct) else record
    if as_json:
        print_json(fields)
    else:
        _print_columns([(name, _format_field(name, value)) for name, value in fields.items()])


def print_records(record_type: type[RecordT], records: Iterable[RecordT], *, as_json: bool) -> None:
    """Print a JSON array of objects, or a table with a column for each field."""
    rows = list(map(msgspec.structs.asdict, records))
    if as_json:
        print_json(rows)
    else:
        print_table(record_type.__struct_fields__, ([_format_field(*item) for item in row.items()] for row in rows))


def format_time(unix_time: float) -> str:
    precision = "seconds" if isinstance(unix_time, int) else "milliseconds"
    return datetime.fromtimestamp(unix_time, UTC).isoformat(timespec=precision)


def _format_field(name: str, value: object) -> object:
    return format_time(value) if name.endswith("_at") and isinstance(value, int | float) else value


def _print_columns(rows: Sequence[Sequence[object]]) -> None:
    cells = [["-" if value is None else escape_control_characters(str(value)) for value in row] for row in rows]
    widths = [max(map(len, column)) for column in zip(*cells, strict=True)]
    for row in cells:
        print("  ".join(cell.ljust(width) for cell, width in zip(row, widths, strict=True)).rstrip())
