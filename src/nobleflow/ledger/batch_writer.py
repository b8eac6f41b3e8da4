"""Commits a batch of operations. A large one runs as parallel transactions, one for each shard of the wallets."""

import asyncio
import logging
import time
import zlib
from collections.abc import Iterator

from nobleflow.ledger.rules import apply_operation, collect_keys
from nobleflow.ledger.state import LedgerState
from nobleflow.ledger.storage import ConstraintError, LedgerStorage
from nobleflow.protocol.ledger import (
    FindIdempotencyKey,
    GetEarnings,
    GetReceipts,
    GetWallets,
    OperationError,
    Reserve,
    Result,
    Settle,
    TransactionOperation,
)

MIN_SHARDED_OPERATIONS = 150
"""A smaller batch costs less CPU as one transaction (journal/ledger-transactions.md)."""

logger = logging.getLogger(__name__)


class BatchWriter:
    def __init__(self, storage: LedgerStorage) -> None:
        self._storage = storage
        self.revocation_count = 0
        """As of the last commit."""

    async def commit_batch(self, operations: list[TransactionOperation]) -> list[Result]:
        """Return the results in order. After StorageUnavailableError, any of the operations may have committed."""
        if self._storage.shard_count == 1 or len(operations) < MIN_SHARDED_OPERATIONS:
            return await self._commit_transaction(operations, None)
        shards = [_select_shard(operation, self._storage.shard_count) for operation in operations]
        groups: dict[int | None, list[TransactionOperation]] = {}
        for shard, operation in zip(shards, operations, strict=True):
            groups.setdefault(shard, []).append(operation)

        results: dict[int | None, Iterator[Result]] = {}
        if global_operations := groups.pop(None, None):
            results[None] = iter(await self._commit_transaction(global_operations, None))
        groups = dict(sorted(groups.items(), key=lambda item: -len(item[1])))  # The slowest starts first.
        transactions = (self._commit_transaction(group, shard) for shard, group in groups.items())
        for shard, outcome in zip(groups, await asyncio.gather(*transactions, return_exceptions=True), strict=True):
            if isinstance(outcome, BaseException):
                raise outcome
            results[shard] = iter(outcome)
        return [next(results[shard]) for shard in shards]

    async def _commit_transaction(self, operations: list[TransactionOperation], shard: int | None) -> list[Result]:
        def apply_operations(state: LedgerState) -> tuple[list[Result], int]:
            return [apply_operation(state, operation) for operation in operations], state.totals.revocation_count

        keys = collect_keys(operations, time.time())
        try:
            results, self.revocation_count = await self._storage.run_transaction(keys, apply_operations, shard)
        except ConstraintError as error:
            # A damaged row must not stop the whole ledger, so bisect to the operation that touches it.
            if len(operations) > 1:
                middle = len(operations) // 2
                first_results = await self._commit_transaction(operations[:middle], shard)
                return first_results + await self._commit_transaction(operations[middle:], shard)
            logger.error("operation violates a constraint", extra={"reason": str(error)})
            return [OperationError("conflict", f"the database refused the operation; run an audit: {error}")]
        return results


def _select_shard(operation: TransactionOperation, shard_count: int) -> int | None:
    """Return None if `operation` needs all shards. All services of a ledger must agree on this function."""
    if isinstance(operation, (Reserve, Settle, FindIdempotencyKey)) and operation.wallet_id is not None:
        return zlib.crc32(operation.wallet_id.encode()) % shard_count
    if isinstance(operation, (GetWallets, GetReceipts, GetEarnings)):
        return 0  # Every transaction loads from a snapshot of the whole ledger, so any shard can read.
    return None
