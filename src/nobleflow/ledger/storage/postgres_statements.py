"""A transaction on PostgreSQL is two statements: one loads the rows, and one stores the changes and commits.

The second fails if another transaction committed in one of its shards since the first, or if a receipt that it
writes has moved to `merged_receipts`. No lock is held between them, so a paused service blocks nobody.
"""

from collections.abc import Iterable, Mapping, Sequence
from typing import Any, NamedTuple

from msgspec.structs import astuple, replace

from nobleflow.ledger.metadata.revocation_rules import get_reissue_range, load_reissues
from nobleflow.ledger.state import (
    LedgerState,
    LogHead,
    LogKeys,
    LogRows,
    ReceiptRecord,
    StateKeys,
    Totals,
    Wallet,
    Withdrawals,
    get_segment_range,
    get_time_bound,
)
from nobleflow.ledger.storage.interface import (
    ADD_EARNINGS,
    DELETE_BATCHES,
    LOAD_BATCH_COUNT,
    RECEIPT_COLUMNS,
    RECENT_PARTITIONS,
    TRANSFER_COLUMNS,
    UPDATE_FENCE,
    UPDATE_PAGE,
    UPDATE_RECEIPT,
    UPDATE_WALLET,
    UPDATE_WITHDRAWALS,
    UPDATE_WRITER,
    WALLET_COLUMNS,
    Query,
    Row,
    list_totals_columns,
)
from nobleflow.ledger.storage.postgres_log import COUNT_PAGE_TABLES
from nobleflow.ledger.storage.postgres_mirror import build_mirrored_load, build_mirrored_write
from nobleflow.ledger.wallets.refund_rows import (
    MAX_GROUP_ROWS,
    get_refund_range,
    get_retry_range,
    load_attempts,
    load_refunds,
    load_retries,
)
from nobleflow.protocol.ledger import MAX_BULK_ITEMS

WRITE_WAL = "SELECT pg_logical_emit_message(true, 'nobleflow', '')"
_RECORD_COMMITS = "commit_log.record_commits()"
"""See postgres_commit_log.py."""
_MAX_BOUND = get_time_bound(2**32)


class Snapshot(NamedTuple):
    state: LedgerState
    totals: Totals
    """A copy that the rules do not change."""
    versions: list[int]
    """By shard."""
    merged_before: bytes
    """See postgres_partitions.py."""


class _Parameters(list[object]):
    def add_value(self, value: object, type_name: str) -> str:
        """Return the placeholder of `value`."""
        self.append(value)
        return f"${len(self)}::{type_name}"

    def add_rows(self, rows: Iterable[Row], type_names: Sequence[str]) -> str:
        """Return a table expression of `rows`, which must not be empty."""
        columns = zip(zip(*rows, strict=True), type_names, strict=True)
        return f"unnest({', '.join(self.add_value(column, f'{name}[]') for column, name in columns)})"


def _select_receipts(parameters: _Parameters, start: bytes, end: bytes) -> str:
    """Return a table expression and a WHERE clause. The bounds let the executor skip all other tables."""
    low, high = parameters.add_value(start, "bytea"), parameters.add_value(end, "bytea")
    return f"""(
        SELECT * FROM receipts
        UNION ALL SELECT * FROM merged_receipts WHERE {low} < (SELECT merged_before FROM totals WHERE shard = 0)
    ) AS stored WHERE receipt >= {low} AND receipt < {high}"""


def _select_log_rows(parameters: _Parameters, keys: LogKeys) -> dict[str, str]:
    selections = {"log_head": "SELECT ROW(sequence, digest) FROM batches ORDER BY sequence DESC LIMIT 1"}
    selections["page_table_count"] = COUNT_PAGE_TABLES
    if keys.page_names:
        names = parameters.add_value(keys.page_names, "bytea[]")
        selections["pages"] = f"""
            SELECT ROW(found.*) FROM unnest({names}) AS key, LATERAL (
                SELECT * FROM pages WHERE name = key LIMIT 1
            ) AS found"""
    if keys.name_ranges:
        ranges = parameters.add_rows(keys.name_ranges, ("bytea", "bytea"))
        selections["page_names"] = f"""
            SELECT ROW(found.*) FROM {ranges} AS key (low, high), LATERAL (
                SELECT name FROM pages WHERE name >= low AND name < high OFFSET 0
            ) AS found"""
    if keys.first_sequence is not None:
        selections["batches"] = f"""
            SELECT ROW(sequence, digest, payload) FROM batches
            WHERE sequence >= {parameters.add_value(keys.first_sequence, "int8")}
            ORDER BY sequence LIMIT {LOAD_BATCH_COUNT}"""
    if keys.needs_partitions:
        selections["all_partitions"] = "SELECT ROW(partition_time) FROM partitions"
    return selections


def build_load_query(keys: StateKeys, key_range: tuple[bytes, bytes]) -> Query:
    """Return a query for one row of arrays. It names only the tables that `keys` needs, since each has a fixed cost."""
    parameters = _Parameters()
    totals_columns = ", ".join(list_totals_columns(has_log=keys.log is not None))
    selections = {
        "totals": f"SELECT ROW(version, merged_before, {totals_columns}) FROM totals ORDER BY shard",
        "partitions": f"SELECT ROW(partition_time, written_at) FROM {RECENT_PARTITIONS}",
    }
    receipt_selections = []
    if keys.receipts:
        receipts = _select_receipts(parameters, min(keys.receipts), max(keys.receipts) + b"\0")
        receipt_selections.append(
            f"""SELECT found.* FROM unnest({parameters.add_value(list(keys.receipts), "bytea[]")}) AS key, LATERAL (
                    SELECT * FROM {receipts} AND receipt = key LIMIT 1
                ) AS found"""
        )
    if keys.segment_ids:
        ranges = parameters.add_rows(map(get_segment_range, keys.segment_ids), ("bytea", "bytea"))
        receipts = _select_receipts(parameters, min(keys.segment_ids), get_segment_range(max(keys.segment_ids))[1])
        receipt_selections.append(
            f"""SELECT found.* FROM {ranges} AS key (low, high), LATERAL (
                    SELECT * FROM {receipts} AND receipt >= low AND receipt < high AND state = 'reserved' OFFSET 0
                ) AS found"""
        )
    prefix, wallet_ids = "", parameters.add_value(list(keys.wallet_ids), "text[]")
    if receipt_selections:
        prefix = f"WITH loaded AS ({' UNION ALL '.join(receipt_selections)}) "
        selections["receipts"] = f"SELECT ROW({RECEIPT_COLUMNS}) FROM loaded"
        wallet_ids += " || ARRAY(SELECT wallet_id FROM loaded)"
    selections["wallets"] = f"SELECT ROW({WALLET_COLUMNS}) FROM wallets WHERE wallet_id = ANY({wallet_ids})"
    if keys.log:
        selections |= _select_log_rows(parameters, keys.log)
    if keys.key_bindings:
        selections["key_bindings"] = f"""
            SELECT ROW(key.wallet_id, key.key_digest, receipt, request_hash)
            FROM {parameters.add_rows(keys.key_bindings, ("text", "bytea"))} AS key (wallet_id, key_digest), LATERAL (
                SELECT receipt, request_hash FROM {_select_receipts(parameters, *key_range)}
                AND wallet_id = key.wallet_id AND key_digest = key.key_digest
                ORDER BY wallet_sequence DESC LIMIT 1
            ) AS found"""
    if keys.worker_ids:
        is_requested = f"worker_id = ANY({parameters.add_value(list(keys.worker_ids), 'text[]')})"
        selections["earnings"] = f"""
            SELECT ROW(worker_id, sum(earned)::int8, sum(handoff_count)::int8) FROM earnings
            WHERE {is_requested} GROUP BY worker_id"""
        selections["withdrawals"] = f"SELECT ROW(withdrawals.*) FROM withdrawals WHERE {is_requested}"
    if keys.transfers:
        selections["transfers"] = f"""
            SELECT ROW(key.*, amount)
            FROM {parameters.add_rows(keys.transfers, ["text"] * 3)} AS key (account_id, kind, transfer_id), LATERAL (
                SELECT amount FROM transfers
                WHERE account_id = key.account_id AND kind = key.kind AND transfer_id = key.transfer_id LIMIT 1
            ) AS found"""
    if keys.revocation_subjects:
        subjects = parameters.add_value(list(keys.revocation_subjects), "text[]")
        selections["revocations"] = f"SELECT ROW(revocations.*) FROM revocations WHERE subject = ANY({subjects})"
    if keys.revocation_cursors:
        cursors = parameters.add_value(list(keys.revocation_cursors), "int8[]")
        selections["revocation_log"] = f"""
            SELECT ROW(sequence, subject) FROM unnest({cursors}) AS key, LATERAL (
                SELECT * FROM revocations WHERE sequence > key ORDER BY sequence LIMIT {MAX_BULK_ITEMS}
            ) AS found"""
    if keys.reissue_worker_ids:
        ranges = parameters.add_rows(map(get_reissue_range, keys.reissue_worker_ids), ("text", "text"))
        selections["reissues"] = f"""
            SELECT ROW(found.*) FROM {ranges} AS key (low, high), LATERAL (
                SELECT * FROM revocations WHERE subject > low AND subject < high OFFSET 0
            ) AS found"""
    if keys.fence_subjects:
        subjects = parameters.add_value(list(keys.fence_subjects), "text[]")
        selections["fences"] = f"SELECT ROW(fences.*) FROM fences WHERE subject = ANY({subjects})"
    if keys.fence_ranges:
        ranges = parameters.add_rows(keys.fence_ranges, ("text", "text"))
        selections["fence_ranges"] = f"""
            SELECT ROW(found.*) FROM {ranges} AS key (low, high), LATERAL (
                SELECT * FROM fences WHERE subject BETWEEN low AND high OFFSET 0
            ) AS found"""
    if keys.retry_groups:
        ranges = parameters.add_rows(map(get_retry_range, keys.retry_groups), ("text", "text"))
        selections["retries"] = f"""
            SELECT ROW(found.*) FROM {ranges} AS key (low, high), LATERAL (
                SELECT * FROM fences WHERE subject BETWEEN low AND high ORDER BY subject DESC LIMIT {MAX_GROUP_ROWS}
            ) AS found"""
    if keys.attempt_groups:
        receipts = _select_receipts(parameters, *key_range)
        selections["attempts"] = f"""
            SELECT ROW(found.*)
            FROM {parameters.add_rows(keys.attempt_groups, ("text", "bytea"))} AS key (wallet_id, key_digest), LATERAL (
                SELECT {RECEIPT_COLUMNS} FROM {receipts}
                AND wallet_id = key.wallet_id AND key_digest = key.key_digest AND state = 'settled'
                ORDER BY wallet_sequence DESC LIMIT {MAX_GROUP_ROWS}
            ) AS found"""
    if keys.receipt_refunds:
        rows = ((wallet_id, *get_refund_range(receipt)) for wallet_id, receipt in keys.receipt_refunds)
        selections["refunds"] = f"""
            SELECT ROW(found.*) FROM {parameters.add_rows(rows, ["text"] * 3)} AS key (wallet_id, low, high), LATERAL (
                SELECT transfer_id, amount FROM transfers
                WHERE account_id = wallet_id AND kind = 'receipt_refund' AND transfer_id BETWEEN low AND high OFFSET 0
            ) AS found"""
    if keys.writer_ids:
        writer_ids = parameters.add_value(list(keys.writer_ids), "bytea[]")
        selections["writers"] = f"SELECT ROW(writers.*) FROM writers WHERE writer_id = ANY({writer_ids})"
    arrays = ", ".join(f"ARRAY({sql}) AS {name}" for name, sql in selections.items())
    return Query(build_mirrored_load(f"{prefix}SELECT {arrays}"), tuple(parameters))


def parse_snapshot(arrays: Mapping[str, Any]) -> Snapshot:
    columns = zip(*arrays["totals"], strict=True)
    versions, merge_bounds, deposits, revenues, revocation_counts, expiry_times, running_times = columns
    totals = Totals(sum(deposits), sum(revenues), revocation_counts[0], expiry_times[0], running_times[0])
    state = LedgerState(
        totals=replace(totals),
        wallets={row[0]: Wallet(*row) for row in arrays["wallets"]},
        receipts={row[0]: ReceiptRecord(*row) for row in arrays.get("receipts", ())},
        key_bindings={row[:2]: row[2:] for row in arrays.get("key_bindings", ())},
        earnings={row[0]: row[1] for row in arrays.get("earnings", ())},
        handoff_counts={row[0]: row[2] for row in arrays.get("earnings", ())},
        withdrawals={row[0]: Withdrawals(*row) for row in arrays.get("withdrawals", ())},
        transfers={row[:3]: row[3] for row in arrays.get("transfers", ())},
        revocation_subjects={row[1] for row in arrays.get("revocations", ())},
        revocation_log=dict(arrays.get("revocation_log", ())),
        fences=dict(arrays.get("fences", ())) | dict(arrays.get("fence_ranges", ())),
        partitions=dict(arrays["partitions"]),
        commit_counts=dict(arrays.get("writers", ())),
    )
    if (heads := arrays.get("log_head")) is not None:
        state.log = LogRows(
            LogHead(*heads[0]) if heads else LogHead(),
            {row[0]: row[1:] for row in arrays.get("pages", ())},
            [name for (name,) in arrays.get("page_names", ())],
            list(arrays.get("batches", ())),
            [partition_time for (partition_time,) in arrays.get("all_partitions", ())],
        )
    load_reissues(state, arrays.get("reissues", ()))
    load_retries(state, arrays.get("retries", ()))
    load_attempts(state, arrays.get("attempts", ()))
    load_refunds(state, arrays.get("refunds", ()))
    return Snapshot(state, totals, list(versions), merge_bounds[0])


def build_store_query(snapshot: Snapshot, shards: Sequence[int], writer_index: int) -> Query:
    """Return a statement that writes WAL even without changes, and sets `totals.version` to NULL on a conflict."""
    totals, changes = snapshot.state.totals, snapshot.state.changes
    parameters = _Parameters()
    if not shards and not changes.commit_marker:
        return Query(f"{WRITE_WAL}, {_RECORD_COMMITS}")
    if not shards:
        sql = f"INSERT INTO writers SELECT ({parameters.add_value(changes.commit_marker, 'writers')}).* {UPDATE_WRITER}"
        return Query(build_mirrored_write([sql], _RECORD_COMMITS), tuple(parameters))
    insertions = []

    def add_insertion(table: str, rows: Sequence[Row], conflict_clause: str = "") -> None:
        # asyncpg encodes one array of rows much faster than one array for each column.
        if rows:
            array = parameters.add_value(rows, f"{table}[]")
            insertions.append(f"INSERT INTO {table} SELECT * FROM unnest({array}) {conflict_clause}")

    add_insertion("wallets", [row.get_table_row() for row in changes.wallets.values()], UPDATE_WALLET)
    # An upsert finds the partition by tuple routing, and so opens only the partitions that it changes.
    hourly_receipts: list[bytes] = []
    for records, clause in ((changes.new_receipts.values(), ""), (changes.settled_receipts, UPDATE_RECEIPT)):
        hourly_rows = [record.get_table_row() for record in records if record.receipt >= snapshot.merged_before]
        hourly_receipts += (row[0] for row in hourly_rows)
        add_insertion("receipts", hourly_rows, clause)
        merged_rows = [record.get_table_row() for record in records if record.receipt < snapshot.merged_before]
        add_insertion("merged_receipts", merged_rows, clause)
    add_insertion(
        "earnings",
        [(worker_id, writer_index, paid, count) for worker_id, paid, count in changes.list_worker_increments()],
        f"ON CONFLICT (worker_id, writer_index) {ADD_EARNINGS}",
    )
    add_insertion("withdrawals", list(map(astuple, changes.withdrawals.values())), UPDATE_WITHDRAWALS)
    add_insertion("revocations", changes.revocations)
    add_insertion("fences", list(changes.fences.items()), UPDATE_FENCE)
    if changes.commit_marker:
        add_insertion("writers", [changes.commit_marker], UPDATE_WRITER)
    if changes.log:
        add_insertion("batches", [changes.log.batch])
        add_insertion("pages", changes.log.pages, UPDATE_PAGE)
        if names := changes.log.deleted_page_names:
            insertions.append(f"DELETE FROM pages WHERE name = ANY({parameters.add_value(names, 'bytea[]')})")
        insertions.append(DELETE_BATCHES.format(parameters.add_value(changes.log.first_kept_sequence, "int8")))
    if changes.transfers:
        transfers = parameters.add_rows(changes.transfers, ("text", "text", "text", "int8"))
        insertions.append(f"INSERT INTO transfers ({TRANSFER_COLUMNS}) SELECT * FROM {transfers}")

    is_first_shard = f"(shard = {parameters.add_value(shards[0], 'int4')})::int4"
    deposited = parameters.add_value(totals.deposits - snapshot.totals.deposits, "int8")
    retained = parameters.add_value(totals.operator_revenue - snapshot.totals.operator_revenue, "int8")
    _, _, revocation_column, _, _ = list_totals_columns(has_log=snapshot.state.log is not None)
    sql = f"""UPDATE totals SET
        version = CASE WHEN version = ({parameters.add_value(snapshot.versions, "int8[]")})[shard + 1]
                  AND merged_before <= {parameters.add_value(min(hourly_receipts, default=_MAX_BOUND), "bytea")}
                  THEN version + 1 END,
        deposits = deposits + {is_first_shard} * {deposited},
        operator_revenue = operator_revenue + {is_first_shard} * {retained},
        {revocation_column} = {parameters.add_value(totals.revocation_count, "int8")},
        expired_before = {parameters.add_value(totals.expired_before, "int8")},
        running_seconds = {parameters.add_value(totals.running_seconds, "int8")}
        WHERE shard = ANY({parameters.add_value(shards, "int4[]")})"""
    return Query(build_mirrored_write([sql, *insertions], _RECORD_COMMITS), tuple(parameters))
