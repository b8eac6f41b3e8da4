"""A detached server's vote must count every record that it has received."""

import os
import shutil
from unittest.mock import Mock

import asyncpg

from nobleflow.ledger.node.config import NodeConfig
from nobleflow.ledger.node.launcher import Launcher
from nobleflow.ledger.node.postgres_server import PostgresServer
from tests.integration.ledger.standalone_postgres import run_standalone_postgres
from tests.integration.ledger.support import SMALL_SERVER
from tests.support.unit.ledger_nodes import MEMBERS

SEGMENT_BYTES = 16 << 20


async def test_received_record_is_found_beside_preallocated_segments(tmp_path, allocate_port):
    config = NodeConfig(member=MEMBERS[0], members=MEMBERS, data_directory=tmp_path, secrets_file=tmp_path / "secrets")
    with run_standalone_postgres(tmp_path / "source", allocate_port(), SMALL_SERVER) as dsn:
        async with asyncpg.create_pool(dsn, min_size=1) as pool:
            start = await pool.fetchval("SELECT pg_logical_emit_message(true, '', '')")
            end = await pool.fetchval("SELECT pg_logical_emit_message(true, '', repeat('x', $1))", SEGMENT_BYTES)
            await pool.execute("SET synchronous_commit = on; CREATE TABLE flushes_the_wal ()")
        directory = shutil.copytree(next(tmp_path.rglob("pg_wal")), config.postgres_directory / "pg_wal")
    for number in range(20, 220):
        (path := directory / f"{1:08X}{number:016X}").touch()
        os.truncate(path, SEGMENT_BYTES)
    for path in directory.glob("0*"):
        path.chmod(0o644)
    directory.chmod(0o755)
    server = PostgresServer(config, Mock(), Launcher(config, 0), Mock())
    server._segment_bytes = SEGMENT_BYTES

    assert await server._has_record(start, end)
    assert not await server._has_record(end - 8, end)
