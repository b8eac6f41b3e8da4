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
MAX_SAMPLE_WAIT_SECONDS = 600
"""The default `retention_seconds`, after which a sample's stream can no longer be scored."""

routes = RouteList()


async def read_backlog(context: ApiContext) -> tuple[AuditBacklog | None, str | None]:
    """Also return the reason if audits cannot run. An outage of the ledger has its own place in the status."""
    if not any(model.audit for model in context.models):
        return None, None
    try:
        backlog = (await context.ledger.execute(ListDueAudits([], 1), BACKLOG_TIMEOUT_SECONDS)).backlog
    except LedgerUnavailableError:
        return None, None
    except LedgerError as error:
        return None, error.message
    if (oldest_sample_seconds := backlog.oldest_sample_seconds) > MAX_SAMPLE_WAIT_SECONDS:
        return backlog, f"{oldest_sample_seconds=} exceeds {MAX_SAMPLE_WAIT_SECONDS}; start or add an auditor"
    return backlog, None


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
