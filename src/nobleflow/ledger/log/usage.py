"""The usage report. It adds up the sums of usage_sums.py where they suffice, and otherwise the receipts."""

import struct
from bisect import insort
from collections.abc import AsyncIterator, Callable
from operator import itemgetter
from typing import Any

from nobleflow.ledger.log import layout
from nobleflow.ledger.log.reports import list_partition_times, scan_candidate_pages, scan_table_records
from nobleflow.ledger.log.storage import SCAN_ROW_COUNT, LogStorage
from nobleflow.ledger.log.usage_sums import (
    UsageSums,
    decode_usage_row,
    get_list_time,
    get_refund_sums,
    get_settlement_sums,
    get_usage_page_name,
)
from nobleflow.ledger.state import PARTITION_SECONDS, ReceiptRecord
from nobleflow.ledger.storage.interface import (
    MAX_LIST_DELAY_SECONDS,
    RECEIPT_COLUMNS,
    Query,
    StorageUnavailableError,
    build_filtered_query,
)
from nobleflow.protocol.identifiers import decode_receipt, encode_receipt
from nobleflow.protocol.ledger import MAX_UNIX_SECONDS, GetUsage, OperationError, UsageReport
from nobleflow.protocol.usage import (
    SUMMED_DIMENSIONS,
    USAGE_DIMENSIONS,
    USAGE_STEP_SECONDS,
    UsageDimension,
    UsageGroup,
    UsageRow,
    round_start_time,
)

MAX_DEFAULT_RECEIPTS = 100_000
"""A busy ledger reads this many within the management API's timeout."""
MAX_RECEIPTS_PER_SECOND = 200_000
"""A report that would have to read faster is refused at once."""

_SELECT_BOUNDS = "SELECT max(expired_before), (SELECT coalesce(max(sequence), 0) FROM transfers) FROM totals"
_ABSENT_VALUES = 0, "", "", "", ""
_SUMS = struct.Struct(">6Q")
"""The sums of a `UsageRow`."""


class _ReportBuilder:
    """Keeps only the first `operation.limit` groups after the cursor. No step is long enough to delay the writer."""

    def __init__(self, operation: GetUsage, dimensions: tuple[UsageDimension, ...]) -> None:
        self._operation, self._dimensions = operation, dimensions
        self._groups: list[UsageGroup] = []
        """In order."""
        self._sums: dict[UsageGroup, int] = {}
        """Packed into integers, which the garbage collector does not visit."""
        self._total = 0
        self._has_later_groups = False
        count = len(USAGE_DIMENSIONS)
        indexes = (index + count * (name not in dimensions) for index, name in enumerate(USAGE_DIMENSIONS))
        self._select_group: Callable[[tuple[Any, ...]], UsageGroup] = itemgetter(*indexes)

    def add_receipt(self, record: ReceiptRecord, sums: UsageSums, period: range) -> None:
        operation, time = self._operation, get_list_time(record)
        if (
            record.state == "settled"
            and time in period
            and operation.wallet_id in (None, record.wallet_id)
            and operation.key_id in (None, record.key_id)
            and operation.user in (None, record.user)
        ):
            self.add_sums(time, record.model or "", sums, (record.wallet_id, record.key_id or "", record.user or ""))

    def add_sums(self, time: int, model: str, sums: UsageSums, owner: tuple[str, str, str] = ("", "", "")) -> None:
        """`owner` is the wallet, the key and the user."""
        operation = self._operation
        if operation.model not in (None, model):
            return
        self._total += (packed_sums := int.from_bytes(_SUMS.pack(*sums)))
        if (
            group := self._select_group((time - time % PARTITION_SECONDS, *owner, model, *_ABSENT_VALUES))
        ) in self._sums:
            self._sums[group] += packed_sums
        elif not operation.after or group > operation.after:
            self._add_group(group, packed_sums)

    async def build_report(self, log: LogStorage, since: int) -> UsageReport:
        rows: list[UsageRow] = []
        for index in range(0, len(self._groups), SCAN_ROW_COUNT):
            rows += (_build_row(group, self._sums[group]) for group in self._groups[index : index + SCAN_ROW_COUNT])
            await log.yield_to_writer()
        next_group = self._groups[-1] if self._has_later_groups else None
        return UsageReport(since, rows, _build_row(_ABSENT_VALUES, self._total), next_group, self._dimensions)

    def _add_group(self, group: UsageGroup, sums: int) -> None:
        """The last group only falls, so one that was dropped never returns with a part of its sums."""
        if len(self._groups) == self._operation.limit:
            self._has_later_groups = True
            if group > self._groups[-1]:
                return
            del self._sums[self._groups.pop()]
        insort(self._groups, group)
        self._sums[group] = sums


async def compute_usage(log: LogStorage, operation: GetUsage) -> UsageReport | OperationError:
    (((expired_before, last_sequence),),) = await log.read_snapshot(Query(_SELECT_BOUNDS))
    await log.synchronize_cache()
    period = range(max(operation.since, _get_first_complete_time(expired_before)), operation.until)
    summed_period = range(0) if operation.wallet_id else await _find_summed_period(log, period)
    receipt_count = sum([sums[0] async for _, _, sums in _scan_sums(log, summed_period)])
    is_filtered = any(value is not None for value in (operation.wallet_id, operation.key_id, operation.user))
    if (dimensions := operation.group_by) is None:
        # Every page has the dimensions of the first one, whose cursor then has a wallet or not.
        is_large = not operation.after[1] if operation.after else receipt_count > MAX_DEFAULT_RECEIPTS
        dimensions = SUMMED_DIMENSIONS if is_large and not is_filtered else USAGE_DIMENSIONS
    builder, scanned_periods = _ReportBuilder(operation, dimensions), [period]
    if summed_period and not is_filtered and set(dimensions) <= set(SUMMED_DIMENSIONS):
        scanned_periods = [range(period.start, summed_period.start), range(summed_period.stop, period.stop)]
        async for row in _scan_sums(log, summed_period):
            builder.add_sums(*row)
    elif (timeout_seconds := operation.timeout_seconds) and receipt_count > MAX_RECEIPTS_PER_SECOND * timeout_seconds:
        advice = "give a wallet or a shorter period, or group only by hour and model"
        return OperationError("invalid", f"reading {receipt_count=} would exceed {timeout_seconds=}; {advice}")
    for scanned_period in filter(None, scanned_periods):
        await _add_receipts(builder, log, operation, scanned_period, last_sequence)
    (((expired_before, _),),) = await log.read_snapshot(Query(_SELECT_BOUNDS))
    if _get_first_complete_time(expired_before) > period.start:
        raise StorageUnavailableError("receipts of the period have expired during the report")
    return await builder.build_report(log, period.start)


async def _find_summed_period(log: LogStorage, period: range) -> range:
    """Return its whole minutes, without those that may have a receipt from before the switch to the log."""
    (value,) = await log.read_values(layout.SWITCH_LOCATION)
    table_times = layout.decode_switch(value or b"").partition_times
    start = max([period.start, *(time + PARTITION_SECONDS + MAX_LIST_DELAY_SECONDS for time in table_times)])
    stop = period.stop if period.stop == MAX_UNIX_SECONDS else round_start_time(period.stop)
    return range(round_start_time(start + USAGE_STEP_SECONDS - 1), stop)


async def _scan_sums(log: LogStorage, period: range) -> AsyncIterator[tuple[int, str, UsageSums]]:
    times = await list_partition_times(log, period.start) if period else []
    async for _, rows in log.scan_pages(get_usage_page_name(time) for time in times if time < period.stop):
        for key, value in rows.items():
            if (row := decode_usage_row(key, value))[0] in period:
                yield row


async def _add_receipts(
    builder: _ReportBuilder, log: LogStorage, operation: GetUsage, period: range, last_sequence: int
) -> None:
    """Only the refunds up to `last_sequence` count, so each belongs to a receipt that the scan finds settled."""
    async for records in scan_table_records(log, period.start, operation.wallet_id):
        for record in records:
            builder.add_receipt(record, get_settlement_sums(record), period)
    # A row that passes the filters contains this, so the others need no decoding.
    substring = (operation.user or operation.key_id or operation.wallet_id or operation.model or "").encode()
    async for names in scan_candidate_pages(log, operation.wallet_id, period.start, period.stop):
        async for _, rows in log.scan_pages(names):
            for record in [layout.decode_record(value) for value in rows.values() if substring in value]:
                builder.add_receipt(record, get_settlement_sums(record), period)
    async for record, amount in _scan_refunds(log, operation.wallet_id, period, last_sequence):
        builder.add_receipt(record, get_refund_sums(amount), period)


async def _scan_refunds(
    log: LogStorage, wallet_id: str | None, period: range, last_sequence: int
) -> AsyncIterator[tuple[ReceiptRecord, int]]:
    times = max(period.start - MAX_LIST_DELAY_SECONDS, 0), period.stop
    low, high = (encode_receipt(time.to_bytes(4).ljust(35, b"\0")) for time in times)
    filters = {"sequence <=": last_sequence, "transfer_id >=": low, "transfer_id <": high, "account_id =": wallet_id}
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
