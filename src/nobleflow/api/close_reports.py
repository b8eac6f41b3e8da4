"""A client's report that it has closed a request, which a router cannot tell from a failure of the connection.

A report by key says that the caller never got the receipt, so its charge is refunded within the wallet's budget.
See journal/callers-without-a-receipt.md.
"""

import asyncio

from nobleflow.api.authentication import authorize_api_key, authorize_stream
from nobleflow.api.context import ApiContext
from nobleflow.api.ledger_calls import call_ledger
from nobleflow.api.routing import Request
from nobleflow.api.sinks import ATTEMPT_HEADER, query_stream
from nobleflow.api.validation import get_idempotency_key
from nobleflow.protocol.errors import RequestError
from nobleflow.protocol.ledger import CloseIdempotencyKey, FindIdempotencyKey, GetReceipts, RefundUndelivered
from nobleflow.protocol.streams import CloseReport, StreamSummary

_SETTLEMENT_DELAYS_SECONDS = 0.0, 0.05, 0.2, 0.5, 1.0
"""Before each attempt of a refund. A settlement normally follows END by one call of the ledger."""


async def report_close_by_receipt(request: Request) -> None:
    report = CloseReport(ends_call=ATTEMPT_HEADER in request.head.headers, lacks_receipt=False)
    await query_stream(request, *authorize_stream(request), reports_close=report)


async def report_close_by_key(request: Request) -> None:
    wallet_id = authorize_api_key(request).wallet_id
    if (key := get_idempotency_key(request)) is None:
        raise RequestError("invalid", "the Idempotency-Key header is required")
    report = CloseReport(ends_call=ATTEMPT_HEADER in request.head.headers, lacks_receipt=True)
    if receipt := await _find_reported_stream(request.context, wallet_id, key, report):
        try:
            summary, _ = await query_stream(request, receipt, wallet_id, reports_close=report)
        except RequestError as error:
            if error.code != "expired":
                raise
            if not await _is_settled(request.context, receipt):
                return  # The reservation is being withdrawn, so the request never had a stream.
            if report.ends_call:
                await refund_missed_stream(request.context, wallet_id, receipt, None)
            raise
        # No repeat can revoke the report after END, so it counts only if none will follow.
        if summary.end and report.ends_call and not summary.info.is_background:
            await refund_missed_stream(request.context, wallet_id, receipt, summary)


async def _find_reported_stream(context: ApiContext, wallet_id: str, key: str, report: CloseReport) -> str | None:
    """An attempt of the call may still be on its way, so a report that rules out a repeat also closes the key."""
    if not (report.ends_call and context.cluster_version.allows_type(CloseIdempotencyKey)):
        return (await call_ledger(context, FindIdempotencyKey(wallet_id, key, b""))).earlier_receipt
    result = await call_ledger(context, CloseIdempotencyKey(wallet_id, key, int(context.ledger.get_receipt_time())))
    if result.status == "too_old":
        raise RequestError("unavailable", "this router's date is behind the ledger's; repeat the report")
    if result.status == "request_rate_limit":
        raise RequestError(
            "overloaded", "the wallet has reported too many closes of unknown requests; repeat the report"
        )
    if result.earlier_receipt is None:
        return None
    # A closed key also names a reservation that was withdrawn afterwards, whose stream no router would ever find.
    (info,) = (await call_ledger(context, GetReceipts([result.earlier_receipt]))).receipts
    return info.receipt if info else None


async def _is_settled(context: ApiContext, receipt: str) -> bool:
    (info,) = (await call_ledger(context, GetReceipts([receipt]))).receipts
    return info is not None and info.state == "settled"


async def refund_missed_stream(
    context: ApiContext, wallet_id: str, receipt: str, summary: StreamSummary | None
) -> None:
    """Refund an ended stream whose caller lacks `receipt`, and will not read it. `summary` is None after its expiry."""
    if summary and not summary.token_count:
        return
    for delay_seconds in _SETTLEMENT_DELAYS_SECONDS:
        await asyncio.sleep(delay_seconds)
        # A stream that had tokens expires only after its settlement.
        if not (await call_ledger(context, RefundUndelivered(receipt, wallet_id))).is_reserved or summary is None:
            return
    raise RequestError("unavailable", "the stream has ended but is not settled yet; repeat the request")
