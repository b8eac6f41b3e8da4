"""Forwards readers' messages through a member of their segment while the link to their source is cut (cluster-6)."""

from collections.abc import Sequence
from typing import Any, get_args

from nobleflow.cluster.outbox import Outbox, RelayMessage
from nobleflow.cluster.reachability import Reachability
from nobleflow.protocol.identifiers import ProcessId
from nobleflow.router.core.pacing import Batches
from nobleflow.streams.messages import Query, ReaderMessage, SourceMessage, Subscribe, Unsubscribe

_READER_TYPES = frozenset(get_args(ReaderMessage))
_SOURCE_TYPES = frozenset(get_args(SourceMessage))


class ForwardedBatch(RelayMessage, tag="c_forwarded"):
    sender_id: ProcessId
    receiver_id: ProcessId
    messages: list[SourceMessage | ReaderMessage]


class Forwarder:
    """The readers' process selects the route, and the source answers on the route of the last request."""

    def __init__(self, outbox: Outbox, reachability: Reachability) -> None:
        self._outbox = outbox
        self._reachability = reachability
        self._request_routes: dict[ProcessId, ProcessId] = {}
        self._reply_routes: dict[ProcessId, ProcessId] = {}
        """Both give the forwarding process by receiver."""

    def record_direct_request(self, sender_id: ProcessId) -> None:
        self._reply_routes.pop(sender_id, None)

    def receive_batch(self, peer_id: ProcessId, batch: ForwardedBatch) -> Sequence[SourceMessage | ReaderMessage]:
        """Return the messages that are for this process."""
        if batch.receiver_id != self._outbox.local_id:
            self._outbox.send(batch.receiver_id, batch)
            return ()
        if not _SOURCE_TYPES.isdisjoint(map(type, batch.messages)):
            self._reply_routes[batch.sender_id] = peer_id
        return batch.messages

    def route_batches(self, batches: Batches) -> Batches:
        if self._request_routes or self._reachability.cut_link_ids:
            self._update_request_routes(batches)
            self._forward_messages(batches, self._request_routes, _SOURCE_TYPES)
        if self._reply_routes:
            self._forward_messages(batches, self._reply_routes, _READER_TYPES)
        return batches

    def _update_request_routes(self, batches: Batches) -> None:
        reachability = self._reachability
        routes = {key: value for key, value in self._request_routes.items() if key in reachability.cut_link_ids}
        self._request_routes = routes
        for source_id in reachability.cut_link_ids:
            messages = [message for message in batches.get(source_id, ()) if type(message) in _SOURCE_TYPES]
            if not messages:
                continue
            candidate_ids = [source_id, routes.pop(source_id, source_id)]  # Each is probed while it is in this list.
            if request := next((item for item in messages if isinstance(item, Subscribe | Unsubscribe | Query)), None):
                candidate_ids += self._outbox.find_members(request.receipt)
            if reachable_ids := reachability.list_reachable_peers(candidate_ids):
                routes[source_id] = reachable_ids[0]

    def _forward_messages(self, batches: Batches, routes: dict[ProcessId, ProcessId], types: frozenset[type]) -> None:
        for receiver_id, peer_id in routes.items():
            messages: list[Any] = [message for message in batches.get(receiver_id, ()) if type(message) in types]
            if not messages or peer_id == receiver_id:
                continue
            if direct_messages := [message for message in batches.pop(receiver_id) if type(message) not in types]:
                batches[receiver_id] = direct_messages
            batches.setdefault(peer_id, []).append(ForwardedBatch(self._outbox.local_id, receiver_id, messages))
