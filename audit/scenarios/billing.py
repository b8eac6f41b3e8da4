"""A user pays for what arrived, and a cut answer is an error."""

import asyncio
import contextlib
import json
import re
import shutil
import signal
import socket
import sqlite3
from collections.abc import AsyncIterable

import openai

from audit.cluster import REPOSITORY
from audit.commands import run_command
from audit.http_api import drop_incoming_packets
from audit.records import MAIN_MODEL, JsonObject
from audit.scenarios.testbed import (
    ROUTER_URLS,
    SIMULATED_MODEL,
    Testbed,
    build_body,
    build_headers,
    describe_outcome,
    wait_until,
)

CHAT_PATH = "/v1/chat/completions"


async def check_timed_out_request_is_free(testbed: Testbed) -> None:
    await testbed.start_agents(3)
    responses_body = {"model": SIMULATED_MODEL, "input": "Hi", "max_output_tokens": 130, "ignore_eos": True}
    for wallet_id, path, body in [("chat", CHAT_PATH, build_body(130)), ("responses", "/v1/responses", responses_body)]:
        api_key = await testbed.create_wallet(wallet_id)
        # The last timeout falls less than 2 s before the answer's end, so the answer ends before it is cancelled.
        statuses = [
            (await testbed.post_json(url + path, api_key, body, timeout))[0]
            for url, timeout in zip([*ROUTER_URLS, ROUTER_URLS[0]], [0.3, 1.4, 2.5, 60], strict=True)
        ]
        charge = await testbed.wait_for_charge(wallet_id)
        testbed.expect(f"{path} charges one answer", charge == (130, 0), charge=charge, statuses=statuses)


async def check_free_request_reveals_no_text(testbed: Testbed) -> None:
    """A request that does not stream is free until its answer is sent, so a repeat must not read it for free."""
    await testbed.start_agents(2)
    for index, (path, fields) in enumerate([(CHAT_PATH, {}), (CHAT_PATH, {"stream": True}), ("/v1/streams", {})]):
        wallet_id = f"user-{index}"
        headers = build_headers(await testbed.create_wallet(wallet_id)) | {"Idempotency-Key": "same"}

        async def read_for(url: str, body: JsonObject, timeout_seconds: float, headers: dict = headers) -> bytes:
            content = b""
            with contextlib.suppress(TimeoutError):
                async with (
                    asyncio.timeout(timeout_seconds),
                    testbed.session.post(url, headers=headers, json=body) as response,
                ):
                    while data := await response.content.readany():
                        content += data
            return content

        first_attempt = testbed.start_task(read_for(ROUTER_URLS[0] + CHAT_PATH, build_body(400), 4))
        await asyncio.sleep(2)
        content = await read_for(ROUTER_URLS[1] + path, build_body(400) | fields, 1)
        await first_attempt
        (row,) = (await testbed.manage(f"/receipts?wallet_id={wallet_id}", method="GET"))[1]["receipts"]
        await testbed.session.post(f"{ROUTER_URLS[2]}/v1/streams/{row['receipt']}/cancel", headers=headers)
        charged, _ = await testbed.wait_for_charge(wallet_id)
        reading = await testbed.resume_stream(headers["Authorization"].split()[1], row["receipt"])
        has_text = b"data: " in content
        is_fair = has_text == (charged > 0) and reading.get_next_offset() == charged
        testbed.expect(
            f"a repeat at {path} {fields} pays for what it reads", is_fair, charged=charged, content=content[:90]
        )


async def check_router_kill_without_streaming(testbed: Testbed) -> None:
    await testbed.start_agents(3)
    api_key = await testbed.create_wallet("user")
    requests = [testbed.post_json(ROUTER_URLS[1] + CHAT_PATH, api_key, build_body(170, f"Q{i}")) for i in range(6)]
    first_attempts = asyncio.gather(*requests)
    await asyncio.sleep(2.2)
    await testbed.stop_process("router-1", signal.SIGKILL)
    await first_attempts
    await asyncio.sleep(2)
    status, _ = await testbed.post_json(ROUTER_URLS[2] + CHAT_PATH, api_key, build_body(170, "Q0"))
    charged, reserved = await testbed.wait_for_charge("user", 20)
    testbed.expect("only the repeat is charged", (status, charged) == (200, 170), charged=charged, reserved=reserved)


async def check_unknown_receipt_is_free(testbed: Testbed) -> None:
    """Keyless requests get 503 during a ledger pause, and then their leader changes."""
    await testbed.start_agents(5)
    api_key = await testbed.create_wallet("user")
    testbed.send_signal("ledger", signal.SIGSTOP)
    bodies = [build_body(77) | {"background": index % 2 == 0} for index in range(12)]
    readings = await asyncio.gather(*(testbed.read_new_stream(api_key, body) for body in bodies))
    testbed.expect("none gets a receipt", not any(r.receipt for r in readings), ends={*map(describe_outcome, readings)})
    await testbed.stop_process("router-0", signal.SIGKILL)
    await asyncio.sleep(2)
    testbed.send_signal("ledger", signal.SIGCONT)
    await asyncio.sleep(8)
    charge = await testbed.wait_for_charge("user", 30)
    testbed.expect("nothing is charged or reserved", charge == (0, 0), charge=charge)


async def check_stop_button(testbed: Testbed) -> None:
    await testbed.start_agents(2)
    api_key = await testbed.create_wallet("user", 1234)
    client = openai.AsyncOpenAI(base_url=f"{ROUTER_URLS[0]}/v1", api_key=api_key)
    request = {"model": SIMULATED_MODEL, "messages": [{"role": "user", "content": "Hi"}], "stream": True}
    for delay_seconds in (0, 3, 0.7, 0):
        await asyncio.sleep(delay_seconds)
        try:
            async with await client.chat.completions.create(**request) as stream:
                for _ in range(5):
                    await anext(stream)
            error = None
        except openai.APIError as api_error:
            error = api_error
        testbed.expect(f"a message {delay_seconds} s after Stop is served", error is None, error=error)
    charged, reserved = await testbed.wait_for_charge("user", 5)
    testbed.expect("the reservations are released", charged < 60 and reserved == 0, charged=charged, reserved=reserved)


async def check_cut_answer_behind_nginx(testbed: Testbed) -> None:
    await testbed.start_agents(3)
    api_key = await testbed.create_wallet("user")
    servers = [
        f"server {{ listen 127.0.0.1:{9000 + i}; location / {{ proxy_pass {url}; }} }}"
        for i, url in enumerate(ROUTER_URLS)
    ]
    config_file = testbed.directory / "nginx.conf"
    config_file.write_text(f"daemon off; pid nginx.pid; events {{}} http {{ access_log off; {' '.join(servers)} }}")
    await testbed.start_process("nginx", "nginx", "-p", testbed.directory, "-c", config_file, "-e", "stderr")
    await asyncio.sleep(1)

    async def open_stream(index: int, route: str) -> AsyncIterable[object]:
        client = openai.AsyncOpenAI(base_url=f"http://127.0.0.1:{9000 + index}/v1", api_key=api_key, max_retries=0)
        options = {"model": SIMULATED_MODEL, "stream": True, "extra_body": {"ignore_eos": True}}
        if route == "chat":
            return await client.chat.completions.create(messages=[{"role": "user", "content": "Hi"}], **options)
        return await client.responses.create(input="Hi", **options)

    async def read_answer(stream: AsyncIterable[object]) -> str:
        try:
            async for _ in stream:
                pass
        except Exception as error:
            return type(error).__name__
        return ""

    for index, signals in enumerate([[signal.SIGKILL], [signal.SIGTERM, signal.SIGTERM]]):
        streams = await asyncio.gather(open_stream(index, "chat"), open_stream(index, "responses"))
        answers = asyncio.gather(*map(read_answer, streams))
        for signal_number in signals:
            await asyncio.sleep(2)
            testbed.send_signal(f"router-{index}", signal_number)
        errors = await answers
        testbed.expect(f"the SDK raises after {signals}", all(errors), errors=errors)
        await testbed.processes[f"router-{index}"].wait()
        await testbed.start_router(index)
        await testbed.wait_for_health()


async def check_half_open_client_behind_haproxy(testbed: Testbed) -> None:
    """Runs deploy/haproxy.cfg without TLS, with the settings of deploy/haproxy-override.conf."""
    await testbed.start_agents(2)
    await run_command("sysctl", "--write", "net.ipv4.tcp_retries2=4")  # This affects only the scenario's namespace.
    testbed.environment["TCP_RETRIES_ARE_LIMITED"] = "1"
    config = (REPOSITORY / "deploy/haproxy.cfg").read_text().replace("maxconn 100000", "maxconn 100")
    config = re.sub(
        r" check-ssl| ssl verify.*| verifyhost \S+| ssl crt.*", "", config.replace(":443", "127.0.0.1:9000")
    )
    config_file = testbed.directory / "haproxy.cfg"
    config_file.write_text(re.sub(r"router-(\d).example.com", r"127.0.0.1\1", config))
    await testbed.start_process("haproxy", "haproxy", "-f", config_file)
    await asyncio.sleep(2)

    async def send_request(wallet_id: str, body: JsonObject) -> socket.socket:
        api_key, content = await testbed.create_wallet(wallet_id), json.dumps(body)
        client = socket.socket()
        client.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 2048)
        client.connect(("127.0.0.1", 9000))
        head = f"POST {CHAT_PATH} HTTP/1.1\r\nHost: a\r\nAuthorization: Bearer {api_key}\r\nConnection: close"
        client.sendall(f"{head}\r\nContent-Length: {len(content)}\r\n\r\n{content}".encode())
        client.setblocking(False)
        return client

    silent_client = await send_request("silent", build_body(800))
    streaming_client = await send_request("streaming", build_body(5000) | {"stream": True})
    slow_client = await send_request("slow", build_body(700) | {"stream": True})
    await asyncio.sleep(0.2)
    drop_incoming_packets(silent_client)
    drop_incoming_packets(streaming_client)
    await asyncio.sleep(25)
    charge = await testbed.wait_for_charge("silent", 1)
    testbed.expect("a half-open client that does not stream pays nothing", charge == (0, 0), charge=charge)
    charged, reserved = await testbed.wait_for_charge("streaming", 1)
    testbed.expect("a half-open stream stops within 12 s", charged < 12 * 45 and not reserved, charged=charged)
    response = b""
    while data := await asyncio.get_running_loop().sock_recv(slow_client, 65536):
        response += data
    testbed.expect("a client that read nothing for 25 s gets its answer", b"[DONE]" in response, size=len(response))


async def check_claim_after_ledger_restore(testbed: Testbed) -> None:
    (worker,) = await testbed.start_workers(1)
    api_key = await testbed.create_wallet("user")
    database_file, backup_file = testbed.directory / "ledger/ledger.sqlite3", testbed.directory / "backup.sqlite3"
    sqlite3.connect(database_file).execute("VACUUM INTO ?", [str(backup_file)]).connection.close()
    newer_key = await testbed.create_wallet("newer")
    _, task = testbed.open_stream(api_key, build_body(200, model=MAIN_MODEL))
    await asyncio.sleep(2)
    await testbed.stop_process("ledger")
    shutil.rmtree(database_file.parent)
    database_file.parent.mkdir()
    backup_file.rename(database_file)
    await testbed.start_ledger()
    await task

    async def has_claim() -> bool:
        return bool(worker.record.claims)

    await wait_until(has_claim, 20)
    statuses = [claim.status for claim in worker.record.claims]
    testbed.expect("the claim is refused", statuses == ["refused"], statuses=statuses)
    testbed.expect("the audit passes", (await testbed.run_cli("ledger", "audit"))[0] == 0)
    statuses = [(await testbed.read_new_stream(newer_key, build_body(3, model=MAIN_MODEL))).status]
    await testbed.run_cli("wallet", "create", "newer", "--balance", 500)
    statuses.append((await testbed.read_new_stream(newer_key, build_body(3, model=MAIN_MODEL))).status)
    testbed.expect("a newer wallet's key works once it is created again", statuses == [401, 200], statuses=statuses)
