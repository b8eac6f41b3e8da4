"""JSON responses and the one error shape of the API."""

import msgspec

from nobleflow.api.http.messages import Response
from nobleflow.protocol.errors import ErrorCode, RequestError

encode_json = msgspec.json.Encoder().encode

ERROR_STATUSES: dict[ErrorCode, int] = {
    "invalid": 400,
    "content_policy_violation": 400,
    "unauthorized": 401,
    "insufficient_balance": 402,
    "budget_exceeded": 402,
    "model_not_allowed": 403,
    "not_found": 404,
    "idempotency_conflict": 409,
    "conflict": 409,
    "expired": 410,
    "too_large": 413,
    "overloaded": 429,
    "concurrency_limit": 429,
    "rate_limit_exceeded": 429,
    "unavailable": 503,
}

KEEPALIVE = b": keepalive\n\n"
"""Without the blank line, a client that skips blocks that begin with a colon would lose the next event.

The OpenAI encodings must have no `id` field: after one, the Python SDK dispatches this block as an empty event.
"""

INTERRUPTION_MESSAGES = {
    "no_replacement": "no worker was found to continue the answer",
    "journal_lost": "the routers that held the answer were lost",
}

_MAX_MESSAGE_CHARACTERS = 400
_STATUS_HEADERS = {
    401: {"WWW-Authenticate": "Bearer"},
    # The OpenAI SDKs retry 409 and 5xx unless this header forbids it.
    409: {"X-Should-Retry": "false"},
    502: {"X-Should-Retry": "false"},
    429: {"Retry-After": "1"},
    503: {"Retry-After": "1"},
}


def build_json_response(document: object, status: int = 200) -> Response:
    headers = {"Content-Type": "application/json", "Cache-Control": "no-store", **_STATUS_HEADERS.get(status, {})}
    # After a 503, a retry on this connection would reach this router again, even through a load balancer.
    return Response(status, headers, encode_json(document), keeps_connection=status != 503)


def build_error_document(code: str, message: str) -> dict[str, dict[str, str]]:
    """Return the error shape. `message` may quote the client's input, so it is truncated and made valid Unicode."""
    return {"error": {"code": code, "message": message[:_MAX_MESSAGE_CHARACTERS].encode(errors="replace").decode()}}


def describe_refusal(error: RequestError) -> dict[str, dict[str, object]]:
    routers = {"router_urls": error.router_urls} if error.router_urls else {}
    return {"error": {**build_error_document(error.code, error.message)["error"], **routers}}


def build_error_response(status: int, code: str, message: str) -> Response:
    return build_json_response(build_error_document(code, message), status)
