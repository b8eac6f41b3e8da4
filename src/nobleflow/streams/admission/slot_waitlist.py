"""Gives the slots that become free to the waiting requests, and refuses those that get none in time."""

from collections.abc import Callable

from nobleflow.cluster.pool_load import build_pool_key
from nobleflow.protocol.streams import NewStream
from nobleflow.scheduling.messages import Priority
from nobleflow.scheduling.policy.priorities import RETRY_SECONDS
from nobleflow.scheduling.slots.directory import PoolDirectory
from nobleflow.scheduling.slots.pool import WorkerPool
from nobleflow.streams.admission.slot_queue import SlotQueue, WaitingRequest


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
        if queue := self.queues.get(pool_key := _get_pool_key(request)):
            self._grant_local_slots(pool_key, queue, now)

    def add_request(self, waiting: WaitingRequest, now: float) -> None:
        if (queue := self.queues.get(pool_key := _get_pool_key(waiting.request))) is None:
            queue = self.queues[pool_key] = SlotQueue(now)
            queue.next_search_at = now + RETRY_SECONDS
        if excess := waiting if now >= waiting.deadline else queue.add_request(waiting):
            self._refuse_waiting_request(queue, excess, now)

    def record_slot(self, request: NewStream, now: float) -> None:
        if (queue := self.queues.get(_get_pool_key(request))) is not None:
            queue.backlog.record_slot(now)

    def check_timeouts(self, now: float) -> None:
        for pool_key, queue in list(self.queues.items()):
            for waiting in queue.take_expired_requests(now):
                self._refuse_waiting_request(queue, waiting, now)
            self._grant_local_slots(pool_key, queue, now)
            if queue and now >= queue.next_search_at and self._can_start_request():
                queue.next_search_at = now + RETRY_SECONDS
                self._start_next_request(queue, queue.list_wallets()[0])
            queue.backlog.remove_due_retries(now)
            if not queue and not queue.backlog:
                del self.queues[pool_key]

    def _grant_local_slots(self, pool_key: str, queue: SlotQueue, now: float) -> None:
        if (pool := self._directory.local_pools.get(pool_key)) is None:
            return
        for _ in range(min(pool.count_available_slots(), len(queue))):
            wallet_ids = (key for key in queue.list_wallets() if _has_first_claim(pool, key, now))
            if not self._can_start_request() or (wallet_id := next(wallet_ids, None)) is None:
                return
            self._start_next_request(queue, wallet_id)

    def _start_next_request(self, queue: SlotQueue, wallet_id: str) -> None:
        if not (waiting := queue.take_request(wallet_id)).reader.is_closed:
            self._start_request(waiting)

    def _refuse_waiting_request(self, queue: SlotQueue, waiting: WaitingRequest, now: float) -> None:
        if not waiting.reader.is_closed:
            self._refuse_request(waiting, queue.backlog.schedule_retry(waiting.request.wallet_id, now))


def _has_first_claim(pool: WorkerPool, wallet_id: str, now: float) -> bool:
    """A lighter wallet may wait in another process, and would find no slot if this one took each at once."""
    if pool.check_share(wallet_id, Priority.ADMISSION, now):
        return False
    return not pool.shares.count_lighter_wallets(wallet_id, pool.shares.compute_usage(wallet_id), now)


def _get_pool_key(request: NewStream) -> str:
    return build_pool_key(request.model, request.model_version)
