"""The usage report. It adds up the receipts, so a settlement does nothing for it. See journal/prices-and-limits.md."""

import struct
from bisect import insort
from collections.abc import AsyncIterator, Callable, Iterable
from operator import itemgetter
from typing import Any

from nobleflow.ledger.log import layout
from nobleflow.ledger.log.reports import get_list_time, scan_candidate_pages, scan_table_records
from nobleflow.ledger.log.storage import SCAN_ROW_COUNT, LogStorage
from nobleflow.ledger.state import PARTITION_SECONDS, ReceiptRecord
from nobleflow.ledger.storage.interface import (
    MAX_LIST_DELAY_SECONDS,
    RECEIPT_COLUMNS,
    Query,
    StorageUnavailableError,
    build_filtered_query,
)
from nobleflow.protocol.identifiers import decode_receipt, encode_receipt
from nobleflow.protocol.ledger import GetUsage, UsageReport
from nobleflow.protocol.usage import USAGE_DIMENSIONS, UsageGroup, UsageRow

_SELECT_BOUNDS = "SELECT max(expired_before), (SELECT coalesce(max(sequence), 0) FROM transfers) FROM totals"
_ABSENT_VALUES = 0, "", "", "", ""
_SUMS = struct.Struct(">6Q")
"""The sums of a `UsageRow`."""


class _UsageSums:
    """Keeps only the first `operation.limit` groups after the cursor. No step is long enough to delay the writer."""

    def __init__(self, operation: GetUsage, since: int) -> None:
        self._operation, self._since = operation, since
        self._groups: list[UsageGroup] = []
        """In order."""
        self._sums: dict[UsageGroup, int] = {}
        """Packed into integers, which the garbage collector does not visit."""
        self._total = 0
        self._has_later_groups = False
        count = len(USAGE_DIMENSIONS)
        indexes = (index + count * (name not in operation.group_by) for index, name in enumerate(USAGE_DIMENSIONS))
        self._select_group: Callable[[tuple[Any, ...]], UsageGroup] = itemgetter(*indexes)

    def add_receipts(self, records: Iterable[ReceiptRecord]) -> None:
        for row in records:
            self._add_sums(row, _SUMS.pack(1, row.prompt_token_count, row.get_token_count(), row.charged, 0, row.paid))

    def add_refund(self, record: ReceiptRecord, amount: int) -> None:
        self._add_sums(record, _SUMS.pack(0, 0, 0, 0, amount, 0))

    async def build_report(self, log: LogStorage) -> UsageReport:
        rows: list[UsageRow] = []
        for index in range(0, len(self._groups), SCAN_ROW_COUNT):
            rows += (_build_row(group, self._sums[group]) for group in self._groups[index : index + SCAN_ROW_COUNT])
            await log.yield_to_writer()
        next_group = self._groups[-1] if self._has_later_groups else None
        return UsageReport(self._since, rows, _build_row(_ABSENT_VALUES, self._total), next_group)

    def _add_sums(self, record: ReceiptRecord, packed_sums: bytes) -> None:
        operation, time = self._operation, get_list_time(record)
        if not (
            record.state == "settled"
            and self._since <= time < operation.until
            and operation.wallet_id in (None, record.wallet_id)
            and operation.key_id in (None, record.key_id)
            and operation.user in (None, record.user)
            and operation.model in (None, record.model)
        ):
            return
        self._total += (sums := int.from_bytes(packed_sums))
        hour = time - time % PARTITION_SECONDS
        values = hour, record.wallet_id, record.key_id or "", record.user or "", record.model or ""
        if (group := self._select_group(values + _ABSENT_VALUES)) in self._sums:
            self._sums[group] += sums
        elif not operation.after or group > operation.after:
            self._add_group(group, sums)

    def _add_group(self, group: UsageGroup, sums: int) -> None:
        """The last group only falls, so one that was dropped never returns with a part of its sums."""
        if len(self._groups) == self._operation.limit:
            self._has_later_groups = True
            if group > self._groups[-1]:
                return
            del self._sums[self._groups.pop()]
        insort(self._groups, group)
        self._sums[group] = sums


async def compute_usage(log: LogStorage, operation: GetUsage) -> UsageReport:
    """Only the refunds from before the scan count, so each belongs to a receipt that the scan finds settled."""
    (((expired_before, last_sequence),),) = await log.read_snapshot(Query(_SELECT_BOUNDS))
    await log.synchronize_cache()
    since = max(operation.since, _get_first_complete_time(expired_before))
    sums = _UsageSums(operation, since)
    async for records in scan_table_records(log, since, operation.wallet_id):
        sums.add_receipts(records)
    # A row that passes the filters contains this, so the others need no decoding.
    substring = (operation.user or operation.key_id or operation.wallet_id or operation.model or "").encode()
    async for names in scan_candidate_pages(log, operation.wallet_id, since, operation.until):
        async for _, rows in log.scan_pages(names):
            sums.add_receipts([layout.decode_record(value) for value in rows.values() if substring in value])
    async for record, amount in _scan_refunds(log, operation, since, last_sequence):
        sums.add_refund(record, amount)
    (((expired_before, _),),) = await log.read_snapshot(Query(_SELECT_BOUNDS))
    if _get_first_complete_time(expired_before) > since:
        raise StorageUnavailableError("receipts of the period have expired during the report")
    return await sums.build_report(log)


async def _scan_refunds(
    log: LogStorage, operation: GetUsage, since: int, last_sequence: int
) -> AsyncIterator[tuple[ReceiptRecord, int]]:
    first_receipt = encode_receipt(max(since - MAX_LIST_DELAY_SECONDS, 0).to_bytes(4).ljust(35, b"\0"))
    filters = {"sequence <=": last_sequence, "transfer_id >=": first_receipt, "account_id =": operation.wallet_id}
    selection = "SELECT sequence, transfer_id, amount FROM transfers WHERE kind = 'receipt_refund'"
    async for rows in log.scan_rows(selection, 0, filters):
        refunds = [(decode_receipt(transfer_id.partition(":")[0]), amount) for _, transfer_id, amount in rows]
        receipts = {receipt for receipt, _ in refunds}
        records = {record.receipt: record for record in await log.read_records(receipts)}
        if table_receipts := tuple(receipts.difference(records)):
            receipt_selection = f"SELECT {RECEIPT_COLUMNS} FROM all_receipts WHERE true"
            query = build_filtered_query(receipt_selection, {"receipt IN": table_receipts}, "receipt")
            records |= {row[0]: ReceiptRecord(*row) for row in (await log.read_snapshot(query))[0]}
        for receipt, amount in refunds:
            if receipt in records:
                yield records[receipt], amount


def _get_first_complete_time(expired_before: int) -> int:
    return expired_before and expired_before + MAX_LIST_DELAY_SECONDS


def _build_row(group: UsageGroup, packed_sums: int) -> UsageRow:
    hour, wallet_id, key_id, user, model = group
    sums = _SUMS.unpack(packed_sums.to_bytes(_SUMS.size))
    return UsageRow(hour or None, wallet_id or None, key_id or None, user or None, model or None, *sums)
