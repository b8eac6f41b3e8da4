"""Promises 3 and 4 for one receipt: the charge, the pay and the answers to claims."""

import math
from array import array
from http import HTTPStatus
from typing import NamedTuple

from nobleflow.bench.checker.stream import StreamHistory, count_tokens, get_end_offset
from nobleflow.bench.checker.timeline import Timeline
from nobleflow.bench.history import EndMarker, ReceiptView, RunRecord

DISCONNECT_DETECTION_SECONDS = 10.0
"""For a half-open connection: a keepalive interval, the TCP timeout of 5 s, and the reader's lease."""


class Settlement(NamedTuple):
    """What the history says that a receipt must have moved."""

    token_count: int
    reservation: int
    charge: int
    worker_id: str | None
    payment: int


def check_billing(stream: StreamHistory, timeline: Timeline, run: RunRecord) -> Settlement:
    view = stream.read.receipt_view if stream.read else None
    if stream.read is None:
        stream.report("incomplete_history", "the receipt was not read after the run")
    elif view is None or view.state != "settled":
        stream.report("unsettled_receipt", f"status={stream.read.receipt_status}, {view}")
        view = None
    end = stream.end or (_infer_end(stream, view) if view else None)
    if end is None:
        return _apply_price(stream, run, view, 0, None, 0)
    settlement = _apply_price(stream, run, view, end.token_count, *_find_payee(stream, end, view))
    if view is not None:
        _check_receipt(stream, view, settlement)
    _check_claims(stream, settlement)
    _check_reader_presence(stream, end, timeline)
    return settlement


def _apply_price(
    stream: StreamHistory,
    run: RunRecord,
    view: ReceiptView | None,
    token_count: int,
    worker_id: str | None,
    worker_token_count: int,
) -> Settlement:
    """Follows docs/prices.md."""
    request, price = stream.request, run.price
    token_credits = price.output_credits_per_token
    if request.is_priority and price.priority_output_credits_per_token is not None:
        token_credits = price.priority_output_credits_per_token
    prompt_token_count = view.prompt_token_count if view and run.has_text_prompts else request.prompt_token_count
    prompt_credits = (prompt_token_count * price.prompt_credits_per_thousand_tokens + 999) // 1000
    reservation, charge, work = (
        count and prompt_credits + count * token_credits
        for count in (request.max_tokens, token_count, worker_token_count)
    )
    return Settlement(token_count, reservation, charge, worker_id, work * price.worker_share_percent // 100)


def _infer_end(stream: StreamHistory, view: ReceiptView) -> EndMarker:
    """Nobody saw the end marker, so the charge may be any count between the tokens received and those generated."""
    spans = [span for response in stream.responses for span in response.spans]
    received_count = max((span.offset + count_tokens(span.fingerprints) for span in spans), default=0)
    generated_count = max(map(get_end_offset, stream.jobs), default=0)
    settled_count = (view.charged or 0) if view.token_count is None else view.token_count
    token_count = max(received_count, min(settled_count, generated_count))
    # The last worker of a done stream is its payee even if it delivered no token.
    return EndMarker("done" if view.paid_worker_id else "interrupted", "unknown", token_count, math.inf)


def _find_payee(stream: StreamHistory, end: EndMarker, view: ReceiptView | None) -> tuple[str | None, int]:
    """Also return the number of its own tokens."""
    if end.event == "interrupted" or not stream.epochs:
        return None, 0
    *replaced_epochs, last_epoch = stream.epochs
    # Without the admin API's list, a last epoch that no worker received is visible only as a payment of 0.
    has_epoch_list = stream.read is not None and stream.read.stream_view is not None
    if not has_epoch_list and end.reason != "stop" and view and view.paid_worker_id != last_epoch.worker_id:
        return None, 0
    # A worker is replaced only when another continues, but one whose output was invalid may not continue.
    first_own_epoch = last_epoch
    while (
        replaced_epochs and replaced_epochs[-1].worker_id == last_epoch.worker_id and first_own_epoch.cause != "invalid"
    ):
        first_own_epoch = replaced_epochs.pop()
    if any(epoch.worker_id == last_epoch.worker_id for epoch in replaced_epochs):
        return None, 0
    return last_epoch.worker_id, end.token_count - first_own_epoch.start_offset


def _check_receipt(stream: StreamHistory, view: ReceiptView, expected: Settlement) -> None:
    max_tokens, token_count = stream.request.max_tokens, expected.token_count
    if view.reserved != expected.reservation:
        stream.report("wrong_reservation", f"reserved={view.reserved}, but {max_tokens=} costs {expected.reservation}")
    if view.charged != expected.charge or token_count > max_tokens:
        stream.report(
            "wrong_charge", f"charged={view.charged}, expected {expected.charge} for {token_count=} with {max_tokens=}"
        )
    if view.token_count not in (None, token_count):
        stream.report("wrong_charge", f"the receipt has token_count={view.token_count}, expected {token_count}")
    if (view.paid_amount or 0) != expected.payment or (expected.payment and view.paid_worker_id != expected.worker_id):
        stream.report(
            "wrong_payment",
            f"paid {view.paid_amount} to {view.paid_worker_id}, expected {expected.payment} to {expected.worker_id}",
        )


def _check_claims(stream: StreamHistory, expected: Settlement) -> None:
    for claim in stream.claims:
        is_payee = claim.worker_id == expected.worker_id and claim.epoch == stream.epochs[-1].number
        match claim.status:
            case "paid":
                is_correct = is_payee and claim.amount == expected.payment
            case "fenced":
                is_correct = not claim.amount and not (is_payee and expected.payment)
            case "expired":
                is_correct = not stream.is_retained(claim.answered_at)
            case status:
                is_correct = status == "pending"
        if not is_correct:
            stream.report("wrong_claim_result", f"{claim}, expected {expected.payment} to {expected.worker_id}")


def _check_reader_presence(stream: StreamHistory, end: EndMarker, timeline: Timeline) -> None:
    """The last charged token must have existed while a reader was attached, or its loss was still undetected."""
    sent_at = _get_earliest_send_time(stream, end.token_count - 1)
    if sent_at is None:
        return
    # The read after the drain attaches a reader too, unless a cancel has ended the stream before it.
    is_cancelled = bool(stream.read and stream.read.cancel and stream.read.cancel.status // 100 == 2)
    responses = stream.request.responses if is_cancelled else stream.responses
    detached_at = max(response.closed_at for response in responses if response.status in (0, HTTPStatus.OK))
    excess_seconds = sent_at - detached_at - DISCONNECT_DETECTION_SECONDS
    if (
        excess_seconds > 0
        and excess_seconds > timeline.get_load_lag(detached_at, sent_at)
        and not timeline.has_router_fault(detached_at, sent_at)
    ):
        message = f"the last charged token was written {sent_at - detached_at:.1f} s after the last reader left"
        stream.report("charge_without_reader", message)


def _get_earliest_send_time(stream: StreamHistory, offset: int) -> float | None:
    """Return a time before which the token at `offset` cannot have reached a router."""
    job = next((epoch.job for epoch in reversed(stream.epochs) if epoch.start_offset <= offset), None)
    if job is None:
        return None
    if job.emit_times is not None:
        offsets, times = array("I", job.emit_times.offsets), array("d", job.emit_times.times)
        if offset in offsets:
            return times[offsets.index(offset)]
    if job.finished_at is not None and offset == get_end_offset(job) - 1:
        return job.finished_at
    return job.assigns[0].received_at
