"""Runs pg_basebackup for an operator, with the checks of a clone. libpq's environment variables locate the nodes.

Usage: python -m nobleflow.ledger.node.backup OUTPUT_DIRECTORY
"""

import sys
from pathlib import Path

from nobleflow.ledger.node.binaries import MissingExecutableError, find_postgres_directory
from nobleflow.ledger.node.clone import BACKUP_ERRORS, BackupSource, create_verified_backup
from nobleflow.ledger.node.server_config import REPLICATION_USER

_DSN = f"postgresql://?user={REPLICATION_USER}&target_session_attrs=primary&options=-c%20wal_sender_timeout%3D60s"
_QUERY_TIMEOUT_SECONDS = 120.0
"""Longer than PGCONNECT_TIMEOUT for all addresses of the silent nodes."""

if __name__ == "__main__":
    if len(sys.argv) != 2 or sys.argv[1].startswith("-"):
        sys.exit(__doc__)
    try:
        source = BackupSource(find_postgres_directory(), _DSN, _QUERY_TIMEOUT_SECONDS)
        create_verified_backup(source, Path(sys.argv[1]).resolve(), "nobleflow backup")
    except (MissingExecutableError, *BACKUP_ERRORS) as error:
        sys.exit(str(error))
