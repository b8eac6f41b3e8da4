"""The client port of a router process: the application, its listener and its connection limits."""

import asyncio
import socket
import ssl

from aiohttp import web
from aiohttp.typedefs import Handler

from nobleflow.api import accounts, native, openapi, service_status, web_page
from nobleflow.api.connection import ClientConnection, get_connection
from nobleflow.api.context import CONTEXT_KEY, ApiContext
from nobleflow.api.cors import build_cors_headers, build_preflight_response, is_preflight
from nobleflow.api.liveness import CHECK_INTERVAL_SECONDS, compute_recheck_delay, configure_listener
from nobleflow.api.management import routes as management_routes
from nobleflow.api.openai import routes as openai_routes
from nobleflow.api.openai.errors import OPENAI_PATH_PREFIXES, OpenAiError, convert_refusal
from nobleflow.api.responses import ERROR_STATUSES, build_error_response, build_json_response, describe_refusal
from nobleflow.protocol.errors import RequestError

_LISTEN_BACKLOG = 4096


def build_application(context: ApiContext) -> web.Application:
    """Return the application, to which more routes can be added. A handler refuses by raising RequestError."""
    application = web.Application(middlewares=[_handle_request], client_max_size=context.max_request_bytes)
    application[CONTEXT_KEY] = context
    application.on_response_prepare.append(_add_common_headers)
    for module in (native, accounts, management_routes, openai_routes, openapi, service_status, web_page):
        application.add_routes(module.routes)
    return application


class ApiServer:
    def __init__(self, application: web.Application) -> None:
        self._context = application[CONTEXT_KEY]
        self._runner = web.AppRunner(application, shutdown_timeout=1.0, handler_cancellation=True)
        self._connections: set[ClientConnection] = set()

    @property
    def connection_count(self) -> int:
        return len(self._connections)

    def has_unfinished_response(self) -> bool:
        return any(
            connection.is_busy or (connection.transport is not None and connection.transport.get_write_buffer_size())
            for connection in self._connections
        )

    async def start(self, listener: socket.socket, ssl_context: ssl.SSLContext | None = None) -> None:
        """Serve on `listener`, a bound TCP socket."""
        await self._runner.setup()
        configure_listener(listener)
        self._listener = await asyncio.get_running_loop().create_server(
            self._create_connection,
            sock=listener,
            backlog=_LISTEN_BACKLOG,
            ssl=ssl_context,
            ssl_handshake_timeout=self._context.request_timeout_seconds if ssl_context else None,
        )
        self._check_connections()

    def stop_accepting(self) -> None:
        """Close the listener and the idle connections. The others close after their current response."""
        self._listener.close()
        for connection in list(self._connections):
            connection.start_drain()

    async def stop(self) -> None:
        """Close all connections. Unfinished event streams are reset, so that no client takes them for complete."""
        self._listener.close()
        self._check_timer.cancel()
        for connection in list(self._connections):
            if connection.observer is not None:
                connection.reset()
        await self._runner.cleanup()

    def _create_connection(self) -> asyncio.Protocol:
        if len(self._connections) >= self._context.max_connections:
            return _RefusedConnection()
        assert self._runner.server is not None
        return ClientConnection(
            self._runner.server, self._connections, idle_timeout_seconds=self._context.idle_timeout_seconds
        )

    def _check_connections(self) -> None:
        loop = asyncio.get_running_loop()
        self._check_timer = loop.call_later(CHECK_INTERVAL_SECONDS, self._check_connections)
        now = loop.time()
        earliest_open_time = now - self._context.request_timeout_seconds
        for connection in [connection for connection in self._connections if connection.next_check_at <= now]:
            if connection.transport is None or connection.transport.is_closing():
                continue
            if not connection.has_request and connection.opened_at < earliest_open_time:
                connection.reset()
            elif connection.observer is not None:
                if (delay_seconds := compute_recheck_delay(connection.socket)) is None:
                    connection.reset()
                else:
                    connection.next_check_at = now + delay_seconds


class _RefusedConnection(asyncio.Protocol):
    """A connection beyond `max_connections`. Waiting for its request would hold the descriptor that is scarce."""

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        transport.close()


@web.middleware
async def _handle_request(request: web.Request, handler: Handler) -> web.StreamResponse:
    connection = get_connection(request)
    connection.has_request = connection.is_busy = True
    try:
        response = await _call_handler(request, handler)
    finally:
        connection.is_busy = False
    if connection.is_draining:
        response.force_close()
    return response


async def _call_handler(request: web.Request, handler: Handler) -> web.StreamResponse:
    if is_preflight(request):
        return build_preflight_response(request)
    try:
        return await handler(request)
    except OpenAiError as error:
        return error.build_response()
    except RequestError as error:
        if request.path.startswith(OPENAI_PATH_PREFIXES):
            return convert_refusal(error).build_response()
        return build_json_response(describe_refusal(error), ERROR_STATUSES[error.code])
    except web.HTTPNotFound:
        return _build_http_error(request, 404, "not_found", f"path={request.path[:200]!r} does not exist")
    except web.HTTPMethodNotAllowed as error:
        allowed_methods = error.headers["Allow"]
        response = _build_http_error(request, 405, "invalid", f"method={request.method!r} must be {allowed_methods}")
        response.headers["Allow"] = allowed_methods
        return response
    except web.HTTPClientError as error:
        return _build_http_error(request, error.status, "invalid", error.text or error.reason)
    except ConnectionError:
        return build_error_response(400, "invalid", "the client closed the connection before the response")


def _build_http_error(request: web.Request, status: int, code: str, message: str) -> web.Response:
    if request.path.startswith(OPENAI_PATH_PREFIXES):
        return OpenAiError(status, code, message).build_response()
    return build_error_response(status, code, message)


async def _add_common_headers(request: web.Request, response: web.StreamResponse) -> None:
    response.headers["X-Content-Type-Options"] = "nosniff"
    response.headers.update(build_cors_headers(request))
