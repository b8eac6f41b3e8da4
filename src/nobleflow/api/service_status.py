"""What a client may know about the cluster: where else to connect, and why a request could be refused."""

from nobleflow.api.authentication import authorize_api_key
from nobleflow.api.http.messages import Response
from nobleflow.api.responses import build_json_response
from nobleflow.api.routing import Request, RouteList
from nobleflow.protocol.client_api import ServiceStatus

routes = RouteList()


@routes.add("GET", "/v1/service")
async def get_service_status(request: Request) -> Response:
    authorize_api_key(request)
    context = request.context
    # A router that is down now may be the one that is left when this one fails, so it is listed too, but last.
    peers = sorted(context.membership.list_peers(), key=lambda peer: (not peer.is_alive, peer.info.client_url))
    urls = dict.fromkeys(peer.info.client_url for peer in peers)
    status = ServiceStatus(
        other_router_urls=[url for url in urls if url != context.process.client_url],
        is_ledger_available=not context.ledger.get_outage_seconds(),
        online_models=[model.name for model in context.models if context.stream_service.count_workers(model.name)],
    )
    return build_json_response(status)
