"""The rules of RFC 6455 for a server, and the reports that bypass the interpreter."""

import asyncio
from random import Random

import pytest

from nobleflow.protocol.worker import Notice, encode_frame
from tests.support.unit.api import HELLO, build_upgrade_request
from tests.support.waiting import wait_until
from tests.support.websocket_frames import BINARY, CLOSE, CONTINUATION, PING, PONG, TEXT, build_websocket_frame

REPORT = bytes(16)
HELLO_FRAME = build_websocket_frame(BINARY, encode_frame(HELLO))


async def exchange_bytes(endpoint, data):
    """Return the response's head and what follows it, once the server has closed."""
    reader, writer = await asyncio.open_connection("127.0.0.1", endpoint.port)
    writer.write(data)
    head, _, remainder = (await reader.read()).partition(b"\r\n\r\n")
    writer.close()
    return head, remainder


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
async def test_messages_keep_their_order_however_the_input_is_split(endpoint, seed):
    random, expected_messages = Random(seed), [HELLO]
    writer, listener = await endpoint.connect_raw("w1"), endpoint.listeners["w1"]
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
    assert endpoint.batched_report_count


async def test_payload_that_looks_like_a_report_frame_stays_a_payload(endpoint):
    inner_frame = build_websocket_frame(BINARY, REPORT) + bytes(2)
    header = bytes([0x82, 0x80 | 4 + len(inner_frame)]) + bytes(4)
    writer, listener = await endpoint.connect_raw("w1"), endpoint.listeners["w1"]
    writer.write(build_websocket_frame(BINARY, REPORT) + header + bytes(4))
    await wait_until(lambda: len(listener.frames) == 2)
    writer.write(inner_frame)
    await wait_until(lambda: len(listener.frames) == 3)
    assert listener.frames == [HELLO, REPORT, bytes(4) + inner_frame]


async def test_deferred_table_reads_only_urgent_connections_and_closes(endpoint):
    endpoint.table.set_deferred(True)
    writer, listener = await endpoint.connect_raw("w1"), endpoint.listeners["w1"]
    writer.write(build_websocket_frame(BINARY, REPORT))
    await asyncio.sleep(0.05)
    assert listener.frames == [HELLO]
    endpoint.urgent_input_count = 0
    await wait_until(lambda: endpoint.table.poll() or listener.frames == [HELLO, REPORT])
    assert endpoint.urgent_input_count == 0

    listener.connection.set_urgent(True)
    writer.write(build_websocket_frame(BINARY, REPORT))
    await wait_until(lambda: listener.frames == [HELLO, REPORT, REPORT] and endpoint.urgent_input_count)

    listener.connection.set_urgent(False)
    disconnect_counts = []
    endpoint.handle_urgent_input = lambda: disconnect_counts.append(listener.disconnect_count)
    writer.write(build_websocket_frame(BINARY, REPORT))
    writer.close()
    await wait_until(lambda: 1 in disconnect_counts)
    assert listener.frames == [HELLO, REPORT, REPORT, REPORT]


CLOSING_FRAMES = {
    **{f"rsv{bit}": (build_websocket_frame(BINARY | 0x80 >> bit, REPORT), 1002) for bit in (1, 2, 3)},
    **{f"opcode_{opcode}": (build_websocket_frame(opcode, b""), 1002) for opcode in (0, 3, 7, 11, 15)},
    "unmasked": (b"\x82\x10" + REPORT, 1002),
    "long_ping": (build_websocket_frame(PING, bytes(126)), 1002),
    "fragmented_ping": (build_websocket_frame(PING, b"", is_final=False), 1002),
    "interleaved_messages": (2 * build_websocket_frame(BINARY, b"", is_final=False), 1002),
    "text": (build_websocket_frame(TEXT, b"text"), 1003),
    "length_with_sign_bit": (b"\x82\xff\x80" + bytes(11), 1009),
    "close": (build_websocket_frame(CLOSE, b""), 1000),
    "close_with_reason": (build_websocket_frame(CLOSE, b"\x03\xe9bye"), 1000),
    "close_of_one_byte": (build_websocket_frame(CLOSE, b"\x03"), 1002),
    "reserved_close_code": (build_websocket_frame(CLOSE, (1005).to_bytes(2)), 1002),
    "close_reason_not_utf8": (build_websocket_frame(CLOSE, b"\x03\xe8\xff"), 1007),
}


@pytest.mark.parametrize("case", CLOSING_FRAMES)
async def test_frame_gets_its_close_code_and_later_frames_are_ignored(endpoint, case):
    frame, close_code = CLOSING_FRAMES[case]
    reader, writer = await asyncio.open_connection("127.0.0.1", endpoint.port)
    writer.write(build_upgrade_request("w1") + HELLO_FRAME)
    listener = await wait_until(lambda: endpoint.listeners.get("w1"))
    writer.write(frame + build_websocket_frame(BINARY, REPORT))
    assert (await reader.read()).endswith(b"\x88\x02" + close_code.to_bytes(2))
    assert (listener.frames, listener.disconnect_count) == ([HELLO], 1)
    writer.close()


async def test_upgrade_has_the_digest_of_the_rfc_and_a_ping_gets_its_payload_back(endpoint):
    frames = [build_websocket_frame(PONG, b"x"), build_websocket_frame(PING, b"abc"), build_websocket_frame(CLOSE, b"")]
    head, remainder = await exchange_bytes(endpoint, build_upgrade_request("w1") + b"".join(frames))
    assert b"Sec-WebSocket-Accept: s3pPLMBiTxaQ9kYGzzhZRbK+xOo=" in head.split(b"\r\n")
    assert remainder == b"\x8a\x03abc\x88\x02\x03\xe8"


@pytest.mark.parametrize(
    ("original", "replacement", "status"),
    [
        (b"GET", b"POST", 400),
        (b"HTTP/1.1", b"HTTP/1.0", 400),
        (b"Host: test\r\n", b"", 400),
        (b"Key: dGhl", b"Key: ", 400),
        (b"Host:", b"Content-Length: 1\r\nHost:", 400),
        (b"/v1/worker", b"/other", 404),
        (b"Version: 13", b"Version: 8", 426),
        (b"Upgrade: websocket", b"Upgrade: h2c", 426),
        (b"Connection: Upgrade", b"Connection: close", 426),
    ],
)
async def test_invalid_upgrade_is_refused(endpoint, original, replacement, status):
    head, _ = await exchange_bytes(endpoint, build_upgrade_request("w1").replace(original, replacement) + HELLO_FRAME)
    assert head.startswith(b"HTTP/1.1 %d" % status)
    assert (b"Sec-WebSocket-Version: 13" in head) == (status == 426)
    assert not endpoint.listeners
