"""Turns a typed function into an authenticated route. Its signature also gives the route's OpenAPI description."""

import inspect
from collections.abc import Awaitable, Callable
from typing import Any, get_type_hints

import msgspec

from nobleflow.api.authentication import authorize_management
from nobleflow.api.http.messages import Response
from nobleflow.api.request_body import read_json_body
from nobleflow.api.responses import build_json_response
from nobleflow.api.routing import Request
from nobleflow.protocol.errors import RequestError

PATH_PREFIX = "/management/v1"

_BODY_QUOTA_ID = "(management)"
"""Bodies in flight are limited by wallet, and no wallet can have this id."""

Handler = Callable[..., Awaitable[object]]


class Endpoint:
    """`handler` takes the ApiContext, then `body`, parameters of the path, and optional parameters of the query."""

    def __init__(self, method: str, path: str, handler: Handler) -> None:
        self.method = method
        self.path = PATH_PREFIX + path
        self.name = handler.__name__
        self.summary = inspect.getdoc(handler) or ""
        self.parameter_types: dict[str, Any] = get_type_hints(handler, include_extras=True)
        del self.parameter_types["context"]
        self.result_type = self.parameter_types.pop("return")
        self.body_type = self.parameter_types.pop("body", None)
        self._handler = handler

    async def handle_request(self, request: Request) -> Response:
        authorize_management(request)
        texts = {**request.head.query, **request.path_parameters}
        arguments = {name: self._parse_parameter(name, text) for name, text in texts.items()}
        if self.body_type:
            arguments["body"] = await read_json_body(request, _BODY_QUOTA_ID, msgspec.json.Decoder(self.body_type))
        return build_json_response(await self._handler(request.context, **arguments))

    def _parse_parameter(self, name: str, text: str) -> object:
        if name not in self.parameter_types:
            raise RequestError("invalid", f"parameter={name[:80]!r} must be one of {list(self.parameter_types)}")
        try:
            return msgspec.convert(text, self.parameter_types[name], strict=False)
        except (msgspec.ValidationError, UnicodeEncodeError) as error:
            raise RequestError("invalid", f"invalid {name}: {error}") from None
