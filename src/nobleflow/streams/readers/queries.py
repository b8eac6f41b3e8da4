"""The queries of this process, which it repeats until a member of the stream's segment has answered.

A client learns nothing of a deleted stream. A deletion needs a committed SETTLED and succeeds only once the ledger has
it. So either the ledger, or a leader that has confirmed its leadership and still has the stream, can rule one out.
See journal/deletion-lookups.md.
"""

from collections.abc import Callable, Sequence
from dataclasses import dataclass
from functools import partial
from itertools import count
from random import Random

from nobleflow.cluster.leader_hints import HINTED_ANSWER_SECONDS
from nobleflow.protocol.errors import RequestError
from nobleflow.protocol.identifiers import ProcessId
from nobleflow.protocol.ledger import ClusterMetadata
from nobleflow.protocol.streams import StreamSummary
from nobleflow.protocol.timeouts import LEDGER_WAIT_SECONDS, START_TIMEOUT_SECONDS
from nobleflow.streams.messages import NOT_FOUND_MESSAGE, Query, QueryResult
from nobleflow.streams.readers.deletion_lookups import DeletionLookups
from nobleflow.streams.readers.reader import ReaderContext

QueryCallback = Callable[[StreamSummary | RequestError, int], None]

_RETRY_SECONDS = 0.15
_MAX_QUERY_SECONDS = START_TIMEOUT_SECONDS
"""Its timeout grows while messages are late, but a request is still answered in time."""


@dataclass(slots=True)
class _PendingQuery:
    message: Query
    callback: Callable[[StreamSummary | RequestError | None, int], None]
    """It gets None only from `check_deletion`, whose lookup needs no answer of a member."""
    started_at: float
    retry_at: float
    checks_deletion: bool
    awaits_lookup: bool = False
    attempt_count: int = 0
    asked_ids: Sequence[ProcessId] = ()
    """The receivers of the last attempt. Only their backlog and this process's postpone the next one."""
    answer: tuple[StreamSummary, ProcessId] | None = None
    """From a copy of the ended stream. It waits for the lookup, or for the leader's answer to an internal query."""


class QueryTable:
    def __init__(self, context: ReaderContext, metadata: ClusterMetadata, random: Random) -> None:
        self._context = context
        self._outbox = context.outbox
        self._lookups = DeletionLookups(metadata)
        self._queries: dict[int, _PendingQuery] = {}
        # A random start keeps ids apart across processes and boots, so a late message never reaches another query.
        self.request_ids = count(-1 - random.getrandbits(62), -1)

    def start_query(self, message: Query, callback: QueryCallback, *, checks_deletion: bool, is_local: bool) -> None:
        def receive_outcome(outcome: StreamSummary | RequestError | None, source_id: ProcessId) -> None:
            assert outcome is not None, f"receipt={message.receipt}: a lookup preceded the answer"
            callback(outcome, source_id)

        checks_deletion &= not (message.is_internal or message.reports_close)
        query = self._add_query(message, receive_outcome, checks_deletion=checks_deletion)
        if is_local:
            self._outbox.send(self._outbox.local_id, message)
        else:
            self._ask_members(query, query.started_at)

    def check_deletion(
        self, receipt: str, wallet_id: str, leader_id: ProcessId | None, callback: Callable[[RequestError | None], None]
    ) -> None:
        """Call back with None if the stream was not deleted before this call.

        The ledger is asked if `leader_id` is None, as for an ended stream, or if the leader is busy with a takeover,
        has a backlog or commits slowly. If the first answer is late, the segment's members are asked too.
        """
        message = Query(receipt, next(self.request_ids), wallet_id, cancels=False)
        query = self._add_query(
            message,
            lambda outcome, _: callback(outcome if isinstance(outcome, RequestError) else None),
            checks_deletion=True,
        )
        if leader_id is None:
            self._start_lookup(query)
            return
        query.retry_at = query.started_at + HINTED_ANSWER_SECONDS
        is_busy = self._outbox.leader_hints.is_busy(leader_id, query.started_at)
        if is_busy or self._outbox.expects_slow_commits or self._outbox.get_backlog_seconds([leader_id]):
            self._start_lookup(query)
        else:
            query.asked_ids = (leader_id,)
            self._outbox.send(leader_id, message)
            self._outbox.request_proposal()  # The stream may be stalled, so this does not wait for the tick.

    def receive_result(self, source_id: ProcessId, result: QueryResult, now: float) -> None:
        if (query := self._queries.get(result.request_id)) is None:
            return
        message, is_from_leader = query.message, not (result.is_provisional or _has_settlement(result.summary))
        if query.checks_deletion and not is_from_leader:
            query.answer = result.summary, source_id
            self._start_lookup(query)
        elif not result.is_provisional or not message.is_internal or message.cancels:
            self.finish_query(result.request_id, result.summary, source_id)
        elif query.answer is None:  # The queries of operators and workers depend on the settlement.
            query.answer = result.summary, source_id
            self._ask_members(query, now)

    def finish_query(self, request_id: int, outcome: StreamSummary | RequestError | None, source_id: ProcessId) -> None:
        if query := self._queries.pop(request_id, None):
            self._lookups.remove_read(request_id)
            query.callback(outcome, source_id)

    def check_timeouts(self, now: float) -> None:
        search_seconds = min(self._outbox.compute_search_timeout(self._outbox.max_timeout_factor), _MAX_QUERY_SECONDS)
        if self._outbox.expects_slow_commits:  # A leader confirms its leadership by a commit.
            search_seconds = _MAX_QUERY_SECONDS
        for query in list(self._queries.values()):
            needs_ledger = query.awaits_lookup or query.message.deletes
            if now > query.started_at + (max(search_seconds, LEDGER_WAIT_SECONDS) if needs_ledger else search_seconds):
                self.finish_query(query.message.request_id, *self._get_outcome_at_timeout(query))
            elif self._is_retry_due(query, now) and not (query.answer and _has_settlement(query.answer[0])):
                self._context.reachability.watch_members(query.message.receipt)
                self._ask_members(query, now)

    def _is_retry_due(self, query: _PendingQuery, now: float) -> bool:
        """The backlog counts twice, because an answer also waits for a commit."""
        return now >= query.retry_at and now >= query.retry_at + 2 * self._outbox.get_backlog_seconds(query.asked_ids)

    def _add_query(
        self,
        message: Query,
        callback: Callable[[StreamSummary | RequestError | None, int], None],
        *,
        checks_deletion: bool,
    ) -> _PendingQuery:
        now = self._context.clock.monotonic()
        query = _PendingQuery(message, callback, now, now + _RETRY_SECONDS, checks_deletion)
        self._queries[message.request_id] = query
        return query

    def _start_lookup(self, query: _PendingQuery) -> None:
        if not query.awaits_lookup:
            query.awaits_lookup = True
            message = query.message
            self._lookups.add_read(message.request_id, message.receipt, partial(self._receive_lookup, query))

    def _receive_lookup(self, query: _PendingQuery, is_deleted: bool) -> None:
        summary, source_id = query.answer or (None, self._outbox.local_id)
        outcome = RequestError("not_found", NOT_FOUND_MESSAGE) if is_deleted else summary
        self.finish_query(query.message.request_id, outcome, source_id)

    def _get_outcome_at_timeout(self, query: _PendingQuery) -> tuple[StreamSummary | RequestError, ProcessId]:
        if query.awaits_lookup:
            reason = "this router cannot ask the ledger whether the stream was deleted; ask another"
        elif query.answer:
            return query.answer
        elif query.message.deletes:
            reason = "two routers and the ledger have not stored the deletion yet; repeat it"
        else:
            reason = "this router cannot reach the stream's quorum; ask another"
        return self._context.build_unavailable_error(query.message.receipt, reason), self._outbox.local_id

    def _ask_members(self, query: _PendingQuery, now: float) -> None:
        message = query.message
        query.retry_at = now + _RETRY_SECONDS * self._outbox.timeout_factor
        member_ids = self._outbox.find_members(message.receipt)
        if message.includes_prompt and message.wallet_id is not None:
            # Each member would send the whole prompt, so they are asked in turn. The first round omits failing ones.
            query.attempt_count += 1
            healthy_ids = self._context.reachability.list_healthy_ids(member_ids)
            if query.attempt_count <= len(healthy_ids):
                member_ids = healthy_ids
            member_ids = (member_ids[(message.request_id + query.attempt_count) % len(member_ids)],)
        query.asked_ids = member_ids
        for member_id in member_ids:
            self._outbox.send(member_id, message)


def _has_settlement(summary: StreamSummary) -> bool:
    return summary.is_settled or summary.is_settlement_refused
