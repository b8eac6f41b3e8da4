"""Backs up the primary for an operator. libpq's environment variables locate the nodes.

Usage: python -m nobleflow.ledger.node.backup OUTPUT_DIRECTORY    Runs pg_basebackup, with the checks of a clone.
       python -m nobleflow.ledger.node.backup --dump OUTPUT_FILE  Runs pg_dump.
"""

import os
import shutil
import subprocess
import sys
from itertools import cycle
from pathlib import Path
from urllib.parse import quote, urlencode

from nobleflow.ledger.node.binaries import MissingExecutableError, find_postgres_directory
from nobleflow.ledger.node.clone import (
    BACKUP_ERRORS,
    BackupSource,
    SourceLostError,
    create_verified_backup,
    require_primary_timeline,
    run_backup_program,
)
from nobleflow.ledger.node.server_config import BACKUP_OPTIONS, LEDGER_USER, REPLICATION_USER
from nobleflow.network.files import sync_path

_DSN = f"postgresql://?user={REPLICATION_USER}&{urlencode(BACKUP_OPTIONS, quote_via=quote)}"
_QUERY_TIMEOUT_SECONDS = 30.0
"""Longer than PGCONNECT_TIMEOUT for all addresses of one host."""
_COMMIT_QUERY = "SELECT pg_logical_emit_message(true, 'backup', ''), left(pg_walfile_name(pg_current_wal_lsn()), 8)"


def find_committing_primary() -> tuple[BackupSource, str]:
    """Return it and its timeline. A primary that was cut off stays out of recovery, but no standby confirms it."""
    hosts, ports = (os.environ.get(name, "").split(",") for name in ("PGHOST", "PGPORT"))
    for host, port in zip(hosts, cycle(ports)):
        dsn = _DSN + "".join(f"&{name}={quote(value)}" for name, value in (("host", host), ("port", port)) if value)
        source = BackupSource(find_postgres_directory(), dsn, _QUERY_TIMEOUT_SECONDS)
        if timeline := _commit_transaction(source):
            return source, timeline
    raise SourceLostError(f"none of {hosts=} is a primary that can commit, so each may lack confirmed commits")


def write_base_backup(output_directory: Path) -> None:
    source, timeline = find_committing_primary()
    create_verified_backup(source, output_directory, "nobleflow backup")
    if _commit_transaction(source) != timeline:  # No WAL archive would continue from the backup's end.
        shutil.rmtree(output_directory)
        raise SourceLostError(f"the primary of {timeline=} was replaced or cut off during the backup; repeat it")


def write_dump(output_file: Path) -> None:
    """An earlier dump stays until the new one is complete."""
    source, _ = find_committing_primary()
    partial_file = output_file.with_name(f"{output_file.name}.partial")
    options = ["--format=custom", f"--file={partial_file}", f"{source.dsn}&user={LEDGER_USER}&dbname={LEDGER_USER}"]
    run_backup_program(source, require_primary_timeline(source), "pg_dump", options)
    sync_path(partial_file)
    partial_file.replace(output_file)


def _commit_transaction(source: BackupSource) -> str | None:
    """Return the timeline once a standby has the commit. A cancelled query would succeed without one."""
    try:
        return source.run_query(_COMMIT_QUERY, "dbname=postgres").split("|")[1].strip()
    except subprocess.SubprocessError:
        return None


if __name__ == "__main__":
    try:
        match sys.argv[1:]:
            case ["--dump", path]:
                write_dump(Path(path))
            case [path] if not path.startswith("-"):
                write_base_backup(Path(path).resolve())
            case _:
                sys.exit(__doc__)
    except (MissingExecutableError, *BACKUP_ERRORS) as error:
        sys.exit(str(error))
