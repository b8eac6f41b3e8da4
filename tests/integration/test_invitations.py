"""A volunteer joins with one command and reads the worker's standing. Two workers cannot share a credential."""

import asyncio
import json
import secrets
import stat
from collections import Counter
from pathlib import Path

import aiohttp

from nobleflow.protocol.credentials import sign_worker_credential, verify_worker_credential
from nobleflow.protocol.invitations import JOIN_SECRET_HEADER
from nobleflow.protocol.worker import WORKER_PATH
from tests.support.integration.commands import run_command, run_json_command
from tests.support.integration.operations import call_api, send_request
from tests.support.integration.probe import ENDLESS, Probe
from tests.support.waiting import wait_until

SHARED_CLUSTER_FIELDS = {"worker_count": 0}


async def redeem_invitation(worker_urls: list[str], invitation: str, join_secret: str) -> tuple[int, dict]:
    """Repeat the request on each router in turn, until the answer is final."""
    headers = {"Authorization": f"Bearer {invitation}", JOIN_SECRET_HEADER: join_secret}
    urls = [url.replace("ws://", "http://").removesuffix(WORKER_PATH) + WORKER_PATH for url in worker_urls]

    async def send_attempt() -> tuple[int, dict] | None:
        urls.append(urls.pop(0))
        try:
            async with aiohttp.request("POST", urls[0], headers=headers) as response:
                return None if response.status in (429, 503) else (response.status, await response.json())
        except aiohttp.ClientError:
            return None

    return await wait_until(send_attempt, 90, 0.1)


async def test_volunteer_joins_once_and_reads_its_standing_across_crashes(probe: Probe, start_volunteer) -> None:
    cluster = probe.cluster
    invitation = await run_json_command(
        cluster, "invitation", "create", "club", "--max-volunteers", 1, "--max-slots", 2
    )
    routers = "--router", ",".join(cluster.worker_urls)
    arguments = *routers, "--invitation", invitation["invitation"]
    volunteer = await start_volunteer(*arguments)
    enrolled = await volunteer.wait_for_event("enrolled")
    worker_id, credential_file = enrolled["worker_id"], Path(enrolled["path"])
    assert [stat.S_IMODE(path.stat().st_mode) for path in (credential_file.parent, credential_file)] == [0o700, 0o600]
    assert "uses 1 of your 4 slots" in (await volunteer.wait_for_event("restricted", kind="slot_limit"))["message"]
    assert list(credential_file.parent.iterdir()) == [credential_file]
    await probe.wait_for_settlement(await probe.create_stream(12).wait_for_receipt())

    stream = await probe.start_stream(ENDLESS)
    await probe.add_scripted_worker()
    volunteer.process.kill()
    await wait_until(lambda: has_token_after_handoff(probe, stream))
    await probe.cancel_stream(stream)
    await probe.wait_for_settlement(stream.receipt)
    cause = (await probe.inspect_stream(stream.receipt))["assignments"][1]["cause"]
    await cluster.kill(cluster.routers[:1])
    volunteer = await start_volunteer(*arguments)
    assert (await volunteer.wait_for_event("connected"))["worker_id"] == worker_id

    async def read_connected_standing() -> dict | None:
        standing = json.loads((await run_command("standing", *routers, "--json")).stdout)
        return standing if standing["connection"] else None

    standing = await wait_until(read_connected_standing)
    assert (standing["earnings"], standing["unpaid_counts"]) == (12, {cause: 1})
    text = (await run_command("standing", *routers)).stdout
    assert "12 earned" in text and f"1 ({cause}): " in text and "Your credential allows 2" in text
    first, second = await run_json_command(cluster, "volunteer", "list", "--sort", "unpaid")
    router_fields = {"connection": None, "quarantine": None}
    assert first | router_fields == standing | router_fields and second["unpaid_counts"] == {}
    (row,) = await run_json_command(cluster, "volunteer", "list", "--invitation-id", "club")
    assert row["worker_id"] == worker_id

    other_file = credential_file.with_name("other")
    result = await run_command("worker", "--simulate", *arguments, "--credential-file", other_file, expected_code=1)
    assert "has reached max_volunteers=1" in result.stderr
    await run_json_command(cluster, "invitation", "revoke", "club", "--force")
    (row,) = await run_json_command(cluster, "invitation", "list")
    assert (row["volunteer_count"], row["is_revoked"]) == (1, True)


async def has_token_after_handoff(probe: Probe, stream) -> bool:
    """The replacement was never enrolled, so the ledger lists it only once it has earned something."""
    document = await probe.inspect_stream(stream.receipt)
    return any(document["token_count"] > entry["start_offset"] for entry in document["assignments"][1:])


async def test_limit_is_exact_while_a_router_and_the_ledger_crash(probe: Probe) -> None:
    cluster, urls = probe.cluster, probe.cluster.worker_urls
    token = (await call_api(probe, "POST", "/invitations", {"invitation_id": "a", "max_volunteers": 60}))["invitation"]
    join_secrets = [secrets.token_hex(32) for _ in range(80)]
    tasks = [asyncio.create_task(redeem_invitation(urls, token, secret)) for secret in join_secrets * 2]
    await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED)
    await cluster.kill([cluster.routers[1], *cluster.ledger_nodes])
    await cluster.restart(cluster.ledger_nodes[0])
    answers = await asyncio.gather(*tasks)

    assert answers[:80] == answers[80:]
    assert Counter(status for status, _ in answers[:80]) == {200: 60, 409: 20}
    credentials = {
        verify_worker_credential(cluster.secrets, body["credential"]) for _, body in answers if "credential" in body
    }
    workers = await run_json_command(cluster, "volunteer", "list")
    assert sorted(credential.worker_id for credential in credentials) == [worker["worker_id"] for worker in workers]
    assert (await call_api(probe, "GET", "/invitations/a", router=cluster.routers[0]))["volunteer_count"] == 60


async def test_invalid_invitations_and_unknown_ids_are_refused(shared_probe: Probe) -> None:
    probe, urls, secret = shared_probe, shared_probe.cluster.worker_urls, "0" * 64
    token = (await call_api(probe, "POST", "/invitations", {"invitation_id": "b", "max_volunteers": 2}))["invitation"]
    _, issued = await redeem_invitation(urls, token, secret)
    cases = [(token.replace(".b.", ".c."), secret), (issued["credential"], secret), (token, "short")]
    assert [(await redeem_invitation(urls, *case))[0] for case in cases] == [401, 401, 400]

    for path in ("/invitations/unknown", "/volunteers/unknown"):
        assert (await send_request(probe, "DELETE", path)).get_error() == (404, "not_found")
    options = "--force", "--data-dir", probe.cluster.config.directory
    assert "--allow-unknown" in (await run_command("volunteer", "revoke", "unknown", *options, expected_code=1)).stderr
    await call_api(probe, "DELETE", "/volunteers/unknown?allow_unknown=true")
    await call_api(probe, "DELETE", f"/volunteers/{issued['worker_id']}")
    assert (await call_api(probe, "DELETE", "/invitations/b"))["is_revoked"]
    assert [(await redeem_invitation(urls, token, digit * 64))[0] for digit in "01"] == [409, 409]
    assert [row["volunteer_count"] for row in (await call_api(probe, "GET", "/invitations"))["invitations"]] == [1]


async def test_second_worker_of_a_credential_exits_and_the_first_keeps_its_answer(
    shared_probe: Probe, start_volunteer, monkeypatch
) -> None:
    probe, urls = shared_probe, shared_probe.cluster.worker_urls
    monkeypatch.setenv("NOBLEFLOW_WORKER_CREDENTIAL", sign_worker_credential(probe.cluster.secrets, "shared"))
    first = await start_volunteer("--no-discovery", "--router", urls[0])
    await first.wait_for_event("connected")

    async def is_claimed() -> bool:
        return json.loads((await run_command("standing", "--router", urls[1], "--json")).stdout)["connection"]

    await wait_until(is_claimed)
    stream = await probe.start_stream(ENDLESS, router=probe.cluster.routers[0])
    same_router, *others = [await start_volunteer("--no-discovery", "--router", url) for url in urls]

    while "another worker is connected" not in (await same_router.wait_for_event("disconnected"))["reason"]:
        pass
    for other in others:
        stdout, stderr = await asyncio.wait_for(other.process.communicate(), 60)
        assert b"another worker" not in stdout, "it must exit without another attempt"
        assert other.process.returncode == 1 and b"another worker is connected as worker_id='shared'" in stderr
    while "duplicate_credential" not in (await first.wait_for_event("restricted", kind="quarantine"))["message"]:
        pass
    await stream.wait_for_new_tokens()
    await probe.cancel_stream(stream)
    assert (await probe.wait_for_settlement(stream.receipt))["paid_worker_id"] == "shared"
    assert len(await probe.list_assignments(stream)) == 1
