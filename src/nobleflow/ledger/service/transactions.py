"""Applies the rules to a list of operations in one transaction."""

import logging
import os
import time
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from typing import NamedTuple

from nobleflow.ledger.rules import apply_operation, collect_keys
from nobleflow.ledger.state import LedgerState, StateChanges, Totals
from nobleflow.ledger.storage.interface import ConstraintError, LedgerStorage
from nobleflow.ledger.wallets.expiry_rules import compute_receipt_time
from nobleflow.protocol.ledger import CommitMarker, OperationError, Result, TransactionOperation

logger = logging.getLogger(__name__)


class Commit(NamedTuple):
    results: list[Result]
    """In the order of the operations."""
    totals: Totals | None = None
    """None if the transaction was rolled back."""
    marker: CommitMarker | None = None
    """None if it stored nothing."""
    other_commit_count: int = 0


class LocalWriter:
    """Runs the rules in this process."""

    def __init__(self, storage: LedgerStorage) -> None:
        self._storage = storage
        self._marker = CommitMarker(os.urandom(8), 0)
        self._other_commit_count = 0

    async def open(self) -> None:
        """Open the storage. It may hold a restored database by now, so the writer gets a new id."""
        self._marker = CommitMarker(os.urandom(8), 0)
        await self._storage.open()

    async def commit_transaction(self, operations: list[TransactionOperation], shards: Sequence[int]) -> Commit:
        """Calls must not overlap. After StorageUnavailableError, any of `operations` may have committed."""

        def apply_operations(state: LedgerState) -> Commit:
            state.unix_time = time.time()
            state.receipt_time = compute_receipt_time(state.totals, state.unix_time)
            with _convert_defects():
                results = [apply_operation(state, operation) for operation in operations]
            writer_id, commit_count = self._marker
            # Clients get only this service's markers, so one must also follow the commits of another.
            has_other_commits = state.other_commit_count != self._other_commit_count
            if commit_count == 0 or has_other_commits or state.changes != StateChanges():
                state.changes.commit_marker = CommitMarker(writer_id, commit_count + 1)
            return Commit(results, state.totals, state.changes.commit_marker, state.other_commit_count)

        try:
            with _convert_defects():
                keys = collect_keys(operations)
            commit = await self._storage.run_transaction(keys, apply_operations, shards)
        except ConstraintError as error:
            # A damaged row or a defective rule must not stop the whole ledger, so bisect to its operation.
            if len(operations) > 1:
                middle = len(operations) // 2
                first = await self.commit_transaction(operations[:middle], shards)
                second = await self.commit_transaction(operations[middle:], shards)
                return Commit(first.results + second.results, second.totals, second.marker or first.marker)
            logger.error("operation violates a constraint", extra={"reason": str(error)}, exc_info=error.__cause__)
            return Commit([OperationError("conflict", f"the database refused the operation; run an audit: {error}")])
        self._marker, self._other_commit_count = commit.marker or self._marker, commit.other_commit_count
        return commit


@contextmanager
def _convert_defects() -> Iterator[None]:
    """If the service ended instead, the client would send the same operation to each of its successors."""
    try:
        yield
    except Exception as error:
        raise ConstraintError(f"a rule raised {error!r}") from error
