"""No command acts on the claim of a router that is cut off, or takes a router that is cut off for a stopped one."""

from tests.support.integration.commands import run_command, run_json_command
from tests.support.integration.operations import list_replicas
from tests.support.integration.probe import ENDLESS
from tests.support.waiting import wait_until


async def wait_until_down(probe, observer, routers):
    async def are_down():
        response = await probe.send_request("GET", "/admin/status", token=probe.cluster.admin_token, router=observer)
        down_ids = {row["router_id"] for row in response.document["routers"] if row["state"] == "down"}
        return down_ids == {router.node_id for router in routers}

    await wait_until(are_down, interval_seconds=0.2)


async def isolate_router(probe, router):
    others = [item for item in probe.cluster.routers if item is not router]
    await wait_until_down(probe, router, [])
    await probe.cluster.partition([router], "peers")
    await wait_until_down(probe, router, others)
    await wait_until_down(probe, others[0], [router])


async def test_drain_stops_its_router_although_the_first_url_is_cut_off(start_probe):
    probe = await start_probe(router_count=4, worker_count=0, network_faults=True)
    cluster, (isolated, *_, removed) = probe.cluster, probe.cluster.routers
    await isolate_router(probe, isolated)
    url, headers = f"{isolated.url}/admin/routers/{removed.node_id}", {"Authorization": f"Bearer {cluster.admin_token}"}

    async with probe.session.delete(url, headers=headers, timeout=None) as response:
        assert response.status == 503
    await run_json_command(cluster, "drain", removed.node_id, "--force")

    assert "drain started" in removed.read_log()
    assert await removed.wait_for_exit() == 0


async def test_drain_fails_for_a_running_router_that_is_cut_off(start_probe):
    probe = await start_probe(router_count=4, worker_count=0, network_faults=True)
    cluster, removed = probe.cluster, probe.cluster.routers[-1]
    await isolate_router(probe, removed)

    result = await run_command(
        "drain", removed.node_id, "--force", "--data-dir", cluster.config.directory, expected_code=1
    )

    assert "is running, but" in result.stderr


async def test_drain_through_a_minority_needs_the_routers_that_are_powered_off(start_probe):
    probe = await start_probe(worker_count=0)
    cluster, (survivor, first, second) = probe.cluster, probe.cluster.routers
    await wait_until_down(probe, survivor, [])
    await cluster.kill([first, second])
    arguments = "drain", first.node_id, "--force", "--data-dir", cluster.config.directory

    assert f"does not reach ['{second.node_id}']" in (await run_command(*arguments, expected_code=1)).stderr
    await run_command(*arguments, "--powered-off", second.node_id)
    await run_json_command(cluster, "drain", second.node_id, "--force")


async def test_force_close_through_a_router_that_is_cut_off_changes_nothing(start_probe):
    probe = await start_probe(worker_count=2, network_faults=True)
    cluster, stream = probe.cluster, await probe.start_stream(ENDLESS)
    *_, isolated = await list_replicas(probe, stream)
    # The ledger stays on the side of the router that is cut off, so it could close the segment.
    others = [router for router in cluster.routers if router is not isolated]
    partition = await cluster.partition(others, "peers")
    await wait_until_down(probe, isolated, others)
    options = "--force", "--router-url", isolated.url, "--data-dir", cluster.config.directory

    result = await run_command("segment", "force-close", stream.receipt, *options, "--allow-plaintext", expected_code=1)

    assert "are running, but" in result.stderr
    await partition.heal()
    await stream.wait_for_new_tokens()
    assert (await probe.cancel_stream(stream))["reason"] == "cancelled"
    await probe.verify_streams(stream)
