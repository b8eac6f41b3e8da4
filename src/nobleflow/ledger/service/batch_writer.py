"""Commits a batch of operations. A large one runs as parallel transactions, on different shards of the wallets."""

import asyncio
import zlib
from collections.abc import Iterator, Sequence
from itertools import islice

from nobleflow.ledger.log.storage import get_log
from nobleflow.ledger.service.transactions import LocalWriter
from nobleflow.ledger.service.writer_process import WriterProcess
from nobleflow.ledger.state import Totals
from nobleflow.ledger.storage.interface import ALL_SHARDS, LedgerStorage
from nobleflow.protocol.ledger import (
    CommitMarker,
    FindDeletions,
    FindFinishedReceipts,
    GetCommitCounts,
    GetReceipts,
    GetWallets,
    GetWorkerAccounts,
    ListDeletions,
    RecordGeneration,
    RecordRetry,
    RefundUndelivered,
    ReservationOperation,
    Result,
    Settle,
    TransactionOperation,
)

MIN_OPERATIONS_PER_TRANSACTION = 128
"""A batch is not split further: each transaction has a fixed cost (journal/ledger-transactions.md)."""


class BatchWriter:
    def __init__(self, storage: LedgerStorage, writer_processes: Sequence[WriterProcess] = ()) -> None:
        self._storage = storage
        self._local_writer = LocalWriter(storage)
        self._writer_processes = writer_processes
        self.totals = Totals()
        """As of the last commit."""
        self.marker = CommitMarker(b"", 0)
        """Of the last commit that stored a row."""

    async def open(self) -> None:
        """Call it again after an error of `commit_batch`. A writer process connects only when a batch needs it."""
        for process in self._writer_processes:
            process.expire_connection()
        await self._local_writer.open()

    async def commit_batch(self, operations: list[TransactionOperation]) -> list[Result]:
        """Return the results in order. After StorageUnavailableError, any of the operations may have committed."""
        # A probe of another service must not make the active one repeat its transaction.
        if all(type(operation) is GetCommitCounts for operation in operations):
            return await self._commit_transaction(self._local_writer, operations, ())
        transaction_count = min(len(self._writer_processes) + 1, len(operations) // MIN_OPERATIONS_PER_TRANSACTION)
        if transaction_count < 2 or get_log(self._storage):
            return await self._commit_transaction(self._local_writer, operations, ALL_SHARDS)
        operation_shards = [_select_shard(index, operation) for index, operation in enumerate(operations)]
        queues: dict[int | None, list[TransactionOperation]] = {shard: [] for shard in (None, *ALL_SHARDS)}
        for shard, operation in zip(operation_shards, operations, strict=True):
            queues[shard].append(operation)

        results: dict[int | None, Iterator[Result]] = {}

        async def commit_shards(writer: LocalWriter | WriterProcess, shards: list[int]) -> None:
            group = [operation for shard in shards for operation in queues[shard]]
            group_results = iter(await self._commit_transaction(writer, group, shards))
            for shard in shards:
                results[shard] = iter(list(islice(group_results, len(queues[shard]))))

        if queues[None]:
            results[None] = iter(await self._commit_transaction(self._local_writer, queues[None], ALL_SHARDS))
        shard_groups = _balance_shards([len(queues[shard]) for shard in ALL_SHARDS], transaction_count)
        # The local writer starts last, so it delays no child. It is in every batch, so a closed storage is noticed.
        writers: list[LocalWriter | WriterProcess] = [
            *self._writer_processes[: len(shard_groups) - 1],
            self._local_writer,
        ]
        for error in await asyncio.gather(*map(commit_shards, writers, shard_groups), return_exceptions=True):
            if error:
                raise error
        return [next(results[shard]) for shard in operation_shards]

    async def _commit_transaction(
        self, writer: LocalWriter | WriterProcess, operations: list[TransactionOperation], shards: Sequence[int]
    ) -> list[Result]:
        commit = await writer.commit_transaction(operations, shards)
        self.totals, self.marker = commit.totals or self.totals, commit.marker or self.marker
        return commit.results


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


def _select_shard(index: int, operation: TransactionOperation) -> int | None:
    """Return None if `operation` needs all shards. All services of a ledger must agree on this function."""
    if (
        isinstance(operation, ReservationOperation | Settle | RecordRetry | RefundUndelivered)
        and operation.wallet_id is not None
    ):
        return zlib.crc32(operation.wallet_id.encode()) % len(ALL_SHARDS)
    if isinstance(operation, RecordGeneration):
        return zlib.crc32(operation.segment_id) % len(ALL_SHARDS)
    if isinstance(
        operation, (GetWallets, GetReceipts, FindFinishedReceipts, GetWorkerAccounts, FindDeletions, ListDeletions)
    ):
        return index % len(ALL_SHARDS)  # Every transaction loads from a snapshot of the whole ledger.
    return None
