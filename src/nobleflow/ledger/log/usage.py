"""The usage report. It adds up the receipts, so a settlement does nothing for it. See journal/prices-and-limits.md."""

from collections.abc import AsyncIterator, Callable, Sequence
from operator import itemgetter
from typing import Any

from nobleflow.ledger.log import layout
from nobleflow.ledger.log.reports import get_list_time, scan_candidate_pages, scan_table_records
from nobleflow.ledger.log.storage import LogStorage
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
_SUM_COUNT = len(UsageRow.__struct_fields__) - len(USAGE_DIMENSIONS)


class _UsageSums:
    """Keeps only the first groups after the cursor, so its memory is bounded by `operation.limit`."""

    def __init__(self, operation: GetUsage, since: int) -> None:
        self._operation, self._since = operation, since
        self._groups: dict[UsageGroup, list[int]] = {}
        self._last_group: UsageGroup | None = None
        """Set once later groups have been dropped."""
        self._other_sums = [0] * _SUM_COUNT
        count = len(USAGE_DIMENSIONS)
        indexes = (index + count * (name not in operation.group_by) for index, name in enumerate(USAGE_DIMENSIONS))
        self._select_group: Callable[[tuple[Any, ...]], UsageGroup] = itemgetter(*indexes)

    def add_receipts(self, records: Sequence[ReceiptRecord]) -> None:
        for record in records:
            if sums := self._find_sums(record):
                sums[0] += 1
                sums[1] += record.prompt_token_count
                sums[2] += record.get_token_count()
                sums[3] += record.charged
                sums[5] += record.paid
        if len(self._groups) > 2 * self._operation.limit:
            self._drop_later_groups()

    def add_refund(self, record: ReceiptRecord, amount: int) -> None:
        if sums := self._find_sums(record):
            sums[4] += amount

    def build_report(self) -> UsageReport:
        self._drop_later_groups()
        totals = map(sum, zip(self._other_sums, *self._groups.values(), strict=True))
        rows = [_build_row(group, sums) for group, sums in sorted(self._groups.items())]
        return UsageReport(self._since, rows, _build_row(_ABSENT_VALUES, list(totals)), self._last_group)

    def _find_sums(self, record: ReceiptRecord) -> list[int] | None:
        operation, time = self._operation, get_list_time(record)
        if not (
            record.state == "settled"
            and self._since <= time < operation.until
            and operation.wallet_id in (None, record.wallet_id)
            and operation.key_id in (None, record.key_id)
            and operation.user in (None, record.user)
            and operation.model in (None, record.model)
        ):
            return None
        hour = time - time % PARTITION_SECONDS
        values = hour, record.wallet_id, record.key_id or "", record.user or "", record.model or ""
        group = self._select_group(values + _ABSENT_VALUES)
        if sums := self._groups.get(group):
            return sums
        if (operation.after and group <= operation.after) or (self._last_group and group > self._last_group):
            return self._other_sums
        return self._groups.setdefault(group, [0] * _SUM_COUNT)

    def _drop_later_groups(self) -> None:
        groups, limit = sorted(self._groups), self._operation.limit
        if len(groups) > limit:
            self._last_group = groups[limit - 1]
            dropped_sums = map(self._groups.pop, groups[limit:])
            self._other_sums = list(map(sum, zip(self._other_sums, *dropped_sums, strict=True)))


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
    return sums.build_report()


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


def _build_row(group: UsageGroup, sums: Sequence[int]) -> UsageRow:
    hour, wallet_id, key_id, user, model = group
    return UsageRow(hour or None, wallet_id or None, key_id or None, user or None, model or None, *sums)
