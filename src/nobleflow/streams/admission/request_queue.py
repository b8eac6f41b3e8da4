"""The requests that wait for room in the ledger's window. They hold nothing yet. See journal/ledger-overload.md.

The queue absorbs a burst or a failover of the ledger. One that outlasts those would only delay the refusals.
"""

from collections import OrderedDict, deque
from math import inf
from typing import NamedTuple

from nobleflow.protocol.streams import NewStream
from nobleflow.protocol.timeouts import START_TIMEOUT_SECONDS
from nobleflow.streams.readers.reader import Reader

_BURST_SECONDS = 1.0
"""A queue that is not empty for this long means an overload. Clients hedge only later."""
_FAILOVER_SECONDS = START_TIMEOUT_SECONDS + _BURST_SECONDS
"""The same, if the ledger was silent meanwhile."""
_OVERLOAD_MEMORY_SECONDS = 2.0
"""An overload ends this long after its last refusal."""
_OVERLOAD_WAIT_SECONDS = 0.8
"""A saturated ledger frees the window about this often."""
_MINOR_WALLET_WAIT_SECONDS = 2 * _OVERLOAD_WAIT_SECONDS
"""For a wallet with less than half of the mean number of requests. It must not miss its turn because of the others."""
_DOMINANT_REQUEST_COUNT = 16
"""A wallet is dominant if it has more waiting requests than this, and more than all other wallets together."""


class QueuedRequest(NamedTuple):
    request: NewStream
    reader: Reader
    queued_at: float


class RequestQueue:
    def __init__(self) -> None:
        self._wallet_queues: OrderedDict[str, deque[QueuedRequest]] = OrderedDict()
        """In the order of their turns."""
        self._request_count = 0
        self._nonempty_since = 0.0
        self._has_seen_outage = False
        self._overloaded_until = -inf

    def __len__(self) -> int:
        return self._request_count

    def add_request(self, request: NewStream, reader: Reader, now: float) -> None:
        if not self._wallet_queues:
            self._nonempty_since, self._has_seen_outage = now, False
        if request.wallet_id not in self._wallet_queues:
            self._wallet_queues[request.wallet_id] = deque()
            self._wallet_queues.move_to_end(request.wallet_id, last=False)
        self._wallet_queues[request.wallet_id].append(QueuedRequest(request, reader, now))
        self._request_count += 1

    def take_request(self, *, skips_dominant_wallet: bool) -> QueuedRequest | None:
        """Wallets take turns. The newest request goes first, because the oldest may time out after its reservation."""
        max_count = max(_DOMINANT_REQUEST_COUNT, self._request_count / 2) if skips_dominant_wallet else inf
        wallet_id = next((key for key, queue in self._wallet_queues.items() if len(queue) <= max_count), None)
        if wallet_id is None:
            return None
        queue = self._wallet_queues.pop(wallet_id)
        if len(queue) > 1:
            self._wallet_queues[wallet_id] = queue
        self._request_count -= 1
        return queue.pop()

    def take_excess_requests(self, outage_seconds: float, now: float) -> list[QueuedRequest]:
        """Remove the requests that must be refused. `outage_seconds` is the ledger's."""
        self._has_seen_outage |= outage_seconds > _BURST_SECONDS
        tolerated_seconds = _FAILOVER_SECONDS if self._has_seen_outage else _BURST_SECONDS
        requests = []
        if now < self._overloaded_until or now > self._nonempty_since + tolerated_seconds:
            wallet_count = len(self._wallet_queues)
            for wallet_id, queue in list(self._wallet_queues.items()):
                is_minor = 2 * len(queue) * wallet_count < self._request_count
                wait_seconds = _MINOR_WALLET_WAIT_SECONDS if is_minor else _OVERLOAD_WAIT_SECONDS
                while queue and queue[0].queued_at < now - wait_seconds:
                    requests.append(queue.popleft())
                    self._overloaded_until = now + _OVERLOAD_MEMORY_SECONDS
                if not queue:
                    del self._wallet_queues[wallet_id]
        self._request_count -= len(requests)
        return requests
