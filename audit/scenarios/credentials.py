"""Defaults are safe, and a revoked or retired credential stops working."""

import asyncio
import json
import signal

from audit.scenarios.testbed import ROUTER_URLS, WORKER_URLS, Testbed, build_body, build_headers, is_complete

BYTE_ORDER_MARK = b"\xef\xbb\xbf"


async def check_simulation_is_explicit(testbed: Testbed) -> None:
    exit_code, output = await testbed.run_cli("router", "--data-dir", testbed.directory / "fourth", "--port", 9400)
    testbed.expect("a router needs a model", exit_code == 2 and "simulate" in output, output=output)
    _, credential = await testbed.enroll_worker()
    exit_code, output = await testbed.run_cli(
        "worker", "--router", WORKER_URLS[0], NOBLEFLOW_WORKER_CREDENTIAL=credential
    )
    testbed.expect("a worker needs a model", exit_code == 2 and "--simulate" in output, output=output)


async def check_key_revocation(testbed: Testbed) -> None:
    await testbed.start_agents(2)
    api_key = await testbed.create_wallet("user")
    other_key = (await testbed.manage("/wallets/user/keys", {}))[1]["api_key"]
    background_body = build_body(9000) | {"background": True}
    async with testbed.session.post(
        f"{ROUTER_URLS[0]}/v1/streams", headers=build_headers(api_key), json=background_body
    ) as response:
        accepted = json.loads((await response.content.readuntil(b"}")).partition(b"data: ")[2])
    revoked, _ = testbed.open_stream(api_key, build_body(9000))
    kept, kept_task = testbed.open_stream(other_key, build_body(300))
    await asyncio.sleep(1)
    await testbed.manage("/wallets/user/keys/first", method="DELETE")
    await asyncio.sleep(1.5)
    testbed.expect("its open stream is cancelled", (revoked.end or {}).get("reason") == "cancelled", end=revoked.end)
    for url in ROUTER_URLS:
        async with testbed.session.get(
            f"{url}/v1/streams/{accepted['receipt']}", params={"resume_token": accepted["resume_token"]}
        ) as response:
            testbed.expect("its resume token gets 401", response.status == 401, status=response.status)
    await kept_task
    charged, reserved = await testbed.wait_for_charge("user", 3)
    testbed.expect(
        "only the other key's stream continues",
        is_complete(kept, 300) and charged < 600 and not reserved,
        charged=charged,
    )


async def check_revocation_waits_for_every_router(testbed: Testbed) -> None:
    api_key = await testbed.create_wallet("user")
    command = "key", "revoke", "user", "first", "--force"
    testbed.send_signal("router-2", signal.SIGSTOP)
    exit_code, output = await testbed.run_cli(*command)
    is_named = "router-2" in output and "router-1" not in output
    testbed.expect("the command fails, and names the paused router", exit_code == 4 and is_named, output=output)
    testbed.send_signal("router-2", signal.SIGCONT)
    await testbed.wait_for_health()
    exit_code, output = await testbed.run_cli(*command)
    testbed.expect("its repetition succeeds", exit_code == 0, output=output)
    for url in ROUTER_URLS:
        async with testbed.session.get(f"{url}/v1/models", headers=build_headers(api_key)) as response:
            testbed.expect("the key then gets 401 at once", response.status == 401, status=response.status)


async def check_retired_signing_secret(testbed: Testbed) -> None:
    worker_ids = await testbed.start_agents(3)
    api_key = await testbed.create_wallet("user")
    reading, _ = testbed.open_stream(api_key, build_body(9000))
    for step in ("add", "promote", "retire"):
        await asyncio.sleep(2)
        testbed.expect(f"the stream runs before {step}", reading.end is None)
        options = ["--leaked"] if step == "add" else ["--force"]  # Otherwise the workers' credentials are renewed.
        await testbed.run_cli("secrets", "rotate", testbed.secrets_file, "--kind", "signing", "--step", step, *options)
    await asyncio.sleep(4)
    exit_codes = [testbed.processes[worker_id].returncode for worker_id in worker_ids]
    testbed.expect("the workers exit with 1", exit_codes == [1, 1, 1], exit_codes=exit_codes)
    testbed.expect("the stream is cancelled", (reading.end or {}).get("reason") == "cancelled", end=reading.end)
    await testbed.wait_for_charge("user")
    row = (await testbed.manage(f"/receipts/{reading.receipt}", method="GET"))[1]
    testbed.expect("it settles for its tokens", row["charged"] == reading.get_next_offset(), row=row)


async def check_reissue(testbed: Testbed) -> None:
    (worker_id,) = await testbed.start_agents(1)
    api_key = await testbed.create_wallet("user")
    await testbed.read_new_stream(api_key, build_body(23))
    await testbed.wait_for_charge("user")
    credential = (await testbed.query_cli("volunteer", "reissue", worker_id, "--force"))["credential"]
    exit_code = await asyncio.wait_for(testbed.processes[worker_id].wait(), 5)
    testbed.expect("the leaked credential's worker exits", exit_code == 1)
    (testbed.directory / f"{worker_id}.credential").write_bytes(BYTE_ORDER_MARK + credential.encode() + b"\r\n")
    await testbed.start_agent(worker_id, WORKER_URLS[2])
    await asyncio.sleep(8)
    log = testbed.read_log(worker_id)
    testbed.expect("the new one, in a file with a BOM, keeps the earnings", "Lifetime: 23 " in log, log=log[-250:])


async def check_tokens_stay_secret(testbed: Testbed) -> None:
    for suffix in ("\r", "\n", "\r\n", "\nx", " ", "é", "\x7f"):
        token = testbed.admin_token + suffix
        _, output = await testbed.run_cli("status", NOBLEFLOW_ADMIN_TOKEN=token, NOBLEFLOW_SECRETS_FILE="")
        testbed.expect(
            f"`status` hides a token with {suffix=}", testbed.admin_token[-12:] not in output, output=output[:90]
        )
    secrets = json.loads(testbed.secrets_file.read_text())
    ledger_secrets = (testbed.directory / "secrets.ledger.json").read_text()
    values = [value for entry in secrets.values() if isinstance(entry, list) for value in entry]
    testbed.expect("the ledger's file shares no secret with the routers'", not any(v in ledger_secrets for v in values))
    testbed.expect("no log holds a secret", values and not any(value in testbed.read_log("*") for value in values))
    copy_file = testbed.directory / "copy.json"
    copy_file.write_bytes(BYTE_ORDER_MARK + testbed.secrets_file.read_bytes())
    copy_file.chmod(0o600)
    testbed.expect(
        "a secrets file may have a BOM", (await testbed.run_cli("status", "--secrets-file", copy_file))[0] == 0
    )
