"""A credential that is revoked, reissued or signed by a retired secret stops earning and spending at once."""

import asyncio
import zlib
from collections.abc import Callable

import pytest

from nobleflow.localcluster import RouterNode
from nobleflow.network.secrets_file import write_secrets
from nobleflow.protocol.credentials import generate_secret, sign_api_key
from nobleflow.protocol.ledger import RevokeKey, RevokeWorker, WithdrawEarnings
from nobleflow.protocol.worker import Earnings, Rejected
from tests.support.integration.billing_scenarios import fetch_failed_checks
from tests.support.integration.commands import run_json_command
from tests.support.integration.operations import call_api
from tests.support.integration.probe import ENDLESS, Probe, build_done, build_refusal
from tests.support.waiting import wait_until


async def change_signing_secrets(probe: Probe, signing_secrets: list[str]) -> None:
    """Return when every router accepts a key of the first secret, which the probe then uses."""
    cluster = probe.cluster
    cluster.secrets.signing_secrets = signing_secrets
    write_secrets(cluster.secrets_file, cluster.secrets)
    probe.wallet = probe.wallet._replace(api_key=sign_api_key(cluster.secrets, probe.wallet.wallet_id, "default"))

    async def is_accepted() -> bool:
        responses = [await probe.send_request("GET", "/v1/wallet", router=router) for router in cluster.routers]
        return all(response.status == 200 for response in responses)

    await wait_until(is_accepted)


@pytest.mark.parametrize("cause", ["revoked", "reissued", "retired"])
async def test_worker_with_an_invalid_credential_is_replaced_and_earns_nothing(probe: Probe, cause: str) -> None:
    cluster, new_secret = probe.cluster, generate_secret()
    worker = await probe.add_scripted_worker()
    await change_signing_secrets(probe, [new_secret, *cluster.secrets.signing_secrets])
    stream = await probe.start_stream(ENDLESS)
    replacement = await probe.add_scripted_worker()

    if cause == "revoked":
        await cluster.ledger_client.execute(RevokeWorker(worker.worker_id))
    elif cause == "reissued":
        await run_json_command(cluster, "volunteer", "reissue", worker.worker_id, "--force")
    else:
        await change_signing_secrets(probe, [new_secret])

    rejection = await worker.wait_for_frame(Rejected)
    assert rejection.is_permanent and cause in rejection.message
    await wait_until(lambda: stream.receipt in replacement.jobs and replacement.jobs[stream.receipt].epoch)
    await stream.wait_for_new_tokens()
    await probe.cancel_stream(stream)
    await probe.verify_streams(stream)
    old_earnings, new_earnings = await probe.get_earnings(worker.worker_id, replacement.worker_id)
    assert old_earnings == 0 < new_earnings


async def test_reissued_credential_keeps_the_id_and_the_earnings_and_outlives_a_restart(probe: Probe) -> None:
    cluster, router = probe.cluster, probe.cluster.routers[0]
    worker = await probe.add_scripted_worker()
    await probe.verify_streams(probe.create_stream(30))
    await cluster.ledger_client.execute(WithdrawEarnings("payout", worker.worker_id, "payout", 20))
    credentials = [worker._credential]
    for _ in range(2):
        result = await run_json_command(cluster, "volunteer", "reissue", worker.worker_id, "--force")
        credentials.append(result["credential"])
    await cluster.restart(router)
    await cluster.wait_until_ready()
    assert (await probe.send_request("GET", "/v1/wallet", router=router)).status == 200

    for credential in credentials[:2]:
        worker._credential = credential
        assert not await worker._attempt_connection(router)
        assert "reissued" in (await worker.wait_for_frame(Rejected)).message
    worker._credential = credentials[2]
    await worker.connect(router)

    earnings = await worker.wait_for_frame(Earnings)
    assert earnings == Earnings(30, 20, 0, standing=earnings.standing) and earnings.standing.balance == 10
    stream = probe.create_stream(5)
    assert await stream.wait_for_end() == build_done(5)
    assert (await probe.wait_for_settlement(stream.receipt))["paid_worker_id"] == worker.worker_id


@pytest.mark.parametrize("cause", ["revoked", "retired"])
async def test_streams_of_an_invalid_key_stop_billing_and_those_of_other_keys_continue(
    probe: Probe, cause: str
) -> None:
    cluster, new_secret, wallet = probe.cluster, generate_secret(), probe.wallet
    await change_signing_secrets(probe, [new_secret, *cluster.secrets.signing_secrets])
    await probe.add_scripted_worker()
    other_wallet = wallet._replace(api_key=sign_api_key(cluster.secrets, wallet.wallet_id, "other"))
    probe.wallet = wallet
    streams = [await probe.start_stream(ENDLESS, background=is_background) for is_background in (False, True)]
    await streams[1].disconnect()
    probe.wallet = other_wallet
    other_stream = await probe.start_stream(ENDLESS)

    if cause == "revoked":
        await cluster.ledger_client.execute(RevokeKey(wallet.wallet_id, "default"))
    else:
        await change_signing_secrets(probe, [new_secret])

    assert (await streams[0].wait_for_end())["reason"] == "cancelled"
    await probe.wait_for_settlement(streams[1].receipt)
    info = await call_api(probe, "GET", f"/receipts/{streams[1].receipt}")
    assert (info["end_reason"], info["model"], info["key_id"]) == ("cancelled", cluster.model, "default")
    for stream, expected_status in ((streams[0], 401), (other_stream, 200)):
        path = f"/v1/streams/{stream.receipt}/assignments?resume_token={stream.resume_token}"
        assert (await probe.send_request("GET", path)).status == expected_status
    await other_stream.wait_for_new_tokens()
    await probe.cancel_stream(other_stream)
    await probe.verify_streams(streams[0], probe.resume_stream(streams[1].receipt), other_stream)


async def test_new_leader_cancels_a_stream_whose_key_was_revoked_before_the_takeover(probe: Probe) -> None:
    cluster = probe.cluster
    leader, *followers = cluster.routers
    await probe.add_scripted_worker(leader)
    await probe.add_scripted_worker(followers[0])
    stream = await probe.start_stream(ENDLESS, background=True, router=leader)
    await stream.disconnect()
    for router in cluster.routers:
        router.pause()
    await cluster.ledger_client.execute(RevokeKey(probe.wallet.wallet_id, "default"))
    await cluster.kill([leader])
    for router in followers:
        router.resume()

    async def get_end_reason() -> str | None:
        return (await call_api(probe, "GET", f"/receipts/{stream.receipt}"))["end_reason"]

    assert await wait_until(get_end_reason) == "cancelled"


@pytest.mark.parametrize("cause", ["revoke", "reissue"])
async def test_revoked_worker_earns_nothing_for_a_stream_that_ends_without_a_handoff(probe: Probe, cause: str) -> None:
    worker = await probe.add_scripted_worker()
    await run_json_command(probe.cluster, "volunteer", "enroll", worker.worker_id)
    stream = await probe.start_stream(ENDLESS)
    await stream.disconnect()
    await run_json_command(probe.cluster, "volunteer", cause, worker.worker_id, "--force")

    assert (await probe.send_request("POST", f"/v1/streams/{stream.receipt}/cancel")).status == 200

    receipt = await probe.wait_for_settlement(stream.receipt)
    assert receipt["charged"] > 0 and (receipt["paid_worker_id"], receipt["paid_amount"]) == (None, 0)
    assert await probe.get_earnings(worker.worker_id) == [0]


def has_stored_revocation(router: RouterNode, account_id: str) -> bool:
    paths = router.data_directory.glob("*/revocations")
    return any(account_id.encode() in zlib.decompress(path.read_bytes()) for path in paths)


async def test_routers_that_all_restart_during_a_ledger_outage_keep_their_revocations(probe: Probe) -> None:
    cluster, wallet = probe.cluster, probe.wallet
    worker = await probe.add_scripted_worker()
    stream = probe.create_stream(5)
    await probe.verify_streams(stream)
    path, revoked_key = f"/v1/streams/{stream.receipt}", sign_api_key(cluster.secrets, wallet.wallet_id, "revoked")
    await cluster.ledger_client.execute(RevokeKey(wallet.wallet_id, "revoked"))
    await cluster.ledger_client.execute(RevokeWorker(worker.worker_id))
    await worker.wait_for_frame(Rejected)
    await wait_until(lambda: all(has_stored_revocation(router, worker.worker_id) for router in cluster.routers))

    await cluster.kill([*cluster.ledger_nodes, *cluster.routers])
    await asyncio.gather(*map(cluster.restart, cluster.routers))
    await wait_until(lambda: all("router process started" in router.read_log() for router in cluster.routers))

    for router in cluster.routers:
        assert (await probe.send_request("GET", path, token=revoked_key, router=router)).status == 401
        assert not await worker._attempt_connection(router)
        assert (await probe.send_request("GET", "/v1/models", router=router)).status == 200
    await cluster.restart(cluster.ledger_nodes[0])
    await cluster.wait_until_ready()
    await probe.verify_replay(stream, cluster.routers)


async def test_router_that_has_lost_only_the_ledger_learns_of_a_revocation(
    probe: Probe, allocate_port: Callable[..., int]
) -> None:
    cluster, router = probe.cluster, probe.cluster.routers[0]
    router.command[router.command.index("--ledger-addresses") + 1] = f"127.0.0.1:{allocate_port()}"
    await cluster.restart(router)
    await wait_until(lambda: "router process started" in router.read_log())
    worker = await probe.add_scripted_worker(router)

    await cluster.ledger_client.execute(RevokeWorker(worker.worker_id))

    assert "revoked" in (await worker.wait_for_frame(Rejected)).message


async def test_router_without_the_ledger_is_unready_only_while_another_has_it(
    probe: Probe, allocate_port: Callable[..., int]
) -> None:
    cluster, router = probe.cluster, probe.cluster.routers[0]
    router.command[router.command.index("--ledger-addresses") + 1] = f"127.0.0.1:{allocate_port()}"
    await cluster.restart(router)
    await wait_until(lambda: "router process started" in router.read_log())

    async def has_failed_checks(expected_checks: list[str]) -> bool:
        return await fetch_failed_checks(probe, router) == expected_checks

    await wait_until(lambda: has_failed_checks(["ledger"]))
    await cluster.kill(cluster.ledger_nodes)
    await wait_until(lambda: has_failed_checks([]))


async def test_revoked_key_stops_reading_the_stream_of_another_key(probe: Probe) -> None:
    cluster, wallet = probe.cluster, probe.wallet
    await probe.add_scripted_worker()
    stream = await probe.start_stream(ENDLESS)
    probe.wallet = wallet._replace(api_key=sign_api_key(cluster.secrets, wallet.wallet_id, "reader"))
    reader = probe.resume_stream(stream.receipt)
    await reader.wait_for_new_tokens()

    await cluster.ledger_client.execute(RevokeKey(wallet.wallet_id, "reader"))

    assert await reader.wait_for_end() == build_refusal(401, "unauthorized")
    await stream.wait_for_new_tokens()
