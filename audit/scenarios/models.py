"""A model changes while streams are open or retained."""

import asyncio
import json

from audit.records import CHANGING_MODEL, MAIN_MODEL, OTHER_FINGERPRINT, Reading
from audit.safety_checker import list_token_ids
from audit.scenarios.cluster_testbed import ClusterTestbed
from audit.scenarios.testbed import build_body, describe_outcome, is_complete
from audit.tokens import CONTEXT_TOKENS, build_text
from audit.worker import Job, Worker


class SlowPrefillWorker(Worker):
    """Declares a speed at which a long prompt needs a warm standby."""

    declared_speeds = (800.0, 25.0)


class OverstatingWorker(Worker):
    def count_prompt_tokens(self, job: Job) -> int:
        return CONTEXT_TOKENS - 7


def has_first_vocabulary(reading: Reading) -> bool:
    return [text for event in reading.events for text in event.texts] == [*map(build_text, list_token_ids(reading))]


async def check_rolling_change_with_standbys(testbed: ClusterTestbed) -> None:
    options = ["--warm-standbys", "always", "--warm-standby-seconds", 0.01]
    api_key = await testbed.start_service(4, *options, worker_count=0)
    cluster, old_url = testbed.cluster, testbed.get_url(testbed.routers[0])
    (old_worker,) = await testbed.start_workers(1, SlowPrefillWorker, cluster.worker_urls[:1], model=CHANGING_MODEL)
    old_worker_task = testbed.tasks[-1]
    body = build_body(3000, "tide " * 300, CHANGING_MODEL)
    streams = [testbed.open_stream(api_key, body, router_url=old_url) for _ in range(2)]
    for node in testbed.routers[2:]:
        await node.kill()
        node.set_option("--models", cluster.model_settings[1])
        await node.start()
        await cluster.wait_for_recovery(testbed.routers)
    new_workers = await testbed.start_workers(
        4, SlowPrefillWorker, cluster.worker_urls[2:], model=CHANGING_MODEL, fingerprint=OTHER_FINGERPRINT
    )
    await asyncio.sleep(4)
    testbed.expect("no worker of the new model holds an old stream", not any(worker.jobs for worker in new_workers))
    short_body = build_body(5, model=CHANGING_MODEL)
    readings = [await testbed.read_new_stream(api_key, short_body, router_url=url) for url in cluster.router_urls]
    outcomes = [(describe_outcome(reading), has_first_vocabulary(reading)) for reading in readings]
    expected = [("length", True)] * 2 + [("length", False)] * 2
    testbed.expect("each router serves its own version", outcomes == expected, outcomes=outcomes)
    old_worker_task.cancel()
    await asyncio.sleep(4)
    (successor,) = await testbed.start_workers(1, SlowPrefillWorker, cluster.worker_urls[1:2], model=CHANGING_MODEL)
    await asyncio.sleep(4)
    for reading, task in streams:
        authors = await testbed.list_authors(reading.receipt)
        is_right = authors == [old_worker.record.worker_id, successor.record.worker_id] and not reading.end
        testbed.expect("only the old model continues it", is_right and has_first_vocabulary(reading), authors=authors)
        task.cancel()


async def check_all_routers_are_replaced(testbed: ClusterTestbed) -> None:
    """The new routers have no model of the old name or vocabulary. One stream has ended, and one has no reader."""
    api_key = await testbed.start_service(6, worker_count=0)
    cluster, old_routers, new_routers = testbed.cluster, testbed.routers[:3], testbed.routers[3:]
    for node in new_routers:
        await cluster.run_admin_command("drain", node.node_id, "--force")
        await node.replace_disk()
        node.set_option("--models", json.dumps(json.loads(cluster.model_settings[1])[-1:]))
    testbed.exclude_routers(*new_routers)
    await testbed.start_workers(3, worker_urls=cluster.worker_urls[:3])
    ended = await testbed.read_new_stream(api_key, build_body(30, model=MAIN_MODEL))
    unread = await testbed.read_new_stream(api_key, build_body(900, model=MAIN_MODEL), close_after_tokens=20)
    for node in new_routers:
        await node.start()
    await cluster.wait_for_recovery(testbed.routers)
    for node in old_routers:
        await cluster.run_admin_command("drain", node.node_id, "--force")
    testbed.exclude_routers(*old_routers)
    for node in new_routers:
        await node.kill()
    for node in new_routers:
        await node.start()
    await cluster.repeat_admin_command("status", timeout_seconds=40)
    status, _ = await testbed.api.fetch_json(f"/v1/streams/{unread.receipt}/cancel", api_key, method="POST")
    testbed.expect("the open stream can be cancelled", status == 200, status=status)
    charged, _ = await testbed.wait_for_charge("user")
    for url in testbed.api.router_urls:
        readings = [await testbed.resume_stream(api_key, reading.receipt, url) for reading in (ended, unread)]
        token_count = sum(reading.get_next_offset() for reading in readings)
        is_right = token_count == charged and all(map(has_first_vocabulary, readings))
        testbed.expect(f"{url} renders all charged tokens", is_right, outcomes=[*map(describe_outcome, readings)])
    status, _ = await testbed.api.fetch_json(f"/v1/responses/{ended.receipt}", api_key)
    testbed.expect("the OpenAI route renders it too", status == 200, status=status)


async def check_context_limit(testbed: ClusterTestbed) -> None:
    api_key = await testbed.start_service(3, worker_count=0)
    (liar,) = await testbed.start_workers(1, OverstatingWorker, model=CHANGING_MODEL)
    streams = [testbed.open_stream(api_key, build_body(60, "x" * size, CHANGING_MODEL)) for size in (9, 7900)]
    await asyncio.sleep(1)
    await testbed.start_workers(3, model=CHANGING_MODEL)
    for reading, task in streams:
        await task
        testbed.expect("an overstated prompt does not end the answer", is_complete(reading, 60), end=reading.end)
    await testbed.wait_for_charge("user")
    _, account = await testbed.manage(f"/volunteers/{liar.record.worker_id}", method="GET")
    testbed.expect("the worker that overstated earns nothing", not account["earnings"], account=account)
    testbed.tasks[0].cancel()
    reading = await testbed.read_new_stream(api_key, build_body(300, "x" * (CONTEXT_TOKENS - 41), CHANGING_MODEL))
    testbed.expect("an answer ends with the context", is_complete(reading, 40), end=reading.end, error=reading.error)
