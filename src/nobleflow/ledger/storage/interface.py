"""The interface of a database, and the schema migrations of each adapter."""

import asyncio
import re
from collections.abc import Awaitable, Callable, Collection, Sequence
from dataclasses import dataclass, field
from importlib import resources
from itertools import takewhile
from typing import Any, NamedTuple, Protocol, TypeVar

from nobleflow.ledger.metadata.generation_rules import format_generation_subject
from nobleflow.ledger.state import (
    RECEIPT_COLUMN_COUNT,
    WALLET_COLUMN_COUNT,
    LedgerState,
    ReceiptRecord,
    StateKeys,
    Steps,
    Totals,
    Wallet,
    get_partition_range,
)
from nobleflow.ledger.wallets.expiry_rules import KEY_RETENTION_SECONDS
from nobleflow.ledger.wallets.refund_rows import EXPIRED_RETRY_CONDITION, add_dependent_rows, list_dependent_keys
from nobleflow.protocol.versions import FIRST_VERSION

OutcomeT = TypeVar("OutcomeT")
Row = Sequence[Any]

ALL_SHARDS = range(8)
"""Transactions on different shards of the wallets do not conflict. The number is part of the schema."""

WALLET_COLUMNS = ", ".join(Wallet.__struct_fields__[:WALLET_COLUMN_COUNT])
RECEIPT_COLUMNS = ", ".join(ReceiptRecord.__struct_fields__[:RECEIPT_COLUMN_COUNT])

UPDATE_WALLET = "ON CONFLICT (wallet_id) DO UPDATE SET " + ", ".join(
    f"{column} = excluded.{column}" for column in Wallet.__struct_fields__[1:WALLET_COLUMN_COUNT]
)
UPDATE_RECEIPT = "ON CONFLICT (receipt) DO UPDATE SET " + ", ".join(
    f"{column} = excluded.{column}" for column in ("state", "charged", "worker_id", "paid", "key_digest", "end_reason")
)
UPDATE_WITHDRAWALS = (
    "ON CONFLICT (worker_id) DO UPDATE SET paid_out = excluded.paid_out, clawed_back = excluded.clawed_back"
)
ADD_EARNINGS = (
    "DO UPDATE SET earned = earnings.earned + excluded.earned,"
    " handoff_count = earnings.handoff_count + excluded.handoff_count"
)
UPDATE_FENCE = "ON CONFLICT (subject) DO UPDATE SET next_attempt = excluded.next_attempt"
UPDATE_WRITER = "ON CONFLICT (writer_id) DO UPDATE SET commit_count = excluded.commit_count"
RECENT_PARTITIONS = f"partitions WHERE written_at > (SELECT max(running_seconds) FROM totals) - {KEY_RETENTION_SECONDS}"
MAX_LIST_DELAY_SECONDS = 120
"""From a segment's time to the `list_time` of its receipts in `all_receipts`. A segment accepts streams for 60 s."""
TRANSFER_COLUMNS = "account_id, kind, transfer_id, amount"
ARCHIVE_STATEMENTS = (
    """INSERT INTO archived_charges SELECT wallet_id, sum(charged) FROM all_receipts
       WHERE receipt >= $1 AND receipt < $2 AND charged > 0 GROUP BY wallet_id
       ON CONFLICT (wallet_id) DO UPDATE SET charged = archived_charges.charged + excluded.charged""",
    """INSERT INTO archived_earnings SELECT worker_id, sum(paid) FROM all_receipts
       WHERE receipt >= $1 AND receipt < $2 AND paid > 0 GROUP BY worker_id
       ON CONFLICT (worker_id) DO UPDATE SET paid = archived_earnings.paid + excluded.paid""",
)
"""Carry the sums of a range of receipts forward. They run in the transaction that deletes the range."""


LOAD_BATCH_COUNT = 32
SELECT_LOG_HEAD = "SELECT sequence, digest FROM batches ORDER BY sequence DESC LIMIT 1"
UPDATE_PAGE = "ON CONFLICT (name) DO UPDATE SET sequence = excluded.sequence, payload = excluded.payload"
DELETE_BATCHES = """DELETE FROM batches WHERE sequence IN (
    SELECT sequence FROM batches WHERE sequence < {} ORDER BY sequence LIMIT 4)"""
"""The limit spreads the deletion over the following transactions."""
HOURLY_PAGE_PREFIXES = b"l", b"r", b"u"
"""Such a page's name continues with a time, and the page is deleted with that partition."""
RENAME_TOTALS_COLUMN = "ALTER TABLE totals RENAME revocation_count TO revocation_sequence"
"""Every transaction names this column. So after the switch to the log, no service can still use the tables."""


class StorageUnavailableError(Exception):
    """The database is down, not the primary, or too slow. The outcome of a commit is unknown."""


class StandbyError(StorageUnavailableError):
    """The database is up, but it is not the primary."""


class DamageError(StorageUnavailableError):
    """The two copies of a row differ, or the database reported a damaged page. Nothing was committed."""

    def __init__(self, message: str, suspects: Collection[str] = ()) -> None:
        """`suspects` are the storage's names for what may be damaged, such as those of tables or indexes."""
        super().__init__(message)
        self.suspects = set(suspects)


class ConstraintError(Exception):
    """The database refused a row that the rules wrote, and the transaction was rolled back."""


class Query(NamedTuple):
    sql: str
    """Valid in both dialects, with parameters written `$1`."""
    parameters: tuple[object, ...] = ()


@dataclass(slots=True)
class DamageRecord:
    suspects: set[str] = field(default_factory=set)
    """Those of each DamageError since the last repair. The storage's next `open` repairs them."""
    needs_comparison: asyncio.Event = field(default_factory=asyncio.Event)
    """Set after an error that names no table."""
    is_confirmed: bool = False
    """Whether this process has repaired damage, or has found some that it cannot repair."""


class LedgerStorage(Protocol):
    """Every method may raise StorageUnavailableError. None returns data that a failover could still undo."""

    damage: DamageRecord

    @property
    def cluster_version(self) -> int:
        """The stored one, as of the last `open`."""

    @property
    def is_new(self) -> bool:
        """Whether `open` has created the ledger."""

    async def open(self) -> None:
        """Connect, migrate and repair. Call it again after an error of `run_transaction`.

        Raise ConfigError if this release does not support the stored cluster version.
        """

    async def run_transaction(
        self, keys: StateKeys, apply: Callable[[LedgerState], OutcomeT], shards: Sequence[int] = ALL_SHARDS
    ) -> OutcomeT:
        """Load the rows of `keys`, call `apply` and commit its changes, serializably. `apply` may be called again.

        With fewer than all `shards`, it may change only their wallets, receipts, refunds and generations,
        earnings and revenue, and with none, only its commit marker. Calls on one storage must not overlap. Those on two
        storages conflict only if they share a shard.
        """

    async def read_snapshot(self, *queries: Query) -> list[Sequence[Row]]:
        """Return the rows of each query, all from one snapshot, without blocking `run_transaction`.

        Each query runs on both copies, so its set of rows must not depend on the query plan.
        """

    async def delete_partition(self, partition_time: int) -> None:
        """Replace the exported receipts of a partition by their sums. A partial deletion sets `is_exported`."""

    async def merge_partitions(self) -> None:
        """Bound the number of tables, without changing any answer. It needs a migrated database, but no open one."""

    async def compare_copies(self) -> None:
        """Read both copies of every table and index. On a difference, close the storage and raise DamageError."""

    def close(self) -> None: ...


class TableStorage(LedgerStorage, Protocol):
    """A database, which can also hold the log."""

    has_log: bool
    """As of the last `open`, even if that found a standby."""

    async def start_log(self) -> None:
        """Create the log's tables, and set `has_log`. It does nothing if it would have to wait for a long query."""

    async def commit_steps(
        self, keys: StateKeys, steps: Callable[[LedgerState], Steps[OutcomeT]], shards: Sequence[int] = ALL_SHARDS
    ) -> OutcomeT:
        """As `run_transaction`. A later load may see a later commit, but then the transaction is repeated."""

    async def read_steps(self, steps: Steps[None]) -> None:
        """It also works on a standby. Each load has its own snapshot, whose commits a failover may still undo."""


def apply_with_dependent_rows(
    keys: StateKeys, apply: Callable[[LedgerState], OutcomeT], state: LedgerState
) -> Steps[OutcomeT]:
    for dependent_keys in list_dependent_keys(keys, state):
        add_dependent_rows(state, (yield dependent_keys))
    return apply(state)


async def run_steps(steps: Steps[OutcomeT], load_state: Callable[[StateKeys], Awaitable[LedgerState]]) -> OutcomeT:
    try:
        keys = next(steps)
        while True:
            keys = steps.send(await load_state(keys))
    except StopIteration as stop:
        outcome: OutcomeT = stop.value
        return outcome


def list_totals_columns(*, has_log: bool) -> list[str]:
    columns = Totals.__struct_fields__
    return ["revocation_sequence" if has_log and name == "revocation_count" else name for name in columns]


def list_hourly_page_ranges(partition_time: int) -> list[tuple[bytes, bytes]]:
    start, end = get_partition_range(partition_time)
    return [(prefix + start, prefix + end) for prefix in HOURLY_PAGE_PREFIXES]


def build_filtered_query(selection: str, filters: dict[str, object], order: str, limit: int | None = None) -> Query:
    """`selection` ends in a condition. Each of `filters` adds one, such as `id =`, unless its value is None."""
    parameters: list[object] = []
    for condition, value in filters.items():
        if value is not None:
            values = value if isinstance(value, tuple) else (value,)
            numbers = range(len(parameters) + 1, len(parameters) + len(values) + 1)
            selection += f" AND {condition} ({', '.join(f'${number}' for number in numbers)})"
            parameters += values
    return Query(f"{selection} ORDER BY {order}{'' if limit is None else f' LIMIT {limit:d}'}", tuple(parameters))


def build_delete_fences_statement(partition_time: int) -> str:
    """Delete old retries, and generations also of earlier hours, because an hour without a receipt has no partition.

    The generations stay while an earlier partition remains, whose open reservations need them.
    """
    start, end = map(format_generation_subject, (b"", get_partition_range(partition_time)[1]))
    return f"""DELETE FROM fences WHERE subject >= '{start}' AND subject < '{end}'
               AND NOT EXISTS (SELECT 1 FROM partitions WHERE partition_time < {partition_time:d})
               OR {EXPIRED_RETRY_CONDITION}"""


def read_required_version(script: str) -> int:
    """Return the cluster version for which a migration waits, because it would break the services of earlier ones."""
    match = re.match(r"-- min_cluster_version=(\d+)\n", script)
    return int(match[1]) if match else FIRST_VERSION


def read_migrations(dialect: str, current_version: int, cluster_version: int = FIRST_VERSION) -> list[tuple[int, str]]:
    """Return the version and the script of each migration after `current_version` that may run now, in order.

    A schema beyond the last migration is no error. Until the cluster version rises, a later release only expands it.
    """
    paths = resources.files("nobleflow.ledger").joinpath("migrations", dialect).iterdir()
    migrations = sorted((int(path.name.partition("_")[0]), path.read_text()) for path in paths)
    pending = (migration for migration in migrations if migration[0] > current_version)
    return list(takewhile(lambda migration: read_required_version(migration[1]) <= cluster_version, pending))
