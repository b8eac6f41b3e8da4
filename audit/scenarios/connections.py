"""Each connection gets only its own bytes, however its neighbors read, pipeline and close."""

import asyncio
import contextlib
import http.client
import json
import socket
import ssl
import struct
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from random import Random

from audit.certificates import issue_certificate
from audit.cluster import STATE_DIRECTORY
from audit.http_api import record_event
from audit.records import MAIN_MODEL, Reading
from audit.safety_checker import list_token_ids
from audit.scenarios.cluster_testbed import ClusterTestbed
from audit.scenarios.testbed import ROUTER_HOSTS, Testbed, build_body, build_headers
from audit.tokens import build_text, build_token_id, extend_checksum
from audit.worker import Job, Worker

WORKER_COUNT = 12
THREAD_COUNT = 30
RESET_ON_CLOSE = struct.pack("ii", 1, 0)


class BurstWorker(Worker):
    def generate_token(self, job: Job) -> None:
        for _ in range(40):
            super().generate_token(job)


def build_request(line: str, api_key: str, body: object = None, extra_headers: str = "") -> bytes:
    content = json.dumps(body) if body else ""
    head = f"{line} HTTP/1.1\r\nHost: a\r\nAuthorization: Bearer {api_key}\r\n{extra_headers}"
    return f"{head}Content-Length: {len(content)}\r\n\r\n{content}".encode()


def is_answer_to_prompt(content: bytes, prompt: list[int]) -> bool:
    """Every token id must be a checksum of `prompt` and the ids before it, by one of the workers."""
    reading = Reading("create", "", 0, 0)
    for block in content.split(b"\n\n"):
        record_event(reading, block)
    token_ids, checksum = list_token_ids(reading), extend_checksum(0, prompt)
    for token_id in token_ids:
        if all(token_id != build_token_id(checksum, index + 1) for index in range(WORKER_COUNT)):
            return False
        checksum = extend_checksum(checksum, [token_id])
    texts = [text for event in reading.events for text in event.texts]
    return len(token_ids) == prompt[-1] and texts == [*map(build_text, token_ids)]


def use_connection(connection: ssl.SSLSocket, api_keys: list[str], random: Random, outcomes: Counter[object]) -> None:
    """Read some whole answers of different wallets, and then leave in the middle of another."""
    for remaining_count in reversed(range(random.randint(1, 5))):
        prompt = [random.getrandbits(16), random.getrandbits(16), random.choice([1, 30, 250])]
        body = {"model": MAIN_MODEL, "prompt_token_ids": prompt, "max_tokens": 250}
        closes = not remaining_count and random.random() < 0.5
        request = build_request("POST /v1/streams", random.choice(api_keys), body, "Connection: close\r\n" * closes)
        split_index = random.randrange(1, len(request))
        connection.sendall(request[:split_index])
        connection.sendall(request[split_index:] + (b"" if remaining_count else random.choice([b"", b"\0x", request])))
        if remaining_count:
            response = http.client.HTTPResponse(connection)
            response.begin()
            content = response.read()
            outcomes[is_answer_to_prompt(content, prompt) if response.status == 200 else response.status] += 1
    time.sleep(random.choice([0, 0, 0.01, 0.1, 0.2]))
    with contextlib.suppress(OSError):
        match random.randrange(4):
            case 0:
                connection.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, RESET_ON_CLOSE)
            case 1:  # A part of a TLS record, or a whole one with a wrong authentication tag.
                socket.socket.send(connection, b"\x17\x03\x03\x00\x40" + random.randbytes(random.choice([9, 200])))
            case 2:
                connection.setblocking(False)
                connection.unwrap()


async def check_reused_tls_connections(testbed: ClusterTestbed) -> None:
    """The certificates of all nodes are renewed meanwhile."""
    cluster = testbed.create_cluster(3, has_tls=True)
    await testbed.start_cluster()
    await testbed.start_workers(WORKER_COUNT, BurstWorker)
    api_keys = [await testbed.create_wallet(f"user-{index}") for index in range(4)]
    host, end_time, certificates = testbed.routers[0].host, time.time() + 15, set()

    def use_connections(seed: int) -> Counter[object]:
        random, outcomes = Random(seed), Counter()
        while time.time() < end_time:
            plain = socket.create_connection((host, 8400), timeout=20)
            with cluster.ssl_context.wrap_socket(plain, server_hostname=host) as connection:
                certificates.add(connection.getpeercert()["serialNumber"])
                use_connection(connection, api_keys, random, outcomes)
        return outcomes

    with ThreadPoolExecutor(THREAD_COUNT) as executor:
        futures = [asyncio.wrap_future(executor.submit(use_connections, seed)) for seed in range(THREAD_COUNT)]
        await asyncio.sleep(4)
        for node in cluster.nodes:
            await issue_certificate(STATE_DIRECTORY, node.host)
        outcomes = sum(await asyncio.gather(*futures), Counter())
    testbed.expect("each answer is its prompt's", outcomes[True] and outcomes.keys() <= {True, 429}, outcomes=outcomes)
    testbed.expect("the renewed certificate is served", len(certificates) == 2, count=len(certificates))
    async with testbed.session.get(
        f"{cluster.router_urls[0]}/metrics", headers=build_headers(testbed.admin_token)
    ) as reply:
        lines = [line for line in (await reply.text()).splitlines() if line.startswith("nobleflow_certificate_expiry")]
    testbed.expect("the router's and the ledger's expiry are exported", len(lines) == 2, lines=lines)


async def check_half_closed_clients(testbed: Testbed) -> None:
    await testbed.start_workers(3)
    api_key, body = await testbed.create_wallet("user"), build_body(20, model=MAIN_MODEL)
    for line, content, last_bytes in [
        ("GET /v1/wallet", None, b"}"),
        ("POST /v1/streams", body, b'"token_count":20'),
        ("POST /v1/chat/completions", body, b'"completion_tokens":20'),
        ("POST /v1/chat/completions", body | {"stream": True}, b"[DONE]"),
    ]:
        reader, writer = await asyncio.open_connection(ROUTER_HOSTS[0], 8400)
        writer.write(build_request(line, api_key, content) * 2)
        writer.write_eof()
        response = await reader.read()
        writer.close()
        is_whole = response.count(b"HTTP/1.1 200") == response.count(last_bytes) == 2
        testbed.expect(f"two pipelined `{line}` are answered", is_whole, size=len(response))
    testbed.expect("each is charged once", await testbed.wait_for_charge("user") == (120, 0))


async def check_invalid_websocket_frames(testbed: Testbed) -> None:
    _, credential = await testbed.enroll_worker()
    upgrade = "Connection: Upgrade\r\nUpgrade: websocket\r\nSec-WebSocket-Version: 13\r\n"
    upgrade += "Sec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==\r\n"
    for name, frame, expected_code in [
        ("RSV1", b"\xc2\x80" + bytes(4), 1002),
        ("RSV3", b"\x92\x80" + bytes(4), 1002),
        ("no mask", b"\x82\x04" + bytes(4), 1002),
        ("a reserved opcode", b"\x83\x80" + bytes(4), 1002),
        ("a fragmented ping", b"\x09\x80" + bytes(4), 1002),
        ("a long ping", b"\x89\xfe\x00\x7e" + bytes(130), 1002),
        ("a continuation of nothing", b"\x80\x80" + bytes(4), 1002),
        ("close code 1005", b"\x88\x82" + bytes(4) + (1005).to_bytes(2), 1002),
        ("a close reason that is not UTF-8", b"\x88\x83" + bytes(4) + b"\x03\xe8\xff", 1007),
    ]:
        reader, writer = await asyncio.open_connection(ROUTER_HOSTS[0], 8401)
        writer.write(build_request("GET /v1/worker", credential, extra_headers=upgrade))
        await reader.readuntil(b"\r\n\r\n")
        writer.write(frame)
        code = int.from_bytes((await reader.read())[-2:])
        writer.close()
        testbed.expect(f"{name} closes the connection with {expected_code}", code == expected_code, code=code)
