"""A stream advances if a quorum of its members can talk and write. Otherwise its readers and the operator are told."""

import asyncio
import signal
import time

from audit.records import MAIN_MODEL, Reading
from audit.scenarios.answers import FROM_PEERS, TO_PEERS
from audit.scenarios.cluster_testbed import ClusterTestbed, StreamFollower
from audit.scenarios.testbed import build_body, describe_outcome, is_complete, wait_until

MAX_STALL_SECONDS = 5


async def expect_progress(
    testbed: ClusterTestbed,
    subject: str,
    streams: list[StreamFollower],
    observed_seconds: float,
    start_time: float = 0,
    limit_seconds: float = MAX_STALL_SECONDS,
) -> None:
    """The streams must still get tokens after `observed_seconds`. Their stalls count from `start_time`."""
    await asyncio.sleep(observed_seconds)
    counts = {stream: stream.get_token_count() for stream in streams}

    def has_advanced(stream: StreamFollower) -> bool:
        return stream.get_token_count() > counts[stream] or describe_outcome(stream.readings[-1]) == "length"

    testbed.expect(f"{subject}: the streams advance", await wait_until(lambda: all(map(has_advanced, streams))))
    testbed.expect_stall(subject, max(stream.measure_longest_stall(start_time) for stream in streams), limit_seconds)


def list_token_ids(*readings: Reading) -> list[int]:
    return [token_id for reading in readings for event in reading.events for token_id in event.token_ids]


async def check_failing_leader_disk_then_dead_follower(testbed: ClusterTestbed) -> None:
    api_key = await testbed.start_service(5)
    for method_name, delay_seconds in [("set_writes_failing", 9), ("set_disk_frozen", 9), ("set_disk_full", 9)]:
        stream = await testbed.follow_new_stream(api_key, 4000)
        leader, *_ = await testbed.list_members(stream.receipt)
        await getattr(leader, method_name)(True)
        await asyncio.sleep(delay_seconds)
        follower = [node for node in await testbed.list_members(stream.receipt) if node is not leader][-1]
        await follower.kill()
        await expect_progress(testbed, method_name, [stream], 8)
        await getattr(leader, method_name)(False)
        await follower.start()
        await testbed.cluster.wait_for_recovery(testbed.routers, 40)


async def open_stream_once_disk_is_healthy(testbed: ClusterTestbed, api_key: str) -> tuple[Reading, asyncio.Task]:
    """A disk counts as slow for a while after a freeze, which is tolerated only until the third router returns."""
    body, deadline = build_body(3000, model=MAIN_MODEL), time.time() + 5
    while True:
        reading, task = testbed.open_stream(api_key, body, router_url=testbed.api.router_urls[0])
        await wait_until(lambda reading=reading, task=task: reading.get_next_offset() or task.done())
        if reading.get_next_offset():
            return reading, task
        assert "disk is slow" in reading.error and time.time() < deadline, f"{reading.status=}, {reading.error=}"
        await asyncio.sleep(0.5)


async def check_only_one_member_can_write(testbed: ClusterTestbed) -> None:
    await testbed.start_service(3)
    for index, method_name in enumerate(["set_writes_failing", "set_disk_frozen"] * 2):
        api_key = await testbed.create_wallet(f"user-{index}")
        reading, task = await open_stream_once_disk_is_healthy(testbed, api_key)
        members = await testbed.list_members(reading.receipt)
        await members[2].kill()
        await getattr(members[index // 2], method_name)(True)
        start_time = time.time()
        await asyncio.wait([task], timeout=MAX_STALL_SECONDS)
        task.cancel()
        subject = f"{method_name} on member {index // 2}"
        testbed.expect_stall(subject, round(time.time() - start_time, 2), MAX_STALL_SECONDS)
        testbed.expect(f"{subject} gives `unavailable`", "unavailable" in reading.error, error=reading.error[:60])
        await asyncio.sleep(6)
        await getattr(members[index // 2], method_name)(False)
        await members[2].start()
        await testbed.cluster.wait_for_recovery(testbed.routers, 40)
        await testbed.api.fetch_json(f"/v1/streams/{reading.receipt}/cancel", api_key, method="POST")
        unread_count = (await testbed.wait_for_charge(f"user-{index}"))[0] - reading.get_next_offset()
        testbed.expect("at most 0.5 s of tokens are charged beyond the reader's", unread_count < 13, count=unread_count)


async def check_leader_dies_during_member_change(testbed: ClusterTestbed) -> None:
    """One follower is cut off, and the other's acknowledgements are lost when the leader proposes its replacement."""
    api_key = await testbed.start_service(5)
    for delay_seconds in (4.9, 5.3, 5.7, 6.1):
        stream = await testbed.follow_new_stream(api_key, 4000)
        leader, first, second = await testbed.list_members(stream.receipt)
        testbed.exclude_routers(leader, first, second)
        await first.drop_packets(FROM_PEERS, TO_PEERS)
        await asyncio.sleep(delay_seconds)
        await leader.drop_packets(f"ip saddr {second.host} tcp dport 8500", None)
        await asyncio.sleep(0.5)
        await leader.kill()
        await first.drop_packets(None, None)
        await expect_progress(testbed, f"{delay_seconds=}", [stream], 7, time.time())
        await leader.drop_packets(None, None)
        await leader.start()
        await testbed.cluster.wait_for_recovery(testbed.routers, 40)


async def check_pause_during_graceful_stop(testbed: ClusterTestbed) -> None:
    api_key = await testbed.start_service(3)
    streams = await asyncio.gather(*(testbed.follow_new_stream(api_key, 7000) for _ in range(9)))
    for index, (delay_seconds, pause_seconds) in enumerate([(0, 3), (0.3, 2.2), (1.2, 7), (0.05, 12)]):
        stopped, paused = testbed.routers[index % 3], testbed.routers[(index + 1) % 3]
        stopped.send_signal(signal.SIGTERM, [stopped.process.pid])
        await asyncio.sleep(delay_seconds)
        paused.send_signal(signal.SIGSTOP)
        await asyncio.sleep(pause_seconds)
        paused.send_signal(signal.SIGCONT)
        start_time = time.time()
        await stopped.process.wait()
        await expect_progress(testbed, f"{pause_seconds=}", streams, 7, start_time)
        await stopped.start()
        await testbed.cluster.wait_for_recovery(testbed.routers, 40)
    testbed.expect("none has ended", not any(stream.readings[-1].end for stream in streams))


async def check_open_stream_outlives_many_segments(testbed: ClusterTestbed) -> None:
    api_key = await testbed.start_service(
        4, "--segment-duration-seconds", 0.02, "--retention-seconds", 2, worker_count=12
    )
    stream = await testbed.follow_new_stream(api_key, 7000)
    _, stale_member, _ = await testbed.list_members(stream.receipt)
    await stale_member.kill()
    testbed.exclude_routers(stale_member)
    segment_ids = set()

    async def open_segments() -> None:
        while len(segment_ids) < 1300:
            segment_ids.add((await testbed.read_new_stream(api_key, build_body(1, model=MAIN_MODEL))).receipt[:40])

    await asyncio.gather(*(open_segments() for _ in range(16)))
    await asyncio.sleep(5)
    await stale_member.start()
    await testbed.cluster.wait_for_recovery(testbed.routers, 40)
    for _ in range(2):
        leader, *_ = await testbed.list_members(stream.receipt)
        await leader.kill()
        testbed.exclude_routers(*(node for node in testbed.routers if node.process.returncode))
        await asyncio.sleep(10)
    await expect_progress(testbed, "two dead leaders", [stream], 0)
    testbed.expect("it has not ended", not stream.readings[-1].end)


async def check_force_close_on_lagging_copy(testbed: ClusterTestbed) -> None:
    api_key = await testbed.start_service(5, "--segment-duration-seconds", 30)
    stream = await testbed.follow_new_stream(api_key, 4000)
    leader, lagging, current = await testbed.list_members(stream.receipt)
    await lagging.drop_packets(FROM_PEERS, None)
    body, url = build_body(777, model=MAIN_MODEL), testbed.get_url(leader)
    later = await testbed.read_new_stream(api_key, body, router_url=url, close_after_tokens=1)
    for node in (leader, current):
        await node.drop_packets("", "")
    await asyncio.gather(leader.kill(), current.kill())
    await lagging.drop_packets(None, None)
    testbed.exclude_routers(leader, current)
    await asyncio.sleep(6)
    for receipt in (stream.receipt, later.receipt):
        exit_code, output = await testbed.run_cli("segment", "force-close", receipt, "--force")
        testbed.expect("force-close succeeds", exit_code == 0, output=output[-200:])
    charge = await testbed.wait_for_charge("user")
    readable_count = sum([(await testbed.resume_stream(api_key, r.receipt)).get_next_offset() for r in (stream, later)])
    testbed.expect("only readable tokens are charged", charge == (readable_count, 0), charge=charge)


async def check_restarts_without_the_ledger(testbed: ClusterTestbed) -> None:
    """A rolling restart needs no ledger. After a restart of all routers, streams wait for it and lose nothing."""
    api_key = await testbed.start_service(3)
    stream, [ledger] = await testbed.follow_new_stream(api_key, 4000), testbed.cluster.ledgers
    await ledger.kill()
    for node in testbed.routers:
        await node.kill()
        await node.start()
        await testbed.cluster.wait_for_recovery([node], 30)
        await expect_progress(testbed, f"restart of {node.node_id}", [stream], 3)

    await asyncio.gather(*(node.kill() for node in testbed.routers))
    await asyncio.gather(*(node.start() for node in testbed.routers))
    token_count = stream.get_token_count()
    await asyncio.sleep(20)
    errors = [reading.error for reading in stream.readings[-3:-1]]
    testbed.expect("the stream is `unavailable`", all("unavailable" in error for error in errors), errors=errors)
    testbed.expect("it waits", stream.get_token_count() == token_count and not stream.readings[-1].end)

    await ledger.start()
    await testbed.cluster.wait_for_recovery([ledger], 30)
    await expect_progress(testbed, "after the outage", [stream], 3, time.time())
    await testbed.api.fetch_json(f"/v1/streams/{stream.receipt}/cancel", api_key, method="POST")
    await stream.task
    replay = await testbed.resume_stream(api_key, stream.receipt)
    token_ids = list_token_ids(*stream.readings)
    testbed.expect("no token is repeated or skipped", list_token_ids(replay) == token_ids)
    charge = await testbed.wait_for_charge("user")
    testbed.expect("exactly its tokens are charged", charge == (len(token_ids), 0), charge=charge)


async def check_each_disk_is_replaced(testbed: ClusterTestbed) -> None:
    """The next disk goes as soon as `status` exits with 0, as the runbook says."""
    api_key = await testbed.start_service(3, worker_count=12)
    body = build_body(10, model=MAIN_MODEL)
    streams = [await testbed.follow_new_stream(api_key, 4000) for _ in range(2)]
    readings = []
    for _ in range(50):
        readings += await asyncio.gather(*(testbed.read_new_stream(api_key, body) for _ in range(20)))
    for node in testbed.routers * 2:
        await node.replace_disk()
        await node.start()
        await testbed.cluster.repeat_admin_command("status", timeout_seconds=40)
    rereads = [await testbed.resume_stream(api_key, reading.receipt) for reading in readings if reading.receipt]
    errors = [reading.error for reading in rereads if not is_complete(reading, 10)]
    testbed.expect(f"all {len(rereads)} answers are readable", rereads and not errors, errors=errors[:2])
    await expect_progress(testbed, "new disks", streams, 3, time.time(), limit_seconds=2)


async def check_removal_while_others_are_unready(testbed: ClusterTestbed) -> None:
    """When `drain` exits with 0, the removed router's disk is no longer needed, whatever restarts next."""
    api_key = await testbed.start_service(4)
    stream = await testbed.follow_new_stream(api_key, 4000)
    restarted, unready, removed = await testbed.list_members(stream.receipt)
    await unready.set_writes_failing(True)
    await asyncio.sleep(1.5)
    await removed.kill()
    removal = testbed.start_task(testbed.cluster.repeat_admin_command("drain", removed.node_id, "--force"))
    await asyncio.wait([removal], timeout=6)
    if not removal.done():
        await unready.set_writes_failing(False)
        await removal
    await restarted.kill()
    await unready.set_writes_failing(False)
    await restarted.start()
    await expect_progress(testbed, "after the restart", [stream], 10, time.time())


async def check_graceful_restart_without_quorum(testbed: ClusterTestbed) -> None:
    """One member is gone for good and the leader cannot write for 8 s, while the third restarts gracefully."""
    api_key = await testbed.start_service(5)
    stream = await testbed.follow_new_stream(api_key, 4000)
    unready, restarted, lost = await testbed.list_members(stream.receipt)
    restarted.send_signal(signal.SIGTERM, [restarted.process.pid])
    await asyncio.sleep(0.6)
    await asyncio.gather(unready.set_writes_failing(True), lost.kill())
    await asyncio.sleep(8)
    await unready.set_writes_failing(False)
    await restarted.process.wait()
    await restarted.start()
    await expect_progress(testbed, "after the restart", [stream], 10, time.time())


async def check_removed_router_joins_no_segment(testbed: ClusterTestbed) -> None:
    """While one of three routers restarts, no removed one joins a new segment, and it becomes the third member."""
    api_key = await testbed.start_service(5)
    for node in testbed.routers[3:]:
        await testbed.cluster.run_admin_command("drain", node.node_id, "--force")
    remaining_ids = {node.node_id for node in testbed.routers[:3]}

    async def list_member_ids(receipt: str) -> set[str]:
        return {member.node_id for member in await testbed.list_members(receipt)}

    for node in testbed.routers[:3]:
        await node.kill()
        testbed.exclude_routers(node, *testbed.routers[3:])
        await asyncio.sleep(2)
        body, receipts = build_body(900, model=MAIN_MODEL), []
        for url in testbed.api.router_urls:
            reading = await testbed.read_new_stream(api_key, body, router_url=url, close_after_tokens=1)
            receipts.append(reading.receipt)
            member_ids = await list_member_ids(reading.receipt)
            testbed.expect("no removed router is a member", member_ids <= remaining_ids, member_ids=sorted(member_ids))
        await node.start()
        await testbed.cluster.wait_for_recovery([node], 30)
        # `/readyz` can pass before the router has heard of the segments that opened without it.
        async with asyncio.timeout(30):
            while await testbed.cluster.find_segment_problems():
                await asyncio.sleep(0.1)
        for receipt in receipts:
            member_ids = await list_member_ids(receipt)
            testbed.expect(f"{node.node_id} is a member", member_ids == remaining_ids, member_ids=sorted(member_ids))


async def check_only_copy_is_briefly_unreadable(testbed: ClusterTestbed) -> None:
    """One member lags and one loses its disk. The third's disk fails until its reboot, but loses nothing."""
    api_key = await testbed.start_service(3, "--segment-duration-seconds", 15)
    erased, lagging, failing = testbed.routers
    testbed.exclude_routers(lagging, failing)
    await testbed.follow_new_stream(api_key, 330)
    await lagging.drop_packets(FROM_PEERS, TO_PEERS)
    await asyncio.sleep(2.5)
    readings = [await testbed.read_new_stream(api_key, build_body(10, model=MAIN_MODEL)) for _ in range(5)]
    await asyncio.sleep(6)
    failing.discard_unsynced_writes()
    await erased.replace_disk()
    await asyncio.gather(*(testbed.resume_stream(api_key, r.receipt, testbed.get_url(failing)) for r in readings))
    await erased.start()
    await lagging.drop_packets(None, None)
    await asyncio.sleep(12)
    await failing.remount_disk()
    await failing.start()
    await asyncio.sleep(10)
    outcomes = [describe_outcome(await testbed.resume_stream(api_key, reading.receipt)) for reading in readings]
    testbed.expect("the charged answers are readable", outcomes == ["length"] * 5, outcomes=outcomes)
