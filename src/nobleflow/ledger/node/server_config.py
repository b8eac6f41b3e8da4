"""The configuration of PostgreSQL on one node. It is written again at every start."""

import os
import sys
from collections.abc import Mapping, Sequence
from pathlib import Path
from urllib.parse import quote, urlencode

import asyncpg

from nobleflow.ledger.node.binaries import find_postgres_directory, get_server_user_name
from nobleflow.ledger.node.certificates import COMMON_NAME, TlsFiles
from nobleflow.ledger.node.config import Member, NodeConfig
from nobleflow.ledger.node.postgres_settings import PERFORMANCE_PARAMETERS, REPLICATION_PARAMETERS
from nobleflow.network.addresses import format_address

SUPERUSER = "postgres"
REPLICATION_USER = "replicator"
LEDGER_USER = "nobleflow"
"""Owns the database of the same name, and is not a superuser."""
BACKUP_OPTIONS = {
    "target_session_attrs": "primary",
    "options": "-c wal_sender_timeout=60s",
    "keepalives_idle": "5",
    "keepalives_interval": "2",
    "keepalives_count": "5",
}
"""libpq's parameters for a clone, a base backup and a dump."""
POSTGRES_ERRORS = (OSError, asyncpg.PostgresError, asyncpg.InterfaceError, asyncpg.InternalClientError)


def build_postgres_parameters(config: NodeConfig, tls: TlsFiles) -> dict[str, str]:
    return {
        **PERFORMANCE_PARAMETERS,
        **REPLICATION_PARAMETERS,
        **config.postgres_parameters,
        "listen_addresses": config.member.host,
        "port": str(config.member.postgres_port),
        "hba_file": str(config.server_directory / "pg_hba.conf"),
        "ident_file": str(config.server_directory / "pg_ident.conf"),
        "ssl": "on",
        "ssl_ca_file": tls.authorities,
        "ssl_cert_file": tls.certificate,
        "ssl_key_file": tls.key,
    }


def build_dsn(members: Sequence[Member], tls: TlsFiles, user: str, **options: str) -> str:
    """Return the DSN of the database that is named after `user`."""
    addresses = ",".join(format_address(member.host, member.postgres_port) for member in members)
    query = urlencode(tls.get_libpq_options() | options, safe="/", quote_via=quote)
    return f"postgresql://{user}@{addresses}/{user}?{query}"


def write_access_rules(config: NodeConfig, tls: TlsFiles) -> None:
    parameters = build_postgres_parameters(config, tls)
    rules = (f"hostssl {database} all all cert map=nodes\n" for database in ("all", "replication"))
    # Only pg_upgrade starts a server with a Unix socket.
    Path(parameters["hba_file"]).write_text("".join(rules) + f"local all {SUPERUSER} peer map=owner\n")
    mappings = (f"nodes {COMMON_NAME} {user}\n" for user in (SUPERUSER, REPLICATION_USER, LEDGER_USER))
    Path(parameters["ident_file"]).write_text("".join(mappings) + f'owner "{get_server_user_name()}" {SUPERUSER}\n')


def write_postgres_configuration(config: NodeConfig, parameters: Mapping[str, str]) -> None:
    """The file is not synced, because every start writes it again."""
    values = {
        name: value.replace("\\", "\\\\").replace("'", "''").replace("\n", "\\n") for name, value in parameters.items()
    }
    path = config.server_directory / "postgresql.conf.new"
    path.write_text("".join(f"{name} = '{value}'\n" for name, value in values.items()))
    os.chown(path, config.server_directory.stat().st_uid, -1)
    path.replace(config.postgres_directory / "postgresql.conf")


def build_clone_command(config: NodeConfig, tls: TlsFiles, sources: Sequence[Member]) -> list[str]:
    """It clones whichever of `sources` is a primary."""
    connect_timeout = str(5 // len(sources))  # For each source. A connection takes five round trips.
    dsn = build_dsn(sources, tls, REPLICATION_USER, connect_timeout=connect_timeout, **BACKUP_OPTIONS)
    arguments = [find_postgres_directory(), dsn, config.postgres_directory, config.staging_directory]
    return [sys.executable, "-m", "nobleflow.ledger.node.clone", *map(str, arguments)]
