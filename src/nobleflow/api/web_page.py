"""The files of the web page. They hold no data, so they need no credential; the page calls the API like any client."""

import importlib.resources

from aiohttp import web

from nobleflow.protocol.errors import RequestError

routes = web.RouteTableDef()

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


@routes.get("/")
@routes.get("/static/{name}")
async def get_file(request: web.Request) -> web.Response:
    name = request.match_info.get("name", "index.html")
    if name not in _FILES:
        raise RequestError("not_found", f"file={name[:80]!r} does not exist")
    content_type = _CONTENT_TYPES[name.rpartition(".")[2]]
    return web.Response(body=_FILES[name], content_type=content_type, charset="utf-8", headers=_HEADERS)
