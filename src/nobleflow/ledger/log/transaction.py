"""Loads the rows of a transaction from pages, and turns its changes into a batch of the log.

Wallets, receipts and earnings are in pages. The rows that few operations touch stay in their tables, and commit
together with the batch.
"""

from collections import defaultdict
from collections.abc import Callable, Collection, Iterable, Sequence
from dataclasses import replace
from itertools import chain
from operator import attrgetter

from nobleflow.ledger.log import layout
from nobleflow.ledger.log.cache import Batch, PageCache, load_log_rows
from nobleflow.ledger.log.layout import Earnings, Location, Switch, decode_record, encode_row
from nobleflow.ledger.state import KeyBinding, KeyName, LedgerState, LogKeys, ReceiptRecord, StateKeys, Steps, Wallet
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
from nobleflow.protocol.keys import KeyAccount

_COMPACTION_BYTES = 2 * MAX_GROUP_ROWS * layout.KEY_ENTRY_BYTES
"""A row of the key index is compacted whenever it grows past a multiple of this, or its first entry expires."""
_RECENT_LIST_BYTES = 256 * layout.LIST_ENTRY_BYTES
"""A repeated entry in the index by wallet is harmless, so only this much of a row is searched for it."""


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
        self._key_locations: dict[KeyBinding, tuple[bytes, bytes, bytes]] = {}
        self._key_range = get_key_range(state.partitions)
        self._has_table_keys = not switch.partition_times.isdisjoint(state.partitions)

    def apply_rules(self, keys: StateKeys, apply: Callable[[LedgerState], OutcomeT]) -> Steps[OutcomeT]:
        yield from self._load_receipts(keys)
        yield from self._load_bindings(keys.key_bindings)
        yield from self._load_revocations(keys.revocation_subjects)
        yield from self.load_wallets(keys.wallet_ids.union(map(attrgetter("wallet_id"), self.state.receipts.values())))
        for worker_id, _, row in (yield from self.load_earnings(keys.worker_ids)):
            self.state.earnings[worker_id] = self.state.earnings.get(worker_id, 0) + row.earned
            self.state.handoff_counts[worker_id] = self.state.handoff_counts.get(worker_id, 0) + row.handoff_count
        for dependent_keys in list_dependent_keys(keys, self.state):
            yield from self._load_dependent_rows(dependent_keys)
        yield from self.load_api_keys(self._list_api_keys(keys))
        outcome = apply(self.state)
        yield from self._store_changes()
        return outcome

    def read_values(self, locations: Sequence[Location]) -> Steps[list[bytes | None]]:
        pages = self._cache.pages
        while True:
            try:
                return [pages[name].rows.get(key) for name, key in locations]
            except KeyError:
                yield from self._cache.load_pages([name for name, _ in locations])

    def read_records(self, names: Collection[bytes]) -> Steps[list[ReceiptRecord]]:
        yield from self._cache.load_pages(names)
        return [decode_record(value) for name in names for value in self._cache.pages[name].rows.values()]

    def load_wallets(self, wallet_ids: Collection[str]) -> Steps[None]:
        values = yield from self.read_values(list(map(layout.locate_wallet, wallet_ids)))
        wallets = self.state.wallets = {row.wallet_id: row for row in map(layout.decode_wallet, filter(None, values))}
        if "wallets" in self.switch.import_cursors:
            wallets |= (yield from _load_tables(StateKeys(wallet_ids=set(wallet_ids).difference(wallets)))).wallets

    def load_api_keys(self, names: Iterable[KeyName]) -> Steps[None]:
        values = yield from self.read_values([layout.locate_api_key(*name) for name in names])
        self.state.keys = {(row.wallet_id, row.key_id): row for row in map(layout.decode_api_key, filter(None, values))}

    def store_api_keys(self, keys: Iterable[KeyAccount]) -> None:
        self.batch.puts += [(*layout.locate_api_key(key.wallet_id, key.key_id), encode_row(key)) for key in keys]

    def load_earnings(self, worker_ids: Collection[str]) -> Steps[list[tuple[str, Location, Earnings]]]:
        values = yield from self.read_values(locations := list(map(layout.locate_earnings, worker_ids)))
        rows = [layout.decode_earnings(value) if value else Earnings() for value in values]
        return list(zip(worker_ids, locations, rows, strict=True))

    def store_wallets(self, wallets: Iterable[Wallet]) -> None:
        for wallet in wallets:
            if not (0 <= wallet.reserved <= wallet.balance <= wallet.deposited and wallet.open_count >= 0):
                raise ConstraintError(f"{wallet} violates the constraint wallet_amounts")
            self.batch.puts.append((*layout.locate_wallet(wallet.wallet_id), encode_row(wallet)))

    def store_switch(self) -> None:
        self.batch.puts.append((layout.SWITCH_PAGE_NAME, layout.SWITCH_KEY, encode_row(self.switch)))

    def store_revocations(self, subjects: Iterable[str]) -> Steps[None]:
        yield from self.read_values(locations := list(map(layout.locate_revocation, subjects)))
        self.batch.puts += [(*location, b"\1") for location in locations]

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
        values = yield from self.read_values(list(map(layout.locate_receipt, keys.receipts)))
        receipts = self.state.receipts = {row.receipt: row for row in map(decode_record, filter(None, values))}
        if keys.segment_ids:
            ranges = list(map(layout.get_segment_page_range, keys.segment_ids))
            names = (yield from load_log_rows(LogKeys(name_ranges=ranges))).names
            names += self._cache.list_dirty_names(min(ranges)[0], max(ranges)[1])
            records = yield from self.read_records({name for name in names if any(a <= name < b for a, b in ranges)})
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
            values = yield from self.read_values(list(map(layout.locate_revocation, subjects)))
            self.state.revocation_subjects.update(key for key, value in zip(subjects, values, strict=True) if value)

    def _load_dependent_rows(self, keys: StateKeys) -> Steps[None]:
        groups, attempt_groups = keys.retry_groups, keys.attempt_groups
        marks = yield from self.read_values([layout.locate_retry_mark(*group) for group in groups])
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
        locations = [layout.locate_key(*key) for key in keys]
        self._key_locations.update(zip(keys, locations, strict=True))
        values = yield from self.read_values([location[:2] for location in locations])
        index_bytes: defaultdict[bytes, set[int]] = defaultdict(set)
        for (_, _, fingerprint), value in zip(locations, values, strict=True):
            if value and fingerprint in value:
                for name, index_byte in layout.find_key_entries(value, fingerprint):
                    index_bytes[name].add(index_byte)
        yield from self._cache.load_pages(index_bytes)
        records: dict[KeyBinding, list[ReceiptRecord]] = {}
        low, high = self._key_range
        for name, selection in index_bytes.items():
            for record in map(decode_record, layout.select_receipt_rows(self._cache.pages[name].rows, selection)):
                key = record.wallet_id, record.key_digest or b""
                if key in keys and low <= record.receipt < high and _is_indexed(record):
                    records.setdefault(key, []).append(record)
        return records

    def _store_changes(self) -> Steps[None]:
        """Leave only the rows of tables in `state.changes`."""
        changes, puts = self.state.changes, self.batch.puts
        new_records = list(changes.new_receipts.values())
        closed_records = [record for record in changes.settled_receipts if record.receipt not in self._table_receipts]
        for record in (*new_records, *changes.extended_receipts, *closed_records):
            if not 0 <= record.paid <= record.charged <= record.reserved:
                raise ConstraintError(f"{record} violates the constraint receipt_amounts")
            puts.append((*layout.locate_receipt(record.receipt), encode_row(record)))
        self.store_wallets(changes.wallets.values())
        self.store_api_keys(changes.keys.values())
        yield from self.store_revocations(subject for _, subject, _ in changes.revocations)
        for worker_id, location, row in (yield from self.load_earnings({*changes.payments, *changes.handoff_counts})):
            row.earned += changes.payments.get(worker_id, 0)
            row.handoff_count += changes.handoff_counts.get(worker_id, 0)
            puts.append((*location, encode_row(row)))
        yield from self._mark_retries(set(filter(None, map(parse_retry_subject, changes.fences))))
        yield from self._index_keys(filter(_is_indexed, (*new_records, *filter(get_call_group, closed_records))))
        yield from self._index_wallets([record for record in new_records if record.is_accepted])
        changes.settled_receipts = [row for row in changes.settled_receipts if row.receipt in self._table_receipts]
        changes.wallets, changes.new_receipts, changes.payments, changes.handoff_counts = {}, {}, {}, {}
        changes.keys, changes.extended_receipts = {}, []

    def _mark_retries(self, groups: set[KeyBinding]) -> Steps[None]:
        marks = sorted((get_group_time(group).to_bytes(4), layout.locate_retry_mark(*group)) for group in groups)
        values = yield from self.read_values([location for _, location in marks])
        for (mark, location), value in zip(marks, values, strict=True):
            if mark > (value or b""):
                self.batch.puts.append((*location, mark))

    def _index_keys(self, records: Iterable[ReceiptRecord]) -> Steps[None]:
        additions: dict[Location, bytes] = {}
        for record in records:
            binding = record.wallet_id, record.key_digest or b""
            name, key, fingerprint = self._key_locations.get(binding) or layout.locate_key(*binding)
            additions[name, key] = additions.get((name, key), b"") + layout.build_key_entry(fingerprint, record.receipt)
        values = yield from self.read_values(list(additions))
        low, high = key_range = get_key_range(self.state.partitions)
        for (location, entries), value in zip(additions.items(), values, strict=True):
            if value and (
                not low <= value[layout.FINGERPRINT_BYTES : layout.KEY_ENTRY_BYTES] < high
                or len(value) % _COMPACTION_BYTES + len(entries) >= _COMPACTION_BYTES
            ):
                self.batch.puts.append((*location, layout.compact_key_entries(value, key_range)))
            self.batch.appends.append((*location, entries))

    def _index_wallets(self, records: Iterable[ReceiptRecord]) -> Steps[None]:
        additions = []
        for wallet_id, page_name in {(row.wallet_id, layout.locate_receipt(row.receipt)[0]) for row in records}:
            name, key, fingerprint = layout.locate_list(wallet_id, layout.get_receipt_partition(page_name[1:]))
            additions.append((name, key, fingerprint + page_name[1:]))
        values = yield from self.read_values([addition[:2] for addition in additions])
        for addition, value in zip(additions, values, strict=True):
            if not value or value.find(addition[2], -_RECENT_LIST_BYTES) < 0:
                self.batch.appends.append(addition)


def _is_indexed(record: ReceiptRecord) -> bool:
    """An idempotency key counts from its reservation on, and a keyless attempt from its settlement on."""
    return record.key_digest is not None and (record.state == "settled" or get_call_group(record) is None)


def _load_tables(keys: StateKeys) -> Steps[LedgerState]:
    return (yield replace(keys, log=LogKeys())) if keys != StateKeys() else LedgerState()
