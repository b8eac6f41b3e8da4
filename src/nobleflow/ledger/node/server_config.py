"""The configuration of Patroni and PostgreSQL on one node. It is written again at every start."""

import json
import shlex
import sys
from collections.abc import Sequence
from pathlib import Path
from urllib.parse import quote, urlencode

from nobleflow.ledger.node.binaries import find_postgres_directory, get_server_user_name
from nobleflow.ledger.node.certificates import COMMON_NAME, TlsFiles
from nobleflow.ledger.node.config import Member, NodeConfig
from nobleflow.ledger.node.patroni_state import SCOPE
from nobleflow.ledger.node.postgres_settings import PERFORMANCE_PARAMETERS, REPLICATION_PARAMETERS
from nobleflow.network.addresses import format_address

SUPERUSER = "postgres"
REPLICATION_USER = "replicator"
LEDGER_USER = "nobleflow"
"""Owns the database of the same name, and is not a superuser."""


def build_dynamic_configuration() -> dict[str, object]:
    """Return the settings that Patroni accepts only from etcd."""
    return {
        # The smallest values that Patroni accepts.
        "ttl": 20,
        "loop_wait": 1,
        "retry_timeout": 3,
        "primary_start_timeout": 0,
        # A commit waits for every streaming standby, and for at least one.
        "synchronous_mode": True,
        "synchronous_mode_strict": True,
        "synchronous_node_count": 2,
        # A synchronous standby has every acknowledged commit, however much WAL the primary wrote after them.
        "maximum_lag_on_failover": 2**62,
        "postgresql": {
            # A slot retains WAL without bound for a dead standby, and none for one that returns with an old disk.
            "use_slots": False,
        },
    }


def build_postgres_parameters(config: NodeConfig, tls: TlsFiles) -> dict[str, str]:
    return {
        **PERFORMANCE_PARAMETERS,
        **REPLICATION_PARAMETERS,
        **config.postgres_parameters,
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


def write_server_configuration(config: NodeConfig, tls: TlsFiles) -> Path:
    """Write all configuration files and return Patroni's, which has no `bootstrap` section: it never runs initdb."""
    parameters = build_postgres_parameters(config, tls)
    rules = (f"hostssl {database} all all cert map=nodes\n" for database in ("all", "replication"))
    # Only pg_upgrade starts a server with a Unix socket.
    Path(parameters["hba_file"]).write_text("".join(rules) + f"local all {SUPERUSER} peer map=owner\n")
    mappings = (f"nodes {COMMON_NAME} {user}\n" for user in (SUPERUSER, REPLICATION_USER, LEDGER_USER))
    Path(parameters["ident_file"]).write_text("".join(mappings) + f'owner "{get_server_user_name()}" {SUPERUSER}\n')

    member = config.member
    postgres_address = format_address(member.host, member.postgres_port)
    certificate = {"certfile": tls.certificate, "keyfile": tls.key}
    clone_command = shlex.join(build_clone_command(config, tls))
    patroni = {
        "scope": SCOPE,
        "name": member.name,
        "log": {"deduplicate_heartbeat_logs": True},
        "watchdog": {"mode": "off"},
        "restapi": {
            "listen": member.patroni_address,
            "connect_address": member.patroni_address,
            "cafile": tls.authorities,
            "verify_client": "required",
            **certificate,
        },
        "ctl": {"cacert": tls.authorities, **certificate},
        # Only the local member: a request to a paused remote member would block Patroni's loop.
        "etcd3": {
            "hosts": [format_address(member.host, member.etcd_client_port)],
            "use_proxies": True,
            "protocol": "https",
            "cacert": tls.authorities,
            "cert": tls.certificate,
            "key": tls.key,
        },
        "postgresql": {
            "listen": postgres_address,
            "connect_address": postgres_address,
            "data_dir": str(config.postgres_directory),
            "bin_dir": str(find_postgres_directory()),
            "pgpass": str(config.server_directory / "pgpass"),
            "create_replica_methods": ["clone_primary"],
            "clone_primary": {"command": clone_command, "no_params": True, "keep_data": True},
            "authentication": {
                "superuser": {"username": SUPERUSER, **tls.get_libpq_options()},
                "replication": {"username": REPLICATION_USER, **tls.get_libpq_options()},
            },
            "parameters": parameters,
        },
    }
    path = config.server_directory / "patroni.yml"
    path.write_text(json.dumps(patroni, indent=2))
    return path


def build_clone_command(config: NodeConfig, tls: TlsFiles) -> list[str]:
    """Patroni's own method writes in place. It also connects to a leader before its promotion and then sleeps 5 s."""
    options = {"target_session_attrs": "primary", "connect_timeout": "2", "options": "-c wal_sender_timeout=60s"}
    options |= {"keepalives_idle": "5", "keepalives_interval": "2", "keepalives_count": "5"}
    dsn = build_dsn(config.peers, tls, REPLICATION_USER, **options)
    arguments = [find_postgres_directory(), dsn, config.postgres_directory, config.staging_directory]
    return [sys.executable, "-m", "nobleflow.ledger.node.clone", *map(str, arguments)]
