import asyncio
import contextlib
import socket
from collections import Counter

from nobleflow.network.event_loop import run_event_loop
from nobleflow.network.listener import MAX_ACCEPTS_PER_POLL, create_listener

CONNECTION_COUNT = 300


def test_burst_of_connections_is_accepted_over_several_polls() -> None:
    async def count_connections_per_poll() -> Counter[int]:
        def create_protocol() -> asyncio.Protocol:
            counts[poll_index] += 1
            return asyncio.Protocol()

        counts: Counter[int] = Counter()
        poll_index, listener = 0, create_listener("127.0.0.1", 0, 0)
        async with await asyncio.get_running_loop().create_server(create_protocol, sock=listener, backlog=4096):
            with contextlib.ExitStack() as connections:
                for _ in range(CONNECTION_COUNT):
                    connections.enter_context(socket.create_connection(listener.getsockname()))
                while counts.total() < CONNECTION_COUNT:
                    poll_index += 1
                    await asyncio.sleep(0)
        return counts

    assert max(run_event_loop(count_connections_per_poll()).values()) == MAX_ACCEPTS_PER_POLL
