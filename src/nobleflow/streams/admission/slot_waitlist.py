"""Gives the slots that become free to the waiting requests, and refuses those that get none in time."""

from collections.abc import Callable

from nobleflow.cluster.pool_load import build_pool_key
from nobleflow.protocol.streams import NewStream
from nobleflow.scheduling.messages import Priority
from nobleflow.scheduling.policy.priorities import RETRY_SECONDS
from nobleflow.scheduling.slots.directory import PoolDirectory
from nobleflow.scheduling.slots.pool import WorkerPool
from nobleflow.streams.admission.slot_queue import SlotQueue, WaitingRequest

_SEARCHES_PER_REMOTE_SLOT = 2
"""The searches double in each check while they succeed, and return to one in `RETRY_SECONDS` when they fail."""


class SlotWaitlist:
    def __init__(
        self,
        directory: PoolDirectory,
        can_start_request: Callable[[], bool],
        start_request: Callable[[WaitingRequest], None],
        refuse_request: Callable[[WaitingRequest, int], None],
    ) -> None:
        """`start_request` seeks a slot, and adds the request again if it finds none. A refusal has its Retry-After."""
        self.queues: dict[str, SlotQueue] = {}
        """By pool key. It is empty unless the fleet has just been full."""
        self._directory = directory
        self._can_start_request = can_start_request
        self._start_request = start_request
        self._refuse_request = refuse_request

    def count_requests(self) -> int:
        return sum(map(len, self.queues.values()))

    def can_free_slot(self, request: NewStream) -> bool:
        return self._directory.count_used_slots(_get_pool_key(request)) > 0

    def grant_slots_before(self, request: NewStream, now: float) -> None:
        """A new request must not take a slot that has become free since the last check."""
        if pool := self._directory.find_parent_pool(_get_pool_key(request)):
            self._grant_local_slots(pool, now)

    def add_request(self, waiting: WaitingRequest, now: float) -> None:
        if (queue := self.queues.get(pool_key := _get_pool_key(waiting.request))) is None:
            queue = self.queues[pool_key] = SlotQueue(now)
            queue.next_search_at = now + RETRY_SECONDS
        if excess := waiting if now >= waiting.deadline else queue.add_request(waiting):
            self._refuse_waiting_request(queue, excess, now)

    def record_slot(self, request: NewStream, now: float, *, is_remote: bool) -> None:
        if (queue := self.queues.get(_get_pool_key(request))) is not None:
            queue.backlog.record_slot(now)
            queue.extra_search_count += _SEARCHES_PER_REMOTE_SLOT * is_remote

    def check_timeouts(self, now: float) -> None:
        if not self.queues:
            return
        for queue in list(self.queues.values()):
            for waiting in queue.take_expired_requests(now):
                self._refuse_waiting_request(queue, waiting, now)
        for pool in self._directory.local_pools.values():
            self._grant_local_slots(pool, now)
        for pool_key, queue in list(self.queues.items()):
            self._search_remote_slots(queue, now)
            queue.backlog.remove_due_retries(now)
            if not queue and not queue.backlog:
                del self.queues[pool_key]

    def _grant_local_slots(self, pool: WorkerPool, now: float) -> None:
        """The queues of the pool's capabilities compete with its own, and the oldest of their next requests wins."""
        for _ in range(min(pool.count_available_slots(), self.count_requests())):
            turns = [
                (queue, wallet_id)
                for key in _list_open_pool_keys(pool)
                if (queue := self.queues.get(key)) and (wallet_id := _find_next_wallet(pool, queue, now)) is not None
            ]
            if not turns or not self._can_start_request():
                return
            self._start_next_request(*min(turns, key=lambda turn: turn[0].get_deadline(turn[1])))

    def _search_remote_slots(self, queue: SlotQueue, now: float) -> None:
        search_count, queue.extra_search_count = max(queue.extra_search_count, now >= queue.next_search_at), 0
        for _ in range(search_count):
            if not queue or not self._can_start_request():
                return
            queue.next_search_at = now + RETRY_SECONDS
            self._start_next_request(queue, queue.list_wallets()[0])

    def _start_next_request(self, queue: SlotQueue, wallet_id: str) -> None:
        if not (waiting := queue.take_request(wallet_id)).reader.is_closed:
            self._start_request(waiting)

    def _refuse_waiting_request(self, queue: SlotQueue, waiting: WaitingRequest, now: float) -> None:
        if not waiting.reader.is_closed:
            self._refuse_request(waiting, queue.backlog.schedule_retry(waiting.request.wallet_id, now))


def _list_open_pool_keys(pool: WorkerPool) -> list[str]:
    """Leave out the capabilities whose workers have no slot for a new stream."""
    capable_pools = pool.capable_pools.values()
    return [
        pool.key,
        *(item.key for item in capable_pools if item.workers and not item.is_reserved(Priority.ADMISSION)),
    ]


def _find_next_wallet(pool: WorkerPool, queue: SlotQueue, now: float) -> str | None:
    return next((wallet_id for wallet_id in queue.list_wallets() if _has_first_claim(pool, wallet_id, now)), None)


def _has_first_claim(pool: WorkerPool, wallet_id: str, now: float) -> bool:
    """A lighter wallet may wait in another process, and would find no slot if this one took each at once."""
    return not (pool.check_share(wallet_id, Priority.ADMISSION, now) or pool.has_lighter_wallet(wallet_id, now))


def _get_pool_key(request: NewStream) -> str:
    return build_pool_key(request.model, request.model_version)
