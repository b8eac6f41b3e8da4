"""A repair or a scan has no timeout, so the kernel must notice a server whose machine has failed."""

import contextlib
import socket

from nobleflow.ledger.storage.postgres import PostgresStorage


async def test_every_connection_to_postgres_has_tcp_keepalive(postgres_database):
    def read_options(connection):
        server_socket = connection._transport.get_extra_info("socket")
        is_enabled = server_socket.getsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE)
        return is_enabled, server_socket.getsockopt(socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT)

    with contextlib.closing(PostgresStorage(postgres_database.dsn)) as storage:
        await storage.open()
        async with storage._acquire_scan_connection() as scan, storage._open_maintenance_connection() as maintenance:
            assert [read_options(item) for item in (storage._get_writer(), scan, maintenance)] == [(1, 10_000)] * 3
