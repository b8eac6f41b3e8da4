"""Routes messages about a stream to its leader here, or answers them from this member's copy of an ended stream."""

from collections.abc import Callable
from functools import lru_cache, partial

import msgspec

from nobleflow.protocol.identifiers import ProcessId, SegmentId, parse_receipt
from nobleflow.protocol.streams import StreamSummary
from nobleflow.scheduling.messages import (
    ConfirmJobGroup,
    JobReport,
    LeaderMessage,
    OfferSlot,
    RelayRuns,
    ReleaseJob,
    RenewJobGroup,
    StopJob,
)
from nobleflow.scheduling.slots.slot_holds import SlotHolds
from nobleflow.streams.link_delays import LinkDelays
from nobleflow.streams.messages import (
    ConfirmReaderGroup,
    DelayEcho,
    Query,
    QueryResult,
    Refusal,
    ReleaseReader,
    RenewReaderGroup,
    SourceMessage,
    Subscribe,
    Unsubscribe,
)
from nobleflow.streams.segments import SegmentTable
from nobleflow.streams.state import ArchivedStream, decode_archived_stream
from nobleflow.streams.subscriptions import build_update
from nobleflow.streams.token_log import TokenView

_ANY_EPOCH = 1 << 31
_CACHED_STREAM_COUNT = 16


class _NoCopyError(Exception):
    """This member cannot answer. Another may, so it stays silent."""


class _ExpiredError(Exception):
    pass


class StreamDispatcher:
    def __init__(self, table: SegmentTable, holds: SlotHolds) -> None:
        self._holds = holds
        self._table = table
        self._context = table.context
        self._streams = table.context.streams
        self._link_delays = LinkDelays(table.context.outbox)
        # A long backlog is read in many parts. Items never change, and a failed read raises and is not cached.
        self._read_archive = lru_cache(_CACHED_STREAM_COUNT)(self._read_archive_item)
        self._read_tokens = lru_cache(_CACHED_STREAM_COUNT)(self._read_archived_tokens)

    def can_answer(self, receipt: str) -> bool:
        if receipt in self._streams:
            return True
        try:
            self._read_ended_stream(receipt)
        except _NoCopyError:
            return False
        except _ExpiredError:
            pass
        return True

    def receive_worker_message(self, registry_id: ProcessId, message: LeaderMessage, now: float) -> None:
        if isinstance(message, RelayRuns):
            self._table.receive_runs(message.batch, now)
            return
        if isinstance(message, RenewJobGroup):
            refused_ids = self._context.handoffs.grants.renew_group(registry_id, message.renewal_ids, now)
            self._context.outbox.send(registry_id, ConfirmJobGroup(refused_ids))
            return
        if self._holds.receive_message(registry_id, message, now):
            return
        leader = self._streams.get(message.receipt)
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
        elif not self._context.handoffs.search.receive_offer(registry_id, message, now):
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
        leader = self._streams.get(message.receipt)
        if isinstance(message, Unsubscribe):
            if leader:
                leader.receive_unsubscribe(message, now)
            if message.cancels and (
                not leader.has_uncommitted_close if leader else self._knows_every_stream(message.receipt)
            ):
                self._context.outbox.send(process_id, ReleaseReader(message.reader_id))
        elif leader is None:
            self._answer_from_copy(process_id, message)
        elif message.wallet_id not in (None, leader.state.opening.request.wallet_id):
            self._context.outbox.send(process_id, _build_not_found(message))
        elif isinstance(message, Subscribe):
            leader.receive_subscribe(process_id, message, now)
        else:
            leader.receive_query(process_id, message, now)

    def _knows_every_stream(self, receipt: str) -> bool:
        segment_id = parse_receipt(receipt).segment_id
        segment = self._table.segments.get(segment_id)
        return segment.is_leading if segment else self._table.journal.get_phase(segment_id) == "closed"

    def _receive_extra_offer(self, registry_id: ProcessId, offer: OfferSlot, now: float) -> None:
        assert offer.worker_id is not None
        if leader := self._streams.get(offer.receipt):
            leader.receive_extra_offer(registry_id, offer, now)
        else:
            self._context.outbox.send(registry_id, StopJob(offer.receipt, offer.worker_id, 0))

    def _answer_from_copy(self, process_id: ProcessId, message: Subscribe | Query) -> None:
        send = self._context.outbox.send
        try:
            summary, read_tokens = self._read_ended_stream(message.receipt)
        except _NoCopyError:
            self._table.record_search(message.receipt, process_id)
            if isinstance(message, Subscribe):
                self._table.journal.prioritize_replay(parse_receipt(message.receipt).segment_id)
                if process_id == self._context.outbox.local_id:
                    send(process_id, ReleaseReader(message.reader_id))  # A local lease never times out.
            return
        except _ExpiredError:
            retention = "the stream's tokens are past their retention period"
            send(process_id, Refusal(_get_request_id(message), "expired", retention))
            return
        if summary.info.receipt != message.receipt or message.wallet_id not in (None, summary.info.wallet_id):
            send(process_id, _build_not_found(message))
        elif isinstance(message, Subscribe):
            info, tokens = summary.info, read_tokens()
            if vocabulary := self._context.vocabularies.find_vocabulary(
                info.receipt, info.model, tokens.vocabulary_digest
            ):
                send(
                    process_id, build_update(message, info, self._context.token_store, tokens, vocabulary, summary.end)
                )
            elif process_id == self._context.outbox.local_id:
                send(process_id, ReleaseReader(message.reader_id))
        else:
            if not message.includes_prompt:
                summary = msgspec.structs.replace(summary, generation_request=b"")
            send(process_id, QueryResult(message.request_id, summary))

    def _read_ended_stream(self, receipt: str) -> tuple[StreamSummary, Callable[[], TokenView]]:
        """Return the summary and a function that reads the tokens, which a query or a claim does not need."""
        segment_id, stream_index = parse_receipt(receipt)
        phase = self._table.journal.get_phase(segment_id)
        if phase == "deleted":
            raise _ExpiredError
        if phase not in ("active", "closed"):
            raise _NoCopyError
        segment = self._table.segments.get(segment_id)
        state = segment.streams.get(stream_index) if segment else None
        if state is None:
            summary = self._read_archive(segment_id, stream_index).summary
            return summary, partial(self._read_tokens, segment_id, stream_index)
        if state.end is None:
            raise _NoCopyError
        return state.build_summary(includes_prompt=True), state.token_log.get_view

    def _read_archive_item(self, segment_id: SegmentId, stream_index: int) -> ArchivedStream:
        data = self._table.journal.read_archive_item(segment_id, stream_index)
        if data is None:
            raise _NoCopyError
        return decode_archived_stream(data)

    def _read_archived_tokens(self, segment_id: SegmentId, stream_index: int) -> TokenView:
        return self._read_archive(segment_id, stream_index).get_tokens()


def _get_request_id(message: Subscribe | Query) -> int:
    return message.reader_id if isinstance(message, Subscribe) else message.request_id


def _build_not_found(message: Subscribe | Query) -> Refusal:
    return Refusal(_get_request_id(message), "not_found", "this wallet has no stream with that receipt")
