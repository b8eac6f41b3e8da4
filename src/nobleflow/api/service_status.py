"""What a client may know about the cluster: where else to connect, and why a request could be refused."""

from aiohttp import web

from nobleflow.api.authentication import authorize_api_key
from nobleflow.api.context import CONTEXT_KEY
from nobleflow.api.responses import build_json_response
from nobleflow.client.models import ServiceStatus

routes = web.RouteTableDef()


@routes.get("/v1/service")
async def get_service_status(request: web.Request) -> web.Response:
    authorize_api_key(request)
    context = request.app[CONTEXT_KEY]
    urls = {peer.info.client_url for peer in context.membership.list_peers() if peer.is_alive}
    status = ServiceStatus(
        other_router_urls=sorted(urls - {context.process.client_url}),
        is_ledger_available=not context.ledger.get_outage_seconds(),
        online_models=[model.name for model in context.models if context.stream_service.count_workers(model.name)],
    )
    return build_json_response(status)
