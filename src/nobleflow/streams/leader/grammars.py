"""Verifies the tokens of streams that have a grammar, before their writers get them. See journal/structured-output.md.

One process has the matchers of all wallets. A wallet whose grammars exceed its limits is isolated in another for a
time, so it delays only itself. A matcher is disposable: without one, runs are dropped until their stream's tokens have
committed. A new one then replays those, and the worker sends the rest again. After a takeover, matchers are
opened a few at a time, between the runs of the others. See journal/reopening-matchers.md.
"""

import logging
from collections import deque
from collections.abc import Callable, Iterator
from dataclasses import dataclass, field
from functools import partial
from itertools import count
from random import Random
from typing import TYPE_CHECKING

import msgspec

from nobleflow.dataplane.batches import Run, RunBatch
from nobleflow.dataplane.decoding import VocabularyTable
from nobleflow.dataplane.matchers import MatcherRow, MatcherTable, Submission
from nobleflow.dataplane.tables import INDEX_MASK, view_rows
from nobleflow.dataplane.writers import WriterEvent, WriterRow, WriterTable
from nobleflow.grammar.messages import (
    RUN_ENTRY,
    Failure,
    GrammarChannel,
    GrammarProcesses,
    OpenMatcher,
    Reply,
    Verdicts,
    VerifyRuns,
)
from nobleflow.protocol.grammars import CONTROL_TOKEN_PATTERN

if TYPE_CHECKING:
    from nobleflow.streams.leader.stream_leader import StreamLeader

logger = logging.getLogger(__name__)

ISOLATION_SECONDS = 600.0
MAX_ISOLATED_PROCESSES = 8
"""Further isolated wallets share the one that has the fewest bytes of grammars."""
_MAX_PROCESSES_PER_WALLET = 4
MAX_ISOLATED_BYTES = 2 << 20
"""Of the grammars of one isolated process, before its wallet gets another. Matchers take about 100 times as much."""
MIN_OPENING_BYTES, _MAX_OPENING_BYTES = 64 << 10, 1 << 20
_OPENING_SECONDS = 0.1
"""A process gets as many unanswered openings as it has lately handled in this time."""
_WRITER_EVENTS = {Failure.INVALID_TOKEN: WriterEvent.GRAMMAR_VIOLATION, Failure.EARLY_STOP: WriterEvent.EARLY_STOP}


class _RequestGrammar(msgspec.Struct, gc=False):
    grammar: str = ""


_decode_grammar = msgspec.msgpack.Decoder(_RequestGrammar).decode


@dataclass(slots=True, eq=False)
class _Process:
    number: int
    is_shared: bool
    channel: GrammarChannel = field(init=False)
    streams: "dict[int, _Stream]" = field(default_factory=dict)
    """By matcher id."""
    waiting_streams: "dict[_Stream, None]" = field(default_factory=dict)
    """An ordered set of those whose matchers it will open."""
    grammar_bytes: int = 0
    """Of the grammars of both."""
    opening_bytes: int = 0
    """Of the grammars and answers whose openings it has not answered."""
    max_opening_bytes: int = field(default_factory=lambda: MIN_OPENING_BYTES)
    submissions: deque[tuple[Submission, int]] = field(default_factory=deque)
    """Each with its part of `opening_bytes`."""
    openings: list[OpenMatcher] = field(default_factory=list)
    closed_ids: list[int] = field(default_factory=list)
    """Both go with the next request."""


@dataclass(slots=True, eq=False)
class _Stream:
    leader: "StreamLeader"
    writer: WriterRow
    row: MatcherRow = field(init=False)
    process: _Process | None = None
    grammar_bytes: int = 0
    has_exceeded_limits: bool = False
    """In an isolated process, where the cause may have been another stream or a signal."""


class GrammarVerification:
    def __init__(
        self,
        processes: GrammarProcesses,
        writers: "WriterTable[StreamLeader]",
        vocabularies: VocabularyTable,
        random: Random,
        run_input: Callable[[Callable[[float], None]], None],
        accept_runs: Callable[[RunBatch, bool, float], None],
    ) -> None:
        """`run_input` calls a handler of a process's output as for a peer's message, with the time.

        `accept_runs` gets verified runs, whether one of them may end a stall, and the time.
        """
        self.prepare_processes = processes.prepare_processes
        self.stream_count = 0
        self.queued_runs = RunBatch(bytearray(), bytearray())
        self._open_channel = processes.open_channel
        self._writers = writers.table
        self._matchers: MatcherTable[_Stream] = MatcherTable(writers.table, vocabularies, random)
        self._run_input = run_input
        self._accept_runs = accept_runs
        self._processes: dict[tuple[str, int] | None, _Process] = {}
        """By the isolated wallet for which it was started, and an index. The key of the shared one is None."""
        self._isolation_deadlines: dict[str, float] = {}
        """By wallet."""
        self._numbers = count(1)

    def add_stream(self, leader: "StreamLeader", writer: WriterRow) -> None:
        if grammar := _decode_grammar(leader.request.generation_request).grammar:
            stream = _Stream(leader, writer, grammar_bytes=len(grammar))
            stream.row = self._matchers.table.allocate_row(stream)
            stream.row.trigger_token_id = int(match[1]) if (match := CONTROL_TOKEN_PATTERN.search(grammar)) else -1
            writer.matcher_index = stream.row.handle & INDEX_MASK
            self.stream_count += 1

    def remove_stream(self, writer: WriterRow) -> None:
        stream = self._find_stream(writer)
        self._close_matcher(stream)
        self._matchers.table.release_row(stream.row)
        self.stream_count -= 1

    def queue_runs(self, batch: RunBatch) -> None:
        """`batch` may also have runs of other streams."""
        self.queued_runs.runs += batch.runs
        self.queued_runs.token_ids += batch.token_ids

    def submit_runs(self, now: float) -> None:
        """Send the queued runs to their processes. Call it once per tick, because each round trip is expensive."""
        batch, self.queued_runs = self.queued_runs, RunBatch(bytearray(), bytearray())
        for stream in (outdated_streams := dict.fromkeys(self._matchers.list_outdated_owners(batch))):
            if stream.process and stream in stream.process.waiting_streams:
                continue
            self._close_matcher(stream)
            if stream.leader.state.token_count == stream.writer.next_offset:
                process = stream.process = self._choose_process(stream.leader, now)
                process.waiting_streams[stream] = None
                process.grammar_bytes += stream.grammar_bytes
        gap_handles = []
        for process in list(self._processes.values()):
            earlier_bytes = process.opening_bytes
            while process.waiting_streams and process.opening_bytes < process.max_opening_bytes:
                stream = next(iter(process.waiting_streams))
                self._open_matcher(process, stream)
                if stream not in outdated_streams:  # Its runs were dropped while it waited.
                    gap_handles.append(stream.writer.handle)
            submission = self._matchers.submit_runs(batch, process.number)
            gap_handles += submission.gap_handles
            if submission.batch.runs or process.openings:
                entries, data = bytes(submission.entries), submission.data
                process.channel.send_request(VerifyRuns(process.openings, process.closed_ids, entries, data))
                process.submissions.append((submission, process.opening_bytes - earlier_bytes))
                process.openings, process.closed_ids = [], []
        for handle in gap_handles:
            self._writers.get_owner(handle).handle_writer_event(WriterEvent.GAP, 0, now)

    def awaits_shared_process(self) -> bool:
        """No tick waits for an isolated process, whose grammars are slow."""
        return (process := self._processes.get(None)) is not None and bool(process.submissions)

    def awaits_verdict(self, writer: WriterRow) -> bool:
        """Return whether the stream's worker has sent runs that only this router keeps from its writer."""
        row = self._matchers.table.get_row(writer.matcher_index)
        if not row.matcher_id:
            return self._find_stream(writer).process is not None
        return row.pending_run_count > 0 and row.epoch == writer.epoch

    def _find_stream(self, writer: WriterRow) -> _Stream:
        table = self._matchers.table
        return table.get_owner(table.get_row(writer.matcher_index).handle)

    def _open_matcher(self, process: _Process, stream: _Stream) -> None:
        """Its writer has accepted no token while it waited, so all its tokens have committed."""
        leader, writer, row = stream.leader, stream.writer, stream.row
        del process.waiting_streams[stream]
        row.matcher_id, row.channel_number, row.epoch = next(self._numbers), process.number, writer.epoch
        row.sent_offset = row.verified_offset = writer.next_offset
        process.streams[row.matcher_id] = stream
        answer = self._matchers.encode_tokens(writer, leader.state.token_log.get_view().token_ids)
        account = leader.request.wallet_id if process.is_shared else leader.receipt
        grammar = _decode_grammar(leader.request.generation_request).grammar
        process.openings.append(OpenMatcher(row.matcher_id, leader.request.wallet_id, account, grammar, answer))
        process.opening_bytes += len(grammar) + len(answer)

    def _close_matcher(self, stream: _Stream) -> None:
        if process := stream.process:
            if stream.row.matcher_id:
                del process.streams[stream.row.matcher_id]
                process.closed_ids.append(stream.row.matcher_id)
            process.waiting_streams.pop(stream, None)
            process.grammar_bytes -= stream.grammar_bytes
            stream.process, stream.row.matcher_id, stream.row.pending_run_count = None, 0, 0
            if not (process.streams or process.waiting_streams or process.is_shared):
                self._remove_process(process)

    def _choose_process(self, leader: "StreamLeader", now: float) -> _Process:
        wallet_id = leader.request.wallet_id
        is_isolated = leader.request.has_expensive_grammar or self._isolation_deadlines.get(wallet_id, now) > now
        key = self._choose_isolated_key(wallet_id) if is_isolated else None
        if key in self._processes:
            return self._processes[key]
        isolated_processes = [process for process in self._processes.values() if not process.is_shared]
        if is_isolated and len(isolated_processes) >= MAX_ISOLATED_PROCESSES:
            return min(isolated_processes, key=lambda process: process.grammar_bytes)
        process = self._processes[key] = _Process(next(self._numbers) % (1 << 31), is_shared=not is_isolated)
        process.channel = self._open_channel(
            lambda reply: self._run_input(partial(self._receive_verdicts, process, reply)),
            lambda matcher_id: self._run_input(partial(self._handle_exit, process, matcher_id)),
            is_shared=process.is_shared,
        )
        return process

    def _choose_isolated_key(self, wallet_id: str) -> tuple[str, int]:
        """Prefer the first of the wallet's processes that is not full, which may be a new one."""
        byte_counts = {
            (wallet_id, index): process.grammar_bytes if (process := self._processes.get((wallet_id, index))) else 0
            for index in range(_MAX_PROCESSES_PER_WALLET)
        }
        return min(byte_counts, key=lambda key: max(byte_counts[key], MAX_ISOLATED_BYTES))

    def _remove_process(self, process: _Process) -> None:
        process.channel.close()
        self._processes = {key: other for key, other in self._processes.items() if other is not process}

    def _receive_verdicts(self, process: _Process, reply: Reply, now: float) -> None:
        assert isinstance(reply, Verdicts)
        submission, opening_bytes = process.submissions.popleft()
        process.opening_bytes -= opening_bytes
        if process.waiting_streams and opening_bytes:
            byte_count = int(opening_bytes * _OPENING_SECONDS / max(reply.opening_seconds, 1e-4))
            process.max_opening_bytes = min(max(byte_count, MIN_OPENING_BYTES), _MAX_OPENING_BYTES)
        elif not process.waiting_streams:
            process.max_opening_bytes = MIN_OPENING_BYTES
        for stream, epoch, failure in self._list_failures(process, submission, reply):
            if failure is Failure.TOO_COMPLEX:
                self._handle_excess(stream, now)
                continue
            self._close_matcher(stream)
            if stream.writer.is_open and stream.writer.epoch == epoch:
                stream.writer.is_open = False
                stream.leader.handle_writer_event(_WRITER_EVENTS[failure], 0, now)
        self._accept_runs(submission.batch, self._matchers.confirm_runs(submission), now)
        if process.waiting_streams and opening_bytes:
            self.submit_runs(now)

    def _list_failures(
        self, process: _Process, submission: Submission, verdicts: Verdicts
    ) -> Iterator[tuple[_Stream, int, Failure]]:
        """Skip the matchers that are closed by then."""
        for index, failure in verdicts.failures:
            if stream := process.streams.get(RUN_ENTRY.unpack_from(submission.entries, index * RUN_ENTRY.size)[0]):
                yield stream, view_rows(Run, submission.batch.runs)[index].epoch, failure

    def _handle_exit(self, process: _Process, matcher_id: int, now: float) -> None:
        logger.warning("a grammar process has exited", extra={"streams": len(process.streams)})
        if stream := process.streams.get(matcher_id):
            self._handle_excess(stream, now)
        for stream in [*process.streams.values(), *process.waiting_streams]:
            self._close_matcher(stream)
        self._remove_process(process)

    def _handle_excess(self, stream: _Stream, now: float) -> None:
        process, leader, wallet_id = stream.process, stream.leader, stream.leader.request.wallet_id
        assert process is not None
        if not process.is_shared:
            self._close_matcher(stream)
            if stream.has_exceeded_limits:
                logger.warning("a grammar is too complex", extra={"receipt": leader.receipt})
                leader.end_stream("invalid_prompt", now)
            stream.has_exceeded_limits = True
            return
        logger.info("isolating a wallet's grammars", extra={"wallet_id": wallet_id, "receipt": leader.receipt})
        self._isolation_deadlines = {key: time for key, time in self._isolation_deadlines.items() if time > now}
        self._isolation_deadlines[wallet_id] = now + ISOLATION_SECONDS
        for other in [*process.streams.values(), *process.waiting_streams]:
            if other.leader.request.wallet_id == wallet_id:
                self._close_matcher(other)
