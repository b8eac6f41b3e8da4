"""The files of the web page. They hold no data, so they need no credential; the page calls the API like any client."""

import importlib.resources

from nobleflow.api.http.messages import Response
from nobleflow.api.responses import build_json_response
from nobleflow.api.routing import Request, RouteList
from nobleflow.protocol.credentials import sign_origin_token
from nobleflow.protocol.errors import RequestError

routes = RouteList()

_CONTENT_TYPES = {
    "html": "text/html",
    "css": "text/css",
    "js": "text/javascript",
    "svg": "image/svg+xml",
}
_HEADERS = {
    "Cache-Control": "no-cache",
    "Referrer-Policy": "no-referrer",
    # The page connects to other routers. Trusted Types makes the browser refuse any string as markup.
    "Content-Security-Policy": (
        "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src http: https:; "
        "base-uri 'none'; form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'"
    ),
}
_FILES = {
    path.name: path.read_bytes()
    for path in (importlib.resources.files("nobleflow.api") / "static").iterdir()
    if path.name.rpartition(".")[2] in _CONTENT_TYPES
}


@routes.add("GET", "/")
@routes.add("GET", "/static/{name}")
async def get_file(request: Request) -> Response:
    name = request.path_parameters.get("name", "index.html")
    if name not in _FILES:
        raise RequestError("not_found", f"file={name[:80]!r} does not exist")
    content_type = _CONTENT_TYPES[name.rpartition(".")[2]]
    return Response(200, {"Content-Type": f"{content_type}; charset=utf-8", **_HEADERS}, _FILES[name])


@routes.add("GET", "/origin-token")
async def get_origin_token(request: Request) -> Response:
    context = request.context
    return build_json_response({"origin_token": sign_origin_token(context.secrets, context.process.client_url)})
