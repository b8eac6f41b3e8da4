"""`drain` and `status` succeed only if the remaining routers have every retained answer."""

import shutil

from nobleflow.router.runtime.data_directory import read_members
from tests.support.integration.commands import run_command, run_json_command
from tests.support.integration.operations import break_disk, list_replicas
from tests.support.integration.probe import ENDLESS
from tests.support.waiting import wait_until


async def test_segment_without_a_live_copy_fails_drain_and_status_until_it_is_released(start_probe):
    probe = await start_probe(worker_count=1)
    cluster, old_routers = probe.cluster, probe.cluster.routers.copy()
    stream = await probe.start_stream(ENDLESS)
    for _ in old_routers:
        await cluster.add_router()
    await stream.wait_for_new_tokens(80)
    await stream.disconnect()
    await cluster.kill(old_routers)

    arguments = ["drain", old_routers[0].node_id, "--force", "--data-dir", cluster.config.directory]
    assert "segment force-close" in (await run_command(*arguments, expected_code=1)).stderr
    [segment] = (await run_json_command(cluster, "status", expected_code=4))["unavailable_segments"]
    unused_serial = f"{int(segment, 16) ^ 1 << 40:016x}"
    await run_command("segment", "force-close", unused_serial, *arguments[2:], expected_code=1)

    result = await run_json_command(cluster, "segment", "force-close", segment, "--force")
    assert (result["outcome"], result["released_reservation_count"]) == ("released", 1)
    for router in old_routers:
        await run_json_command(cluster, "drain", router.node_id, "--force")
    end = await probe.resume_stream(stream.receipt).wait_for_end()
    assert end == {"event": "interrupted", "reason": "journal_lost", "token_count": 0}
    headers = {"Authorization": f"Bearer {stream.api_key}"}
    url = f"{cluster.routers[-1].url}/v1/streams/{stream.receipt}"
    async with probe.session.get(url, params={"after": len(stream.token_ids) - 1}, headers=headers) as response:
        assert '"journal_lost"' in await response.text()
    await probe.verify_balance(charged_count=0)


async def test_drain_does_not_stop_a_router_before_the_others_have_its_answers(start_probe):
    probe = await start_probe(worker_count=1, disk_faults=True, router_options={"segment_duration_seconds": 1})
    cluster = probe.cluster
    stream = await probe.start_stream(ENDLESS)
    _, removed, incomplete = await list_replicas(probe, stream)
    with break_disk(incomplete, "hung"):
        await probe.cancel_stream(stream)
        await probe.wait_for_segment_phase(stream, "closed")

        async def is_degraded():
            status = await probe.get_document("/admin/status", token=cluster.admin_token)
            return status["totals"]["degraded_segment_count"]

        await wait_until(is_degraded, interval_seconds=0.2)
        options = ["--force", "--timeout-seconds", 10, "--data-dir", cluster.config.directory]
        assert "keeps running" in (await run_command("drain", removed.node_id, *options, expected_code=1)).stderr
        assert removed.is_running

    await run_json_command(cluster, "drain", removed.node_id, "--force")
    await probe.verify_streams(stream)


async def test_new_process_joins_through_its_sibling_if_no_seed_runs(start_cluster, allocate_port):
    cluster = await start_cluster(processes_per_router=2, worker_count=0)
    router = cluster.routers[2]
    # Without a seed, process 0 finds the cluster only through this file, which is written after the router is ready.
    members_file = router.data_directory / "process-0/members.json"
    await wait_until(lambda: {"router-0", "router-1"} <= {info.router_id for info in read_members(members_file)})
    await cluster.kill([router])
    shutil.rmtree(router.data_directory / "process-1")
    router.command[router.command.index("--seeds") + 1] = f"127.0.0.1:{allocate_port()}"
    # Its peers dial only the ports that they know.
    router.command += ["--peer-port", str(allocate_port(2))]
    await cluster.restart(router)

    await cluster.wait_until_ready([router])
    await run_json_command(cluster, "status")


async def test_force_close_beside_two_empty_disks_keeps_and_charges_the_tokens_of_the_only_copy(start_probe):
    probe = await start_probe(worker_count=2)
    cluster, stream = probe.cluster, await probe.start_stream(ENDLESS)
    _, *followers = await list_replicas(probe, stream)
    await cluster.kill(followers)
    for router in followers:
        await cluster.restart(router, disk="empty")
    await cluster.wait_until_ready(followers)

    result = await run_json_command(cluster, "segment", "force-close", stream.receipt, "--force")
    assert result["outcome"] == "closing"
    assert (await stream.wait_for_end())["reason"] == "journal_lost"
    await probe.wait_for_segment_phase(stream, "closed")
    await probe.verify_streams(stream)


async def test_force_close_with_a_lagging_copy_replaces_no_delivered_token(start_probe):
    probe = await start_probe(worker_count=0)
    cluster, first_worker = probe.cluster, await probe.add_scripted_worker()
    first_worker.offset_limit = 20
    stream = probe.create_stream(100)
    await wait_until(lambda: len(stream.token_ids) == 20)
    *lost_routers, lagging = await list_replicas(probe, stream)
    await cluster.kill([lagging])
    first_worker.offset_limit = 40
    await wait_until(lambda: len(stream.token_ids) == 40)
    await stream.disconnect()
    await cluster.kill(lost_routers)
    await first_worker.close_connection()
    await cluster.restart(lagging)
    for router in lost_routers:
        await cluster.restart(router, disk="empty")
    await cluster.wait_until_ready(cluster.routers)
    await probe.add_scripted_worker(lagging)  # Its token ids differ from those of `first_worker`.

    await run_json_command(cluster, "segment", "force-close", stream.receipt, "--force")
    replay = probe.resume_stream(stream.receipt)
    end = await replay.wait_for_end()
    assert replay.token_ids[: len(stream.token_ids)] == stream.token_ids[: len(replay.token_ids)]
    assert end["reason"] == "journal_lost" and end["token_count"] < len(stream.token_ids)
    await probe.wait_for_segment_phase(stream, "closed")
    await probe.verify_streams(replay)
