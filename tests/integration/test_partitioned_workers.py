"""Workers go to the side of a partition that needs them. The simulator has the other cases."""

import pytest

from tests.support.integration.billing_scenarios import fetch_failed_checks
from tests.support.integration.probe import ENDLESS, ProbeFactory
from tests.support.waiting import wait_until


@pytest.mark.parametrize("losing_side", ["minority", "majority"])
async def test_handoff_gets_the_idle_worker_of_the_other_side(start_probe: ProbeFactory, losing_side: str) -> None:
    probe = await start_probe(router_count=5, worker_count=0, network_faults=True)
    cluster = probe.cluster
    workers = {"minority": await cluster.add_worker([0], {"slots": 1})}
    streams = {"minority": await probe.start_stream(ENDLESS)}
    segment = await probe.get_document(f"/admin/segments/{streams['minority'].receipt}", token=cluster.admin_token)
    minority = [cluster.get_node(member["router_id"]) for member in segment["members"][:2]]
    majority = [router for router in cluster.routers if router not in minority]
    indexes = {"minority": cluster.routers.index(minority[0]), "majority": cluster.routers.index(majority[0])}
    partition = await cluster.partition(minority, "peers")

    async def is_partition_known() -> bool:
        status = await probe.send_request("GET", "/admin/status", token=cluster.admin_token, router=majority[0])
        return sum(router["state"] == "down" for router in status.document["routers"]) == 2

    await wait_until(is_partition_known, 30)
    workers["majority"] = await cluster.add_worker([indexes["majority"]], {"slots": 1})
    streams["majority"] = await probe.start_stream(ENDLESS, router=majority[0])
    await streams["minority"].wait_for_new_tokens()
    await cluster.add_worker([indexes["majority" if losing_side == "minority" else "minority"]], {"slots": 1})

    await cluster.kill([workers[losing_side]])
    await streams[losing_side].wait_for_new_tokens(100)

    await partition.heal()
    for stream in streams.values():
        assert (await probe.cancel_stream(stream))["reason"] == "cancelled"
    await probe.verify_streams(*streams.values())


async def test_minority_without_the_ledger_is_not_ready(start_probe: ProbeFactory) -> None:
    async def has_failed_check() -> bool:
        return "ledger" in await fetch_failed_checks(probe, probe.cluster.routers[0])

    probe = await start_probe(router_count=5, worker_count=0, network_faults=True)
    partition = await probe.cluster.partition(probe.cluster.routers[:2], "peers")
    await wait_until(has_failed_check, 30)

    await probe.cluster.wait_until_ready(probe.cluster.routers[2:])
    await partition.heal()
    await probe.cluster.wait_until_ready()
