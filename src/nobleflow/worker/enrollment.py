"""A volunteer's requests to the worker port: to redeem an invitation, and to read the worker's standing."""

import http.client
import math
import random
import secrets
import ssl
import time
from collections.abc import Callable, Sequence
from contextlib import closing
from http import HTTPStatus
from pathlib import Path
from typing import TypeVar
from urllib.parse import urlsplit

import msgspec

from nobleflow.network.files import create_file, read_text_file, replace_file
from nobleflow.protocol.invitations import JOIN_SECRET_HEADER, IssuedCredential
from nobleflow.protocol.standing import STANDING_VIEW, WorkerStatus
from nobleflow.protocol.worker import WORKER_PATH
from nobleflow.worker.credentials import parse_credential
from nobleflow.worker.interface import WorkerError
from nobleflow.worker.status import Enrolled, Event, JoinDelayed

_REQUEST_TIMEOUT_SECONDS = 8.0
_STANDING_TIMEOUT_SECONDS = 5.0
"""No further round of requests starts after it."""
_FIRST_RETRY_SECONDS, _MAX_RETRY_SECONDS = 0.25, 10.0
_MAX_RESPONSE_BYTES = 1 << 16

Document = TypeVar("Document")


class RoutersUnavailableError(WorkerError):
    pass


class _ErrorDetail(msgspec.Struct):
    message: str


class _ErrorDocument(msgspec.Struct):
    error: _ErrorDetail


class VolunteerClient:
    """It follows no redirect and uses no proxy, either of which could send a credential to another host."""

    def __init__(self, router_urls: Sequence[str], ssl_context: ssl.SSLContext) -> None:
        self._router_urls = router_urls
        self._ssl_context = ssl_context

    def fetch_standing(self, credential: str) -> WorkerStatus:
        headers = {"Authorization": f"Bearer {credential}"}
        return self._repeat_request("GET", f"?view={STANDING_VIEW}", headers, WorkerStatus, _STANDING_TIMEOUT_SECONDS)

    def redeem_invitation(self, invitation: str, credential_file: Path, print_event: Callable[[Event], None]) -> None:
        """Store the credential. Raise WorkerError or OSError.

        The secret is durable before the first request, so a repeat after any crash names the same worker.
        """
        secret_file = credential_file.with_name(f"{credential_file.name}.joining")
        credential_file.parent.mkdir(0o700, parents=True, exist_ok=True)
        create_file(secret_file, secrets.token_hex(32).encode())
        join_secret = read_text_file(secret_file)
        if not credential_file.exists():  # Another worker may have joined and deleted its secret meanwhile.
            headers = {"Authorization": f"Bearer {invitation}", JOIN_SECRET_HEADER: join_secret}
            issued = self._repeat_request(
                "POST", "", headers, IssuedCredential, math.inf, lambda reason: print_event(JoinDelayed(reason))
            )
            if parse_credential(issued.credential) != issued.credential:
                raise WorkerError("the router sent a malformed credential")
            replace_file(credential_file, f"{issued.credential}\n".encode())
            print_event(Enrolled(issued.worker_id, str(credential_file)))
        secret_file.unlink(missing_ok=True)

    def _repeat_request(
        self,
        method: str,
        query: str,
        headers: dict[str, str],
        document_type: type[Document],
        timeout_seconds: float,
        report_delay: Callable[[str], None] = lambda _: None,
    ) -> Document:
        deadline, delay_seconds, reported_reason = time.monotonic() + timeout_seconds, _FIRST_RETRY_SECONDS, ""
        while True:
            failures = []
            for url in self._router_urls:
                try:
                    return _decode_response(*self._send_request(url, method, query, headers), document_type)
                except (OSError, http.client.HTTPException, ValueError, RoutersUnavailableError) as error:
                    failures.append(f"{url}: {error}")
            reason = "; ".join(failures)
            if time.monotonic() + delay_seconds > deadline:
                raise RoutersUnavailableError(f"no router answered ({reason})")
            if reason != reported_reason:
                report_delay(reported_reason := reason)
            time.sleep(delay_seconds * random.uniform(0.5, 1))
            delay_seconds = min(2 * delay_seconds, _MAX_RETRY_SECONDS)

    def _send_request(self, url: str, method: str, query: str, headers: dict[str, str]) -> tuple[int, bytes]:
        parts = urlsplit(url)
        address = parts.netloc.rpartition("@")[2]
        connection = (
            http.client.HTTPSConnection(address, timeout=_REQUEST_TIMEOUT_SECONDS, context=self._ssl_context)
            if parts.scheme == "wss"
            else http.client.HTTPConnection(address, timeout=_REQUEST_TIMEOUT_SECONDS)
        )
        with closing(connection):
            connection.request(method, (parts.path if parts.path.strip("/") else WORKER_PATH) + query, headers=headers)
            response = connection.getresponse()
            return response.status, response.read(_MAX_RESPONSE_BYTES)


def _decode_response(status: int, body: bytes, document_type: type[Document]) -> Document:
    if status == HTTPStatus.OK:
        return msgspec.json.decode(body, type=document_type)
    try:
        message = msgspec.json.decode(body, type=_ErrorDocument).error.message
    except ValueError:
        message = f"HTTP {status}: this is not the worker port of a router of release 0.6.0 or later"
    if status == HTTPStatus.NOT_FOUND and WORKER_PATH in message:
        message = "HTTP 404: this is not a router's worker port, which differs from its client port"
    if status >= HTTPStatus.INTERNAL_SERVER_ERROR or status == HTTPStatus.TOO_MANY_REQUESTS:
        raise RoutersUnavailableError(message)
    raise WorkerError(message)
