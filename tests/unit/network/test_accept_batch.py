import asyncio
import contextlib
import socket

import pytest

from nobleflow.network.accept_batch import AcceptBatch
from nobleflow.network.event_loop import run_event_loop
from nobleflow.network.listener import MAX_ACCEPTS_PER_POLL, create_listener
from tests.support import wait_until


@contextlib.asynccontextmanager
async def queue_connections(connection_count):
    """Yield the batch of a busy process with `connection_count` waiting connections, and the list of accepted ones."""
    accepted_writers = []
    listener = create_listener("127.0.0.1", 0, reserved_descriptors=0)
    server = await asyncio.start_server(lambda _, writer: accepted_writers.append(writer), sock=listener, backlog=512)
    batch = AcceptBatch()
    batch.add_listener(listener)
    batch.accept_connections(is_busy=True)
    with contextlib.ExitStack() as stack:
        stack.callback(server.close)
        for _ in range(connection_count):
            stack.enter_context(socket.create_connection(listener.getsockname()))
        await asyncio.sleep(0.05)
        assert not accepted_writers
        yield batch, accepted_writers
        for writer in accepted_writers:
            writer.close()


@pytest.mark.parametrize("connection_count", [3, 3 * MAX_ACCEPTS_PER_POLL])
def test_one_tick_accepts_the_whole_backlog(connection_count):
    async def main():
        async with queue_connections(connection_count) as (batch, accepted_writers):
            batch.accept_connections(is_busy=True)
            await wait_until(lambda: len(accepted_writers) == connection_count)

    run_event_loop(main())


@pytest.mark.parametrize("is_disabled", [True, False], ids=["draining", "idle"])
def test_draining_or_idle_process_accepts_without_a_tick(is_disabled):
    async def main():
        async with queue_connections(1) as (batch, accepted_writers):
            if is_disabled:
                batch.disable()
            batch.accept_connections(is_busy=is_disabled)
            await wait_until(lambda: accepted_writers)
            with socket.create_connection(accepted_writers[0].get_extra_info("sockname")):
                await wait_until(lambda: len(accepted_writers) == 2)

    run_event_loop(main())
