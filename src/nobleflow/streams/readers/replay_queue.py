"""Schedules the replay of backlogs, so that re-reads cannot occupy the event loop. See journal/side-paths.md."""

from collections.abc import Callable
from typing import Generic, TypeVar

from nobleflow.streams.time_budget import TimeBudget

ReaderT = TypeVar("ReaderT")

_PARTS_PER_STEP = 4


class ReplayQueue(Generic[ReaderT]):
    """The readers that wait to request the next part of their backlog.

    Wallets are served in round-robin order, and within a wallet the shortest backlog is first: a reconnected reader
    is not delayed, and the source's cache holds the streams in use.
    """

    def __init__(self, request_step: Callable[[float], None]) -> None:
        """`request_step` has `take_due_readers` called, not before the given time."""
        self._request_step = request_step
        self.budget = TimeBudget()
        self._token_counts: dict[str, dict[ReaderT, int]] = {}
        self._wallet_ids: dict[ReaderT, str] = {}

    def __contains__(self, reader: ReaderT) -> bool:
        return reader in self._wallet_ids

    def add_reader(self, reader: ReaderT, wallet_id: str, backlog_token_count: int) -> None:
        self._wallet_ids[reader] = wallet_id
        self._token_counts.setdefault(wallet_id, {})[reader] = backlog_token_count
        self._request_step(self.budget.ready_at)

    def remove_reader(self, reader: ReaderT) -> None:
        wallet_id = self._wallet_ids.pop(reader, None)
        if wallet_id is not None:
            del self._token_counts[wallet_id][reader]
            if not self._token_counts[wallet_id]:
                del self._token_counts[wallet_id]

    def take_due_readers(self, now: float) -> list[ReaderT]:
        readers: list[ReaderT] = []
        while len(readers) < _PARTS_PER_STEP and self._wallet_ids and now >= self.budget.ready_at:
            wallet_id = next(iter(self._token_counts))
            token_counts = self._token_counts[wallet_id] = self._token_counts.pop(wallet_id)
            readers.append(min(token_counts, key=token_counts.__getitem__))
            self.remove_reader(readers[-1])
        if self._wallet_ids:
            self._request_step(self.budget.ready_at)
        return readers
