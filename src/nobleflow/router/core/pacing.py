"""Decides when the messages to each peer leave, as one frame. See journal/cells.md and journal/overload.md.

A frame costs both ends as much CPU as several tokens. After a router's failure its clients and workers are everywhere,
and a frame for each peer in each tick would overload the processes that took over its streams. A congested link
gets fewer frames too.
"""

from itertools import groupby
from math import inf
from typing import cast

from msgspec import Struct

from nobleflow.cluster.interface import MembershipView
from nobleflow.dataplane.batches import join_batches
from nobleflow.journal.messages import Heartbeat, HeartbeatReply
from nobleflow.protocol.identifiers import ProcessId
from nobleflow.protocol.timeouts import MAX_FRAME_WAIT_SECONDS, RENEWAL_INTERVAL_SECONDS
from nobleflow.router.core.ticks import NoRuns
from nobleflow.scheduling.messages import ConfirmJobGroup, RelayRuns, RenewJob
from nobleflow.streams.messages import ConfirmReaderGroup, DelayEcho, DelayProbe, LiveTokens

TOKEN_FRAMES_PER_SECOND = 300
"""To all peers that are not neighbors. The usual few never wait."""
_ECHO_WAIT_SECONDS = 2 * RENEWAL_INTERVAL_SECONDS
"""Only a process that renews readers is probed, so the echo can share the frame of its next renewal."""

_TOKEN_TYPES = frozenset({LiveTokens, RelayRuns, NoRuns})
_SAME_TICK_TYPES = frozenset({Heartbeat, HeartbeatReply, RenewJob})
_PIGGYBACKED_TYPES = _SAME_TICK_TYPES | {ConfirmJobGroup, ConfirmReaderGroup, DelayProbe, DelayEcho}
"""These wait for another frame to their peer: `_SAME_TICK_TYPES` for a tick, the rest MAX_FRAME_WAIT_SECONDS."""
_DEFERRABLE_TYPES = _TOKEN_TYPES | _PIGGYBACKED_TYPES
_ACTIVE_PEER_SECONDS = 0.5

Batches = dict[ProcessId, list[Struct]]


class FramePacer:
    """Any other type of message is due at once. The waiting ones go before it, so the order never changes."""

    def __init__(self, membership: MembershipView) -> None:
        self._membership = membership
        self._waiting_batches: Batches = {}
        self._due_times: dict[ProcessId, float] = {}
        self._token_times: dict[ProcessId, float] = {}
        """The start of the last tick in which tokens went to each peer that is not a neighbor."""
        self._neighbor_ids: set[ProcessId] = set()
        self._due_ids: dict[ProcessId, None] = {}
        """Their batches wait only while the link is congested."""
        self._next_send_times: dict[ProcessId, float] = {}
        self._tick_seconds = self._tick_started_at = self._token_interval_seconds = 0.0

    @property
    def has_due_batches(self) -> bool:
        return bool(self._due_ids)

    def start_tick(self, tick_seconds: float, now: float) -> None:
        """With `tick_seconds` of 0, nothing waits."""
        self._tick_seconds, self._tick_started_at = tick_seconds, now
        self._neighbor_ids = (
            {peer.info.process_id for peer in self._membership.list_neighbors()} if tick_seconds else set()
        )
        self._token_times = {key: time for key, time in self._token_times.items() if time > now - _ACTIVE_PEER_SECONDS}
        interval_seconds = min(len(self._token_times) / TOKEN_FRAMES_PER_SECOND, MAX_FRAME_WAIT_SECONDS)
        self._token_interval_seconds = interval_seconds if interval_seconds > tick_seconds else 0.0
        self._due_ids |= {key: None for key, time in self._due_times.items() if time <= now or not tick_seconds}

    def select_due_batches(self, new_batches: Batches, now: float) -> Batches:
        if not (new_batches or self._due_ids):
            return new_batches
        for process_id, messages in new_batches.items():
            self._waiting_batches.setdefault(process_id, []).extend(messages)
            if not (self._tick_seconds and self._defer_batch(process_id, set(map(type, messages)))):
                self._due_ids[process_id] = None
        process_ids = [key for key in self._due_ids if now >= self._next_send_times.get(key, now)]
        return {process_id: self._take_batch(process_id, now) for process_id in process_ids}

    def _defer_batch(self, process_id: ProcessId, added_types: set[type[Struct]]) -> bool:
        if not added_types <= _DEFERRABLE_TYPES:
            return False
        due_time = self._tick_started_at + (
            _ECHO_WAIT_SECONDS if added_types == {DelayEcho} else MAX_FRAME_WAIT_SECONDS
        )
        if not added_types <= _PIGGYBACKED_TYPES:
            allowed_time = self._token_times.get(process_id, -inf) + self._token_interval_seconds
            if allowed_time <= self._tick_started_at:
                return False
            # The first tick that may send them usually adds tokens of its own.
            due_time = allowed_time + self._tick_seconds
        if added_types & _SAME_TICK_TYPES:
            due_time = self._tick_started_at
        self._due_times[process_id] = min(due_time, self._due_times.get(process_id, inf))
        return True

    def _take_batch(self, process_id: ProcessId, now: float) -> list[Struct]:
        del self._due_ids[process_id]
        self._due_times.pop(process_id, None)
        if interval_seconds := self._membership.congestion.frame_intervals.get(process_id):
            self._next_send_times[process_id] = now + interval_seconds
        else:
            self._next_send_times.pop(process_id, None)
        messages = self._waiting_batches.pop(process_id)
        types = list(map(type, messages))
        if types.count(RelayRuns) > 1:
            messages = _merge_runs(messages)
        if process_id not in self._neighbor_ids and not _TOKEN_TYPES.isdisjoint(types):
            self._token_times[process_id] = self._tick_started_at
            if self._token_interval_seconds and RelayRuns in types:
                messages.append(NoRuns())  # The receiver must not wait for runs in a later tick.
        return messages


def _merge_runs(messages: list[Struct]) -> list[Struct]:
    """A batch costs its leader as much as a hundred runs, and after a takeover each stream's backlog is one."""
    merged_messages: list[Struct] = []
    for message_type, group in groupby(messages, type):
        if message_type is RelayRuns:
            merged_messages.append(RelayRuns(join_batches([cast(RelayRuns, message).batch for message in group])))
        else:
            merged_messages += group
    return merged_messages
