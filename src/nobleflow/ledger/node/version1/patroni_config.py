"""The configuration of Patroni."""

import json
import shlex
from pathlib import Path

from nobleflow.ledger.node.binaries import find_postgres_directory
from nobleflow.ledger.node.certificates import TlsFiles
from nobleflow.ledger.node.config import NodeConfig
from nobleflow.ledger.node.server_config import (
    REPLICATION_USER,
    SUPERUSER,
    build_clone_command,
    build_postgres_parameters,
)
from nobleflow.ledger.node.version1.patroni_state import SCOPE
from nobleflow.network.addresses import format_address

_REPLICATION_PARAMETERS = {
    # Commits wait for a silent standby until its connection times out.
    "wal_sender_timeout": "1s",
    "wal_receiver_timeout": "1s",
    "wal_retrieve_retry_interval": "100ms",
    # After a standby was removed, waiting commits return only when new WAL has reached the other one.
    "wal_writer_delay": "20ms",
    "restart_after_crash": "on",
}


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


def write_patroni_configuration(config: NodeConfig, tls: TlsFiles) -> Path:
    """The file has no `bootstrap` section, so Patroni never runs initdb."""
    parameters = build_postgres_parameters(config, tls) | _REPLICATION_PARAMETERS | dict(config.postgres_parameters)
    del parameters["listen_addresses"], parameters["port"]
    member = config.member
    postgres_address = format_address(member.host, member.postgres_port)
    certificate = {"certfile": tls.certificate, "keyfile": tls.key}
    clone_command = shlex.join(build_clone_command(config, tls, config.peers))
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
