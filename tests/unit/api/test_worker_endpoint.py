import asyncio

import aiohttp
import pytest

from nobleflow.api import worker_endpoint
from nobleflow.connections.connection import Connection
from nobleflow.protocol.credentials import generate_secrets, sign_api_key, sign_worker_credential
from nobleflow.protocol.revocations import UNCONFIRMED_LIST_MESSAGE
from nobleflow.protocol.worker import (
    MAX_WORKER_FRAME_BYTES,
    PROTOCOL_VERSION,
    SPARE_FRAME,
    Inquiry,
    Notice,
    Rejected,
    Stop,
    WorkerFrame,
    decode_router_frame,
    encode_frame,
)
from tests.support.unit.api import HELLO, SECRETS, Endpoint
from tests.support.waiting import wait_until
from tests.support.websocket_frames import BINARY, CONTINUATION, PING, PONG, TEXT, build_websocket_frame


async def test_frames_pass_in_both_directions_under_the_id_of_the_credential(endpoint: Endpoint) -> None:
    websocket = await endpoint.connect(sign_worker_credential(SECRETS, "w1"))
    await websocket.send_bytes(encode_frame(HELLO))
    listener = await wait_until(lambda: endpoint.listeners.get("w1"))
    listener.connection.send_frame(Stop("receipt"))
    listener.connection.close()
    assert listener.disconnect_count == 0, "close() must not call back into the pool"
    assert decode_router_frame(await websocket.receive_bytes()) == Stop("receipt")
    assert (await websocket.receive()).type == aiohttp.WSMsgType.CLOSE
    assert (listener.frames, listener.disconnect_count) == ([HELLO], 1)


@pytest.mark.parametrize(
    "credential",
    ["", "é", sign_api_key(SECRETS, "wallet", "key"), sign_worker_credential(generate_secrets(), "w1")],
    ids=["empty", "non_ascii", "api_key", "other_cluster"],
)
async def test_invalid_credential_is_refused_at_the_upgrade(endpoint: Endpoint, credential: str) -> None:
    with pytest.raises(aiohttp.WSServerHandshakeError, match="401"):
        await endpoint.connect(credential)


async def test_replaced_credential_does_not_share_the_cpu_budget_of_the_new_one(
    endpoint: Endpoint, monkeypatch: pytest.MonkeyPatch
) -> None:
    cause_names = []
    monkeypatch.setattr(Connection, "set_cause", lambda _, name: cause_names.append(name))
    for credential_id in ("", "reissued"):
        await endpoint.connect(sign_worker_credential(SECRETS, "w1", credential_id))
    assert len({name for name in cause_names if name.startswith("worker")}) == 2


async def test_worker_is_told_to_retry_while_the_revocations_are_unconfirmed(endpoint: Endpoint) -> None:
    endpoint.revocations.confirmed_at = float("-inf")
    websocket = await endpoint.connect(sign_worker_credential(SECRETS, "w1"))
    await websocket.send_bytes(encode_frame(HELLO))
    assert decode_router_frame(await websocket.receive_bytes(timeout=30)) == Rejected(UNCONFIRMED_LIST_MESSAGE, False)
    assert not endpoint.listeners


async def test_connection_limit_refuses_until_a_worker_leaves(endpoint: Endpoint) -> None:
    writers = [await endpoint.connect_raw(worker_id) for worker_id in ("w1", "w2")]
    with pytest.raises(aiohttp.ClientConnectionError):
        await endpoint.connect(sign_worker_credential(SECRETS, "w3"))
    writers[0].close()
    await wait_until(lambda: endpoint.listeners["w1"].disconnect_count)
    await endpoint.connect_raw("w3")


@pytest.mark.parametrize("first_frame", [None, Notice()])
async def test_connection_without_hello_never_reaches_the_pool(
    endpoint: Endpoint, monkeypatch: pytest.MonkeyPatch, first_frame: WorkerFrame | None
) -> None:
    monkeypatch.setattr(worker_endpoint, "HANDSHAKE_TIMEOUT_SECONDS", 1000 if first_frame else 0.05)
    websocket = await endpoint.connect(sign_worker_credential(SECRETS, "w1"))
    if first_frame:
        await websocket.send_bytes(encode_frame(first_frame))
    rejection = decode_router_frame(await websocket.receive_bytes())
    assert isinstance(rejection, Rejected) and "Hello" in rejection.message
    assert not endpoint.listeners


@pytest.mark.parametrize("next_frame", [None, Inquiry(PROTOCOL_VERSION, b"")], ids=["silence", "second inquiry"])
async def test_inquiry_does_not_attach_the_worker_or_keep_its_connection_open(
    endpoint: Endpoint, monkeypatch: pytest.MonkeyPatch, next_frame: WorkerFrame | None
) -> None:
    monkeypatch.setattr(worker_endpoint, "HANDSHAKE_TIMEOUT_SECONDS", 1000 if next_frame else 1)
    websocket = await endpoint.connect(sign_worker_credential(SECRETS, "w1"))
    inquiry = Inquiry(PROTOCOL_VERSION, b"payload")
    for frame in filter(None, (inquiry, next_frame)):
        await websocket.send_bytes(encode_frame(frame))
    rejection = decode_router_frame(await websocket.receive_bytes())
    assert isinstance(rejection, Rejected) and "Hello" in rejection.message
    assert endpoint.listeners["w1"].frames == [inquiry]


async def test_fragments_with_a_ping_between_them_form_one_message(endpoint: Endpoint) -> None:
    writer = await endpoint.connect_raw("w1")
    message = encode_frame(Notice())
    writer.write(
        build_websocket_frame(BINARY, message[:2], is_final=False)
        + build_websocket_frame(PING, b"")
        + build_websocket_frame(CONTINUATION, message[2:4], is_final=False)
        + build_websocket_frame(CONTINUATION, message[4:])
        + build_websocket_frame(BINARY, message)
    )
    await wait_until(lambda: endpoint.listeners["w1"].frames == [HELLO, Notice(), Notice()])


INVALID_INPUTS = {
    "not_messagepack": build_websocket_frame(BINARY, b"\xc1"),
    "empty": build_websocket_frame(BINARY, b""),
    "router_frame": build_websocket_frame(BINARY, encode_frame(Stop("receipt"))),
    "invalid_utf8": build_websocket_frame(BINARY, b"\x93\xa5claim\xa1\xff\x01"),
    "deep_nesting": build_websocket_frame(BINARY, b"\x92\xa6notice" + b"\x91" * 500_000 + b"\x00"),
    "text": build_websocket_frame(TEXT, b"text"),
    "invalid_opcode": build_websocket_frame(5, b""),
    "continuation_without_start": build_websocket_frame(CONTINUATION, encode_frame(Notice())),
    "oversized_frame": build_websocket_frame(BINARY, bytes(MAX_WORKER_FRAME_BYTES + 1))[:100],
    "oversized_message": build_websocket_frame(BINARY, bytes(MAX_WORKER_FRAME_BYTES), is_final=False)
    + build_websocket_frame(CONTINUATION, b"x", is_final=False),
}


@pytest.mark.parametrize("input_name", INVALID_INPUTS)
async def test_invalid_input_costs_only_its_own_connection(endpoint: Endpoint, input_name: str) -> None:
    valid_writer, invalid_writer = await endpoint.connect_raw("valid"), await endpoint.connect_raw("invalid")
    invalid_writer.write(INVALID_INPUTS[input_name])
    await wait_until(lambda: endpoint.listeners["invalid"].disconnect_count == 1)
    valid_writer.write(build_websocket_frame(BINARY, encode_frame(Notice())))
    await wait_until(lambda: endpoint.listeners["valid"].frames == [HELLO, Notice()])


@pytest.mark.parametrize(
    ("opcode", "payload"),
    [(BINARY, encode_frame(Notice())), (BINARY, bytes(16)), (PONG, b"")],
    ids=["notice", "report", "pong"],
)
async def test_flood_is_disconnected_while_another_worker_is_read(endpoint: Endpoint, opcode, payload, caplog) -> None:
    valid_writer, flooding_writer = await endpoint.connect_raw("valid"), await endpoint.connect_raw("w1")
    flooding_listener, valid_frames = endpoint.listeners["w1"], endpoint.listeners["valid"].frames
    while not flooding_listener.disconnect_count:
        flooding_listener.frames.clear()
        valid_frames.clear()
        if not flooding_writer.transport.get_write_buffer_size():
            flooding_writer.write(build_websocket_frame(opcode, payload) * 10_000)
        valid_writer.write(build_websocket_frame(BINARY, encode_frame(Notice())))
        while not valid_frames:
            await asyncio.sleep(0)
    assert [(record.worker_id, "CPU time" in record.reason) for record in caplog.records] == [("w1", True)]


async def test_worker_that_does_not_read_is_disconnected(endpoint: Endpoint) -> None:
    writer = await endpoint.connect_raw("w1")
    listener = endpoint.listeners["w1"]
    for _ in range(64):
        listener.connection.send_frame(Stop("x" * (1 << 20)))
    assert listener.disconnect_count == 0, "send_frame() must not call back into the pool"
    await wait_until(lambda: listener.disconnect_count == 1)
    writer.close()


async def test_worker_of_protocol_1_is_told_to_upgrade_even_if_it_has_jobs(endpoint: Endpoint) -> None:
    websocket = await endpoint.connect(sign_worker_credential(SECRETS, "w1"))
    old_hello = ["hello", 1, "model", "fingerprint", 4, 1000.0, 40.0, 512, 1, [["receipt", 1, 0, 9, False]]]
    await websocket.send_bytes(encode_frame(old_hello))
    rejection = decode_router_frame(await websocket.receive_bytes())
    assert rejection.is_permanent and "protocol_version=1 must be 2; upgrade the worker" in rejection.message


async def test_spare_connection_waits_for_hello_and_yields_to_workers(endpoint: Endpoint) -> None:
    first_spare = await endpoint.connect(sign_worker_credential(SECRETS, "w1"))
    await first_spare.send_bytes(SPARE_FRAME)
    await first_spare.send_bytes(encode_frame(HELLO))
    assert (await wait_until(lambda: endpoint.listeners.get("w1"))).frames == [HELLO]

    second_spare = await endpoint.connect(sign_worker_credential(SECRETS, "w2"))
    await second_spare.send_bytes(SPARE_FRAME)
    await endpoint.connect_raw("w3")
    await second_spare.receive()
    assert second_spare.closed and not endpoint.listeners["w1"].disconnect_count
    assert "w2" not in endpoint.listeners
