"""Cross-origin access for browsers. Credentials are bearer tokens, never cookies, so no origin gains ambient access."""

import re

from nobleflow.api.http.messages import Response
from nobleflow.api.rate_limits import RATE_LIMIT_HEADERS
from nobleflow.api.routing import Request
from nobleflow.protocol.credentials import verify_origin_token

_EXPOSED_HEADERS = ", ".join(["Retry-After", "X-Request-Id", "X-Should-Retry", *RATE_LIMIT_HEADERS])
_ORIGIN_PATTERN = re.compile(r"[!-~]{1,255}")
_HEADER_LIST_PATTERN = re.compile(r"[A-Za-z0-9_, -]*")


def build_cors_headers(request: Request) -> dict[str, str]:
    """Return the headers that let the request's origin read the response; none if the origin is not allowed."""
    origin = request.head.headers.get("origin")
    if origin is None or not _is_allowed_origin(request, origin):
        return {}
    return {
        "Access-Control-Allow-Origin": origin,
        "Access-Control-Expose-Headers": _EXPOSED_HEADERS,
        "Vary": "Origin",
    }


def is_preflight(request: Request) -> bool:
    return request.head.method == "OPTIONS" and "access-control-request-method" in request.head.headers


def build_preflight_response(request: Request) -> Response:
    """Allow any header. The browser still refuses unless `build_cors_headers` names the origin."""
    requested_headers = request.head.headers.get("access-control-request-headers", "")
    headers = {
        "Access-Control-Allow-Methods": "GET, POST, DELETE",
        "Access-Control-Allow-Headers": requested_headers if _HEADER_LIST_PATTERN.fullmatch(requested_headers) else "",
        "Access-Control-Max-Age": "600",
    }
    return Response(204, headers)


def _is_allowed_origin(request: Request, origin: str) -> bool:
    context = request.context
    if not _ORIGIN_PATTERN.fullmatch(origin):
        return False
    if "*" in context.cors_origins or origin in context.cors_origins:
        return True
    # The web page of one router resumes its stream on the others.
    router_urls = {origin, origin.replace("://localhost:", "://127.0.0.1:")}
    if any(peer.info.client_url in router_urls for peer in context.membership.list_peers()):
        return True
    # The page may outlive its router's membership. The token is in the query because a preflight has no header values.
    token = request.head.query.get("origin_token")
    return token is not None and any(verify_origin_token(context.secrets, url, token) for url in router_urls)
