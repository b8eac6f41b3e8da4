"""The readers of the clients that are connected to this process."""

from collections import Counter
from collections.abc import Callable
from random import Random

from nobleflow.cluster.lease_table import LeaseTable
from nobleflow.cluster.outbox import Outbox
from nobleflow.cluster.reachability import Reachability
from nobleflow.dataplane.readers import ReaderTable
from nobleflow.protocol.clock import Clock
from nobleflow.protocol.errors import RequestError
from nobleflow.protocol.identifiers import ProcessId, SegmentId
from nobleflow.protocol.ledger import LedgerPort
from nobleflow.protocol.timeouts import KEEPALIVE_CHECK_SECONDS, START_TIMEOUT_SECONDS
from nobleflow.protocol.versions import ClusterVersion
from nobleflow.streams.interface import StreamSink
from nobleflow.streams.messages import (
    ConfirmReaderGroup,
    DelayEcho,
    DelayProbe,
    LiveTokens,
    QueryResult,
    ReaderMessage,
    ReaderUpdate,
    Refusal,
    ReleaseReader,
    RenewReaderGroup,
)
from nobleflow.streams.readers.lost_answers import LostAnswers
from nobleflow.streams.readers.queries import QueryTable
from nobleflow.streams.readers.reader import Reader, ReaderContext
from nobleflow.streams.readers.replay_queue import ReplayQueue

_CLOSE_SEARCH_SECONDS = 300.0
"""The default resume window, after which a leader beyond a partition has ended the stream by itself."""


class ReaderRegistry:
    def __init__(
        self,
        clock: Clock,
        outbox: Outbox,
        reachability: Reachability,
        ledger: LedgerPort,
        cluster_version: ClusterVersion,
        random: Random,
        boot_id: int,
        request_replay: Callable[[float], None],
    ) -> None:
        self._clock = clock
        self._outbox = outbox
        self._random = random
        self.readers: dict[int, Reader] = {}
        self.leases: LeaseTable[Reader] = LeaseTable(outbox, RenewReaderGroup, boot_id)
        self._context = ReaderContext(
            clock,
            outbox,
            reachability,
            ReaderTable(random),
            self.readers,
            {},
            self.leases,
            ReplayQueue(request_replay),
            Counter(),
            {},
            LostAnswers(clock, ledger, cluster_version),
        )
        self.shares = self._context.shares
        self.queries = QueryTable(self._context, ledger, random)
        self.list_disconnected_readers: Callable[[], list[int]] = list
        self._next_silence_check_at = 0.0
        self._cut_link_ids: set[ProcessId] = set()

    def create_reader(self, wallet_id: str | None, next_offset: int, sink: StreamSink) -> Reader:
        return Reader(self._context, wallet_id, next_offset, sink)

    def request_move(self, reader: Reader) -> None:
        """Ask the client to open a connection to another router before it closes this one."""
        if peers := [peer.info for peer in self._context.reachability.list_remote_peers() if peer.load.is_serving]:
            reader.send_comment(f"move {self._random.choice(peers).client_url}")

    def receive_message(self, source_id: ProcessId, message: ReaderMessage, now: float) -> None:
        if isinstance(message, LiveTokens):
            self._context.outputs.write_tokens(message.batch)
        elif isinstance(message, ConfirmReaderGroup):
            self.leases.confirm_group(source_id, message.refused_ids, now)
        elif isinstance(message, DelayProbe):
            self._outbox.send(source_id, DelayEcho(message.sent_at))
        elif isinstance(message, QueryResult):
            self.queries.receive_result(source_id, message, now)
        elif isinstance(message, Refusal):
            error = RequestError(message.code, message.message)
            if message.request_id < 0:
                self.queries.finish_query(message.request_id, error, source_id)
            elif reader := self.readers.get(message.request_id):
                # A repeat can find its key just before the reservation is withdrawn. The next one starts a stream.
                is_retryable = message.is_nonexistent and reader.is_caller and not reader.is_started
                reader.fail(RequestError("unavailable", message.message) if is_retryable else error)
        elif reader := self.readers.get(message.reader_id):
            if isinstance(message, ReaderUpdate):
                reader.receive_update(source_id, message, now)
            elif reader.lease and reader.lease.source_id == source_id:
                reader.search_source(now)
            elif message.is_leaderless:
                reader.handle_leaderless_member()
        elif isinstance(message, ReleaseReader):
            self._context.pending_closes.pop(message.reader_id, None)

    def list_disconnected_receipts(self) -> list[str]:
        """Return the streams whose leader in this process may not know yet that a reader's client has left."""
        readers = filter(None, map(self.readers.get, self.list_disconnected_readers()))
        return sorted({*self._context.closed_receipts, *(reader.get_receipt() for reader in readers)})

    def clear_closed_receipts(self) -> None:
        """Call it when all local messages have been delivered."""
        self._context.closed_receipts.clear()

    def request_backlogs(self) -> None:
        """Call it after each `request_replay`."""
        now = self._clock.monotonic()
        for reader in self._context.replay_queue.take_due_readers(now):
            reader.request_backlog_part(now)

    def handle_link_reset(self, process_id: ProcessId, now: float) -> None:
        for reader in self.leases.list_holders(process_id):
            reader.search_source(now)

    def handle_takeover(self, segment_id: SegmentId, now: float) -> None:
        for reader in self.leases.list_searching_holders(segment_id):
            reader.subscribe(now)

    def check_timeouts(self, now: float) -> None:
        self._repeat_lost_searches(now)
        for reader in self.leases.check_timeouts(now):
            reader.renew_lease(now)
        self._repeat_closes(now)
        self._context.lost_answers.check_timeouts(now)
        if now >= self._next_silence_check_at:
            is_late = now > self._next_silence_check_at + KEEPALIVE_CHECK_SECONDS / 2
            self._next_silence_check_at = now + KEEPALIVE_CHECK_SECONDS
            self._context.outputs.send_keepalives(is_late=is_late)
            for reader in [reader for reader, deadline in self._context.start_deadlines.items() if now > deadline]:
                error = RequestError("unavailable", f"the request was not accepted in {START_TIMEOUT_SECONDS} s")
                reader.fail(error, is_leader_lost=reader.lease is not None and reader.lease.source_id is None)
        self.queries.check_timeouts(now)

    def handle_long_pause(self, pause_seconds: float, now: float) -> None:
        """A new leader may have charged a caller while this process was paused, so its reader needs more time."""
        for reader in self._context.start_deadlines:
            self._context.start_deadlines[reader] += pause_seconds
        for lease in self.leases.ungrouped:
            if lease.source_id is None:
                lease.start_search(now)

    def _repeat_lost_searches(self, now: float) -> None:
        """Searches are forwarded once a link is known to be cut. A skipped one could time out before its repetition."""
        previous_ids, self._cut_link_ids = self._cut_link_ids, set(self._context.reachability.cut_link_ids)
        if new_ids := self._cut_link_ids - previous_ids:
            for lease, reader in list(self.leases.ungrouped.items()):
                if any(map(lease.has_asked, new_ids)):
                    reader.subscribe(now)

    def _repeat_closes(self, now: float) -> None:
        for reader_id, (lease, message) in list(self._context.pending_closes.items()):
            if lease.is_local:  # Such a lease never times out.
                lease.start_search(now)
            elif lease.get_search_seconds(now) > _CLOSE_SEARCH_SECONDS:
                del self._context.pending_closes[reader_id]
            elif lease.is_renewal_due(self._outbox, now):
                lease.send_renewal(self._outbox, message, now)
