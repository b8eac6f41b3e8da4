"""Reads that run beside the writer."""

import asyncio
import logging
from collections.abc import Sequence

from nobleflow.ledger.log import directories, reports
from nobleflow.ledger.log.audit import audit_log
from nobleflow.ledger.log.audit_backlog import list_due_audits
from nobleflow.ledger.log.partitioned_rows import TemporarySpaceError
from nobleflow.ledger.log.storage import LogStorage, get_log
from nobleflow.ledger.log.usage import compute_usage
from nobleflow.ledger.log.usage_sums import get_list_time
from nobleflow.ledger.rules import describe_receipt
from nobleflow.ledger.service.enrollment_lists import list_enrollments, list_invitations
from nobleflow.ledger.state import LedgerState, ReceiptRecord, get_time_bound
from nobleflow.ledger.storage.interface import (
    MAX_LIST_DELAY_SECONDS,
    RECEIPT_COLUMNS,
    DamageError,
    LedgerStorage,
    Query,
    Row,
    StorageUnavailableError,
    build_filtered_query,
)
from nobleflow.ledger.wallets.audit import audit_ledger
from nobleflow.ledger.wallets.refund_rows import get_refund_range, load_refunds
from nobleflow.ledger.wallets.self_dealing import list_self_dealing
from nobleflow.ledger.wallets.transfer_rules import build_worker_account
from nobleflow.protocol.identifiers import decode_receipt, get_segment_time
from nobleflow.protocol.ledger import (
    NEEDS_LOG_MESSAGE,
    Audit,
    GetUsage,
    ListDueAudits,
    ListEnrollments,
    ListInvitations,
    ListKeys,
    ListReceipts,
    ListSelfDealing,
    ListTransfers,
    ListWallets,
    ListWorkerAccounts,
    LogScanOperation,
    OperationError,
    ReceiptInfo,
    ReceiptPage,
    Result,
    ScanOperation,
    Transfer,
    TransferPage,
    WorkerAccountList,
)

MAX_CONCURRENT_REPORTS = 3
"""Less than a storage's scan connections, so that slow reports never delay the retention."""

logger = logging.getLogger(__name__)


class Scanner:
    def __init__(self, storage: LedgerStorage) -> None:
        self._storage = storage
        self._report_slots = asyncio.Semaphore(MAX_CONCURRENT_REPORTS)
        self._last_audit_suspects: set[str] = set()

    async def run_scan(self, operation: ScanOperation) -> Result:
        timeout_seconds = operation.timeout_seconds if isinstance(operation, ListReceipts | GetUsage) else None
        try:
            async with asyncio.timeout(timeout_seconds), self._report_slots:
                if log := get_log(self._storage):
                    async with log.verify_reads():
                        return await self._compute_result(operation)
                result = await self._compute_result(operation)
                if get_log(self._storage):
                    raise StorageUnavailableError("the ledger has switched to the log during the scan")
                return result
        except TimeoutError:
            return OperationError("invalid", f"the search exceeded {timeout_seconds=}; limit it to a shorter period")
        except TemporarySpaceError as error:
            return OperationError("invalid", f"{error}; limit the report to a shorter period, or set TMPDIR")
        except StorageUnavailableError:
            raise
        except Exception as error:  # Without a response, the client would wait for its timeout.
            logger.exception("scan has a defect", extra={"operation": type(operation).__name__})
            return OperationError("conflict", f"the scan raised {error!r}; see the service's log")

    async def _compute_result(self, operation: ScanOperation) -> Result:
        storage, log = self._storage, get_log(self._storage)
        match operation:
            case ListReceipts():
                return await _list_receipts(storage, operation)
            case ListTransfers():
                return await _list_transfers(storage, operation)
            case ListWorkerAccounts():
                page = await _list_worker_accounts(storage, operation)
                worker_ids = [account.worker_id for account in page.accounts]
                return await reports.list_worker_accounts(log, operation, worker_ids) if log else page
            case ListInvitations():
                return await list_invitations(storage, operation)
            case ListEnrollments():
                return await list_enrollments(storage, operation)
            case ListSelfDealing():
                return await (
                    reports.list_self_dealing(log, operation) if log else list_self_dealing(storage, operation)
                )
            case Audit():
                return await self._find_unrepaired_damage() or await (audit_log(log) if log else audit_ledger(storage))
            case _ if not log:
                return OperationError("invalid", f"audits, usage and the lists of wallets and keys {NEEDS_LOG_MESSAGE}")
            case _:
                return await _scan_log(log, operation)

    async def _find_unrepaired_damage(self) -> OperationError | None:
        """New damage raises DamageError, so the client repeats its audit after the repair, but not without end."""
        repaired_suspects = self._last_audit_suspects - self._storage.damage.suspects
        self._last_audit_suspects = set()
        try:
            await self._storage.compare_copies()
        except DamageError as error:
            if tables := sorted(error.suspects & repaired_suspects):
                return OperationError("conflict", f"{tables=} are still damaged after a repair; see the service's log")
            self._last_audit_suspects = error.suspects
            raise
        return None


async def _scan_log(log: LogStorage, operation: LogScanOperation) -> Result:
    match operation:
        case ListDueAudits():
            return await list_due_audits(log, operation)
        case ListWallets():
            return await directories.list_wallets(log, operation)
        case ListKeys():
            return await directories.list_keys(log, operation)
        case GetUsage():
            return await compute_usage(log, operation)


async def _list_receipts(storage: LedgerStorage, operation: ListReceipts) -> ReceiptPage:
    """Only the primary key has an index, and its order is that of the segments. So its page gives a range to sort."""
    states = "'reserved'" if operation.only_open else "'reserved', 'settled'"
    selection = f"SELECT list_time, {RECEIPT_COLUMNS} FROM all_receipts WHERE state IN ({states})"
    filters: dict[str, object] = {
        "wallet_id =": operation.wallet_id,
        "worker_id =": operation.worker_id,
        "key_id =": operation.key_id,
    }
    log, before_key = get_log(storage), None
    if operation.before:
        before = decode_receipt(operation.before)
        (rows,) = await storage.read_snapshot(Query("SELECT list_time FROM all_receipts WHERE receipt = $1", (before,)))
        before_time = rows[0][0] if rows else get_segment_time(before)
        for record in await log.read_records([before]) if log else ():
            before_time = get_list_time(record)
        before_key = before_time, before
        filters |= {"receipt <": get_time_bound(before_time + 1), "(list_time, receipt) <": before_key}

    async def read_page(since: int, order: str) -> Sequence[Row]:
        period = {"receipt >=": get_time_bound(since - MAX_LIST_DELAY_SECONDS), "list_time >=": since}
        return (await storage.read_snapshot(build_filtered_query(selection, filters | period, order, operation.limit)))[
            0
        ]

    rows = () if operation.min_audit_sequence else await read_page(operation.since, "receipt DESC")
    if len(rows) == operation.limit:
        rows = await read_page(min(row[0] for row in rows), "list_time DESC, receipt DESC")
    entries = [(row[0], row[1], ReceiptRecord(*row[1:])) for row in map(tuple, rows)]
    entries += await reports.list_page_receipts(log, operation, before_key) if log else ()
    records = [record for _, _, record in sorted(entries, reverse=True)[: operation.limit]]
    return ReceiptPage(await describe_receipts(storage, records))


async def describe_receipts(storage: LedgerStorage, records: Sequence[ReceiptRecord]) -> list[ReceiptInfo]:
    """Read the refunds of `records` in one query."""
    state = LedgerState()
    if receipts := sorted(record.receipt for record in records if record.charged):
        filters: dict[str, object] = {
            "transfer_id >=": get_refund_range(receipts[0])[0],
            "transfer_id <=": get_refund_range(receipts[-1])[1],
            "account_id IN": tuple({record.wallet_id for record in records}),
        }
        selection = "SELECT transfer_id, amount FROM transfers WHERE kind = 'receipt_refund'"
        load_refunds(state, *await storage.read_snapshot(build_filtered_query(selection, filters, "transfer_id")))
    return [describe_receipt(state, record) for record in records]


async def _list_transfers(storage: LedgerStorage, operation: ListTransfers) -> TransferPage:
    selection = f"SELECT {', '.join(Transfer.__struct_fields__)} FROM transfers WHERE true"
    filters: dict[str, object] = {
        "sequence <": operation.before,
        "account_id =": operation.account_id,
        "kind =": operation.kind,
    }
    (rows,) = await storage.read_snapshot(build_filtered_query(selection, filters, "sequence DESC", operation.limit))
    return TransferPage([Transfer(*row) for row in rows])


async def _list_worker_accounts(storage: LedgerStorage, operation: ListWorkerAccounts) -> WorkerAccountList:
    sql = """SELECT worker_id, sum(earned), max(paid_out), max(clawed_back), sum(handoff_count)
             FROM earnings LEFT JOIN withdrawals USING (worker_id)
             WHERE worker_id > $1 GROUP BY worker_id ORDER BY worker_id LIMIT $2"""
    (rows,) = await storage.read_snapshot(Query(sql, (operation.after or "", operation.limit)))
    return WorkerAccountList([build_worker_account(row[0], *(int(value or 0) for value in row[1:])) for row in rows])
