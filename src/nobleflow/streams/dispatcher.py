"""Routes messages about a stream to its leader here, or to this member's copy of an ended stream."""

from functools import partial

from nobleflow.protocol.identifiers import ProcessId, parse_receipt
from nobleflow.scheduling.messages import (
    ConfirmAbsence,
    ConfirmJobGroup,
    JobReport,
    LeaderMessage,
    OfferSlot,
    RelayRuns,
    ReleaseJob,
    RenewJobGroup,
    ReportAbsence,
    StopJob,
)
from nobleflow.scheduling.slots.slot_holds import SlotHolds
from nobleflow.streams.leader.stream_leader import StreamLeader
from nobleflow.streams.messages import (
    ConfirmReaderGroup,
    DelayEcho,
    Query,
    ReleaseReader,
    RenewReaderGroup,
    SourceMessage,
    Subscribe,
    Unsubscribe,
)
from nobleflow.streams.readers.ended_streams import EndedStreams, build_not_found, is_deletion, is_internal_query
from nobleflow.streams.readers.link_delays import LinkDelays
from nobleflow.streams.segments.table import SegmentTable

_ANY_EPOCH = 1 << 31


class StreamDispatcher:
    def __init__(self, table: SegmentTable, holds: SlotHolds) -> None:
        self._holds = holds
        self._table = table
        self._context = table.context
        self._find_stream_leader = table.inherited_streams.find_leader
        self._link_delays = LinkDelays(table.context.outbox)
        self._ended_streams = EndedStreams(table)

    def can_answer(self, receipt: str) -> bool:
        return self._find_stream_leader(receipt) is not None or self._ended_streams.can_answer(receipt)

    def receive_worker_message(self, registry_id: ProcessId, message: LeaderMessage, now: float) -> None:
        if isinstance(message, RelayRuns):
            self._table.receive_runs(message.batch, now)
            return
        if isinstance(message, RenewJobGroup):
            refused_ids = self._context.handoffs.grants.renew_group(registry_id, message.renewal_ids, now)
            self._context.outbox.send(registry_id, ConfirmJobGroup(refused_ids))
            return
        if isinstance(message, JobReport) and self._holds.receive_report(registry_id, message, now):
            return
        leader = self._find_stream_leader(message.receipt)
        if isinstance(message, JobReport):
            if leader:
                leader.receive_report(registry_id, message, now)
            elif self.can_answer(message.receipt):
                self._context.outbox.send(registry_id, StopJob(message.receipt, message.worker_id, _ANY_EPOCH))
            elif self._knows_every_stream(message.receipt):  # The job is of a request that was not accepted.
                self._context.outbox.send(registry_id, StopJob(message.receipt, message.worker_id, 0))
            else:
                self._table.record_search(message.receipt, registry_id)
                if registry_id == self._context.outbox.local_id:
                    self._context.outbox.send(registry_id, ReleaseJob(message.receipt, message.worker_id))
        elif isinstance(message, ReportAbsence):
            if leader:
                recalls_worker = leader.receive_absence(message, now)
                self._context.outbox.send(
                    registry_id, ConfirmAbsence(message.receipt, message.worker_id, recalls_worker)
                )
        elif not self._context.handoffs.acquirer.receive_offer(registry_id, message, now):
            self._receive_extra_offer(registry_id, message, now)

    def receive_reader_message(self, process_id: ProcessId, message: SourceMessage, now: float) -> None:
        if isinstance(message, DelayEcho):
            self._link_delays.receive_echo(process_id, message.sent_at, now)
            return
        if isinstance(message, Subscribe | RenewReaderGroup) and self._link_delays.is_backlogged(process_id, now):
            return
        if isinstance(message, RenewReaderGroup):
            refused_ids = self._context.reader_grants.renew_group(process_id, message.renewal_ids, now)
            self._context.outbox.send(process_id, ConfirmReaderGroup(refused_ids))
            return
        if isinstance(message, Unsubscribe):
            if leader := self._find_stream_leader(message.receipt):
                leader.receive_unsubscribe(message, now)
            if message.cancels and (
                not leader.has_uncommitted_close if leader else self._knows_every_stream(message.receipt)
            ):
                self._context.outbox.send(process_id, ReleaseReader(message.reader_id))
        elif (leader := self._find_leader(message)) is None:
            self._ended_streams.answer_request(process_id, message)
        elif message.wallet_id not in (None, leader.state.opening.request.wallet_id):
            self._context.outbox.send(process_id, build_not_found(message))
        elif isinstance(message, Subscribe):
            leader.receive_subscribe(process_id, message, now)
        else:
            if message.cancels and leader.state.info:
                leader.cancel_stream(now)
            # A later leader may have shown a client more than this one knows.
            answer_query = partial(self._answer_confirmed_query, process_id, message)
            self._table.journal.confirm_leadership(parse_receipt(message.receipt).segment_id, answer_query)

    def _answer_confirmed_query(self, process_id: ProcessId, query: Query) -> None:
        if leader := self._find_leader(query):
            leader.receive_query(process_id, query, self._context.clock.monotonic())
        else:
            self._ended_streams.answer_request(process_id, query)

    def _find_leader(self, request: Subscribe | Query) -> StreamLeader | None:
        """Return None if `request` is for this member's copy of an ended stream."""
        leader = self._find_stream_leader(request.receipt)
        return None if leader and leader.state.end is not None and self._concerns_deletion(request) else leader

    def _concerns_deletion(self, request: Subscribe | Query) -> bool:
        is_deleted = self._ended_streams.is_deleted(request.receipt)
        return is_deletion(request) or (is_deleted and not is_internal_query(request))

    def _knows_every_stream(self, receipt: str) -> bool:
        segment_id = parse_receipt(receipt).segment_id
        segment = self._table.segments.get(segment_id)
        return segment.is_leading if segment else self._table.journal.get_phase(segment_id) == "closed"

    def _receive_extra_offer(self, registry_id: ProcessId, offer: OfferSlot, now: float) -> None:
        assert offer.worker_id is not None
        if leader := self._find_stream_leader(offer.receipt):
            leader.receive_extra_offer(registry_id, offer, now)
        elif not self._holds.has_slot(registry_id, offer):
            self._context.outbox.send(registry_id, StopJob(offer.receipt, offer.worker_id, 0))
