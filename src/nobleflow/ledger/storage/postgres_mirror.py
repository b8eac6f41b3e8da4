"""Builds the statements that read and write both copies of a table. The second copy is in the schema `mirror`.

PostgreSQL accepts a zeroed or stale page, and replicates what it derives from one. So each statement runs on both
copies, and fails if they differ. No write commits on a difference, so damage can only remove a row or bring an earlier
version back. postgres_repair.py relies on that.
"""

import re
from collections import Counter
from collections.abc import Mapping, Sequence
from typing import Any

from nobleflow.ledger.storage.interface import Row, read_migrations
from nobleflow.protocol.versions import SUPPORTED_VERSIONS

MISMATCH_SQLSTATE = "NF001"
"""Raised by `mirror.raise_mismatch`."""
VERIFY_SHARED_PAGES = "SELECT commit_log.verify_commits(0), mirror.verify_partitions()"
"""Checks what both copies depend on. See postgres_commit_log.py and the migration that adds the mirror."""

_RELATION_NAMES = {"batches", "pages"} | {
    name
    for _, script in read_migrations("postgres", 0, SUPPORTED_VERSIONS.newest)
    for name in re.findall(r"(?:CREATE TABLE|CREATE VIEW|RENAME TO) (\w+) ?[(A;]", script)
}
_RELATION_REFERENCE = re.compile(rf"\b(FROM|INTO|JOIN|UPDATE) ({'|'.join(sorted(_RELATION_NAMES))})\b")


def repeat_in_mirror(statements: str) -> str:
    """For schema changes. The result must run in one transaction."""
    return f"{statements};\nSET LOCAL search_path = mirror; {statements};\nSET LOCAL search_path TO DEFAULT"


def build_digest_query(source: str) -> str:
    """Return a query for one number that stands for the rows of `source`, in any order."""
    # The hash of a record is linear in its columns' hashes, so its sum alone would miss values that swap rows.
    return f"SELECT coalesce(sum(hashint8extended(hash_record_extended(ROW(row.*), 0), 0)), 0) FROM {source} AS row"


def build_mirrored_load(sql: str) -> str:
    """`sql` selects one row of arrays, and has no FROM clause. The mirror's row is sent only if it differs.

    The commit log is verified first, because reading a row of a transaction that it has lost would delete that row.
    """
    return f"""WITH verified AS MATERIALIZED ({VERIFY_SHARED_PAGES}),
                    own AS MATERIALIZED ({sql} FROM verified),
                    other AS MATERIALIZED ({_qualify_relations(sql)} FROM verified)
               SELECT own.*, CASE WHEN own IS DISTINCT FROM other THEN other END AS mirror FROM own, other"""


def find_load_mismatch(arrays: Mapping[str, Any]) -> tuple[str, list[Row]] | None:
    """Return the name of the first array whose copies differ in more than their order, and the differing rows."""
    for (name, rows), mirror_rows in zip(arrays.items(), arrays["mirror"] or (), strict=False):
        own, other = Counter(rows), Counter(mirror_rows)
        if own != other:
            return name, list((own - other) + (other - own))
    return None


def build_mirrored_write(statements: Sequence[str], result: str = "NULL", *, names_table: bool = True) -> str:
    """Return one statement that runs `statements` in order on both copies, and then evaluates `result`.

    The written rows are compared, because an upsert can add to a stale row, or follow a dangling index entry.
    """
    definitions: list[str] = []
    checks = []
    for index, sql in enumerate(statements):
        table = _RELATION_REFERENCE.findall(sql)[0][1]
        # The sequence numbers of `transfers` must be drawn once.
        is_numbered = sql.startswith("INSERT INTO transfers")
        mirror_sql = f"INSERT INTO mirror.transfers TABLE own_{index}" if is_numbered else _qualify_relations(sql)
        definitions += f"own_{index} AS ({sql} RETURNING *)", f"other_{index} AS ({mirror_sql} RETURNING *)"
        own, other = (build_digest_query(f"{name}_{index}") for name in ("own", "other"))
        checks.append(f"WHEN ({own}) <> ({other}) THEN mirror.raise_mismatch('{table if names_table else ''}')")
    return f"WITH {', '.join(definitions)} SELECT CASE {' '.join(checks)} ELSE {result} END"


def _qualify_relations(sql: str) -> str:
    return _RELATION_REFERENCE.sub(r"\1 mirror.\2", sql)
