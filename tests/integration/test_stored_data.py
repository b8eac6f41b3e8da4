"""Stored streams across changes of `processes` and damage to a data directory."""

import shutil
import signal

import psutil
import pytest

from nobleflow.journal.storage.catalog import decode_catalog
from nobleflow.localcluster import RouterNode
from nobleflow.protocol.identifiers import MAX_PROCESSES_PER_ROUTER, get_segment_members, parse_receipt
from tests.support.integration.commands import run_command, run_json_command
from tests.support.integration.probe import ENDLESS, Probe, ProbeFactory, Stream
from tests.support.waiting import wait_until


def set_process_count(router: RouterNode, process_count: int) -> None:
    router.command[router.command.index("--processes") + 1] = str(process_count)


async def start_stream_on_process(probe: Probe, process_index: int) -> tuple[Stream, list[Stream]]:
    """Return an open stream whose members have `process_index`, and the streams that it took to get one."""
    streams = []
    while True:
        streams.append(stream := await probe.start_stream(ENDLESS))
        member_ids = get_segment_members(parse_receipt(stream.receipt).segment_id)
        if {member_id % MAX_PROCESSES_PER_ROUTER for member_id in member_ids} == {process_index}:
            return stream, streams
        await probe.cancel_stream(stream)


async def wait_for_healthy_status(probe: Probe) -> None:
    async def is_healthy() -> bool:
        status = await probe.get_document("/admin/status", token=probe.cluster.admin_token)
        counts = [status["totals"][f"{name}_count"] for name in ("unavailable_segment", "degraded_segment")]
        return counts == [0, 0] and all(router["state"] == "serving" for router in status["routers"])

    await wait_until(is_healthy, interval_seconds=0.1)
    await run_json_command(probe.cluster, "status")


@pytest.mark.parametrize(("is_rolling", "process_counts"), [(True, [1]), (False, [1, 2])], ids=["rolling", "at once"])
async def test_changing_processes_keeps_every_stream(
    start_probe: ProbeFactory, is_rolling: bool, process_counts: list[int]
) -> None:
    probe = await start_probe(processes_per_router=2, worker_count=2)
    cluster = probe.cluster
    finished_stream, streams = await start_stream_on_process(probe, 1)
    await probe.cancel_stream(finished_stream)
    open_stream, later_streams = await start_stream_on_process(probe, 1)

    for process_count in process_counts:
        if not is_rolling:
            await cluster.kill(cluster.routers)
        for router in cluster.routers:
            router.send_signal(signal.SIGTERM)
            await router.wait_for_exit()
            set_process_count(router, process_count)
            await cluster.restart(router)
            if is_rolling:
                await cluster.wait_until_ready([router])
                await wait_for_healthy_status(probe)
        await cluster.wait_until_ready(cluster.routers)
        await open_stream.wait_for_new_tokens()
        await probe.verify_replay(finished_stream, cluster.routers)
    await probe.cancel_stream(open_stream)
    await probe.verify_streams(*streams, *later_streams)


async def test_surplus_process_takes_nothing_new_and_leaves_with_its_last_segment(start_probe: ProbeFactory) -> None:
    options = {"segment_duration_seconds": 1, "retention_seconds": 2}
    probe = await start_probe(processes_per_router=2, worker_count=1, router_options=options)
    cluster = probe.cluster
    stream, _ = await start_stream_on_process(probe, 1)
    await cluster.kill(cluster.routers)
    for router in cluster.routers:
        set_process_count(router, 1)
        await cluster.restart(router)
    await stream.wait_for_new_tokens()
    await cluster.wait_until_ready()
    for router in cluster.routers * 3:
        new_stream = probe.create_stream(1, router=router)
        await new_stream.wait_for_end()
        member_ids = get_segment_members(parse_receipt(new_stream.receipt).segment_id)
        assert [member_id % MAX_PROCESSES_PER_ROUTER for member_id in member_ids] == [0, 0, 0]
    await probe.cancel_stream(stream)

    await wait_until(lambda: not any((router.data_directory / "process-1").exists() for router in cluster.routers))
    await wait_until(lambda: all(len(psutil.Process(router.pid).children()) == 1 for router in cluster.routers))
    await wait_for_healthy_status(probe)
    assert (await probe.wait_for_settlement(stream.receipt))["charged"] == len(stream.token_ids)
    assert not any("router process exited" in router.read_log() for router in cluster.routers)


async def test_surplus_process_whose_directory_is_lost_returns_for_its_segments(start_probe: ProbeFactory) -> None:
    probe = await start_probe(processes_per_router=2, worker_count=1)
    cluster = probe.cluster
    stream, _ = await start_stream_on_process(probe, 1)
    await stream.disconnect()
    await cluster.kill(cluster.routers)
    shutil.rmtree(cluster.routers[2].data_directory)
    for router in cluster.routers:
        set_process_count(router, 1)
        await cluster.restart(router)

    resumed = probe.resume_stream(stream.receipt)
    await resumed.wait_for_new_tokens(len(stream.token_ids) + 1)
    assert resumed.token_ids[: len(stream.token_ids)] == stream.token_ids
    await cluster.wait_until_ready()
    await wait_for_healthy_status(probe)


async def test_damaged_router_id_is_checked_against_the_journal_and_repaired(probe: Probe) -> None:
    cluster, router = probe.cluster, probe.cluster.routers[0]
    await probe.add_scripted_worker()
    await probe.verify_streams(stream := probe.create_stream(5))
    await cluster.kill([router])
    (router.data_directory / "router-id").write_bytes(b"\xff\x00\xfe")

    arguments = router.command[router.command.index("router") :]
    stderr = (await run_command(*arguments, "--router-id", "renamed", expected_code=2)).stderr
    assert "was the router id changed?" in stderr and "Traceback" not in stderr
    await cluster.restart(router)
    await cluster.wait_until_ready([router])
    assert (router.data_directory / "router-id").read_text() == "router-0\n"
    await probe.verify_streams(stream)


async def test_damaged_archive_is_repaired_before_its_router_is_ready(start_probe: ProbeFactory) -> None:
    probe = await start_probe(worker_count=1, router_options={"segment_duration_seconds": 1})
    cluster, router = probe.cluster, probe.cluster.routers[0]
    stream = probe.create_stream(20)
    await stream.wait_for_end()
    await probe.wait_for_segment_phase(stream, "closed")
    directory = router.data_directory / "process-0/journal"
    await wait_until((directory / "catalog").exists)
    await wait_until(
        lambda: decode_catalog((directory / "catalog").read_bytes()).markers and len(list(directory.glob("*.log"))) == 1
    )
    await cluster.kill([router])
    [archive] = directory.glob("*.archive")
    archive.write_bytes(archive.read_bytes().replace(stream.receipt.encode(), bytes(len(stream.receipt))))

    await cluster.restart(router)
    await cluster.wait_until_ready([router])
    assert "journal data is torn or corrupt" in router.read_log()
    await cluster.kill(cluster.routers[1:])
    await probe.verify_replay(stream, [router])
