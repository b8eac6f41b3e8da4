"""Who may do what: API keys, resume tokens and the operators' tokens."""

import asyncio
import time
from collections.abc import Collection

from nobleflow.api.context import ApiContext
from nobleflow.api.http.connection import ClientConnection
from nobleflow.api.routing import Request
from nobleflow.protocol.credentials import (
    ApiKey,
    verify_admin_token,
    verify_api_key,
    verify_management_token,
    verify_metrics_token,
    verify_resume_token,
)
from nobleflow.protocol.errors import RequestError
from nobleflow.protocol.identifiers import decode_receipt, matches_wallet
from nobleflow.protocol.revocations import UNCONFIRMED_LIST_MESSAGE

CONFIRMATION_TIMEOUT_SECONDS = 1.5
_CONFIRMATION_POLL_SECONDS = 0.02
_SWEEP_INTERVAL_SECONDS = 0.25
CANCELLATION_TIMEOUT_SECONDS = 1.5
"""The time for the readers of a revoked key's own streams to receive their `cancelled` end."""


async def wait_for_revocations(context: ApiContext) -> None:
    """After a start or a pause, the list is usually confirmed sooner than a client could repeat its request."""
    deadline = time.monotonic() + CONFIRMATION_TIMEOUT_SECONDS
    while not context.revocations.is_current(time.monotonic()) and time.monotonic() < deadline:
        await asyncio.sleep(_CONFIRMATION_POLL_SECONDS)


async def close_revoked_requests(context: ApiContext, connections: Collection[ClientConnection]) -> None:
    """Run until cancelled. `connections` changes in place."""

    def reset_connection(connection: ClientConnection, credential: object) -> None:
        if connection in connections and connection.credential is credential and connection.has_unfinished_response:
            connection.reset()

    loop, swept_version = asyncio.get_running_loop(), None
    while True:
        await asyncio.sleep(_SWEEP_INTERVAL_SECONDS)
        if (version := context.revocations.get_version()) != swept_version:
            swept_version = version
            for connection in connections:
                if (credential := connection.credential) and context.revocations.is_grant_revoked(credential):
                    loop.call_later(CANCELLATION_TIMEOUT_SECONDS, reset_connection, connection, credential)


def authorize_api_key(request: Request) -> ApiKey:
    api_key = identify_api_key(request)
    require_current_revocations(request.context)
    return api_key


def identify_api_key(request: Request) -> ApiKey:
    """The key may have been revoked without this router's knowledge, so it must get no answer yet."""
    context = request.context
    api_key = verify_api_key(context.secrets, _get_bearer_token(request))
    if api_key is None:
        require_current_revocations(context)
        raise RequestError("unauthorized", "the API key is not valid")
    if context.revocations.is_key_revoked(api_key.wallet_id, api_key.key_id):
        raise RequestError("unauthorized", f"key_id={api_key.key_id!r} is revoked")
    request.connection.credential = api_key
    request.connection.set_credential(f"wallet {api_key.wallet_id}")
    return api_key


def authorize_admin(request: Request) -> None:
    if not verify_admin_token(request.context.secrets, _get_bearer_token(request)):
        raise RequestError("unauthorized", "the admin token is not valid")
    request.connection.set_credential("admin")


def authorize_management(request: Request) -> None:
    if not verify_management_token(request.context.secrets, _get_bearer_token(request)):
        raise RequestError("unauthorized", "the token must be that of `nobleflow secrets management-token`")
    if request.context.revocations.is_signing_secret_missing:
        raise RequestError("unavailable", "this router's secrets file lacks the current signing secret")
    request.connection.set_credential("management")


def authorize_metrics(request: Request) -> None:
    secrets, token = request.context.secrets, _get_bearer_token(request)
    if not (verify_metrics_token(secrets, token) or verify_admin_token(secrets, token)):
        raise RequestError(
            "unauthorized", "the token must be an admin token or that of `nobleflow secrets metrics-token`"
        )
    request.connection.set_credential("metrics")


def authorize_receipt(request: Request) -> tuple[str, str]:
    """Return the receipt in the path and the wallet of the API key, which owns it."""
    wallet_id = authorize_api_key(request).wallet_id
    receipt = get_receipt_parameter(request)
    if not matches_wallet(receipt, wallet_id):
        raise build_not_found_error(receipt)
    return receipt, wallet_id


def authorize_stream(request: Request) -> tuple[str, str | None]:
    """Like `authorize_receipt`, but also accept `?resume_token=`, for which the wallet is None."""
    resume_token = request.head.query.get("resume_token")
    if resume_token is None:
        return authorize_receipt(request)
    context, receipt = request.context, request.path_parameters["receipt"]
    grant = verify_resume_token(context.secrets, receipt, resume_token)
    if grant is None:
        require_current_revocations(context)
        raise RequestError("unauthorized", "resume_token is not valid for this receipt")
    if context.revocations.is_grant_revoked(grant):
        raise RequestError("unauthorized", "the API key that resume_token came from is revoked")
    require_current_revocations(context)
    request.connection.credential = grant
    request.connection.set_credential(f"key {grant.key_digest}")
    return receipt, None


def get_receipt_parameter(request: Request) -> str:
    receipt = request.path_parameters["receipt"]
    try:
        decode_receipt(receipt)
    except ValueError as error:
        raise RequestError("not_found", str(error)) from None
    return receipt


def build_not_found_error(receipt: str) -> RequestError:
    return RequestError("not_found", f"{receipt=} does not exist")


def require_current_revocations(context: ApiContext) -> None:
    if not context.revocations.is_current(time.monotonic()):
        raise RequestError("unavailable", UNCONFIRMED_LIST_MESSAGE)


def _get_bearer_token(request: Request) -> str:
    scheme, _, token = request.head.headers.get("authorization", "").partition(" ")
    if scheme.lower() != "bearer" or not token:
        raise RequestError("unauthorized", "the header 'Authorization: Bearer <token>' is missing")
    return token.strip()
