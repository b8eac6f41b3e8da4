"""What operators and volunteers do, by the runbook, the management API and the volunteers' manual."""

import asyncio
import signal
import time

from audit.scenarios.testbed import Testbed, build_body, is_complete, measure_longest_stall


async def check_management_api(testbed: Testbed) -> None:
    (worker_id,) = await testbed.start_agents(1)
    api_key = await testbed.create_wallet("user", 0)

    async def expect_statuses(path: str, body: object, expected: set[int]) -> None:
        statuses = {status for status, _ in await asyncio.gather(*(testbed.manage(path, body) for _ in range(12)))}
        testbed.expect(f"12 concurrent {path} {body} get {expected}", statuses == expected, statuses=statuses)

    await expect_statuses("/wallets/user/deposits", {"deposit_id": "pi:1", "amount": 777}, {200})
    await expect_statuses("/wallets/user/deposits", {"deposit_id": "pi:1", "amount": 778}, {409})
    for amount in (-5, 0, 1.5, "7", True, 2**63):
        await expect_statuses("/wallets/user/deposits", {"deposit_id": "pi:2", "amount": amount}, {400})
    reading = await testbed.read_new_stream(api_key, build_body(90))
    await testbed.wait_for_charge("user")
    await expect_statuses("/wallets/user/refunds", {"refund_id": "r1", "amount": 688}, {402})
    await expect_statuses("/wallets/user/refunds", {"refund_id": "r1", "amount": 100}, {200})
    await expect_statuses(f"/receipts/{reading.receipt}/refund", None, {200})
    await expect_statuses(f"/volunteers/{worker_id}/payouts", {"payout_id": "p1", "amount": 50}, {200})
    await expect_statuses(f"/volunteers/{worker_id}/clawbacks", {"clawback_id": "c1", "amount": 41}, {402})
    await expect_statuses(f"/volunteers/{worker_id}/clawbacks", {"clawback_id": "c1", "amount": 30}, {200})
    wallet, account = (
        await testbed.get_wallet("user"),
        (await testbed.manage(f"/volunteers/{worker_id}", method="GET"))[1],
    )
    testbed.expect(
        "each applied once", (wallet["balance"], account["balance"]) == (677, 10), wallet=wallet, account=account
    )
    transfers = await testbed.query_cli("transfer", "list")
    testbed.expect("all five are listed", len(transfers) == 5)
    testbed.expect("the audit passes", (await testbed.run_cli("ledger", "audit"))[0] == 0)
    (row,) = await testbed.query_cli("receipt", "list", "--worker-id", worker_id, "--hours", 24)
    is_described = (row["model"], row["key_id"], row["end_reason"]) == ("nobleflow-sim", "first", "length")
    testbed.expect("the ledger describes the receipt", is_described and abs(row["created_at"] - time.time()) < 60)
    start_time = time.time()
    _, response = await testbed.manage("/volunteers", {"worker_ids": [f"bulk-{index}" for index in range(1000)]})
    testbed.expect(
        "1,000 enrolments take one request",
        len(response["credentials"]) == 1000,
        seconds=round(time.time() - start_time, 2),
    )
    requests = [(path, testbed.management_token) for path in ("/admin/workers", "/metrics", "/v1/wallet")]
    requests += [("/management/v1/transfers", token) for token in (api_key, testbed.admin_token, "")]
    statuses = [(await testbed.api.fetch_json(path, token))[0] for path, token in requests]
    testbed.expect("each token opens only its own routes", set(statuses) == {401}, statuses=statuses)


async def check_self_dealing(testbed: Testbed) -> None:
    await testbed.start_agents(3)
    (own_worker_id,) = await testbed.start_agents(1, "--decode-tokens-per-second", 1500)
    api_key = await testbed.create_wallet("dealer")
    for _ in range(60):
        readings = [await testbed.read_new_stream(api_key, build_body(7000), close_after_tokens=1) for _ in range(3)]
        is_own = [await testbed.list_authors(reading.receipt) == [own_worker_id] for reading in readings]
        for reading, is_kept in zip(readings, is_own, strict=True):
            if is_kept:
                await testbed.resume_stream(api_key, reading.receipt)
            await testbed.api.fetch_json(f"/v1/streams/{reading.receipt}/cancel", api_key, method="POST")
        if any(is_own) and not all(is_own):
            break
    await testbed.wait_for_charge("dealer")
    _, output = await testbed.run_cli("volunteer", "self-dealing", "--hours", 168)
    testbed.expect("the report names the pair", "dealer" in output and own_worker_id in output, output=output)
    _, output = await testbed.run_cli("volunteer", "list", COLUMNS="200")
    testbed.expect("all workers are listed", output.count("volunteer-w") == 4, output=output)


async def check_pause_and_exit(testbed: Testbed) -> None:
    (worker_id,) = await testbed.start_agents(1)
    api_key = await testbed.create_wallet("user")
    pause_options = ["--pause-dir", testbed.directory / "pause"]
    reading, task = testbed.open_stream(api_key, build_body(330))
    await asyncio.sleep(1)
    exit_code, output = await testbed.run_cli("pause", *pause_options, "sh", "-c", "sleep 1; exit 7")
    testbed.expect("`pause PROGRAM` returns the program's exit code", exit_code == 7, output=output)
    await task
    testbed.expect("the answer survives the pause", is_complete(reading, 330), stall=measure_longest_stall(reading))
    await testbed.run_cli("pause", *pause_options)
    await asyncio.sleep(3)
    statuses = [(await testbed.read_new_stream(api_key, build_body(5))).status]
    await testbed.run_cli("resume", *pause_options)
    await asyncio.sleep(3)
    reading, task = testbed.open_stream(api_key, build_body(61))
    await asyncio.sleep(0.7)
    exit_code = await testbed.stop_process(worker_id, signal.SIGINT)
    await task
    testbed.expect(
        "a paused worker gets no job, and a resumed one does",
        (*statuses, reading.status) == (429, 200),
        statuses=statuses,
    )
    earnings = (await testbed.manage(f"/volunteers/{worker_id}", method="GET"))[1]["earnings"]
    log = testbed.read_log(worker_id)
    testbed.expect(
        "a graceful exit prints the pay", exit_code == 0 and f" {earnings} credits earned" in log[-300:], log=log[-500:]
    )
