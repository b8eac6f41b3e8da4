"""PostgreSQL parameters for the ledger's workload: one writer, batches of small rows, recent rows updated once."""

from collections.abc import Mapping

from nobleflow.network.errors import ConfigError

NO_STANDBY_NAME = "no_standby"
"""A value of `synchronous_standby_names` that matches no node, so that commits wait."""

PERFORMANCE_PARAMETERS: dict[str, str] = {
    "shared_buffers": "1GB",
    "wal_compression": "lz4",
    "max_wal_size": "4GB",
    "checkpoint_timeout": "5min",
    "random_page_cost": "1.1",
    "jit": "off",
    # Allocated inside the main segment, so that a killed server leaves almost nothing in /dev/shm.
    "min_dynamic_shared_memory": "16MB",
    "autovacuum_naptime": "10s",
    "autovacuum_vacuum_cost_limit": "2000",
    "unix_socket_directories": "",
}

REPLICATION_PARAMETERS: dict[str, str] = {
    # No commit waits for a silent standby, so these can allow for slow links and disks.
    "wal_sender_timeout": "5s",
    "wal_receiver_timeout": "5s",
    # A failover is faster than a crash recovery.
    "restart_after_crash": "off",
    # A standby that is further behind is cloned again.
    "wal_keep_size": "4GB",
    # A query on a standby, such as pg_dump, keeps its rows, and delays replay and so a promotion only briefly.
    "hot_standby_feedback": "on",
    "max_standby_streaming_delay": "1s",
    "max_standby_archive_delay": "1s",
}

REPLAY_LIMITS: dict[str, tuple[str, int]] = {
    "max_connections": ("max_connections", 100),
    "max_worker_processes": ("max_worker_processes", 8),
    "max_wal_senders": ("max_wal_senders", 10),
    "max_prepared_transactions": ("max_prepared_xacts", 0),
    "max_locks_per_transaction": ("max_locks_per_xact", 64),
}
"""Replay needs at least the primary's setting of each. The values are pg_controldata's name and the default."""

_RESERVED_PREFIXES = ("recovery_target", "recovery_min_apply_delay", "primary_", "synchronous_")
_RESERVED_NAMES = {
    *("fsync", "full_page_writes", "data_sync_retry", "zero_damaged_pages", "ignore_invalid_pages"),
    *("hot_standby", "restore_command", "listen_addresses", "port", "cluster_name", "data_directory", "config_file"),
    *("hba_file", "ident_file", "ssl", "ssl_ca_file", "ssl_cert_file", "ssl_key_file"),
}


def is_reserved_parameter(name: str) -> bool:
    return name in _RESERVED_NAMES or name.startswith(_RESERVED_PREFIXES)


def validate_overrides(parameters: Mapping[str, str]) -> None:
    """Raise ConfigError for a parameter that would be ignored, or that could lose commits or prevent their replay."""
    for name, value in parameters.items():
        if is_reserved_parameter(name):
            raise ConfigError(f"postgres_parameter={name} cannot be set, because replication depends on its value")
        if name == "wal_level" and value not in ("replica", "logical"):
            raise ConfigError(f"postgres_parameter {name}={value} must be replica or logical")
        if name == "archive_mode" and value not in ("always", "off"):
            raise ConfigError(
                f"postgres_parameter {name}={value} must be always or off, because a failover would leave a gap in the "
                "archive; archive_command must allow all nodes to store the same file"
            )
        if name in REPLAY_LIMITS and not (value.isdecimal() and int(value) >= REPLAY_LIMITS[name][1]):
            raise ConfigError(f"postgres_parameter {name}={value} must be at least {REPLAY_LIMITS[name][1]}")
