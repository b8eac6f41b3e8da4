"""Readers and re-reads are free, so what they may cost a process is limited."""

from random import Random
from types import SimpleNamespace

import numpy as np
import pytest

from nobleflow.cluster.congestion import CongestionMonitor
from nobleflow.cluster.lease_grants import GrantTable
from nobleflow.cluster.outbox import Outbox
from nobleflow.cluster.reachability import Reachability
from nobleflow.dataplane.decoding import VocabularyTable
from nobleflow.dataplane.readers import TokenFormat
from nobleflow.dataplane.templates import TOKEN_IDS
from nobleflow.dataplane.token_store import TokenStore
from nobleflow.protocol.identifiers import build_receipt, get_segment_members
from nobleflow.protocol.simulated_model import get_simulated_vocabulary
from nobleflow.protocol.streams import NewStream, StreamEnd, StreamInfo
from nobleflow.protocol.timeouts import START_TIMEOUT_SECONDS
from nobleflow.streams.billing.caller import Caller
from nobleflow.streams.leader.subscriptions import Subscriptions, build_update
from nobleflow.streams.messages import MAX_READERS_PER_RECEIPT, SHORT_BACKLOG_TOKENS, ReaderUpdate, Subscribe
from nobleflow.streams.readers.reader import GUARANTEED_READERS_PER_RECEIPT, MAX_EXTRA_READERS
from nobleflow.streams.readers.registry import ReaderRegistry
from nobleflow.streams.records import Open
from nobleflow.streams.state import StreamState
from nobleflow.streams.token_log import TokenView
from tests.unit.api.fakes import PROCESSES, SEGMENT_ID, FakeMembership

PROCESS_ID = PROCESSES[0].process_id
VOCABULARY = get_simulated_vocabulary()
STORE = TokenStore(VocabularyTable(), Random(0))
PART_TOKENS = 512
SECONDS_PER_TOKEN = 20e-6
TICK_SECONDS = 0.01


class Process:
    """A reader registry with a local source of ended streams. Its clock advances while a sink encodes tokens."""

    def __init__(self) -> None:
        self.now = self.encoding_seconds = 0.0
        self._outbox = Outbox(
            PROCESS_ID, lambda: None, lambda: None, get_segment_members, CongestionMonitor(PROCESS_ID)
        )
        reachability = Reachability(self._outbox, FakeMembership(), list)
        clock = SimpleNamespace(monotonic=lambda: self.now)
        self._registry = ReaderRegistry(
            clock, self._outbox, reachability, None, None, Random(0), boot_id=1, request_replay=lambda _: None
        )
        self._streams: dict[str, StreamInfo] = {}

    def open_reader(self, wallet_id: str, stream_index: int, token_count: int) -> SimpleNamespace:
        def write_tokens(data: bytes) -> None:
            token_ids = list(map(int, data.split(b",")))
            sink.token_ids += token_ids
            self.now += SECONDS_PER_TOKEN * len(token_ids)
            self.encoding_seconds += SECONDS_PER_TOKEN * len(token_ids)

        def start(info, output) -> None:
            output.connect(write_tokens, b"", is_chunked=False)
            output.set_format(TokenFormat(template=TOKEN_IDS))

        receipt = build_receipt(SEGMENT_ID, stream_index, wallet_id)
        self._streams[receipt] = StreamInfo(receipt, wallet_id, "model", 0, token_count, False, (), b"")
        sink = SimpleNamespace(is_call_attempt=False, first_reader_id=None, token_ids=[], outcomes=[], start=start)
        sink.end = sink.fail = sink.outcomes.append
        sink.get_start_timeout = lambda: START_TIMEOUT_SECONDS
        sink.reader = self._registry.create_reader(wallet_id, 0, sink)
        sink.reader.bind_stream(receipt, PROCESS_ID, self.now)
        sink.reader.subscribe(self.now)
        return sink

    def run_tick(self) -> float:
        """Return the time for which the tick blocked the event loop."""
        self.now += TICK_SECONDS
        started_at = self.now
        self._registry.request_backlogs()
        while messages := self._outbox.take_local_messages():
            for message in messages:
                if isinstance(message, Subscribe):
                    self._registry.receive_message(PROCESS_ID, self._build_update(message), self.now)
        return self.now - started_at

    def _build_update(self, request: Subscribe) -> ReaderUpdate:
        info = self._streams[request.receipt]
        tokens = TokenView(VOCABULARY.digest, np.arange(info.max_tokens, dtype=np.uint32), ())
        return build_update(request, info, STORE, tokens, VOCABULARY, StreamEnd("length", info.max_tokens, 1))


def test_reader_beyond_the_limit_of_a_receipt_is_refused_until_one_leaves() -> None:
    process = Process()
    sinks = [process.open_reader("alice", 0, 10) for _ in range(MAX_READERS_PER_RECEIPT + 2)]
    assert [error.code for sink in sinks for error in sink.outcomes] == ["concurrency_limit"] * 2
    assert process.open_reader("alice", 1, 10).outcomes == []
    sinks[0].reader.close()
    assert [len(process.open_reader("alice", 0, 10).outcomes) for _ in range(2)] == [0, 1]


def test_extra_readers_of_many_streams_cannot_fill_a_process() -> None:
    def count_admitted_readers(wallet_id: str, stream_index: int) -> int:
        return sum(
            not process.open_reader(wallet_id, stream_index, 10).outcomes for _ in range(MAX_READERS_PER_RECEIPT)
        )

    process = Process()
    reader_count = sum(count_admitted_readers("alice", index) for index in range(20))
    assert MAX_EXTRA_READERS < reader_count <= MAX_EXTRA_READERS + 20 * GUARANTEED_READERS_PER_RECEIPT
    assert count_admitted_readers("bob", 20) == GUARANTEED_READERS_PER_RECEIPT


def test_leader_refuses_the_readers_of_all_processes_beyond_the_limit() -> None:
    outbox = Outbox(PROCESS_ID, lambda: None, lambda: None, get_segment_members, CongestionMonitor(PROCESS_ID))
    store = TokenStore(VocabularyTable(), Random(0))
    request = NewStream(
        wallet_id="alice", key_id="key", model="model", generation_request=b"", prompt_token_estimate=1, max_tokens=1
    )
    state = StreamState(Open(0, "receipt", 0, request), store)
    context = SimpleNamespace(outbox=outbox, reader_grants=GrantTable(), token_store=store)
    subscriptions = Subscriptions(context, state, Caller(state, 300, float, 0))
    subscriptions.set_vocabulary(get_simulated_vocabulary())
    for reader_id in [*range(MAX_READERS_PER_RECEIPT + 1), 0]:
        message = Subscribe("receipt", reader_id, None, 0, needs_info=True, is_paused=False)
        subscriptions.answer_request(PROCESSES[1 + reader_id % 2].process_id, message, 0.0, is_withheld=False)
    [refusal] = [item for batch in outbox.take_batches().values() for item in batch if type(item) is not ReaderUpdate]
    assert (refusal.request_id, refusal.code) == (MAX_READERS_PER_RECEIPT, "concurrency_limit")
    assert len(store) == 1 + MAX_READERS_PER_RECEIPT  # The log, and one subscription for each reader.


def test_replay_takes_a_quarter_of_the_time_in_short_ticks_and_completes() -> None:
    process = Process()
    sinks = [process.open_reader("alice", index, 1200) for index in range(200)]
    while not all(sink.outcomes for sink in sinks):
        assert process.run_tick() <= 4 * PART_TOKENS * SECONDS_PER_TOKEN + 1e-9
        assert process.now < 60
    assert all(sink.token_ids == list(range(1200)) for sink in sinks)
    assert 0.2 < process.encoding_seconds / process.now < 0.35


def test_reconnected_reader_and_other_wallet_do_not_wait_for_a_flood_of_rereads() -> None:
    process = Process()
    flood_sinks = [process.open_reader("alice", index, 200) for index in range(2000)]
    process.run_tick()
    reconnected_sink = process.open_reader("alice", 2000, SHORT_BACKLOG_TOKENS)
    other_sink = process.open_reader("bob", 2001, 4 * PART_TOKENS)
    process.run_tick()
    assert reconnected_sink.outcomes
    while not other_sink.outcomes:
        process.run_tick()
    assert sum(bool(sink.outcomes) for sink in flood_sinks) < 30


@pytest.mark.parametrize(
    ("reason", "next_offset", "is_refused"),
    [("journal_lost", 11, False), ("journal_lost", 100, False), ("journal_lost", 101, True), ("stop", 11, True)],
)
def test_offset_beyond_the_end_is_valid_only_if_tokens_may_be_lost(reason, next_offset, is_refused) -> None:
    receipt, end = build_receipt(SEGMENT_ID, 0, "alice"), StreamEnd(reason, 10, 1)
    info = StreamInfo(receipt, "alice", "model", 0, 100, False, (), b"")
    request = Subscribe(receipt, 1, "alice", next_offset, needs_info=True, is_paused=False)
    tokens = TokenView(VOCABULARY.digest, np.arange(end.token_count, dtype=np.uint32), ())

    update = build_update(request, info, STORE, tokens, VOCABULARY, end)

    if is_refused:
        assert update.code == "invalid"
    else:
        assert update == ReaderUpdate(1, info, None, end.token_count, end)
