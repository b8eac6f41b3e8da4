"""Carries each request for a new stream to its acceptance or refusal. See journal/admission.md.

    refuse from memory -> wait for the ledger's window -> read a doubtful wallet -> hold a slot, or wait for one
    -> commit INTENT -> reserve -> propose OPEN and ACCEPT

Each step costs more than the one before, and only the last stores the prompt. A request that fails at any step, or
whose client leaves, keeps nothing: no slot, no credits and no idempotency key.
"""

from collections import deque
from collections.abc import Callable
from dataclasses import dataclass
from enum import Enum, auto
from functools import partial

from nobleflow.protocol.audits import AUDITS_CLUSTER_VERSION
from nobleflow.protocol.diagnosis import AdmissionPhases, convert_to_milliseconds
from nobleflow.protocol.errors import LEDGER_OVERLOAD_MESSAGE, ErrorCode, RequestError
from nobleflow.protocol.generation import CAPABILITIES_CLUSTER_VERSION
from nobleflow.protocol.keys import KeyAccount
from nobleflow.protocol.ledger import ExtendReservation, FindIdempotencyKey, Reserve, ReserveResult, ReserveStatus
from nobleflow.protocol.prices import PRICES_CLUSTER_VERSION
from nobleflow.protocol.streams import KeyPolicy, NewStream
from nobleflow.scheduling.expiring_set import ExpiringSet
from nobleflow.scheduling.slots.slot_holds import SlotHolds
from nobleflow.streams.admission.refusals import (
    ACCOUNT_REFUSALS,
    AUDIT_REFUSAL_MESSAGE,
    CREDIT_REFUSALS,
    PRICE_REFUSAL_MESSAGE,
    RELEASABLE_REFUSALS,
    describe_refusal,
    describe_status,
)
from nobleflow.streams.admission.request_queue import RequestQueue
from nobleflow.streams.admission.slot_queue import MAX_WAIT_SECONDS, WaitingRequest
from nobleflow.streams.admission.slot_waitlist import SlotWaitlist
from nobleflow.streams.admission.unpaid_work import PERMIT_WAIT_SECONDS
from nobleflow.streams.admission.wallet_precheck import WalletPrecheck
from nobleflow.streams.interface import RefusalCallback
from nobleflow.streams.leader.context import LeaderContext
from nobleflow.streams.metrics import increment_count
from nobleflow.streams.readers.reader import Reader
from nobleflow.streams.records import Intent, Open, Reject
from nobleflow.streams.segments.allocator import SegmentAllocator
from nobleflow.streams.segments.table import Segment

_SLOW_LEDGER_SECONDS = 0.3
"""A higher latency causes hedges and keeps more requests pending. Neither may lead to further calls."""
_MAX_REPEAT_DELAY_SECONDS = 1.2
_REFUSAL_SECONDS = 0.4
"""The waits for credits and for a slot can exceed a request's timeout, so the second ends this long before it."""
_WINDOW_CLAIM_SECONDS = 0.3
"""A request that needs longer to reach its reservation waits for a slot or the journal, and must not block others."""


class _Step(Enum):
    HOLDING = auto()
    JOURNALING = auto()
    RESERVING = auto()
    RESERVED = auto()
    """The hold was lost meanwhile, and another is sought."""


@dataclass(slots=True)
class _PendingRequest:
    request: NewStream
    reader: Reader
    segment: Segment
    intent: Intent
    has_waited: bool
    """For the credits of a closed request."""
    step: _Step = _Step.HOLDING
    reservation: ReserveResult | None = None
    is_from_queue: bool = False
    held_at: float = 0.0

    def measure_phases(self, now: float) -> AdmissionPhases:
        queue_ms = convert_to_milliseconds(self.held_at - self.reader.created_at)
        return *self.reader.sink.get_phases_ms(), queue_ms, convert_to_milliseconds(now - self.held_at)


class Admission:
    """Implements HoldListener."""

    def __init__(
        self,
        context: LeaderContext,
        holds: SlotHolds,
        allocator: SegmentAllocator,
        check_process: Callable[[], RequestError | None],
        attach_reader: Callable[[Reader, str], None],
    ) -> None:
        """`check_process` returns why this process takes no new stream, if it does not."""
        self._context = context
        self._holds = holds
        self._allocator = allocator
        self._check_process = check_process
        self._attach_reader = attach_reader
        self._lookup_count = 0
        self._precheck = WalletPrecheck(context.ledger, context.clock)
        self._queue = RequestQueue()
        self._waitlist = SlotWaitlist(
            context.handoffs.directory, self._has_free_window, self._start_waiting_request, self._refuse_waiting_request
        )
        self._window_claims: ExpiringSet[str] = ExpiringSet(_WINDOW_CLAIM_SECONDS)
        """The receipts whose reservation is about to be sent."""
        self._delayed_repeats: deque[tuple[float, NewStream, Reader]] = deque()
        self._permit_requests: list[tuple[float, NewStream, Reader]] = []
        """The non-streaming requests of limited wallets, each after the end of its wait."""
        self.pending_requests: dict[str, _PendingRequest] = {}
        holds.listener = self

    def admit_request(self, request: NewStream, reader: Reader) -> None:
        """A repeat may be a hedge, so it waits until a slow ledger has answered the first attempt."""
        delay_seconds = self._context.ledger.get_latency_seconds() - _SLOW_LEDGER_SECONDS
        if delay_seconds > 0 and request.key_policy in (KeyPolicy.GENERATED_REPEAT, KeyPolicy.GENERATED_REPLACEMENT):
            due_time = self._context.clock.monotonic() + min(delay_seconds, _MAX_REPEAT_DELAY_SECONDS)
            self._delayed_repeats.append((due_time, request, reader))
        else:
            self._acquire_permit(request, reader)

    def predict_refusal(self, request: NewStream, callback: RefusalCallback) -> None:
        """Read the wallet only if it was refused recently."""

        def receive_precheck(refusal: ReserveStatus | None, key: KeyAccount | None) -> None:
            if refusal:
                self._precheck.record_refusal(request.wallet_id, self._context.clock.monotonic())
            callback(describe_refusal(request, refusal, key) if refusal else None, key)

        if request.wallet_id in self._precheck.refused_wallet_ids:
            self._precheck.check_request(request, receive_precheck, may_wait=False, ignores_open_streams=True)
        else:
            callback(None, None)

    def record_screening_refusal(self, wallet_id: str) -> None:
        self._precheck.refused_wallet_ids.add(wallet_id, self._context.clock.monotonic())

    def count_requests_in_precheck(self) -> int:
        """Count those that wait for a read of their wallet or key, for room in the ledger's window, or for a slot."""
        waiting_count = self._waitlist.count_requests() if self._waitlist.queues else 0
        return self._precheck.request_count + self._lookup_count + len(self._queue) + waiting_count

    def check_timeouts(self, now: float) -> None:
        self._precheck.check_timeouts(now)
        self._context.prompt_quota.remove_expired_prompts(now)
        self._context.unpaid_work.check_timeouts(now)
        permit_requests, self._permit_requests = self._permit_requests, []
        for deadline, request, reader in permit_requests:
            if not reader.is_closed:
                self._wait_for_permit(request, reader, deadline)
        for pending in list(self.pending_requests.values()):
            if pending.reader.is_closed:
                self._abort_request(pending)
            elif (
                (pending.has_waited or pending.is_from_queue)
                and pending.step is _Step.HOLDING
                and now > pending.reader.get_start_deadline() - _REFUSAL_SECONDS
            ):
                self.handle_denial(pending.intent.receipt)
        self._window_claims.remove_expired(now)
        while self._delayed_repeats and self._delayed_repeats[0][0] <= now:
            _, request, reader = self._delayed_repeats.popleft()
            if not reader.is_closed:
                self._acquire_permit(request, reader)
        while self._queue and self._has_free_window():
            # A full window may stay so for seconds, so one wallet's requests leave a third of it to the others.
            is_window_low = not self._has_free_window(len(self.pending_requests) // 2)
            if (queued := self._queue.take_request(skips_dominant_wallet=is_window_low)) is None:
                break
            if not queued.reader.is_closed:
                self._start_request(queued.request, queued.reader)
        for request, reader, _ in self._queue.take_excess_requests(self._context.ledger.get_outage_seconds(), now):
            if not reader.is_closed:
                self._shed_request(request, reader)
        self._waitlist.check_timeouts(now)

    def handle_lost_segment(self, segment: Segment) -> None:
        """The segment's next leader withdraws the reservations."""
        for pending in [pending for pending in self.pending_requests.values() if pending.segment is segment]:
            self._remove_request(pending)
            self._fail_request(pending.reader, describe_status("withdrawn"))

    # The steps.

    def _has_free_window(self, spare_count: int = 0) -> bool:
        return self._context.ledger.get_free_window() > len(self._window_claims) + spare_count

    def _acquire_permit(self, request: NewStream, reader: Reader) -> None:
        """A repeat must reach its stream without a wait, and must not take the permit from that stream's leader."""
        if self._context.unpaid_work.needs_permit(request):
            deadline = self._context.clock.monotonic() + PERMIT_WAIT_SECONDS
            self._find_key(request, reader, partial(self._wait_for_permit, request, reader, deadline))
        else:
            self._queue_request(request, reader)

    def _wait_for_permit(self, request: NewStream, reader: Reader, deadline: float) -> None:
        if self._context.unpaid_work.awaits_permit(request) and self._context.clock.monotonic() < deadline:
            self._permit_requests.append((deadline, request, reader))
        else:
            self._queue_request(request, reader)

    def _queue_request(self, request: NewStream, reader: Reader) -> None:
        if not self._queue and self._has_free_window():
            self._start_request(request, reader)
        elif (error := self._check_process()) and error.code == "unavailable":
            self._fail_request(reader, error)
        else:
            self._queue.add_request(request, reader, self._context.clock.monotonic())

    def _start_request(self, request: NewStream, reader: Reader, *, is_key_unknown: bool = False) -> None:
        """A repeat must reach its stream before that is cancelled, so it waits for credits only with an unknown key."""
        if self._needs_precheck(request) and self._check_process() is None:
            may_wait = is_key_unknown or not request.may_be_repeat
            callback = partial(self._receive_precheck, request, reader, may_wait)
            self._precheck.check_request(request, callback, may_wait=may_wait)
        else:
            self._hold_slot(request, reader, has_waited=False)

    def _needs_precheck(self, request: NewStream) -> bool:
        if request.wallet_id in self._precheck.refused_wallet_ids:
            return True
        now = self._context.clock.monotonic()
        if len(self.pending_requests) < self._precheck.get_unchecked_hold_limit(len(self._context.streams), now):
            return False
        ledger = self._context.ledger
        is_ledger_slow = max(ledger.get_latency_seconds(), ledger.get_outage_seconds()) > _SLOW_LEDGER_SECONDS
        return not is_ledger_slow and not self._holds.is_denial_certain(request, now)

    def _receive_precheck(
        self,
        request: NewStream,
        reader: Reader,
        has_waited: bool,
        refusal: ReserveStatus | None,
        key: KeyAccount | None,
    ) -> None:
        if key:
            reader.sink.report_key(key)
        if refusal is not None:
            self._precheck.record_refusal(request.wallet_id, self._context.clock.monotonic())
            if _must_wait_for_credits(refusal, has_waited=has_waited):
                self._find_key(request, reader, partial(self._start_request, request, reader, is_key_unknown=True))
            else:
                self._refuse_new_request(request, reader, describe_refusal(request, refusal, key))
        elif not reader.is_closed:
            self._hold_slot(request, reader, has_waited=has_waited)

    def _hold_slot(self, request: NewStream, reader: Reader, *, has_waited: bool, is_from_queue: bool = False) -> None:
        now = self._context.clock.monotonic()
        if self._waitlist.queues and not is_from_queue:
            self._waitlist.grant_slots_before(request, now)
        quota, unpaid_work = self._context.prompt_quota, self._context.unpaid_work
        error = self._check_process() or quota.check_request(request) or unpaid_work.check_request(request)
        if (error := error or self._context.handoffs.penalties.crash_limiter.check_request(request, now)) or (
            request.required_capability and (error := self._check_capability(request))
        ):
            self._refuse_new_request(request, reader, error)
        elif request.price and self._context.cluster_version.value < PRICES_CLUSTER_VERSION:
            self._refuse_new_request(request, reader, RequestError("invalid", PRICE_REFUSAL_MESSAGE, "model"))
        elif request.audit and self._context.cluster_version.value < AUDITS_CLUSTER_VERSION:
            self._refuse_new_request(request, reader, RequestError("invalid", AUDIT_REFUSAL_MESSAGE, "model"))
        elif not is_from_queue and self._holds.is_denial_certain(request, now):
            self._wait_for_slot(request, reader, has_waited=has_waited, is_from_queue=False)
        else:
            segment, intent = self._allocator.allocate_receipt(request.wallet_id, now)
            self.pending_requests[intent.receipt] = _PendingRequest(
                request, reader, segment, intent, has_waited, is_from_queue=is_from_queue
            )
            self._window_claims.add(intent.receipt, now)
            self._holds.start_hold(intent.receipt, request, now)

    def _check_capability(self, request: NewStream) -> RequestError | None:
        capability, model, directory = request.required_capability, request.model, self._context.handoffs.directory
        if self._context.cluster_version.value < CAPABILITIES_CLUSTER_VERSION:
            return RequestError("invalid", f"{capability} is not supported until `nobleflow upgrade finalize` has run")
        if not directory.count_workers(directory.find_pool_key(request)):
            message = f"no connected worker of {model=} has {capability=}; it needs a real model and release 0.6.0"
            return RequestError("overloaded", message)
        return None

    def handle_denial(self, receipt: str) -> None:
        pending = self.pending_requests[receipt]
        self._abort_request(pending)
        if pending.step is _Step.HOLDING:
            self._wait_for_slot(
                pending.request, pending.reader, has_waited=pending.has_waited, is_from_queue=pending.is_from_queue
            )
        elif pending.step is _Step.RESERVED:
            self._fail_request(pending.reader, self._deny_slot(pending.request))
        else:
            self._refuse_new_request(pending.request, pending.reader, self._deny_slot(pending.request))

    def handle_hold(self, receipt: str, now: float) -> None:
        pending = self.pending_requests[receipt]
        if pending.step is _Step.HOLDING:
            pending.step, pending.held_at = _Step.JOURNALING, now
            pending.segment.append_record(pending.intent)
            if self._waitlist.queues:
                self._waitlist.record_slot(pending.request, now, is_remote=self._holds.has_remote_slot(receipt))
        elif pending.step is _Step.RESERVED:
            self._accept_request(pending, now)

    def handle_committed_intent(self, segment: Segment, intent: Intent) -> None:
        pending = self.pending_requests.get(intent.receipt)
        if pending is None:
            segment.append_record(Reject(intent.stream_index))
            return
        pending.step = _Step.RESERVING
        self._window_claims.discard(intent.receipt)
        request = pending.request
        # Such a request gets a partial reservation only after the precheck, which waits for a cancellation's credits.
        must_precheck_partial = request.waits_for_released_credits and not pending.has_waited
        operation = Reserve(
            intent.receipt,
            request.wallet_id,
            request.key_id,
            request.max_tokens,
            request.is_max_tokens_default and not must_precheck_partial,
            request.idempotency_key,
            request.request_hash,
            request.key_policy is KeyPolicy.GENERATED_REPLACEMENT,
            model=request.model,
            created_at=int(self._context.ledger.get_receipt_time()),
            keyless_attempt=request.keyless_attempt,
            price=request.price,
            prompt_token_count=request.prompt_token_estimate,
            user=request.user,
            is_extendable=request.is_max_tokens_default
            and self._context.cluster_version.allows_type(ExtendReservation),
            is_audited=request.audit is not None,
            requires_registration=request.has_key_limits,
            replaced_receipt=request.replaced_receipt,
        )
        self._context.ledger.reserve(operation, partial(self._receive_reserve_result, intent.receipt))

    def _receive_reserve_result(self, receipt: str, result: ReserveResult) -> None:
        pending, now = self.pending_requests.get(receipt), self._context.clock.monotonic()
        if pending is None:
            return
        if result.key:
            pending.reader.sink.report_key(result.key)
        if result.status == "reserved":
            pending.step, pending.reservation = _Step.RESERVED, result
            self._accept_request(pending, now)
            return
        # The ledger stores its answer, so a refusal is final before its record commits.
        self._remove_request(pending)
        pending.segment.append_record(Reject(pending.intent.stream_index))
        if result.status == "too_old":  # The segment may be dated by this router's clock, before the ledger answered.
            pending.segment.stop_accepting_streams()
        if result.status in ACCOUNT_REFUSALS:
            self._precheck.record_refusal(pending.request.wallet_id, now)
            if _must_wait_for_credits(result.status, has_waited=pending.has_waited):
                self._start_request(pending.request, pending.reader, is_key_unknown=True)
            else:
                # If a retry's precheck has found the credits, a concurrent request has reserved them since.
                is_temporary = pending.request.is_keyless_retry and result.status in CREDIT_REFUSALS
                refusal: ReserveStatus = "concurrency_limit" if is_temporary else result.status
                self._fail_request(pending.reader, describe_refusal(pending.request, refusal, result.key))
        elif result.status == "invalid":
            self._fail_request(pending.reader, describe_refusal(pending.request, result.status, None))
        else:
            self._answer_request(pending.reader, result)

    def _accept_request(self, pending: _PendingRequest, now: float) -> None:
        context, receipt = self._context, pending.intent.receipt
        if pending.reader.is_closed:
            self._abort_request(pending)
        elif error := context.unpaid_work.check_request(pending.request):  # A concurrent request was accepted first.
            self._abort_request(pending)
            self._fail_request(pending.reader, error)
        elif slot := self._holds.take_slot(receipt):
            del self.pending_requests[receipt]
            opening = Open(
                pending.intent.stream_index, receipt, int(context.ledger.get_receipt_time()), pending.request
            )
            assert pending.reservation is not None, f"{receipt=} is accepted without a reservation"
            leader = pending.segment.accept_stream(opening, pending.reservation)
            phases_ms = pending.measure_phases(now)
            subscription = pending.reader.bind_stream(receipt, context.outbox.local_id, now)
            leader.propose_acceptance(*slot, subscription, phases_ms, now)

    # The wait for a slot.

    def _wait_for_slot(self, request: NewStream, reader: Reader, *, has_waited: bool, is_from_queue: bool) -> None:
        """A repeat needs no slot, so it waits only with an unknown key."""
        if reader.is_closed:
            return
        clock = self._context.clock
        deadline = min(reader.created_at + MAX_WAIT_SECONDS, reader.get_start_deadline() - _REFUSAL_SECONDS)
        waiting = WaitingRequest(request, reader, has_waited, deadline)
        # An overloaded ledger's window must limit the lookups of refusals, and give each wallet its turn.
        is_ledger_busy = self._queue or self._context.ledger.get_latency_seconds() > _SLOW_LEDGER_SECONDS
        if is_ledger_busy or not self._waitlist.can_free_slot(request):
            self._refuse_new_request(request, reader, self._deny_slot(request))
        elif request.may_be_repeat and not is_from_queue and clock.monotonic() < deadline:
            self._find_key(request, reader, lambda: self._waitlist.add_request(waiting, clock.monotonic()))
        else:
            self._waitlist.add_request(waiting, clock.monotonic())

    def _start_waiting_request(self, waiting: WaitingRequest) -> None:
        self._hold_slot(waiting.request, waiting.reader, has_waited=waiting.has_waited_for_credits, is_from_queue=True)

    def _refuse_waiting_request(self, waiting: WaitingRequest, retry_after_seconds: int) -> None:
        error = self._deny_slot(waiting.request, retry_after_seconds)
        self._refuse_new_request(waiting.request, waiting.reader, error)

    # Refusals.

    def _deny_slot(self, request: NewStream, retry_after_seconds: int | None = None) -> RequestError:
        model, directory = request.model, self._context.handoffs.directory
        increment_count(self._context.metrics.denial_counts, model)
        if directory.estimate_worker_count(directory.find_pool_key(request)):
            message = f"no worker of {model=} has a free slot within the wallet's share"
        else:
            message = f"no worker of {model=} is connected"
        return RequestError("overloaded", message, retry_after_seconds=retry_after_seconds)

    def _abort_request(self, pending: _PendingRequest) -> None:
        """An INTENT that is still on its way is rejected when it commits."""
        self._remove_request(pending)
        if pending.step is _Step.HOLDING:
            pending.segment.count_allocated_receipt(-1)
        elif pending.step is not _Step.JOURNALING:
            pending.segment.withdraw_intent(pending.intent)

    def _remove_request(self, pending: _PendingRequest) -> None:
        del self.pending_requests[pending.intent.receipt]
        self._window_claims.discard(pending.intent.receipt)
        self._holds.release_hold(pending.intent.receipt)

    def _refuse_new_request(self, request: NewStream, reader: Reader, error: RequestError) -> None:
        """A repeat needs neither a slot nor credits, and a refusal would hide a stream that is already billed."""
        if error.code in ("unavailable", "unauthorized"):
            self._fail_request(reader, error)
        else:
            self._find_key(request, reader, partial(self._fail_request, reader, error))

    def _find_key(self, request: NewStream, reader: Reader, handle_unknown_key: Callable[[], None]) -> None:
        if request.idempotency_key is None or request.key_policy is KeyPolicy.GENERATED_REPLACEMENT:
            handle_unknown_key()
        else:
            lookup = FindIdempotencyKey(request.wallet_id, request.idempotency_key, request.request_hash)
            self._lookup_count += 1
            self._context.ledger.reserve(lookup, partial(self._receive_lookup, reader, handle_unknown_key))

    def _shed_request(self, request: NewStream, reader: Reader) -> None:
        """Without a lookup, only a request that cannot be a repeat may be told that it has no stream."""
        code: ErrorCode = "unavailable" if request.may_be_repeat else "overloaded"
        self._fail_request(reader, RequestError(code, LEDGER_OVERLOAD_MESSAGE))

    def _receive_lookup(self, reader: Reader, handle_unknown_key: Callable[[], None], result: ReserveResult) -> None:
        self._lookup_count -= 1
        if result.status == "unknown_key":
            handle_unknown_key()
        else:
            self._answer_request(reader, result)

    def _answer_request(self, reader: Reader, result: ReserveResult) -> None:
        if result.earlier_receipt is not None:
            self._attach_reader(reader, result.earlier_receipt)
        else:
            self._fail_request(reader, describe_status(result.status))

    def _fail_request(self, reader: Reader, error: RequestError) -> None:
        increment_count(self._context.metrics.refusal_counts, error.code)
        reader.fail(error)


def _must_wait_for_credits(refusal: ReserveStatus, *, has_waited: bool) -> bool:
    return not has_waited and refusal in RELEASABLE_REFUSALS
