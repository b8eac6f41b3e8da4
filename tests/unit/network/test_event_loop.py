import asyncio
import socket
import struct

from nobleflow.network.event_loop import run_event_loop


def test_connection_closed_on_arrival_does_not_break_the_next_one_with_its_descriptor():
    async def serve_connections():
        loop = asyncio.get_running_loop()
        received = asyncio.Queue()

        class Server(asyncio.Protocol):
            connection_count = 0

            def connection_made(self, transport):
                Server.connection_count += 1
                if Server.connection_count % 2:
                    transport.abort()

            def connection_lost(self, error):
                received.put_nowait(None)

            def data_received(self, data):
                received.put_nowait(data)

        server = await loop.create_server(Server, "127.0.0.1", 0)
        results = []
        for data in (b"", b"request"):
            with socket.create_connection(server.sockets[0].getsockname()) as client:
                client.sendall(data)
                results.append(await asyncio.wait_for(received.get(), 10))
        await received.get()
        server.close()
        return results

    assert run_event_loop(serve_connections()) == [None, b"request"]


def test_reset_behind_unread_data_ends_the_connection():
    async def serve_connection():
        loop = asyncio.get_running_loop()
        events = asyncio.Queue()

        class Server(asyncio.Protocol):
            def connection_made(self, transport):
                events.put_nowait("connected")

            def data_received(self, data):
                events.put_nowait(data)

            def connection_lost(self, error):
                events.put_nowait(type(error))

        server = await loop.create_server(Server, "127.0.0.1", 0)
        results = []
        for _ in range(2):
            with socket.create_connection(server.sockets[0].getsockname()) as client:
                await events.get()
                client.sendall(b"request")
                client.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
            results += [await asyncio.wait_for(events.get(), 10) for _ in range(2)]
        server.close()
        return results

    assert run_event_loop(serve_connection()) == [b"request", ConnectionResetError] * 2
