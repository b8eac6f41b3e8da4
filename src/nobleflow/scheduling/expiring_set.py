"""A set whose items expire a fixed time after they were last added."""

from collections import OrderedDict
from typing import Generic, TypeVar

Item = TypeVar("Item")


class ExpiringSet(Generic[Item]):
    def __init__(self, lifetime_seconds: float) -> None:
        self.lifetime_seconds = lifetime_seconds
        self._expiry_times: OrderedDict[Item, float] = OrderedDict()

    def __contains__(self, item: Item) -> bool:
        return item in self._expiry_times

    def __len__(self) -> int:
        return len(self._expiry_times)

    def add(self, item: Item, now: float) -> None:
        self._expiry_times[item] = now + self.lifetime_seconds
        self._expiry_times.move_to_end(item)

    def discard(self, item: Item) -> None:
        self._expiry_times.pop(item, None)

    def remove_expired(self, now: float) -> None:
        while self._expiry_times and next(iter(self._expiry_times.values())) < now:
            self._expiry_times.popitem(last=False)
