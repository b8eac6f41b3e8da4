import asyncio
import socket
from contextlib import asynccontextmanager
from random import Random

import pytest

from nobleflow.api.report_reader import ReportReader
from nobleflow.api.worker_endpoint import MAX_BURST_FRAMES, WorkerEndpoint
from nobleflow.network.event_loop import run_event_loop
from nobleflow.protocol.revocations import RevocationList
from nobleflow.protocol.worker import Notice, encode_frame
from tests.support import wait_until
from tests.unit.api.test_worker_endpoint import HELLO, SECRETS, Endpoint, RecordingListener
from tests.unit.websocket_frames import BINARY, CONTINUATION, PING, build_websocket_frame

REPORT = bytes(16)


class ReportListener(RecordingListener):
    worker_handle = 5

    def receive_report(self, data):
        self.frames.append(data)


class BatchedEndpoint(Endpoint):
    compiled_report_count = 0

    def attach_worker(self, worker_id, connection):
        self.listeners[worker_id] = ReportListener(connection)
        return self.listeners[worker_id]

    def receive_reports(self, worker_handles, reports):
        assert set(worker_handles) == {ReportListener.worker_handle}
        self.compiled_report_count += len(reports)
        self.listeners["w1"].frames += reports


@asynccontextmanager
async def connect_worker():
    listening_socket = socket.create_server(("127.0.0.1", 0))
    endpoint = BatchedEndpoint(listening_socket.getsockname()[1], None)
    server = await WorkerEndpoint(
        secrets=SECRETS,
        revocations=RevocationList(SECRETS),
        attach_worker=endpoint.attach_worker,
        batch_reads=ReportReader(endpoint.receive_reports).add_socket,
        max_connections=1,
    ).start_server(listening_socket, None)
    writer = await endpoint.connect_raw("w1")
    yield endpoint, endpoint.listeners["w1"], writer
    writer.transport.abort()
    server.close()


def generate_message(random):
    """Return a message and its frames."""
    if random.random() < 0.1:
        return Notice(), [build_websocket_frame(BINARY, encode_frame(Notice()))]
    report = bytes(4) + random.randbytes(4 * random.choices([3, 40, 2000], [20, 5, 1])[0])
    if random.random() < 0.1:
        first_frame = build_websocket_frame(BINARY, report[:8], is_final=False)
        return report, [first_frame, build_websocket_frame(PING, b""), build_websocket_frame(CONTINUATION, report[8:])]
    return report, [build_websocket_frame(BINARY, report)]


@pytest.mark.parametrize("seed", range(3))
def test_messages_keep_their_order_however_the_input_is_split(seed):
    async def run():
        random, expected_messages = Random(seed), [HELLO]
        async with connect_worker() as (endpoint, listener, writer):
            for _ in range(400):
                message, frames = generate_message(random)
                expected_messages.append(message)
                for frame in frames:
                    split_index = random.choice([0, 0, 0, random.randrange(len(frame))])
                    for part in (frame[:split_index], frame[split_index:]):
                        writer.write(part)
                        await asyncio.sleep(random.choice([0, 0.001]))
                if random.random() < 0.5:
                    await wait_until(lambda: len(listener.frames) == len(expected_messages))
            writer.write_eof()
            await wait_until(lambda: listener.disconnect_count)
        assert listener.frames == expected_messages
        assert endpoint.compiled_report_count

    run_event_loop(run())


def test_payload_that_looks_like_a_report_frame_stays_a_payload():
    async def run():
        inner_frame = build_websocket_frame(BINARY, REPORT) + bytes(2)
        header = bytes([0x82, 0x80 | 4 + len(inner_frame)]) + bytes(4)
        async with connect_worker() as (_, listener, writer):
            writer.write(build_websocket_frame(BINARY, REPORT) + header + bytes(4))
            await wait_until(lambda: len(listener.frames) == 2)
            writer.write(inner_frame)
            await wait_until(lambda: len(listener.frames) == 3)
        assert listener.frames == [HELLO, REPORT, bytes(4) + inner_frame]

    run_event_loop(run())


def test_reports_of_the_compiled_loop_count_toward_the_frame_rate(monkeypatch):
    monkeypatch.setattr("nobleflow.api.worker_endpoint.MAX_FRAMES_PER_SECOND", 0)

    async def run():
        async with connect_worker() as (endpoint, listener, writer):
            while not listener.disconnect_count and len(listener.frames) < 2 * MAX_BURST_FRAMES:
                expected_count = len(listener.frames) + 40
                writer.write(40 * build_websocket_frame(BINARY, REPORT))
                while len(listener.frames) < expected_count and not listener.disconnect_count:
                    await asyncio.sleep(0)
        assert listener.disconnect_count == 1 and len(listener.frames) < 1.1 * MAX_BURST_FRAMES
        assert endpoint.compiled_report_count > MAX_BURST_FRAMES / 2

    run_event_loop(run())
