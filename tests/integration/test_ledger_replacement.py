"""Routers report a ledger that comes back empty or restored, and use an empty one only after its confirmation."""

import re

import aiohttp

from nobleflow.protocol.ledger import Deposit
from nobleflow.router.runtime.ledger_progress import read_progress
from tests.support.integration.commands import run_command, run_json_command
from tests.support.integration.probe import ProbeFactory
from tests.support.waiting import wait_until

MESSAGE = "ledger was replaced by an empty or earlier one"


async def test_routers_report_an_empty_ledger_but_not_a_restarted_one(start_probe: ProbeFactory) -> None:
    probe = await start_probe()
    cluster, router = probe.cluster, probe.cluster.routers[0]
    await probe.get_document("/v1/wallet")
    selection_count = router.read_log().count("ledger service selected")
    await cluster.restart(cluster.ledger_nodes[0])
    await wait_until(lambda: router.read_log().count("ledger service selected") > selection_count)
    await cluster.wait_until_ready()
    assert MESSAGE not in router.read_log()

    await cluster.restart(cluster.ledger_nodes[0], disk="empty")
    await wait_until(lambda: MESSAGE in router.read_log())
    headers = {"Authorization": f"Bearer {cluster.admin_token}"}
    async with probe.session.get(f"{router.url}/metrics", headers=headers) as response:
        assert 'nobleflow_ledger_rollbacks_total{process="0"} 1.0' in await response.text()


async def test_routers_that_restart_with_the_ledger_report_an_empty_one(start_probe: ProbeFactory) -> None:
    cluster = (await start_probe()).cluster
    paths = [router.data_directory / "process-0" / "ledger-progress" for router in cluster.routers]
    await wait_until(lambda: all(map(read_progress, paths)))
    await cluster.kill(cluster.routers)
    await cluster.restart(cluster.ledger_nodes[0], disk="empty")
    for router in cluster.routers:
        await cluster.restart(router)

    await wait_until(lambda: all(MESSAGE in router.read_log() for router in cluster.routers))


async def test_router_that_lost_its_disk_with_the_ledger_refuses_it_like_the_others(start_probe: ProbeFactory) -> None:
    probe = await start_probe()
    cluster, routers = probe.cluster, probe.cluster.routers
    id_files = [router.data_directory / "ledger-id" for router in routers]
    ledger_id = id_files[0].read_text().strip()
    await cluster.restart(cluster.ledger_nodes[0], disk="empty")
    await cluster.restart(routers[0], disk="empty")
    await wait_until(lambda: all(MESSAGE in router.read_log() for router in routers), 60)
    assert re.findall(r"ledger confirm (\w+)", routers[0].read_log()) == [ledger_id]
    headers = {"Authorization": f"Bearer {probe.wallet.api_key}"}
    async with probe.session.get(
        f"{routers[0].url}/v1/wallet", headers=headers, timeout=aiohttp.ClientTimeout(60)
    ) as response:
        assert response.status == 503

    await run_command("ledger", "confirm", ledger_id, "--force", "--data-dir", cluster.config.directory)

    await wait_until(lambda: all(ledger_id not in path.read_text() for path in id_files), 60)
    await cluster.wait_until_ready(routers)
    assert (await probe.send_request("GET", "/v1/wallet")).status == 401


async def test_restarted_routers_report_a_rollback_after_a_larger_deposit(start_cluster):
    cluster = await start_cluster()
    ledger, [ledger_node] = cluster.ledger_client, cluster.ledger_nodes
    await cluster.create_wallet(100, "alice")
    await cluster.save_snapshot(ledger_node)
    await ledger.execute(Deposit("alice", "lost", 500), timeout_seconds=60)
    progress = dict(ledger.known_ledger.commit_counts)
    paths = [router.data_directory / "process-0" / "ledger-progress" for router in cluster.routers]
    await wait_until(lambda: all(read_progress(path) == progress for path in paths), timeout_seconds=60)

    await cluster.kill(cluster.routers)
    await cluster.restart(ledger_node, disk="snapshot")
    wallet = await ledger.execute(Deposit("alice", "new", 6000), timeout_seconds=60)
    assert wallet.balance == 6100
    for router in cluster.routers:
        await cluster.restart(router)
    await cluster.wait_until_ready()

    assert all(MESSAGE in router.read_log() for router in cluster.routers)


async def test_key_whose_limits_a_restore_has_lost_is_refused(start_probe: ProbeFactory) -> None:
    probe = await start_probe(worker_count=1)
    cluster, [ledger_node] = probe.cluster, probe.cluster.ledger_nodes
    await cluster.save_snapshot(ledger_node)
    arguments = "key", "create", probe.wallet.wallet_id, "--key-id", "new", "--budget", "5"
    api_key = (await run_json_command(cluster, *arguments))["api_key"]
    await cluster.restart(ledger_node, disk="snapshot")

    async def send_request():
        return (await probe.send_request("POST", "/v1/streams", token=api_key, json=probe.build_body(6))).status

    async def has_passed_admission():
        return (status := await send_request()) != 429 and status

    assert await wait_until(has_passed_admission, 60, 0.1) == 401
    assert (await run_json_command(cluster, *arguments))["api_key"] == api_key
    assert await wait_until(has_passed_admission, 60, 0.1) == 402
