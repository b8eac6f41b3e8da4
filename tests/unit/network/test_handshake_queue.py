import asyncio
import contextlib
import select
import socket
from collections import Counter

import pytest

from nobleflow.network import handshake_queue
from nobleflow.network.event_loop import run_event_loop
from nobleflow.network.handshake_queue import MAX_BATCH_SECONDS, STARTUP_BATCH_SECONDS, STARTUP_SECONDS, HandshakeQueue
from nobleflow.network.listener import create_listener
from tests.unit.worker.support import VirtualTime

FIRST_BATCH_SIZE = 3


@pytest.fixture(autouse=True)
def extend_queue_timeout(monkeypatch):
    monkeypatch.setattr(handshake_queue, "MAX_QUEUED_SECONDS", 600)


async def run_polls(count=5):
    for _ in range(count):
        await asyncio.sleep(0)


@contextlib.contextmanager
def open_queue(
    connection_count,
    timeout_seconds=60,
    clock=None,
    age_seconds=STARTUP_SECONDS,
    is_deferred=False,
    admits_newest_first=True,
):
    clock = clock or VirtualTime()
    with (
        HandshakeQueue(
            create_listener("127.0.0.1", 0, 0),
            timeout_seconds,
            lambda: is_deferred,
            clock,
            admits_newest_first=admits_newest_first,
        ) as queue,
        contextlib.ExitStack() as stack,
    ):
        clock.now += age_seconds
        queue.listen(connection_count)
        yield (
            queue,
            [stack.enter_context(socket.create_connection(queue.getsockname(), 10)) for _ in range(connection_count)],
        )


async def send_in_order(clients):
    for client in clients:
        client.send(b"\x16")
        await run_polls()


def take_batch(queue):
    addresses = []
    with contextlib.suppress(BlockingIOError):
        while True:
            connection, address = queue.accept()
            connection.close()
            addresses.append(address)
    return addresses


def list_addresses(clients):
    return [client.getsockname() for client in clients]


def test_newest_connections_are_admitted_first():
    async def check_order():
        with open_queue(FIRST_BATCH_SIZE + 2) as (queue, (late_client, oldest_client, *clients)):
            await send_in_order([oldest_client, *clients])
            assert take_batch(queue) == list_addresses(reversed(clients))
            await send_in_order([late_client])
            assert take_batch(queue) + take_batch(queue) == list_addresses([late_client, oldest_client])

    run_event_loop(check_order())


def test_oldest_connections_are_admitted_first():
    async def check_order():
        with open_queue(FIRST_BATCH_SIZE + 2, admits_newest_first=False) as (queue, (late_client, *clients)):
            await send_in_order(clients)
            assert take_batch(queue) == list_addresses(clients[:FIRST_BATCH_SIZE])
            await send_in_order([late_client])
            assert take_batch(queue) + take_batch(queue) == list_addresses([clients[-1], late_client])

    run_event_loop(check_order())


def test_closed_and_silent_connections_do_not_count_toward_a_batch():
    async def check_batch():
        with open_queue(20) as (queue, (_, waiting_client, *closed_clients)):
            await send_in_order([waiting_client, *closed_clients])
            for client in closed_clients:
                client.close()
            assert take_batch(queue) == list_addresses([waiting_client])

    run_event_loop(check_batch())


@pytest.mark.parametrize("handshake_seconds", [0.0015, 0.005, 0.1])
@pytest.mark.parametrize(
    ("age_seconds", "is_deferred", "other_seconds", "batch_seconds"),
    [
        (-1e3, False, 0, STARTUP_BATCH_SECONDS),
        (-1e3, True, 0, 0),
        (STARTUP_SECONDS, False, 0, 0),
        (STARTUP_SECONDS, False, 0.02, 0.01),
        (STARTUP_SECONDS, False, 0.2, MAX_BATCH_SECONDS),
    ],
)
def test_batches_adapt_to_the_cost_of_a_handshake_and_of_other_work(
    handshake_seconds, age_seconds, is_deferred, other_seconds, batch_seconds
):
    async def check_burst():
        def create_protocol():
            counts[poll_index] += 1
            clock.now += handshake_seconds
            return asyncio.Protocol()

        counts, clock = Counter(), VirtualTime()
        with open_queue(400, clock=clock, age_seconds=age_seconds, is_deferred=is_deferred) as (queue, clients):
            await send_in_order(clients)
            poll_index = 0
            async with await asyncio.get_running_loop().create_server(create_protocol, sock=queue):
                while counts.total() < len(clients):
                    poll_index += 1
                    clock.now += other_seconds
                    await asyncio.sleep(0)
                is_readable = bool(select.select([queue], [], [], 0)[0])
                for client in clients:
                    client.close()
        assert not is_readable
        assert list(counts.values())[-2] == pytest.approx(batch_seconds / handshake_seconds, abs=1)

    run_event_loop(check_burst())


@pytest.mark.parametrize("is_timeout", [True, False])
def test_silent_and_queued_connections_end_at_the_timeout_or_with_the_queue(is_timeout, monkeypatch):
    if is_timeout:
        monkeypatch.setattr(handshake_queue, "MAX_QUEUED_SECONDS", 0.05)

    async def check_closure():
        with open_queue(2, 0.05 if is_timeout else 60) as (queue, (silent_client, queued_client)):
            await send_in_order([queued_client])
            if not is_timeout:
                queue.close()
            assert await asyncio.to_thread(silent_client.recv, 1) == b""
            with pytest.raises(ConnectionResetError):
                await asyncio.to_thread(queued_client.recv, 1)
            assert take_batch(queue) == [] if is_timeout else queue.fileno() == -1

    run_event_loop(check_closure())
