"""The order in which readable connections are served. See journal/work-accounting.md."""

from collections.abc import Iterator
from heapq import heappop, heappush, heapreplace
from itertools import count, takewhile
from math import inf
from typing import Generic, TypeVar

from nobleflow.connections.causes import SenderRow

Item = TypeVar("Item")

MAX_QUEUED_SECONDS = 4.0
"""A reset then sends the client to another router, before its own timeout would."""
MAX_ORDERED_WAIT_SECONDS = 0.8
"""With its admission, a connection that has waited longer is answered only after its client has hedged."""


class ReadQueue(Generic[Item]):
    """The cause with the least debt is first. Among its items, the one with the lowest rank is."""

    def __init__(self, *, serves_newest_first: bool) -> None:
        """`serves_newest_first` orders equal ranks. It suits dialers whose timeout would end during a long wait.

        Any queue does so during a backlog, because the clients of its oldest items have tried other routers by then.
        """
        self._newest_first_until = inf if serves_newest_first else -inf
        self._sequence_numbers = count(1)
        self._queued_times: dict[Item, float] = {}
        self._items: dict[int, list[tuple[float, int, Item]]] = {}
        """A heap for each cause's handle. Removed items stay until they are reached."""
        self._causes: list[tuple[float, int, SenderRow]] = []
        """A heap by `repaid_at`, which may have grown since."""

    def __len__(self) -> int:
        return len(self._queued_times)

    def __contains__(self, item: Item) -> bool:
        return item in self._queued_times

    def add_item(self, item: Item, cause: SenderRow, rank: float, now: float) -> None:
        if item in self._queued_times:
            return
        self._queued_times[item] = now
        if (items := self._items.get(cause.handle)) is None:
            items = self._items[cause.handle] = []
            heappush(self._causes, (cause.repaid_at, cause.handle, cause))
        sign = -1 if now < self._newest_first_until else 1
        heappush(items, (rank, sign * next(self._sequence_numbers), item))

    def compute_wait(self, now: float) -> float:
        """Return that of the oldest item."""
        return now - next(iter(self._queued_times.values()), now)

    def remove_item(self, item: Item) -> None:
        self._queued_times.pop(item, None)

    def take_items(self) -> Iterator[Item]:
        """The order follows the charges that are made between two items."""
        while self._causes:
            repaid_at, handle, cause = self._causes[0]
            if not (items := self._items[handle]):
                del self._items[handle]
                heappop(self._causes)
            elif repaid_at < cause.repaid_at:
                heapreplace(self._causes, (cause.repaid_at, handle, cause))
            elif self._queued_times.pop(item := heappop(items)[2], None) is not None:
                yield item

    def take_expired_items(self, now: float, *, is_flood: bool = False, has_resumes: bool = False) -> list[Item]:
        """A flood does not reverse the order, because its endless new items would overtake each user's.

        With `has_resumes`, the oldest items are accepted streams, and stay first until some expire.
        """
        expired = takewhile(lambda entry: now - entry[1] > MAX_QUEUED_SECONDS, self._queued_times.items())
        expired_items = [item for item, _ in expired]
        max_wait_seconds = MAX_QUEUED_SECONDS if has_resumes else MAX_ORDERED_WAIT_SECONDS
        if self.compute_wait(now) > max_wait_seconds and not is_flood:
            self._newest_first_until = max(self._newest_first_until, now + max_wait_seconds)
        for item in expired_items:
            del self._queued_times[item]
        for items in self._items.values():
            items[:] = sorted(entry for entry in items if entry[2] in self._queued_times)
        return expired_items
