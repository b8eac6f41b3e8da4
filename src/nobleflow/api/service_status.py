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
    urls = {peer.info.client_url for peer in context.membership.list_peers() if peer.is_alive}
    status = ServiceStatus(
        other_router_urls=sorted(urls - {context.process.client_url}),
        is_ledger_available=not context.ledger.get_outage_seconds(),
        online_models=[model.name for model in context.models if context.stream_service.count_workers(model.name)],
    )
    return build_json_response(status)
