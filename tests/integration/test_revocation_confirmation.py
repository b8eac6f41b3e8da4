"""A revocation succeeds only once every process of every router that is not retired has stored it."""

import json
import os
import shutil
import signal

import pytest

from nobleflow.network.secrets_file import read_secrets
from tests.support.integration.commands import run_command
from tests.support.waiting import wait_until

UNCONFIRMED_EXIT_CODE = 4


async def run_revocation(probe, *arguments, unconfirmed_routers=()):
    """Run the command, and check that it names exactly `unconfirmed_routers`."""
    options = "--force", "--data-dir", probe.cluster.config.directory
    expected_code = UNCONFIRMED_EXIT_CODE if unconfirmed_routers else 0
    result = await run_command(*arguments, *options, expected_code=expected_code)
    if unconfirmed_routers:
        assert f"router_ids={[router.node_id for router in unconfirmed_routers]} have not" in result.stderr
    return result


async def revoke_key(probe, **options):
    _, wallet_id, key_id, _ = probe.wallet.api_key.split(".")
    await run_revocation(probe, "key", "revoke", wallet_id, key_id, **options)


async def fetch_key_statuses(probe, routers):
    """The route needs no ledger, and each request takes a new connection, which may reach any process."""
    headers, statuses = {"Authorization": f"Bearer {probe.wallet.api_key}", "Connection": "close"}, set()
    for router in routers * 8:
        async with probe.session.get(f"{router.url}/v1/models", headers=headers) as response:
            statuses.add(response.status)
    return statuses


async def test_key_revocation_fails_while_two_routers_are_beyond_a_partition(start_probe):
    probe = await start_probe(network_faults=True)
    connected, *isolated = probe.cluster.routers
    partition = await probe.cluster.partition(isolated, "peers")

    await revoke_key(probe, unconfirmed_routers=isolated)
    assert await fetch_key_statuses(probe, [connected]) == {401}

    await partition.heal()
    await probe.cluster.wait_until_ready()
    await wait_for_live_routers(probe, 3)
    await revoke_key(probe)
    assert await fetch_key_statuses(probe, probe.cluster.routers) == {401}


async def wait_for_live_routers(probe, expected_count):
    async def has_live_routers():
        routers = (await probe.get_document("/admin/status", token=probe.cluster.admin_token))["routers"]
        return [router["state"] for router in routers] == ["serving"] * expected_count

    await wait_until(has_live_routers, 60, interval_seconds=0.2)


async def test_confirmed_revocation_outlives_a_crash_of_all_routers_and_the_ledger(probe):
    cluster = probe.cluster
    _, wallet_id, key_id, _ = probe.wallet.api_key.split(".")
    path, token = f"/management/v1/wallets/{wallet_id}/keys/{key_id}", cluster.secrets.management_tokens[0]
    assert (await probe.send_request("DELETE", path, token=token)).status == 200
    await cluster.kill([*cluster.routers, *cluster.ledger_nodes])

    for router in cluster.routers:
        await cluster.restart(router)

    for router in cluster.routers:
        assert (await probe.send_request("GET", "/v1/models", router=router)).status == 401


async def test_one_paused_process_keeps_its_router_unconfirmed(start_probe):
    probe = await start_probe(processes_per_router=2)
    router = probe.cluster.routers[2]
    records = [json.loads(line) for line in router.read_log().splitlines() if "router process started" in line]
    os.kill(records[-1]["pid"], signal.SIGSTOP)
    try:
        await revoke_key(probe, unconfirmed_routers=[router])
    finally:
        os.kill(records[-1]["pid"], signal.SIGCONT)

    await wait_for_live_routers(probe, 3)
    await revoke_key(probe)
    assert await fetch_key_statuses(probe, probe.cluster.routers) == {401}


@pytest.mark.parametrize("is_forgotten", [False, True], ids=["down", "forgotten by gossip"])
async def test_lost_router_blocks_a_revocation_until_it_is_retired(start_probe, is_forgotten):
    probe = await start_probe(router_count=4, router_options={"member_retention_seconds": 5 if is_forgotten else 600})
    lost = probe.cluster.routers[3]
    await probe.cluster.kill([lost])
    if is_forgotten:
        await wait_for_live_routers(probe, 3)

    await run_revocation(probe, "volunteer", "revoke", "laptop", "--allow-unknown", unconfirmed_routers=[lost])
    reissue = await run_revocation(probe, "volunteer", "reissue", "desktop", "--json", unconfirmed_routers=[lost])
    credential_id = json.loads(reissue.stdout)["credential_id"]

    await run_revocation(probe, "drain", lost.node_id)
    await run_revocation(probe, "volunteer", "revoke", "laptop")
    repeat = await run_revocation(probe, "volunteer", "reissue", "desktop", "--json", "--credential-id", credential_id)
    assert repeat.stdout == reissue.stdout


async def test_management_api_names_the_router_that_has_not_confirmed(probe):
    cluster = probe.cluster
    answering, _, lost = cluster.routers
    headers = {"Authorization": f"Bearer {cluster.secrets.management_tokens[0]}"}
    requests = [
        ("DELETE", f"/wallets/{probe.wallet.wallet_id}/keys/default", None),
        ("DELETE", "/volunteers/laptop?allow_unknown=true", None),
        ("POST", "/volunteers/desktop/credentials", {"credential_id": "first"}),
        ("POST", "/volunteers/desktop/credentials", {"credential_id": "second"}),
    ]

    async def send_revocation(method, path, body):
        url = f"{answering.url}/management/v1{path}"
        async with probe.session.request(method, url, headers=headers, json=body, timeout=None) as response:
            return response.status, await response.json()

    await cluster.kill([lost])
    for request in requests:
        status, document = await send_revocation(*request)
        assert status == 503 and f"router_ids={[lost.node_id]}" in document["error"]["message"]

    await cluster.restart(lost)
    await wait_for_live_routers(probe, 3)
    assert [(await send_revocation(*request))[0] for request in requests] == [200] * len(requests)


async def test_signing_secret_is_not_retired_while_two_routers_that_missed_the_rotation_are_cut_off(
    start_probe, tmp_path
):
    probe = await start_probe(network_faults=True)
    cluster, [ledger], (_, *stale_routers) = probe.cluster, probe.cluster.ledger_nodes, probe.cluster.routers
    stale_file = shutil.copy(cluster.secrets_file, tmp_path / "stale.json")
    for router in stale_routers:
        router.command[router.command.index("--secrets-file") + 1] = str(stale_file)
        await cluster.restart(router)
    await wait_for_live_routers(probe, 3)
    partition = await cluster.partition(stale_routers, "peers")
    rotation = "secrets", "rotate", cluster.secrets_file, "--kind", "signing", "--step"
    for step_count, step in enumerate(("add", "promote"), 1):
        await run_revocation(probe, *rotation, step)
        await wait_until(lambda count=step_count: ledger.read_log().count("secrets reloaded") == count)

    await run_revocation(probe, *rotation, "retire", unconfirmed_routers=stale_routers)
    assert len(read_secrets(cluster.secrets_file).signing_secrets) == 2

    async def are_all_refusing():
        return 200 not in await fetch_key_statuses(probe, stale_routers)

    await partition.heal()
    await wait_until(are_all_refusing, 60, interval_seconds=0.2)
    await run_revocation(probe, *rotation, "retire")
    assert len(read_secrets(cluster.secrets_file).signing_secrets) == 1

    await cluster.kill([ledger, *cluster.routers])
    for router in stale_routers:
        await cluster.restart(router)
        await wait_until(lambda router=router: "router process started" in router.read_log())
    assert await fetch_key_statuses(probe, stale_routers) == {503}
    for router in stale_routers:
        assert "secrets file lacks the signing secret" in router.read_log()


async def test_revocation_that_no_router_answers_is_recorded_and_fails(probe):
    await probe.cluster.kill(probe.cluster.routers)
    command = (
        "volunteer",
        "revoke",
        "laptop",
        "--allow-unknown",
        "--force",
        "--data-dir",
        probe.cluster.config.directory,
    )

    result = await run_command(*command, expected_code=3)

    assert "the ledger has recorded the revocation, but no router has confirmed it" in result.stderr


async def test_confirmation_route_needs_the_admin_token_and_a_known_kind(probe):
    token, path = probe.cluster.admin_token, "/admin/revocation?subject_id=laptop&kind="
    assert (await probe.send_request("GET", path + "worker")).status == 401
    assert (await probe.send_request("GET", path + "volunteer", token=token)).status == 400
    url, headers = probe.cluster.routers[0].url + path + "worker", {"Authorization": f"Bearer {token}"}
    async with probe.session.get(url, headers=headers, timeout=None) as response:
        report = await response.json()
    assert report == {"unconfirmed_router_ids": [router.node_id for router in probe.cluster.routers]}
