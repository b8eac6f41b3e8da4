"""The HTTP endpoint behind the web page's kill and pause buttons. Only `nobleflow dev` serves it."""

import asyncio
import contextlib
from collections.abc import AsyncIterator
from typing import Annotated, Literal

import msgspec
from aiohttp import web
from aiohttp.typedefs import Handler
from msgspec import Meta, Struct

from nobleflow.localcluster.local_cluster import LocalCluster
from nobleflow.localcluster.node import Node
from nobleflow.protocol.credentials import verify_admin_token

Action = Literal["kill", "pause", "resume", "restart"]
Delay = Annotated[float, Meta(ge=0, le=3600)]

# The bearer token is the only credential, so any origin may ask.
_CORS_HEADERS = {"Access-Control-Allow-Origin": "*", "Access-Control-Allow-Headers": "Authorization, Content-Type"}


class ActionRequest(Struct, forbid_unknown_fields=True):
    node_id: str
    action: Action
    restart_after_seconds: Delay | None = None
    resume_after_seconds: Delay | None = None


@contextlib.asynccontextmanager
async def serve_control(cluster: LocalCluster) -> AsyncIterator[str]:
    """Serve `GET /nodes` and `POST /nodes/{node_id}/{action}` on loopback, and yield the base URL."""
    control = _Control(cluster)
    application = web.Application(middlewares=[control.authorize_request])
    application.add_routes(
        [web.get("/nodes", control.list_nodes), web.post("/nodes/{node_id}/{action}", control.handle_action)]
    )
    runner = web.AppRunner(application, access_log=None)
    await runner.setup()
    try:
        port = cluster.ports.allocate_ports()
        await web.TCPSite(runner, "127.0.0.1", port).start()
        yield f"http://127.0.0.1:{port}"
    finally:
        await runner.cleanup()
        for task in control.recovery_tasks.values():
            task.cancel()


class _Control:
    def __init__(self, cluster: LocalCluster) -> None:
        self._cluster = cluster
        self._lock = asyncio.Lock()
        self.recovery_tasks: dict[str, asyncio.Task[None]] = {}

    @web.middleware
    async def authorize_request(self, request: web.Request, handler: Handler) -> web.StreamResponse:
        if request.method == "OPTIONS":
            return web.Response(status=204, headers=_CORS_HEADERS)
        scheme, _, token = request.headers.get("Authorization", "").partition(" ")
        if scheme != "Bearer" or not verify_admin_token(self._cluster.secrets, token):
            return _build_error(401, "unauthorized", "the Authorization header must be 'Bearer <admin token>'")
        return await handler(request)

    async def list_nodes(self, _: web.Request) -> web.Response:
        return web.json_response([_describe_node(node) for node in self._cluster.nodes], headers=_CORS_HEADERS)

    async def handle_action(self, request: web.Request) -> web.Response:
        try:
            order = msgspec.convert({**request.query, **request.match_info}, ActionRequest, strict=False)
            node = self._cluster.get_node(order.node_id)
        except msgspec.ValidationError as error:
            return _build_error(400, "invalid", str(error))
        except KeyError as error:
            return _build_error(404, "not_found", f"node_id={error} is not a node of this cluster")
        async with self._lock:
            if earlier_task := self.recovery_tasks.pop(node.node_id, None):
                earlier_task.cancel()
            await self._apply_action(node, order.action)
            if order.restart_after_seconds is not None:
                self._schedule_recovery(node, "restart", order.restart_after_seconds)
            elif order.resume_after_seconds is not None:
                self._schedule_recovery(node, "resume", order.resume_after_seconds)
        return web.json_response(_describe_node(node), headers=_CORS_HEADERS)

    def _schedule_recovery(self, node: Node, action: Action, delay_seconds: float) -> None:
        async def recover_node() -> None:
            await asyncio.sleep(delay_seconds)
            async with self._lock:
                await self._apply_action(node, action)

        self.recovery_tasks[node.node_id] = asyncio.create_task(recover_node())

    async def _apply_action(self, node: Node, action: Action) -> None:
        match action:
            case "kill":
                await self._cluster.kill([node])
            case "pause":
                node.pause()
            case "resume":
                node.resume()
            case "restart":
                await self._cluster.restart(node)


def _describe_node(node: Node) -> dict[str, str]:
    state = "stopped" if not node.is_running else "paused" if node.is_paused else "running"
    return {"id": node.node_id, "kind": node.kind, "state": state}


def _build_error(status: int, code: str, message: str) -> web.Response:
    return web.json_response({"error": {"code": code, "message": message}}, status=status, headers=_CORS_HEADERS)
