"""Promises 1 and 4: what each reader received, who wrote it, and what each replacement was given."""

from functools import partial
from http import HTTPStatus
from itertools import pairwise

from nobleflow.bench.checker.results import CheckResult
from nobleflow.bench.checker.stream import (
    CLOCK_TOLERANCE_SECONDS,
    StreamHistory,
    count_tokens,
    get_job_epoch,
    slice_tokens,
)
from nobleflow.bench.history import JobRecord, RequestRecord, ResponseRecord, TokenSpan

_NO_RESPONSE = 0
_ALLOWED_STATUSES = (_NO_RESPONSE, HTTPStatus.OK, HTTPStatus.SERVICE_UNAVAILABLE)
_REJECTION_STATUSES = (HTTPStatus.PAYMENT_REQUIRED, HTTPStatus.TOO_MANY_REQUESTS)


def check_request(request: RequestRecord, result: CheckResult) -> None:
    """A request id leads to one receipt or to an explicit rejection, however often it is sent."""
    subject = request.get_receipt() or f"request {request.request_index}"
    receipts = sorted({response.receipt for response in request.responses if response.receipt})
    accept_times = [response.accepted_at for response in request.responses if response.accepted_at is not None]
    if len(receipts) > 1:
        result.add_violation("duplicate_stream", subject, f"one request id got {receipts=}")
    for response in request.responses:
        where = describe_response(response)
        report = partial(result.add_violation, router_id=response.router_id, time=response.sent_at)
        if response.outcome == "malformed":
            report("malformed_response", subject, f"{where}: {response.error_code}")
        elif response.method == "create" and response.status in _REJECTION_STATUSES:
            if accept_times and response.sent_at > min(accept_times) + CLOCK_TOLERANCE_SECONDS:
                report("duplicate_stream", subject, f"{where} got {response.status} after acceptance")
        elif response.method == "create" and response.status not in _ALLOWED_STATUSES:
            report("unexpected_status", subject, f"{where} got {response.status} {response.error_code}")
        elif not receipts and (response.spans or response.end):
            report("malformed_response", subject, f"{where} got a stream without a receipt")
    if not receipts and not any(response.status in _REJECTION_STATUSES for response in request.responses):
        result.add_violation("no_end_marker", subject, "the request was neither accepted nor rejected")


def describe_response(response: ResponseRecord) -> str:
    return f"the {response.method} on {response.router_id} at {response.sent_at:.3f} s"


def check_delivery(stream: StreamHistory) -> None:
    _check_assignments(stream)
    answer = _assemble_answer(stream)
    for response in stream.responses:
        _check_offsets(stream, response)
        for span in response.spans:
            _check_author(stream, response, span, answer)
    for epoch in stream.epochs:
        if epoch.job and not answer.startswith(epoch.job.prefix):
            stream.report(
                "wrong_prefix", f"the {epoch.start_offset} tokens given to epoch {epoch.number} are not the answer's"
            )
    if stream.end and stream.end.token_count > count_tokens(answer):
        stream.report("wrong_token", f"token_count={stream.end.token_count}, but workers wrote {count_tokens(answer)}")
    _check_readability(stream)


def _check_assignments(stream: StreamHistory) -> None:
    request = stream.request
    for job in stream.jobs:
        if (job.prompt_digest, job.max_tokens) != (request.prompt_digest, request.max_tokens):
            stream.report("wrong_request", f"{job.worker_id} was given another prompt or max_tokens={job.max_tokens}")
    received = sorted(
        (get_job_epoch(job), job.worker_id, count_tokens(job.prefix)) for job in stream.jobs if job.assigns
    )
    for first, second in pairwise(received):
        if first[0] == second[0]:
            stream.report("wrong_assignment", f"epoch {first[0]} was given to {first[1]} and to {second[1]}")
    if stream.read and stream.read.stream_view:
        listed = [(view.epoch, view.worker_id, view.start_offset) for view in stream.read.stream_view.assignments]
        if not set(received) <= set(listed):
            stream.report("wrong_assignment", f"(epoch, worker_id, start_offset): {received=}, but the API {listed=}")
    offsets = [0, *(epoch.start_offset for epoch in stream.epochs), *([stream.end.token_count] if stream.end else [])]
    if offsets != sorted(offsets):
        stream.report("wrong_prefix", f"journaled tokens were lost: start offsets and token count are {offsets[1:]}")


def _assemble_answer(stream: StreamHistory) -> bytes:
    """Return the only permitted answer: each epoch's output, cut where the next epoch starts."""
    answer = b""
    for epoch in stream.epochs:
        if count_tokens(answer) < epoch.start_offset:
            break
        answer = slice_tokens(answer, 0, epoch.start_offset)
        if author := epoch.job or _find_standby(stream, epoch.worker_id, answer):
            answer += author.output
    return answer


def _find_standby(stream: StreamHistory, worker_id: str, prefix: bytes) -> JobRecord | None:
    """A standby's early tokens become part of the answer even if its worker is lost before `Assign` arrives."""
    jobs = [job for job in stream.jobs if (job.worker_id, job.prefix, job.assigns) == (worker_id, prefix, [])]
    return max((job for job in jobs if job.output), key=lambda job: job.prepared_at, default=None)


def _check_offsets(stream: StreamHistory, response: ResponseRecord) -> None:
    next_offset = response.next_offset
    for span in response.spans:
        if span.offset != next_offset:
            stream.report(
                "repeated_or_skipped_token",
                f"{describe_response(response)} expected offset {next_offset} and received {span.offset}",
                response,
            )
        next_offset = span.offset + count_tokens(span.fingerprints)
    if stream.end and (next_offset > stream.end.token_count or (response.end and next_offset < stream.end.token_count)):
        stream.report(
            "repeated_or_skipped_token",
            f"{describe_response(response)} reached offset {next_offset}, but token_count={stream.end.token_count}",
            response,
        )


def _check_author(stream: StreamHistory, response: ResponseRecord, span: TokenSpan, answer: bytes) -> None:
    token_count = count_tokens(span.fingerprints)
    if span.fingerprints == slice_tokens(answer, span.offset, span.offset + token_count):
        return
    offset, token = next(
        (span.offset + index, token)
        for index in range(token_count)
        if (token := slice_tokens(span.fingerprints, index, index + 1))
        != slice_tokens(answer, span.offset + index, span.offset + index + 1)
    )
    message = f"{describe_response(response)} received a token at {offset=} that"
    for job in stream.jobs:
        index = offset - count_tokens(job.prefix)
        if index >= 0 and slice_tokens(job.output, index, index + 1) == token:
            message += f" {job.worker_id} wrote in epoch {get_job_epoch(job)}"
            stream.report("replaced_worker_output", message, response)
            return
    stream.report("wrong_token", f"{message} no worker wrote", response)


def _check_readability(stream: StreamHistory) -> None:
    for response in stream.responses:
        is_readback = stream.read is not None and response is stream.read.readback
        if response.status == HTTPStatus.GONE and not stream.is_retained(response.closed_at):
            continue
        if (response.method == "resume" and response.status not in _ALLOWED_STATUSES) or (
            is_readback and response.end is None
        ):
            stream.report(
                "unreadable_stream",
                f"{describe_response(response)} got status={response.status}, outcome={response.outcome}, "
                f"error_code={response.error_code}",
                response,
            )
