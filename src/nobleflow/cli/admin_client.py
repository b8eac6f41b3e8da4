"""How a command reaches the routers' admin routes."""

import contextlib
import http.client
import urllib.error
import urllib.request
from collections.abc import Iterable
from dataclasses import dataclass
from typing import TypeVar

import msgspec

from nobleflow.cli.common import (
    DEFAULT_DATA_DIR,
    AdminTokenOption,
    AllowPlaintextOption,
    CommandError,
    DataDirOption,
    ExitCode,
    RouterUrlOption,
    SecretsFileOption,
    TlsCaFileOption,
    check_encryption,
    resolve_admin_token,
    resolve_router_urls,
)
from nobleflow.network.errors import ConfigError
from nobleflow.network.tls import create_operator_context

REQUEST_TIMEOUT_SECONDS = 8.0

Document = TypeVar("Document")


@dataclass(frozen=True, slots=True)
class AdminAccess:
    """The connection options of a command."""

    data_dir: DataDirOption = DEFAULT_DATA_DIR
    router_url: RouterUrlOption = None
    admin_token: AdminTokenOption = None
    secrets_file: SecretsFileOption = None
    tls_ca_file: TlsCaFileOption = None
    allow_plaintext: AllowPlaintextOption = False


class AdminRefusalError(CommandError):
    def __init__(self, message: str, status: int) -> None:
        super().__init__(message, ExitCode.INVALID if status in (400, 401) else ExitCode.FAILURE)
        self.status = status


class AdminClient:
    def __init__(self, access: AdminAccess) -> None:
        self.router_urls = resolve_router_urls(
            access.router_url, access.data_dir, allow_plaintext=access.allow_plaintext
        )
        self.has_unknown_outcome = False
        """Whether a router may have received a request, and has neither completed nor refused it."""
        self._allow_plaintext = access.allow_plaintext
        admin_token = resolve_admin_token(access.admin_token, access.secrets_file, access.data_dir)
        self._authorization = f"Bearer {admin_token}"
        tls_context = create_operator_context(access.tls_ca_file)
        self._opener = urllib.request.build_opener(
            urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=tls_context)
        )

    def add_router_urls(self, urls: Iterable[str]) -> None:
        """Leave out those that would expose the admin token."""
        for url in urls:
            with contextlib.suppress(ConfigError):
                check_encryption(url, allow_plaintext=self._allow_plaintext)
                self.router_urls = list(dict.fromkeys([*self.router_urls, url]))

    def prefer_router_url(self, url: str) -> None:
        self.router_urls = list(dict.fromkeys([url, *self.router_urls]))

    def send_request(
        self,
        method: str,
        path: str,
        document_type: type[Document],
        timeout_seconds: float = REQUEST_TIMEOUT_SECONDS,
        *,
        urls: list[str] | None = None,
    ) -> Document:
        """Return the answer of the first of `urls`, or of all routers, that is reachable and does not answer 5xx."""
        failures = []
        for url in urls or self.router_urls:
            request = urllib.request.Request(url + path, method=method)
            request.add_unredirected_header("Authorization", self._authorization)
            try:
                with self._opener.open(request, timeout=timeout_seconds) as response:
                    return msgspec.json.decode(response.read(), type=document_type)
            except urllib.error.HTTPError as error:
                message = _read_error_message(error)
                if error.code < 500:
                    raise AdminRefusalError(message, error.code) from None
                self.has_unknown_outcome = True
                failures.append(f"{url}: {message}")
            except (OSError, http.client.HTTPException, ValueError) as error:
                # urllib wraps only the errors that occur before the request is sent completely.
                self.has_unknown_outcome |= not isinstance(error, urllib.error.URLError)
                failures.append(f"{url}: {error}")
        raise CommandError(f"no router answered ({'; '.join(failures)})", ExitCode.UNREACHABLE)


def _read_error_message(error: urllib.error.HTTPError) -> str:
    try:
        return str(msgspec.json.decode(error.read())["error"]["message"])
    except (OSError, ValueError, KeyError, TypeError):
        return str(error)
