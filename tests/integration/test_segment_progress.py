"""A segment advances while a quorum can talk and write. Otherwise readers and operators are told so."""

import asyncio
import signal

import msgspec
import pytest

from nobleflow.api.operations import ClusterStatus
from nobleflow.localcluster import RouterNode
from tests.support.integration.commands import run_command, run_json_command
from tests.support.integration.operations import break_disk, list_replicas, wait_for_copies
from tests.support.integration.probe import ENDLESS, Document, Probe, ProbeFactory, Stream
from tests.support.waiting import wait_until

for_each_disk_fault = pytest.mark.parametrize("fault", ["failing", "hung"])


async def get_status(probe: Probe, router: RouterNode | None = None) -> Document:
    return (await probe.send_request("GET", "/admin/status", token=probe.cluster.admin_token, router=router)).document


async def wait_for_unavailable(stream: Stream) -> None:
    stream.failures.clear()
    await wait_until(lambda: sum("unavailable" in failure for failure in stream.failures) >= 2)


@for_each_disk_fault
async def test_leader_that_cannot_write_is_replaced_before_the_next_loss(start_probe: ProbeFactory, fault: str) -> None:
    probe = await start_probe(router_count=5, worker_count=2, disk_faults=True)
    stream = await probe.start_stream(ENDLESS)
    leader, follower, _ = await list_replicas(probe, stream)

    async def is_replaced() -> bool:
        return leader not in await list_replicas(probe, stream)

    with break_disk(leader, fault):
        await wait_until(is_replaced, interval_seconds=0.2)
        await probe.cluster.kill([follower])
        await stream.wait_for_new_tokens(50)
        await probe.cancel_stream(stream)
        await probe.verify_streams(stream)


@for_each_disk_fault
async def test_two_routers_that_write_continue_after_a_crash_of_one(start_probe: ProbeFactory, fault: str) -> None:
    probe = await start_probe(worker_count=2, disk_faults=True)
    stream = await probe.start_stream(ENDLESS)
    leader, broken, _ = await list_replicas(probe, stream)
    with break_disk(broken, fault):
        await probe.cluster.kill([leader])
        await wait_for_unavailable(stream)
        await probe.cluster.restart(leader)
        await stream.wait_for_new_tokens()
        await probe.cancel_stream(stream)
        await probe.verify_streams(stream)


@pytest.mark.parametrize(("broken_index", "fault"), [(0, "failing"), (1, "hung")], ids=["leader", "follower"])
async def test_segment_with_one_working_disk_is_unavailable_until_it_is_closed_by_force(
    start_probe: ProbeFactory, broken_index: int, fault: str
) -> None:
    probe = await start_probe(worker_count=2, disk_faults=True)
    cluster = probe.cluster
    stream = await probe.start_stream(ENDLESS)
    members = await list_replicas(probe, stream)
    arguments = "segment", "force-close", stream.receipt, "--force"
    refusal = await run_command(*arguments, "--data-dir", cluster.config.directory, expected_code=2)
    assert "has a quorum" in refusal.stderr

    with break_disk(members[broken_index], fault):
        await cluster.kill([members[2]])
        await wait_for_unavailable(stream)
        assert (await get_status(probe))["totals"]["unavailable_segment_count"] > 0
        assert (await run_json_command(cluster, *arguments))["outcome"] == "closing"
        assert (await stream.wait_for_end())["reason"] == "journal_lost"
        await probe.verify_streams(stream)


async def test_change_of_members_outlives_the_leader_that_proposed_it(start_probe: ProbeFactory) -> None:
    options = {"resume_window_seconds": 1800}  # A stream without a reader then writes a record only every 30 s.
    probe = await start_probe(router_count=4, worker_count=2, disk_faults=True, router_options=options)
    stream = await probe.start_stream(ENDLESS)
    leader, retained, removed = await list_replicas(probe, stream)
    await stream.disconnect()
    removed.pause()
    await asyncio.sleep(2)
    # Without a reader the segment is quiet, so the proposal is the first write that waits.
    with break_disk(retained, "hung"):
        await wait_until(lambda: "segment changes its members" in leader.read_log())
        await asyncio.sleep(0.2)
        await probe.cluster.kill([leader])
    removed.resume()

    resumed = probe.resume_stream(stream.receipt)
    await resumed.wait_for_new_tokens(len(stream.token_ids) + 50)
    await wait_for_copies(probe, resumed)
    await probe.cancel_stream(resumed)
    await probe.verify_streams(resumed)


@pytest.mark.parametrize("is_restarted", [False, True], ids=["paused", "crashed"])
async def test_router_that_misses_the_graceful_stop_of_another_is_still_a_voter(
    start_probe: ProbeFactory, is_restarted: bool
) -> None:
    probe = await start_probe(worker_count=2)
    stream = await probe.start_stream(ENDLESS)
    stopped, absent, _ = await list_replicas(probe, stream)
    absent.pause()
    stopped.send_signal(signal.SIGTERM)
    assert await stopped.wait_for_exit() == 0
    if is_restarted:
        await probe.cluster.kill([absent])
        await probe.cluster.restart(absent)
    else:
        absent.resume()
    await stream.wait_for_new_tokens(50)
    await probe.cancel_stream(stream)
    await probe.verify_streams(stream)


async def test_status_fails_until_a_replaced_disk_holds_every_stream(start_probe: ProbeFactory) -> None:
    probe = await start_probe(worker_count=1, router_options={"segment_duration_seconds": 1})
    cluster = probe.cluster
    stream = probe.create_stream(20)
    await stream.wait_for_end()
    await probe.wait_for_segment_phase(stream, "closed")

    async def is_healthy() -> bool:
        return msgspec.convert(await get_status(probe), ClusterStatus).is_healthy()

    for router in cluster.routers:
        await cluster.kill([router])
        await cluster.restart(router, disk="empty")
        await wait_until(is_healthy, interval_seconds=0.01)
        report = await probe.get_document(f"/admin/segments/{stream.receipt}", token=cluster.admin_token)
        assert [member["phase"] for member in report["members"]] == ["closed"] * 3
    await probe.verify_streams(stream)


async def test_unavailable_segment_alone_fails_status(start_probe: ProbeFactory) -> None:
    probe = await start_probe(router_count=5, worker_count=1)
    cluster = probe.cluster
    stream = await probe.start_stream(ENDLESS)
    _, *lost_routers = await list_replicas(probe, stream)
    await cluster.kill(lost_routers)
    await wait_for_unavailable(stream)
    for router in lost_routers:
        response = await probe.send_request("DELETE", f"/admin/routers/{router.node_id}", token=cluster.admin_token)
        assert response.status == 200

    async def are_all_routers_serving() -> bool:
        statuses = [await get_status(probe, router) for router in cluster.routers if router.is_running]
        return all([router["state"] for router in status["routers"]] == ["serving"] * 3 for status in statuses)

    await wait_until(are_all_routers_serving, interval_seconds=0.2)
    assert (await run_json_command(cluster, "status", expected_code=4))["totals"]["unavailable_segment_count"] == 1


async def test_retiring_a_router_waits_for_its_copies_while_another_cannot_write(start_probe: ProbeFactory) -> None:
    probe = await start_probe(router_count=4, worker_count=2, disk_faults=True)
    cluster = probe.cluster
    stream = await probe.start_stream(ENDLESS)
    leader, hung, lost = await list_replicas(probe, stream)
    with break_disk(hung, "hung"):
        await cluster.kill([lost])
        await wait_for_unavailable(stream)
        retirement = asyncio.create_task(run_json_command(cluster, "drain", lost.node_id, "--force"))
        await asyncio.wait([retirement], timeout=4)
        assert not retirement.done()
    await retirement
    await cluster.kill([leader])
    await cluster.restart(leader)
    await stream.wait_for_new_tokens(50)
    await probe.cancel_stream(stream)
    await probe.verify_streams(stream)
