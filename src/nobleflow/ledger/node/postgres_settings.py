"""PostgreSQL parameters for the ledger's workload: one writer, batches of small rows, recent rows updated once."""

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
    # Commits wait for a silent standby until its connection times out.
    "wal_sender_timeout": "1s",
    "wal_receiver_timeout": "1s",
    "wal_retrieve_retry_interval": "100ms",
    # After a standby was removed, waiting commits return only when new WAL has reached the other one.
    "wal_writer_delay": "20ms",
    # A standby that is further behind is cloned again.
    "wal_keep_size": "4GB",
    # A query on a standby, such as pg_dump, keeps its rows, and delays replay and so a promotion only briefly.
    "hot_standby_feedback": "on",
    "max_standby_streaming_delay": "1s",
    "max_standby_archive_delay": "1s",
}
