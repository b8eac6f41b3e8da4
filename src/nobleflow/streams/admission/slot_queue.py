"""The requests that wait for a slot of a full fleet. They hold nothing. See journal/slot-queue.md."""

from collections import OrderedDict, deque
from dataclasses import dataclass
from math import inf

from nobleflow.protocol.streams import NewStream
from nobleflow.streams.admission.retry_backlog import RetryBacklog
from nobleflow.streams.readers.reader import Reader

MAX_WAIT_SECONDS = 1.0
"""From the reader's creation. Clients hedge only later, which would put it into other routers' queues too."""
MAX_REQUEST_COUNT = 64
"""About what the pool of a full process frees in that time."""


@dataclass(slots=True, eq=False)
class WaitingRequest:
    request: NewStream
    reader: Reader
    has_waited_for_credits: bool
    deadline: float


class SlotQueue:
    """For one pool key. Wallets take turns, and each one's oldest request goes first."""

    def __init__(self, now: float) -> None:
        self.backlog = RetryBacklog(now)
        self.next_search_at = -inf
        """When one of the requests may ask the other processes' pools again."""
        self.extra_search_count = 0
        """The requests that may ask them in the next check, because they have just had a slot."""
        self._wallet_queues: OrderedDict[str, deque[WaitingRequest]] = OrderedDict()
        self._request_count = 0

    def __len__(self) -> int:
        return self._request_count

    def list_wallets(self) -> list[str]:
        """In the order of their turns."""
        return list(self._wallet_queues)

    def get_deadline(self, wallet_id: str) -> float:
        """Return that of the wallet's next request."""
        return self._wallet_queues[wallet_id][0].deadline

    def add_request(self, waiting: WaitingRequest) -> WaitingRequest | None:
        """Return the request for which there is no room: the newest of the wallet that has most."""
        queue = self._wallet_queues.setdefault(waiting.request.wallet_id, deque())
        if queue and waiting.deadline < queue[0].deadline:
            queue.appendleft(waiting)
        else:
            queue.append(waiting)
        self._request_count += 1
        if self._request_count <= MAX_REQUEST_COUNT:
            return None
        excess = max(queue, *self._wallet_queues.values(), key=len).pop()
        self._record_removal(excess)
        return excess

    def take_request(self, wallet_id: str) -> WaitingRequest:
        waiting = self._wallet_queues[wallet_id].popleft()
        self._wallet_queues.move_to_end(wallet_id)
        self._record_removal(waiting)
        return waiting

    def take_expired_requests(self, now: float) -> list[WaitingRequest]:
        """Also drop those whose client has left."""
        requests = (item for queue in self._wallet_queues.values() for item in queue)
        removed = [item for item in requests if item.reader.is_closed or item.deadline <= now]
        for item in removed:
            self._wallet_queues[item.request.wallet_id].remove(item)
            self._record_removal(item)
        return [item for item in removed if not item.reader.is_closed]

    def _record_removal(self, waiting: WaitingRequest) -> None:
        self._request_count -= 1
        if not self._wallet_queues[waiting.request.wallet_id]:
            del self._wallet_queues[waiting.request.wallet_id]
