"""Loads the rows of a transaction from pages, and turns its changes into a batch of the log.

Wallets, receipts and earnings are in pages. The rows that few operations touch stay in their tables, and commit
together with the batch.
"""

from collections import Counter, defaultdict
from collections.abc import Callable, Collection, Iterable, Sequence
from dataclasses import replace
from itertools import chain, compress, filterfalse
from operator import attrgetter, not_
from typing import TypeVar

from nobleflow.ledger.log import layout
from nobleflow.ledger.log.audit_rows import load_audit_rows, store_audit_rows
from nobleflow.ledger.log.cache import Batch, PageCache, decode_page
from nobleflow.ledger.log.items import pack_encodings
from nobleflow.ledger.log.layout import Earnings, Locations, Switch, decode_record, encode_row
from nobleflow.ledger.log.transfer_rows import load_transfer_rows, store_transfer_rows
from nobleflow.ledger.log.usage_sums import store_usage_sums
from nobleflow.ledger.state import (
    ACCEPTED_STATES,
    KeyBinding,
    KeyName,
    LedgerState,
    LogKeys,
    ReceiptRecord,
    StateKeys,
    Steps,
    Wallet,
)
from nobleflow.ledger.storage.interface import ConstraintError, OutcomeT
from nobleflow.ledger.wallets.expiry_rules import get_key_range
from nobleflow.ledger.wallets.refund_rows import (
    MAX_ATTEMPT_DISTANCE_SECONDS,
    MAX_GROUP_ROWS,
    add_dependent_rows,
    get_call_group,
    get_group_time,
    list_dependent_keys,
    parse_retry_subject,
)
from nobleflow.ledger.wallets.transfer_rules import add_unpaid_answer
from nobleflow.protocol.keys import KeyAccount

_COMPACTION_BYTES = 2 * MAX_GROUP_ROWS * layout.KEY_ENTRY_BYTES
"""A row of the key index is compacted whenever it grows past a multiple of this, or its first entry expires."""
_RECENT_LIST_BYTES = 256 * layout.LIST_ENTRY_BYTES
"""A repeated entry in the index by wallet is harmless, so only this much of a row is searched for it."""
_FIRST_ENTRY_PAGE = slice(layout.FINGERPRINT_BYTES, layout.KEY_ENTRY_BYTES)

_KeyT = TypeVar("_KeyT")
_RowT = TypeVar("_RowT")

_get_receipt, _get_wallet_id = attrgetter("receipt"), attrgetter("wallet_id")


def select_table_keys(keys: StateKeys) -> StateKeys:
    """Return the keys of a transaction's first load, without those of the rows in pages."""
    page_keys = (
        "wallet_ids",
        "receipts",
        "segment_ids",
        "key_bindings",
        "api_keys",
        "limited_api_keys",
        "revocation_subjects",
        "audited_worker_ids",
    )
    return replace(keys, log=LogKeys(), **{name: set() for name in page_keys})  # type: ignore[arg-type]


class LogTransaction:
    """`state` is the result of the first load, and `cache` has replayed the log up to that state.

    Read each row before you add a change of it to `batch`, because that loads its page.
    """

    def __init__(self, cache: PageCache, state: LedgerState, switch: Switch) -> None:
        self.state, self.switch, self.batch = state, switch, Batch()
        state.has_log = True
        self._cache = cache
        self._table_receipts: set[bytes] = set()
        self._key_hashes: dict[KeyBinding, bytes] = {}
        self._key_range = get_key_range(state.partitions)
        self._has_table_keys = not switch.partition_times.isdisjoint(state.partitions)

    def apply_rules(self, keys: StateKeys, apply: Callable[[LedgerState], OutcomeT]) -> Steps[OutcomeT]:
        yield from self._load_receipts(keys)
        yield from self._load_bindings(keys.key_bindings)
        yield from self._load_revocations(keys.revocation_subjects)
        yield from self.load_wallets(keys.wallet_ids.union(map(_get_wallet_id, self.state.receipts.values())))
        for worker_id, row in (yield from self.load_earnings(keys.worker_ids)).items():
            self.state.earnings[worker_id] = self.state.earnings.get(worker_id, 0) + row.earned
            self.state.handoff_counts[worker_id] = self.state.handoff_counts.get(worker_id, 0) + row.handoff_count
            self.state.unpaid_counts[worker_id] = row.unpaid_counts or {}
        for dependent_keys in list_dependent_keys(keys, self.state):
            yield from self._load_dependent_rows(dependent_keys)
        yield from self.load_api_keys(self._list_api_keys(keys))
        if audited_worker_ids := keys.audited_worker_ids | keys.worker_ids:
            yield from load_audit_rows(self._cache, self.state, audited_worker_ids)
        if has_transfers := bool(keys.transfers or keys.worker_ids):
            yield from load_transfer_rows(self._cache, self.state, keys)
        outcome = apply(self.state)
        if has_transfers:
            store_transfer_rows(self.batch, self.state, keys.transfers)
        if audited_worker_ids:
            store_audit_rows(self.batch, self.state)
        yield from self._store_changes()
        return outcome

    def read_values(self, locations: Locations) -> Steps[list[bytes | None]]:
        return self._cache.read_values(locations)

    def read_records(self, names: Collection[bytes]) -> Steps[list[ReceiptRecord]]:
        yield from self._cache.load_pages(names)
        return [decode_record(value) for name in names for value in decode_page(self._cache.encode_page(name)).values()]

    def load_wallets(self, wallet_ids: Collection[str]) -> Steps[None]:
        rows = yield from self._cache.read_rows(layout.locate_wallets(wallet_ids), layout.decode_wallets)
        wallets = self.state.wallets = _index_rows(wallet_ids, rows)
        if "wallets" in self.switch.import_cursors:
            wallets |= (yield from _load_tables(StateKeys(wallet_ids=set(wallet_ids).difference(wallets)))).wallets

    def load_api_keys(self, names: Iterable[KeyName]) -> Steps[None]:
        values = yield from self.read_values(layout.locate_api_keys(names))
        self.state.keys = {(row.wallet_id, row.key_id): row for row in map(layout.decode_api_key, filter(None, values))}

    def store_api_keys(self, keys: Collection[KeyAccount]) -> None:
        locations = layout.locate_api_keys((key.wallet_id, key.key_id) for key in keys)
        self.batch.puts.add_rows(locations, map(encode_row, keys))

    def load_earnings(self, worker_ids: Collection[str]) -> Steps[dict[str, Earnings]]:
        rows = yield from self._cache.read_rows(layout.locate_earnings(worker_ids), layout.decode_earnings_rows)
        return dict(zip(worker_ids, [row or Earnings() for row in rows], strict=True))

    def store_earnings(self, earnings: dict[str, Earnings]) -> None:
        self.batch.puts.add_rows(layout.locate_earnings(earnings), pack_encodings(earnings.values()))

    def store_wallets(self, wallets: Collection[Wallet]) -> None:
        for wallet in wallets:
            if not (0 <= wallet.reserved <= wallet.balance <= wallet.deposited and wallet.open_count >= 0):
                raise ConstraintError(f"{wallet} violates the constraint wallet_amounts")
        self.batch.puts.add_rows(layout.locate_wallets(map(_get_wallet_id, wallets)), pack_encodings(wallets))

    def store_switch(self) -> None:
        self.batch.puts.add_rows(layout.SWITCH_LOCATION, [encode_row(self.switch)])

    def store_revocations(self, subjects: Iterable[str]) -> Steps[None]:
        yield from self.read_values(locations := layout.locate_revocations(subjects))
        self.batch.puts.add_rows(locations, [b"\1"] * len(locations.keys))

    def load_fences(self, subjects: set[str]) -> Steps[None]:
        self.state.fences |= (yield from _load_tables(StateKeys(fence_subjects=subjects))).fences

    def _list_api_keys(self, keys: StateKeys) -> set[KeyName]:
        state, names = self.state, set(keys.api_keys)
        if wallet_ids := {wallet.wallet_id for wallet in state.wallets.values() if wallet.has_limited_key}:
            names.update(name for name in keys.limited_api_keys if name[0] in wallet_ids)
            records = chain(state.receipts.values(), *state.call_attempts.values())
            names.update((record.wallet_id, record.key_id or "") for record in records if record.is_key_limited)
        return names

    def _load_receipts(self, keys: StateKeys) -> Steps[None]:
        receipt_list = list(keys.receipts)
        rows = yield from self._cache.read_rows(layout.locate_receipts(receipt_list), layout.decode_records)
        receipts = self.state.receipts = _index_rows(receipt_list, rows)
        if keys.segment_ids:
            ranges = list(map(layout.get_segment_page_range, keys.segment_ids))
            records = yield from self.read_records((yield from self._cache.list_names(ranges)))
            receipts |= {record.receipt: record for record in records if record.state == "reserved"}
        if times := self.switch.partition_times:
            table_receipts, segment_ids = (
                {key for key in candidates if layout.get_receipt_partition(key) in times}
                for candidates in (keys.receipts.difference(receipts), keys.segment_ids)
            )
            loaded_state = yield from _load_tables(StateKeys(receipts=table_receipts, segment_ids=segment_ids))
            self._table_receipts.update(loaded_state.receipts)
            receipts |= loaded_state.receipts

    def _load_bindings(self, bindings: set[KeyBinding]) -> Steps[None]:
        for binding, records in (yield from self._find_indexed_records(bindings)).items():
            record = max(records, key=attrgetter("wallet_sequence"))
            self.state.key_bindings[binding] = record.receipt, record.request_hash or b""
        if self._has_table_keys:
            table_keys = StateKeys(key_bindings=bindings.difference(self.state.key_bindings))
            self.state.key_bindings |= (yield from _load_tables(table_keys)).key_bindings

    def _load_revocations(self, subjects: set[str]) -> Steps[None]:
        if "revocations" in self.switch.import_cursors:
            loaded_state = yield from _load_tables(StateKeys(revocation_subjects=subjects))
            self.state.revocation_subjects |= loaded_state.revocation_subjects
        else:
            values = yield from self.read_values(layout.locate_revocations(subjects))
            self.state.revocation_subjects.update(compress(subjects, values))

    def _load_dependent_rows(self, keys: StateKeys) -> Steps[None]:
        groups, attempt_groups = keys.retry_groups, keys.attempt_groups
        marks = yield from self.read_values(layout.locate_retry_marks(groups))
        switch_time = self.switch.running_seconds
        table_time = -1 if switch_time is None else switch_time + MAX_ATTEMPT_DISTANCE_SECONDS
        keys.retry_groups = {
            group
            for group, mark in zip(groups, marks, strict=True)
            if get_group_time(group) <= max(table_time, int.from_bytes(mark) if mark else -1)
        }
        keys.attempt_groups = attempt_groups if self._has_table_keys else set()
        add_dependent_rows(self.state, (yield from _load_tables(keys)))
        for group, records in (yield from self._find_indexed_records(attempt_groups)).items():
            self.state.call_attempts.setdefault(group, []).extend(records)

    def _find_indexed_records(self, keys: Collection[KeyBinding]) -> Steps[dict[KeyBinding, list[ReceiptRecord]]]:
        """Return the recent receipts with each idempotency key, or the settled ones of each call group."""
        hashes = layout.hash_bindings(keys)
        self._key_hashes.update(zip(keys, hashes, strict=True))
        values = yield from self.read_values(layout.locate_keys(hashes))
        index_bytes: defaultdict[bytes, set[int]] = defaultdict(set)
        for key_hash, value in zip(hashes, values, strict=True):
            if value and value.find(fingerprint := key_hash[layout.KEY_FINGERPRINT]) >= 0:
                for name, index_byte in layout.find_key_entries(value, fingerprint):
                    index_bytes[name].add(index_byte)
        yield from self._cache.load_pages(index_bytes)
        records: dict[KeyBinding, list[ReceiptRecord]] = {}
        low, high = self._key_range
        for name, selection in index_bytes.items():
            rows = decode_page(self._cache.encode_page(name))
            for record in map(decode_record, layout.select_receipt_rows(rows, selection)):
                key = record.wallet_id, record.key_digest or b""
                if key in keys and low <= record.receipt < high and _is_indexed(record):
                    records.setdefault(key, []).append(record)
        return records

    def _store_changes(self) -> Steps[None]:
        """Leave only the rows of tables in `state.changes`."""
        changes = self.state.changes
        new_records = list(changes.new_receipts.values())
        closed_records, changes.settled_receipts = changes.settled_receipts, []
        if self._table_receipts:
            changes.settled_receipts = [record for record in closed_records if record.receipt in self._table_receipts]
            closed_records = [record for record in closed_records if record.receipt not in self._table_receipts]
        records = [*new_records, *changes.extended_receipts, *closed_records]
        for record in records:
            if not 0 <= record.paid <= record.charged <= record.reserved:
                raise ConstraintError(f"{record} violates the constraint receipt_amounts")
        self.batch.puts.add_rows(layout.locate_receipts(map(_get_receipt, records)), pack_encodings(records))
        self.store_wallets(changes.wallets.values())
        self.store_api_keys(changes.keys.values())
        yield from self.store_revocations(subject for _, subject, _ in changes.revocations)
        earnings = yield from self.load_earnings(
            {**changes.payments, **changes.handoff_counts, **dict(changes.unpaid_causes)}
        )
        for worker_id, amount in changes.payments.items():
            earnings[worker_id].earned += amount
        for worker_id, count in changes.handoff_counts.items():
            earnings[worker_id].handoff_count += count
        for worker_id, cause in changes.unpaid_causes:
            earnings[worker_id].unpaid_counts = add_unpaid_answer(earnings[worker_id].unpaid_counts, cause)
        self.store_earnings(earnings)
        yield from self._mark_retries(set(filter(None, map(parse_retry_subject, changes.fences))))
        yield from self._index_keys(list(filter(_is_indexed, (*new_records, *filter(get_call_group, closed_records)))))
        yield from self._index_wallets([record for record in new_records if record.state in ACCEPTED_STATES])
        yield from store_usage_sums(
            self._cache, self.batch, chain(new_records, closed_records), changes.receipt_refunds
        )
        changes.wallets, changes.new_receipts, changes.payments, changes.handoff_counts = {}, {}, {}, {}
        changes.keys, changes.extended_receipts = {}, []

    def _mark_retries(self, groups: set[KeyBinding]) -> Steps[None]:
        if not groups:
            return
        sorted_groups = sorted(groups, key=get_group_time)
        values = yield from self.read_values(locations := layout.locate_retry_marks(sorted_groups))
        marks = [get_group_time(group).to_bytes(4) for group in sorted_groups]
        self.batch.puts.add_rows(
            locations, [max(mark, value or b"") for mark, value in zip(marks, values, strict=True)]
        )

    def _index_keys(self, records: Sequence[ReceiptRecord]) -> Steps[None]:
        if not records:
            return
        bindings = [(record.wallet_id, record.key_digest or b"") for record in records]
        if new_bindings := list(filterfalse(self._key_hashes.__contains__, bindings)):
            self._key_hashes.update(zip(new_bindings, layout.hash_bindings(new_bindings), strict=True))
        hashes = list(map(self._key_hashes.__getitem__, bindings))
        locations = layout.locate_keys(hashes)
        self.batch.appends.add_rows(locations, layout.build_key_entries(hashes, list(map(_get_receipt, records))))
        values = yield from self.read_values(locations)
        low, high = key_range = get_key_range(self.state.partitions)
        counts = Counter(
            (locations.names[index], locations.keys[index], value)
            for index, value in enumerate(values)
            if value and (len(value) > _COMPACTION_BYTES // 2 or not low <= value[_FIRST_ENTRY_PAGE] < high)
        )
        rows = [
            (name, key, layout.compact_key_entries(value, key_range))
            for (name, key, value), count in counts.items()
            if not low <= value[_FIRST_ENTRY_PAGE] < high
            or len(value) % _COMPACTION_BYTES + count * layout.KEY_ENTRY_BYTES >= _COMPACTION_BYTES
        ]
        if rows:
            names, keys, compacted_values = zip(*rows, strict=True)
            self.batch.puts.add_rows(Locations(names, keys), compacted_values)

    def _index_wallets(self, records: Sequence[ReceiptRecord]) -> Steps[None]:
        if not records:
            return
        # Repeats are rare in a wallet with one open stream, so its row is not read.
        wallets = self.state.wallets
        are_busy = [wallets[record.wallet_id].open_count > 1 for record in records]
        locations, entries = layout.build_list_entries(list(compress(records, map(not_, are_busy))))
        yield from self._cache.load_pages(locations.names)
        self.batch.appends.add_rows(locations, entries)
        locations, entries = layout.build_list_entries(list(compress(records, are_busy)))
        row_entries: defaultdict[tuple[bytes, bytes], list[bytes]] = defaultdict(list)
        for name, key, entry in dict.fromkeys(zip(*locations, entries, strict=True)):
            row_entries[name, key].append(entry)
        locations = Locations([name for name, _ in row_entries], [key for _, key in row_entries])
        values = yield from self.read_values(locations)
        additions = [
            b"".join([entry for entry in new_entries if not value or value.find(entry, -_RECENT_LIST_BYTES) < 0])
            for new_entries, value in zip(row_entries.values(), values, strict=True)
        ]
        self.batch.appends.add_rows(
            Locations(*(list(compress(column, additions)) for column in locations)), filter(None, additions)
        )


def _index_rows(keys: Iterable[_KeyT], rows: Sequence[_RowT | None]) -> dict[_KeyT, _RowT]:
    return dict(zip(compress(keys, rows), filter(None, rows), strict=True))


def _is_indexed(record: ReceiptRecord) -> bool:
    """An idempotency key counts from its reservation on, and a keyless attempt from its settlement on."""
    return record.key_digest is not None and (record.state == "settled" or get_call_group(record) is None)


def _load_tables(keys: StateKeys) -> Steps[LedgerState]:
    return (yield replace(keys, log=LogKeys())) if keys != StateKeys() else LedgerState()
