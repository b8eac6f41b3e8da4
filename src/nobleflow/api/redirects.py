"""How a busy router sends new streams to others: by a redirect, or by its weight in a load balancer."""

import asyncio
from typing import cast

from nobleflow.api.http.messages import RequestHead, Response
from nobleflow.api.responses import build_json_response
from nobleflow.cluster.load_balancing import LoadBalancer
from nobleflow.network.listener import PUBLIC_RESERVED_DESCRIPTORS, create_listener
from nobleflow.protocol.errors import REDIRECT_CODE


def allows_redirect(head: RequestHead) -> bool:
    """With this header, the client knows other routers, and repeats the request at once on one of them."""
    return head.method == "POST" and "nobleflow-redirect" in head.headers


def build_redirect(router_url: str) -> Response:
    """The status is not 307, which a browser would follow by itself and without the Authorization header."""
    error = {"code": REDIRECT_CODE, "message": "another router is less busy", "router_urls": [router_url]}
    response = build_json_response({"error": error}, 503)
    response.headers["Retry-After"] = "0"
    return response


async def serve_weight(host: str, port: int, balancer: LoadBalancer) -> None:
    """Answer HAProxy's `agent-check`: each connection gets the router's weight as a percentage, and is closed."""

    class WeightProtocol(asyncio.Protocol):
        def connection_made(self, transport: asyncio.BaseTransport) -> None:
            cast("asyncio.Transport", transport).write(b"%d%%\n" % round(100 * (1 - balancer.router_shed_share)))
            transport.close()

    listener = create_listener(host, port, PUBLIC_RESERVED_DESCRIPTORS, is_shared=True)
    async with await asyncio.get_running_loop().create_server(WeightProtocol, sock=listener) as server:
        await server.serve_forever()
