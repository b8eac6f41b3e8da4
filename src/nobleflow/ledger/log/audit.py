"""The audit of a ledger that has switched to the log. It reads one state of the pages while the service writes.

Each row that affects an account is an entry, and an account's entries must add up to zero. The first pass keeps only a
hashed sum for each bucket of wallets, so its memory does not grow with their number.
"""

from collections import Counter, defaultdict
from collections.abc import AsyncIterator, Iterable
from itertools import islice

from nobleflow.ledger.log import layout
from nobleflow.ledger.log.cache import UndoLog
from nobleflow.ledger.log.replay_check import list_replay_violations, restore_revocations
from nobleflow.ledger.log.reports import list_partition_times, list_receipt_pages, scan_records, scan_table_records
from nobleflow.ledger.log.reversal_check import list_excess_reversals
from nobleflow.ledger.log.storage import LogStorage
from nobleflow.ledger.state import ReceiptRecord
from nobleflow.ledger.storage.interface import TRANSFER_COLUMNS, Query, StorageUnavailableError
from nobleflow.ledger.wallets.audit import (
    EXCEEDED_BUDGETS,
    MAX_REPORTED_ACCOUNTS,
    WITHDRAWAL_DIFFERENCES,
    AuditSums,
    build_report,
    list_excess_refunds,
)
from nobleflow.protocol.identifiers import encode_receipt
from nobleflow.protocol.ledger import AuditReport
from nobleflow.protocol.prices import DEFAULT_PRICE

_BUCKET_COUNT = 1 << 16
_PREFIXES = layout.WALLET_PREFIX, layout.API_KEY_PREFIX, layout.EARNINGS_PREFIX, layout.RECEIPT_PREFIX
_SELECT_TOTALS = """SELECT sum(deposits), sum(operator_revenue), (SELECT coalesce(max(sequence), 0) FROM transfers)
                    FROM totals"""
_COUNT_TABLE_RECEIPTS = "SELECT count(*), count(*) FILTER (WHERE state = 'reserved') FROM all_receipts"
"""Both only fall, and nothing else that the audit reads from the tables changes unless one of them does."""
_BALANCE_SIGNS = {"deposit": 1, "receipt_refund": 1, "refund": -1}

_Entry = tuple[str, int, int, int, int]
"""A wallet id, and what to add to the differences of its deposits, balance, reserved credits and open receipts.

A limited key is an account too. Its id is WALLET.KEY, its balance is minus its charges, and it counts held tokens.
"""


class _Pass:
    """One reading of the ledger. It yields the wallets' entries, and adds up everything else."""

    def __init__(self, log: LogStorage, undo_log: UndoLog, last_transfer_sequence: int) -> None:
        self._log, self._undo_log, self._last_transfer_sequence = log, undo_log, last_transfer_sequence
        self.sums = AuditSums()
        self.earned: Counter[str] = Counter()
        self.paid: Counter[str] = Counter()
        self.withdrawn: Counter[str] = Counter()
        self.price_violations: list[str] = []

    async def scan_entries(self) -> AsyncIterator[list[_Entry]]:
        log, sums = self._log, self.sums
        async for _, rows in log.scan_prefix(layout.WALLET_PREFIX, self._undo_log):
            wallets = list(map(layout.decode_wallet, rows.values()))
            sums.wallet_count += len(wallets)
            sums.balances += sum(wallet.balance for wallet in wallets)
            sums.reserved += sum(wallet.reserved for wallet in wallets)
            yield [
                (row.wallet_id, row.deposited, row.balance + row.archived_charge, row.reserved, row.open_count)
                for row in wallets
            ]
        async for _, rows in log.scan_prefix(layout.API_KEY_PREFIX, self._undo_log):
            yield [
                (name.decode(), 0, row.archived_charge - row.charged, row.reserved, row.held_token_count)
                for name, row in zip(rows, map(layout.decode_api_key, rows.values()), strict=True)
            ]
        async for charges in log.scan_rows("SELECT wallet_id, charged FROM archived_charges WHERE true", ""):
            yield [(wallet_id, 0, charged, 0, 0) for wallet_id, charged in charges]
        selection = (
            f"SELECT sequence, {TRANSFER_COLUMNS} FROM transfers WHERE sequence <= {self._last_transfer_sequence}"
        )
        async for transfers in log.scan_rows(selection, 0):
            entries = []
            for _, account_id, kind, _, amount in transfers:
                sums.transferred[kind] += amount
                if sign := _BALANCE_SIGNS.get(kind):
                    entries.append((account_id, -amount * (kind == "deposit"), -sign * amount, 0, 0))
                else:
                    self.withdrawn[account_id] += -amount if kind == "restoration" else amount
            yield entries
        async for records in scan_table_records(log):
            yield self._add_records(records)
        for partition_time in await list_partition_times(log):
            async for records in scan_records(log, await list_receipt_pages(log, partition_time), self._undo_log):
                yield self._add_records(records)
        await self._read_earnings()

    def _add_records(self, records: Iterable[ReceiptRecord]) -> list[_Entry]:
        entries = []
        for record in records:
            is_open = record.state == "reserved"
            self.sums.open_count += is_open
            self.sums.settled_count += record.state == "settled"
            if record.paid:
                self.paid[record.worker_id or ""] += record.paid
            entries.append((record.wallet_id, 0, record.charged, -record.reserved * is_open, -is_open))
            if record.is_key_limited:
                held_count = record.held_token_count * is_open
                name = f"{record.wallet_id}.{record.key_id}"
                entries.append((name, 0, record.charged, -record.reserved * is_open, -held_count))
            expected = (record.price or DEFAULT_PRICE).compute_charge(record.get_token_count())
            if record.charged != expected and len(self.price_violations) < MAX_REPORTED_ACCOUNTS:
                receipt, charged = encode_receipt(record.receipt), record.charged
                self.price_violations.append(f"receipt={receipt}: {charged=} differs from its price of {expected}")
        return entries

    async def _read_earnings(self) -> None:
        async for _, rows in self._log.scan_prefix(layout.EARNINGS_PREFIX, self._undo_log):
            for key, row in zip(rows, map(layout.decode_earnings, rows.values()), strict=True):
                self.earned[key.decode()] += row.earned
                self.paid[key.decode()] += row.archived_payment
        table_earnings = "(SELECT worker_id, sum(earned) AS amount FROM earnings GROUP BY worker_id) AS sums"
        for amounts, selection in (
            (self.earned, f"SELECT worker_id, amount FROM {table_earnings} WHERE true"),
            (self.paid, "SELECT worker_id, paid FROM archived_earnings WHERE true"),
        ):
            async for table_rows in self._log.scan_rows(selection, ""):
                amounts.update({worker_id: int(amount) for worker_id, amount in table_rows})


async def audit_log(log: LogStorage) -> AuditReport:
    await log.import_tables()
    table_counts = await _count_table_receipts(log)
    async with log.open_snapshot(_PREFIXES, Query(_SELECT_TOTALS)) as (undo_log, totals):
        stored_deposits, retained, last_sequence = map(int, totals)
        first_pass, bucket_sums = _Pass(log, undo_log, last_sequence), [0] * _BUCKET_COUNT
        async for entries in first_pass.scan_entries():
            for wallet_id, deposited, balance, reserved, open_count in entries:
                weight, packed = hash(wallet_id), (((deposited << 64) + balance << 64) + reserved << 64) + open_count
                bucket_sums[weight % _BUCKET_COUNT] += weight * packed
        differences: defaultdict[str, list[int]] = defaultdict(lambda: [0] * 4)
        if buckets := set(islice((index for index, value in enumerate(bucket_sums) if value), MAX_REPORTED_ACCOUNTS)):
            async for entries in _Pass(log, undo_log, last_sequence).scan_entries():
                for wallet_id, *values in (entry for entry in entries if hash(entry[0]) % _BUCKET_COUNT in buckets):
                    differences[wallet_id] = [sum(pair) for pair in zip(differences[wallet_id], values, strict=True)]
    if table_counts != await _count_table_receipts(log):
        raise StorageUnavailableError("receipts from before the switch to the log have changed during the audit")

    withdrawal_rows, budget_rows = await log.read_snapshot(Query(WITHDRAWAL_DIFFERENCES), Query(EXCEEDED_BUDGETS))
    sums, earned, paid, withdrawn = first_pass.sums, first_pass.earned, first_pass.paid, first_pass.withdrawn
    withdrawn.update({worker_id: int(sum(differences)) for worker_id, *differences in withdrawal_rows})
    sums.stored_deposits, sums.retained = stored_deposits, retained
    sums.earned, sums.withdrawn = earned.total(), withdrawn.total()
    worker_rows = [(key, earned[key] - paid[key], 0, 0) for key in earned.keys() | paid if earned[key] != paid[key]]
    return build_report(
        sums,
        wallet_rows=sorted((key, *values) for key, values in differences.items() if any(values)),
        worker_rows=sorted([*worker_rows, *map(tuple, withdrawal_rows)]),
        overdrawn_worker_ids=sorted(key for key, amount in withdrawn.items() if amount > earned[key]),
        budget_rows=budget_rows,
        receipt_violations=[
            *await list_replay_violations(log),
            *await restore_revocations(log),
            *first_pass.price_violations,
            *await list_excess_refunds(log, log.read_records),
            *await list_excess_reversals(log, last_sequence),
        ],
    )


async def _count_table_receipts(log: LogStorage) -> tuple[int, ...]:
    return tuple((await log.read_snapshot(Query(_COUNT_TABLE_RECEIPTS)))[0][0])
