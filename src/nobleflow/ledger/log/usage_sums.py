"""The usage of each minute and model, which changes together with its receipts. See journal/prices-and-limits.md."""

from collections import defaultdict
from collections.abc import Iterable, Sequence

import msgspec

from nobleflow.ledger.log.cache import Batch, PageCache
from nobleflow.ledger.log.layout import USAGE_PREFIX, Locations, encode_row
from nobleflow.ledger.state import ReceiptRecord, Steps, get_partition_time
from nobleflow.ledger.storage.interface import MAX_LIST_DELAY_SECONDS
from nobleflow.protocol.identifiers import get_segment_time
from nobleflow.protocol.usage import USAGE_STEP_SECONDS

UsageSums = tuple[int, int, int, int, int, int]
"""The sums of a `UsageRow`, in its order."""

_decode_sums = msgspec.msgpack.Decoder(UsageSums).decode


def get_list_time(record: ReceiptRecord) -> int:
    """As the column `list_time` of the view `all_receipts`."""
    segment_time = get_segment_time(record.receipt)
    return min(max(record.created_at or 0, segment_time), segment_time + MAX_LIST_DELAY_SECONDS)


def get_settlement_sums(record: ReceiptRecord) -> UsageSums:
    return 1, record.prompt_token_count, record.get_token_count(), record.charged, 0, record.paid


def get_refund_sums(amount: int) -> UsageSums:
    return 0, 0, 0, 0, amount, 0


def get_usage_page_name(partition_time: int) -> bytes:
    return USAGE_PREFIX + partition_time.to_bytes(4)


def decode_usage_row(key: bytes, value: bytes) -> tuple[int, str, UsageSums]:
    """Return the start of the minute, the model and their sums."""
    return int.from_bytes(key[:4]), key[4:].decode(), _decode_sums(value)


def store_usage_sums(
    cache: PageCache, batch: Batch, records: Iterable[ReceiptRecord], refunds: Iterable[tuple[ReceiptRecord, int]]
) -> Steps[None]:
    """Add the `records` that this batch has settled, and its `refunds`, to the page of each receipt's partition."""
    similar_records: defaultdict[tuple[bytes, int | None, str | None], list[ReceiptRecord]] = defaultdict(list)
    for record in records:
        if record.state == "settled":
            similar_records[record.receipt[:4], record.created_at, record.model].append(record)
    changes = [(group[0], list(map(get_settlement_sums, group))) for group in similar_records.values()]
    changes += ((record, [get_refund_sums(amount)]) for record, amount in refunds)
    groups: defaultdict[tuple[int, int, str | None], list[Sequence[int]]] = defaultdict(list)
    for record, sums in changes:
        partition_time = get_partition_time(get_segment_time(record.receipt))
        groups[partition_time, get_list_time(record) // USAGE_STEP_SECONDS, record.model] += sums
    locations = Locations(
        [get_usage_page_name(partition_time) for partition_time, _, _ in groups],
        [(step * USAGE_STEP_SECONDS).to_bytes(4) + (model or "").encode() for _, step, model in groups],
    )
    values = yield from cache.read_values(locations)
    for rows, value in zip(groups.values(), values, strict=True):
        rows += [_decode_sums(value)] if value else ()
    batch.puts.add_rows(locations, [encode_row(list(map(sum, zip(*rows, strict=True)))) for rows in groups.values()])
