"""Asks the ledger whether streams are deleted, for many reads at once. See journal/deletion-lookups.md."""

from collections.abc import Callable
from functools import partial
from itertools import islice

from nobleflow.protocol.ledger import MAX_BULK_ITEMS, ClusterMetadata, DeletedReceipts, FindDeletions

MAX_PENDING_LOOKUPS = 4

_Read = tuple[str, Callable[[bool], None]]
"""The receipt, and a callback that gets whether its stream is deleted."""


class DeletionLookups:
    """A read never joins a lookup that has been submitted, because a deletion may have succeeded between the two."""

    def __init__(self, metadata: ClusterMetadata) -> None:
        self._metadata = metadata
        self._queued_reads: dict[int, _Read] = {}
        self._pending_count = 0

    def add_read(self, request_id: int, receipt: str, callback: Callable[[bool], None]) -> None:
        """Call back later, or never if the ledger refuses the lookup."""
        self._queued_reads[request_id] = receipt, callback
        self._submit_lookup()

    def remove_read(self, request_id: int) -> None:
        """Keep the queue bounded while the ledger is down. A read whose lookup was submitted is still called back."""
        self._queued_reads.pop(request_id, None)

    def _submit_lookup(self) -> None:
        if self._queued_reads and self._pending_count < MAX_PENDING_LOOKUPS:
            self._pending_count += 1
            reads = [self._queued_reads.pop(key) for key in list(islice(self._queued_reads, MAX_BULK_ITEMS))]
            operation = FindDeletions(sorted({receipt for receipt, _ in reads}))
            self._metadata.find_deletions(operation, partial(self._receive_result, reads))

    def _receive_result(self, reads: list[_Read], result: DeletedReceipts | None) -> None:
        self._pending_count -= 1
        self._submit_lookup()
        if result is not None:
            deleted_receipts = set(result.receipts)
            for receipt, callback in reads:
                callback(receipt in deleted_receipts)
