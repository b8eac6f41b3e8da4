"""The routes from which an auditor reads."""

from nobleflow.api.authentication import authorize_admin, get_receipt_parameter
from nobleflow.api.context import ApiContext
from nobleflow.api.http.messages import Response
from nobleflow.api.responses import build_json_response
from nobleflow.api.routing import Request, RouteList
from nobleflow.api.sinks import query_stream
from nobleflow.ledger.client import LedgerError, LedgerUnavailableError
from nobleflow.protocol.audits import AuditBacklog
from nobleflow.protocol.ledger import ListDueAudits

BACKLOG_TIMEOUT_SECONDS = 2.0

routes = RouteList()


async def read_backlog(context: ApiContext) -> AuditBacklog | None:
    if not any(model.audit for model in context.models):
        return None
    try:
        return (await context.ledger.execute(ListDueAudits([], 1), BACKLOG_TIMEOUT_SECONDS)).backlog
    except (LedgerError, LedgerUnavailableError):
        return None


@routes.add("GET", "/admin/audits/models")
async def list_models(request: Request) -> Response:
    authorize_admin(request)
    return build_json_response(request.context.models)


@routes.add("GET", "/admin/audits/streams/{receipt}")
async def get_stream(request: Request) -> Response:
    """A deleted stream is `not_found`, as for its owner."""
    authorize_admin(request)
    summary, _ = await query_stream(request, get_receipt_parameter(request), None, includes_evidence=True)
    return build_json_response(summary)
