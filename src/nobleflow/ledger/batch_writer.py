"""Commits a batch of operations. A large one runs as parallel transactions, on different shards of the wallets."""

import asyncio
import logging
import time
import zlib
from collections.abc import Iterator, Sequence
from itertools import islice

from nobleflow.ledger.rules import apply_operation, collect_keys
from nobleflow.ledger.state import LedgerState
from nobleflow.ledger.storage import ALL_SHARDS, ConstraintError, LedgerStorage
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

MIN_OPERATIONS_PER_TRANSACTION = 64
"""A batch is not split further: each transaction has a fixed cost (journal/ledger-transactions.md)."""

logger = logging.getLogger(__name__)


class BatchWriter:
    def __init__(self, storage: LedgerStorage) -> None:
        self._storage = storage
        self.revocation_count = 0
        """As of the last commit."""

    async def commit_batch(self, operations: list[TransactionOperation]) -> list[Result]:
        """Return the results in order. After StorageUnavailableError, any of the operations may have committed."""
        transaction_count = min(
            self._storage.max_parallel_transactions, len(operations) // MIN_OPERATIONS_PER_TRANSACTION
        )
        if transaction_count < 2:
            return await self._commit_transaction(operations, ALL_SHARDS)
        operation_shards = [_select_shard(operation) for operation in operations]
        queues: dict[int | None, list[TransactionOperation]] = {shard: [] for shard in (None, *ALL_SHARDS)}
        for shard, operation in zip(operation_shards, operations, strict=True):
            queues[shard].append(operation)

        results: dict[int | None, Iterator[Result]] = {}

        async def commit_shards(shards: list[int]) -> None:
            group = [operation for shard in shards for operation in queues[shard]]
            group_results = iter(await self._commit_transaction(group, shards))
            for shard in shards:
                results[shard] = iter(list(islice(group_results, len(queues[shard]))))

        if queues[None]:
            results[None] = iter(await self._commit_transaction(queues[None], ALL_SHARDS))
        shard_groups = _balance_shards([len(queues[shard]) for shard in ALL_SHARDS], transaction_count)
        for error in await asyncio.gather(*map(commit_shards, shard_groups), return_exceptions=True):
            if error:
                raise error
        return [next(results[shard]) for shard in operation_shards]

    async def _commit_transaction(self, operations: list[TransactionOperation], shards: Sequence[int]) -> list[Result]:
        def apply_operations(state: LedgerState) -> tuple[list[Result], int]:
            return [apply_operation(state, operation) for operation in operations], state.totals.revocation_count

        keys = collect_keys(operations, time.time())
        try:
            results, self.revocation_count = await self._storage.run_transaction(keys, apply_operations, shards)
        except ConstraintError as error:
            # A damaged row must not stop the whole ledger, so bisect to the operation that touches it.
            if len(operations) > 1:
                middle = len(operations) // 2
                first_results = await self._commit_transaction(operations[:middle], shards)
                return first_results + await self._commit_transaction(operations[middle:], shards)
            logger.error("operation violates a constraint", extra={"reason": str(error)})
            return [OperationError("conflict", f"the database refused the operation; run an audit: {error}")]
        return results


def _balance_shards(operation_counts: list[int], group_count: int) -> list[list[int]]:
    """Return groups of the nonempty shards with similar numbers of operations. A hot shard comes first, alone."""
    groups: list[list[int]] = [[] for _ in range(group_count)]
    group_sizes = [0] * group_count
    for shard in sorted(ALL_SHARDS, key=operation_counts.__getitem__, reverse=True):
        if operation_counts[shard]:
            index = group_sizes.index(min(group_sizes))
            groups[index].append(shard)
            group_sizes[index] += operation_counts[shard]
    return [group for group in groups if group]


def _select_shard(operation: TransactionOperation) -> int | None:
    """Return None if `operation` needs all shards. All services of a ledger must agree on this function."""
    if isinstance(operation, (Reserve, Settle, FindIdempotencyKey)) and operation.wallet_id is not None:
        return zlib.crc32(operation.wallet_id.encode()) % len(ALL_SHARDS)
    if isinstance(operation, (GetWallets, GetReceipts, GetEarnings)):
        return 0  # Every transaction loads from a snapshot of the whole ledger, so any shard can read.
    return None
