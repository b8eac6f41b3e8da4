"""Whatever one sender does within the limits, other streams stall by at most 0.5 s more, and other users are served."""

import asyncio
import math
import sys
import time
from collections import Counter

from audit.records import MAIN_MODEL
from audit.scenarios.cluster_testbed import ClusterTestbed
from audit.scenarios.testbed import build_body, describe_outcome, measure_longest_stall, wait_until
from audit.worker import STEP_SECONDS

FLOOD_SECONDS = 10
MAX_STALL_SECONDS = STEP_SECONDS + 0.5
MAX_JOIN_SECONDS = 3


async def start_sender(testbed: ClusterTestbed, name: str, *arguments: str) -> asyncio.subprocess.Process:
    """It sends to the first router. `arguments` are the other fields of `Sender`."""
    command = [sys.executable, "-m", "audit.scenarios.flood_senders", name, testbed.routers[0].host]
    return await testbed.start_process("sender", *command, *arguments)


async def run_with_flood(sender_name: str, testbed: ClusterTestbed) -> None:
    """The sender has the other users' source address, as behind a load balancer, and a wallet without credits."""
    if sender_name == "tls_handshakes":
        api_key = await testbed.start_service(3, has_tls=True)
    else:
        api_key = await testbed.start_service(3, "--max-connections", 800, "--max-worker-connections", 800)
    url = testbed.api.router_urls[0]
    streams = [testbed.open_stream(api_key, build_body(3000, model=MAIN_MODEL), router_url=url) for _ in range(6)]
    empty_key, (_, credential) = await testbed.create_wallet("empty", 0), await testbed.enroll_worker()
    await wait_until(lambda: all(reading.events for reading, _ in streams))
    start_time = time.time()
    sender = await start_sender(testbed, sender_name, empty_key, credential, streams[0][0].receipt)
    await asyncio.sleep(2)
    requests = []
    while time.time() < start_time + FLOOD_SECONDS:
        request = testbed.read_new_stream(api_key, build_body(3, model=MAIN_MODEL), router_url=url)
        requests.append(testbed.start_task(request))
        await asyncio.sleep(0.4)
    (new_worker,) = await testbed.start_workers(1, worker_urls=testbed.worker_urls[:1])
    readings = await asyncio.gather(*requests)
    outcomes = Counter(reading.error or describe_outcome(reading) for reading in readings)
    max_seconds = round(max(reading.close_time - reading.start_time for reading in readings), 2)
    end_time = time.time() + 2
    have_advanced = await wait_until(lambda: all(reading.events[-1].time > end_time for reading, _ in streams))
    testbed.expect("the sender was running", sender.returncode is None, log=testbed.read_log("sender")[-300:])
    testbed.expect("other users are served", outcomes.keys() == {"length"}, outcomes=outcomes, max_seconds=max_seconds)
    join_seconds = next((end - start for start, end in new_worker.record.disconnected_intervals), math.inf)
    testbed.expect("another worker can join", join_seconds < MAX_JOIN_SECONDS, seconds=round(join_seconds, 2))
    for _, task in streams:
        task.cancel()
    await asyncio.wait([task for _, task in streams])
    errors = [reading.error for reading, _ in streams if reading.error]
    stall_seconds = max(measure_longest_stall(reading, start_time=start_time) for reading, _ in streams)
    testbed.expect("open streams continue", have_advanced and not errors, errors=errors)
    testbed.expect_stall("open streams", stall_seconds, MAX_STALL_SECONDS)
