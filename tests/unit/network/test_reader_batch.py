import asyncio
import socket

from nobleflow.network.event_loop import move_reader, run_event_loop
from nobleflow.network.reader_batch import ReaderBatch
from tests.support import wait_until


class Recorder(asyncio.Protocol):
    def __init__(self):
        self.events = []

    def data_received(self, data):
        self.events.append(data)

    def connection_lost(self, error):
        self.events.append("closed")


async def connect(batch):
    local_socket, remote_socket = socket.socketpair()
    transport, recorder = await asyncio.get_running_loop().create_connection(Recorder, sock=local_socket)
    await asyncio.sleep(0)
    move_reader(transport, batch)
    return recorder.events, remote_socket


def test_deferred_sockets_are_read_only_on_request_and_others_on_arrival():
    async def run():
        batch = ReaderBatch()
        batch.set_deferred(True)
        events, remote_socket = await connect(batch)
        remote_socket.send(b"first")
        await asyncio.sleep(0.05)
        assert events == []
        batch.read_sockets()
        assert events == [b"first"]

        batch.set_deferred(False)
        remote_socket.close()
        await wait_until(lambda: events[-1] == "closed")
        events, remote_socket = await connect(batch)
        remote_socket.send(b"on a reused descriptor")
        await wait_until(lambda: events)
        remote_socket.close()

    run_event_loop(run())
