"""A tick's read of workers' sockets."""

import asyncio
import contextlib
import select
import socket
import time
from math import inf
from random import Random
from types import SimpleNamespace

import pytest

from nobleflow.connections.batch_budget import BatchBudget
from nobleflow.connections.table import ConnectionTable
from nobleflow.dataplane.liveness import WorkerRow
from nobleflow.dataplane.message_queue import MESSAGE_HEADER
from nobleflow.dataplane.tables import Table
from nobleflow.network.listener import create_listener
from tests.support.waiting import wait_until
from tests.unit.connections.support import EchoProtocol, EchoServer

REPORT_FRAME = bytes([0x82, 0x80 | 16]) + bytes(4 + 16)


@pytest.fixture
async def link():
    workers, report_sizes = Table(WorkerRow, Random(0)), []
    worker_input = SimpleNamespace(
        receive_reports=lambda headers, _: report_sizes.extend(size for _, size in MESSAGE_HEADER.iter_unpack(headers)),
        handle_urgent_input=lambda: None,
    )
    listener = create_listener("127.0.0.1", 0, 0)
    server = EchoServer(ConnectionTable(BatchBudget(), worker_input), listener.getsockname()[1])
    server.table.listen(listener, lambda connection: EchoProtocol(server, connection), 10)
    server.table.set_deferred(True)
    with server.resources, contextlib.closing(server.table):
        worker_socket = server.connect_socket()
        worker_socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        await wait_until(lambda: server.protocols)
        connection, row = server.protocols[0].connection, workers.allocate_row("worker")
        connection.row.worker_handle = row.handle
        connection.set_urgent(False)

        async def send_report():
            worker_socket.send(REPORT_FRAME)
            await wait_until(lambda: select.select([connection.socket], [], [], 0)[0])

        yield SimpleNamespace(
            table=server.table,
            connection=connection,
            worker_socket=worker_socket,
            row=row,
            report_sizes=report_sizes,
            send_report=send_report,
            poll=lambda: server.table.poll(workers.rows),
        )


async def test_postponed_workers_report_stays_in_its_socket(link):
    await link.send_report()

    for next_read_at, expected_sizes in [(inf, []), (0.0, [16])]:
        link.row.next_read_at = next_read_at
        link.poll()

        assert link.report_sizes == expected_sizes


async def test_postponed_report_is_read_once_the_ticks_end(link):
    await link.send_report()
    link.row.next_read_at = inf
    link.poll()
    link.poll()

    link.table.set_deferred(False)

    await wait_until(lambda: link.report_sizes == [16])


async def test_queued_frame_is_sent_before_the_read(link):
    await link.send_report()
    link.connection.write(b"ping")

    link.poll()

    assert select.select([link.worker_socket], [], [], 10)[0] and link.report_sizes == [16]


async def test_read_records_when_the_report_arrived(link):
    async def read_dated_report():
        """The kernel starts to date packets a moment after the first socket has asked for it."""
        sent_at = time.monotonic()
        await link.send_report()
        readable_at = time.monotonic()
        await asyncio.sleep(0.05)
        link.poll()
        return sent_at - 0.01 < link.row.arrived_at < readable_at + 0.01

    await wait_until(read_dated_report)
