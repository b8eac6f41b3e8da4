"""Half-closes, closes and address families, on real routers."""

import asyncio
import contextlib
import json
import re
import socket
import ssl

from benchmarks.flood_senders import build_request
from tests.support.integration.probe import ENDLESS, Probe, ProbeFactory
from tests.support.waiting import wait_until
from tests.unit.connections.support import MemoryTlsClient


async def send_request(probe: Probe, path: str, body: dict) -> tuple[asyncio.StreamReader, asyncio.StreamWriter]:
    router = probe.cluster.routers[0]
    reader, writer = await asyncio.open_connection(router.host, router.port)
    writer.write(
        build_request(f"POST {path}", f"Authorization: Bearer {probe.wallet.api_key}", json.dumps(body).encode())
    )
    return reader, writer


async def test_half_close_gets_the_answer_and_a_close_pauses_billing(probe: Probe) -> None:
    worker = await probe.add_scripted_worker()
    chat_body = {"model": probe.cluster.model, "messages": [{"role": "user", "content": "Hi"}], "max_tokens": 20}
    for path, body, expected_end in [
        ("/v1/streams", probe.build_body(20), b"event: done"),
        ("/v1/chat/completions", chat_body, b'"completion_tokens":20'),
    ]:
        reader, writer = await send_request(probe, path, body)
        writer.write_eof()
        response = await reader.read()
        assert response.startswith(b"HTTP/1.1 200 OK\r\n") and expected_end in response
        writer.close()
    await probe.verify_balance(40)

    # A caller that half-closes, and leaves later without its answer, pays nothing.
    await wait_until(lambda: not worker.jobs)
    reader, writer = await send_request(probe, "/v1/chat/completions", chat_body | {"max_tokens": 4000})
    writer.write_eof()
    await wait_until(lambda: any(job.next_offset for job in worker.jobs.values()))
    writer.close()
    await probe.verify_balance(40)

    worker.offset_limit = 10
    reader, writer = await send_request(probe, "/v1/streams", probe.build_body(ENDLESS))
    receipt = re.search(r'"receipt":"(.*?)"', (await reader.readuntil(b"id: 9\n")).decode())[1]
    await reader.readuntil(b"\r\n")
    writer.close()
    await asyncio.sleep(1)
    worker.offset_limit = None
    await asyncio.sleep(1)
    assert (await probe.send_request("POST", f"/v1/streams/{receipt}/cancel")).status == 200
    await probe.verify_balance(50)


async def test_close_notify_directly_after_the_last_request_gets_the_answer(start_probe: ProbeFactory) -> None:
    probe = await start_probe(worker_count=1, tls=True)
    router, headers = probe.cluster.routers[0], f"Authorization: Bearer {probe.wallet.api_key}\r\nConnection: close"

    async def is_answered() -> bool:
        """A router that was stalled cannot know when the request arrived, and refuses it at no charge."""
        with socket.create_connection((router.host, router.port)) as client_socket:
            client, response = MemoryTlsClient(client_socket, probe.cluster.tls_context), b""
            await client.run_operation(client.session.do_handshake)
            client.session.write(build_request("POST /v1/streams", headers, json.dumps(probe.build_body(20)).encode()))
            with contextlib.suppress(ssl.SSLWantReadError):
                client.session.unwrap()
            with contextlib.suppress(ssl.SSLZeroReturnError):
                while True:
                    response += await client.run_operation(client.session.read)
        assert b"event: done" in response or response.startswith(b"HTTP/1.1 400")
        return b"event: done" in response

    await wait_until(is_answered)
    await probe.verify_balance(20)


async def test_one_host_serves_both_families_and_an_origin_may_end_in_a_slash(start_probe: ProbeFactory) -> None:
    origin = "https://app.example.com"
    options = {"host": "::", "advertise_host": "127.0.0.1", "allow_plaintext": True, "cors_origins": f"{origin}/"}
    probe = await start_probe(worker_count=1, router_options=options)
    for host in ("127.0.0.1", "[::1]"):
        url = f"http://{host}:{probe.cluster.routers[0].port}/healthz"
        async with probe.session.get(url, headers={"Origin": origin}) as response:
            assert (response.status, response.headers["Access-Control-Allow-Origin"]) == (200, origin)
    await probe.verify_streams(probe.create_stream(10))
