"""Sends a handler's response or refusal, with the headers that all responses share."""

import logging

from nobleflow.api.cors import build_cors_headers
from nobleflow.api.http.messages import HttpError, Response
from nobleflow.api.openai.errors import OPENAI_PATH_PREFIXES, OpenAiError, convert_refusal
from nobleflow.api.rate_limits import build_rate_limit_headers
from nobleflow.api.responses import ERROR_STATUSES, build_error_response, build_json_response, describe_refusal
from nobleflow.api.routing import Request
from nobleflow.protocol.errors import RequestError

logger = logging.getLogger(__name__)


def add_common_headers(request: Request, response: Response) -> Response:
    response.headers["X-Content-Type-Options"] = "nosniff"
    if request.receipt:
        response.headers["X-Request-Id"] = request.receipt
    if request.limited_key:
        response.headers.update(build_rate_limit_headers(request.limited_key))
    response.headers.update(build_cors_headers(request))
    if (split := request.context.closed_connections).share and split.select_target():
        response.keeps_connection = False
    return response


def send_response(request: Request, response: Response) -> None:
    request.connection.send_response(add_common_headers(request, response))


def convert_exception(path: str, error: Exception) -> Response:
    """Return the response in the error shape of the API that `path` belongs to."""
    if isinstance(error, OpenAiError):
        return error.build_response()
    if isinstance(error, RequestError):
        if path.startswith(OPENAI_PATH_PREFIXES):
            return convert_refusal(error).build_response()
        response = build_json_response(describe_refusal(error), ERROR_STATUSES[error.code])
        if error.retry_after_seconds is not None:
            response.headers["Retry-After"] = str(error.retry_after_seconds)
        return response
    if isinstance(error, HttpError):
        response = build_path_error(path, error.status, error.message)
    else:
        logger.error("request handler failed", exc_info=error, extra={"path": path})
        response = build_error_response(500, "internal", "the router failed to handle the request")
    response.keeps_connection = False
    return response


def build_path_error(path: str, status: int, message: str) -> Response:
    code = {404: "not_found", 413: "too_large"}.get(status, "invalid")
    if path.startswith(OPENAI_PATH_PREFIXES):
        return OpenAiError(status, code, message).build_response()
    return build_error_response(status, code, message)
