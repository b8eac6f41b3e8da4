"""What a caller was told agrees with the journal and the ledger, whatever fails at that moment."""

import asyncio
import contextlib
import json
import re
import resource
import socket

import aiohttp
import pytest

from nobleflow.localcluster.process_tree import list_processes
from nobleflow.protocol.ledger import ListReceipts
from tests.support.integration.commands import run_json_command
from tests.support.integration.probe import ENDLESS, Response
from tests.support.waiting import wait_until

BODIES = {
    "/v1/chat/completions": {"messages": [{"role": "user", "content": "Hi"}], "max_tokens": 20},
    "/v1/responses": {"input": "Hi", "max_output_tokens": 20},
}


async def post_request(probe, router, path, **fields):
    """Make one attempt, without an idempotency key."""
    async with probe.session.post(
        router.url + path,
        json={"model": probe.cluster.model, **BODIES[path], **fields},
        headers={"Authorization": f"Bearer {probe.wallet.api_key}"},
        timeout=aiohttp.ClientTimeout(total=60),
    ) as response:
        return Response(response.status, await response.json())


async def start_whole_answer(probe, worker, path):
    """Return the pending request to the first router, and its receipt, once 10 tokens have committed."""

    async def has_committed_tokens():
        return (await probe.inspect_stream(receipt))["token_count"] == 10

    worker.offset_limit = 10
    request = asyncio.create_task(post_request(probe, probe.cluster.routers[0], path))
    [receipt] = await wait_until(lambda: worker.jobs)
    await wait_until(has_committed_tokens)
    return request, receipt


async def wait_for_takeover(probe):
    """Until then the old leader could win the next election, and commit the record that only it has."""
    await wait_until(lambda: any("took over a segment" in router.read_log() for router in probe.cluster.routers[1:]))


def set_file_size_limit(router, size_bytes):
    """At a limit of 0, every write to a file fails with EFBIG."""
    for process in list_processes(router.pid):
        resource.prlimit(process.pid, resource.RLIMIT_FSIZE, (size_bytes, resource.RLIM_INFINITY))


async def test_reservation_and_key_are_released_whenever_a_caller_closes_before_its_receipt(probe):
    worker = await probe.add_scripted_worker(slot_count=32)
    worker.offset_limit = 0
    router, body = probe.cluster.routers[0], json.dumps(probe.build_body(5))
    delay_seconds, missed_keys = 0.005, []

    # Each close moves towards the moment of the receipt, so most fall between the reservation and the response.
    for key in map(str, range(40)):
        head = f"Host: router\r\nAuthorization: Bearer {probe.wallet.api_key}\r\nIdempotency-Key: {key}"
        with socket.create_connection((router.host, router.port)) as connection:
            connection.sendall(
                f"POST /v1/streams HTTP/1.1\r\n{head}\r\nContent-Length: {len(body)}\r\n\r\n{body}".encode()
            )
            await asyncio.sleep(delay_seconds)
            connection.shutdown(socket.SHUT_RDWR)  # Later data gets a reset, and earlier data stays readable.
            response = b""
            with contextlib.suppress(ConnectionResetError):
                response = connection.recv(4096)
        if receipt := re.search(rb"nf_\w+", response):
            await probe.send_request("POST", f"/v1/streams/{receipt[0].decode()}/cancel")
        else:
            missed_keys.append(key)
        delay_seconds *= 0.8 if response else 1.2

    await probe.verify_balance(charged_count=0)
    worker.offset_limit = None
    for key in missed_keys:
        assert (await probe.create_stream(5, idempotency_key=key).wait_for_end())["token_count"] == 5
    await probe.verify_balance(charged_count=5 * len(missed_keys))


async def test_reservation_and_key_of_a_hedge_that_is_accepted_after_its_close_are_released(probe):
    await probe.add_scripted_worker()
    first_stream = probe.create_stream(5)
    await probe.verify_streams(first_stream)
    router, body = probe.cluster.routers[0], json.dumps(probe.build_body(5))
    reader, writer = await asyncio.open_connection(router.host, router.port)
    with contextlib.closing(writer):
        writer.write(
            f"POST /v1/streams HTTP/1.1\r\nHost: router\r\nAuthorization: Bearer {probe.wallet.api_key}\r\n"
            f"Idempotency-Key: key\r\nNobleflow-Attempt: 1\r\nContent-Length: {len(body)}\r\n\r\n{body}".encode()
        )
        writer.write_eof()  # This is all that a router sees of a close, until a write of its own is reset.
        with pytest.raises(ConnectionResetError):
            pytest.fail(f"the router responded with {await reader.read()}")

    await probe.verify_balance(charged_count=5)

    stream = probe.create_stream(5, idempotency_key="key")
    assert (await stream.wait_for_end())["token_count"] == 5
    await probe.verify_streams(first_stream, stream)


async def test_whole_answer_is_not_sent_by_a_leader_that_cannot_commit_its_end(start_probe):
    probe = await start_probe(network_faults=True)
    worker = await probe.add_scripted_worker()
    request, receipt = await start_whole_answer(probe, worker, "/v1/responses")
    last_run = worker.build_run(receipt, epoch=1, offset=10, token_count=0)
    last_run.finish_reason = "stop"

    partition = await probe.cluster.partition(probe.cluster.routers[:1], "peers")
    await worker.send_runs(last_run)

    assert (await request).get_error() == (503, "unavailable")
    await wait_for_takeover(probe)
    await partition.heal()
    await probe.verify_balance(charged_count=0)


async def test_background_receipt_is_not_sent_by_a_leader_that_is_cut_off_after_the_acceptance(start_probe):
    probe = await start_probe(network_faults=True)
    (leader, *followers), [ledger] = probe.cluster.routers, probe.cluster.ledger_nodes
    worker = await probe.add_scripted_worker()
    ledger.pause()
    request = asyncio.create_task(post_request(probe, leader, "/v1/responses", background=True))
    await asyncio.sleep(0.3)

    # ACCEPT waits in the followers' sockets. Their replies arrive, but no later record reaches them.
    for follower in followers:
        follower.pause()
    ledger.resume()
    await wait_until(lambda: worker.jobs or request.done(), interval_seconds=0.005)
    partition = await probe.cluster.partition([leader], "peers_outbound")
    for follower in followers:
        follower.resume()

    assert (await request).get_error() == (503, "unavailable")
    await wait_for_takeover(probe)
    await partition.heal()
    await probe.verify_balance(charged_count=0)


@pytest.mark.parametrize("path", BODIES)
async def test_whole_answer_that_was_cancelled_during_a_pause_of_its_router_is_retryable(probe, path):
    router = probe.cluster.routers[0]
    worker = await probe.add_scripted_worker()
    request, receipt = await start_whole_answer(probe, worker, path)

    router.pause()
    await probe.wait_for_settlement(receipt)
    router.resume()

    assert (await request).get_error() == (503, "unavailable")
    await probe.verify_balance(charged_count=0)


@pytest.mark.parametrize("failing_index", [0, 1], ids=["leader", "follower"])
async def test_reader_is_redirected_and_not_billed_while_only_one_member_can_write(probe, failing_index):
    routers = probe.cluster.routers
    await probe.add_scripted_worker()
    stream = await probe.start_stream(ENDLESS)
    await probe.cluster.kill(routers[2:])
    await stream.wait_for_new_tokens()

    set_file_size_limit(routers[failing_index], 0)
    await wait_until(lambda: stream.failures, timeout_seconds=10)
    await stream.disconnect()
    set_file_size_limit(routers[failing_index], resource.RLIM_INFINITY)
    await probe.cluster.restart(routers[2])

    assert stream.failures[0] == "router-0: event unavailable"
    await probe.send_request("POST", f"/v1/streams/{stream.receipt}/cancel")
    tokens_per_second = 50
    charged_count = (await probe.wait_for_settlement(stream.receipt))["charged"]
    assert charged_count - len(stream.token_ids) <= 0.4 * tokens_per_second


async def test_force_close_releases_the_reservations_that_a_lagging_copy_lacks(probe):
    cluster, survivor = probe.cluster, probe.cluster.routers[2]
    await probe.add_scripted_worker()
    known_stream = await probe.start_stream(1000)
    await cluster.save_snapshot(survivor)
    unknown_stream = await probe.start_stream(1000)
    await cluster.kill(cluster.routers)
    await unknown_stream.disconnect()
    await cluster.restart(survivor, disk="snapshot")
    reader = probe.resume_stream(unknown_stream.receipt)

    async def force_close():
        with contextlib.suppress(AssertionError):
            return await run_json_command(cluster, "segment", "force-close", unknown_stream.receipt, "--force")

    assert (await wait_until(force_close))["outcome"] == "closing"

    assert (await probe.wait_for_settlement(unknown_stream.receipt))["charged"] == 0
    await probe.verify_balance((await probe.wait_for_settlement(known_stream.receipt))["charged"])
    assert await reader.wait_for_end() == {"event": "interrupted", "reason": "journal_lost", "token_count": 0}


@pytest.mark.parametrize("is_streaming", [False, True])
async def test_connection_that_a_close_report_detaches_gets_an_error(probe, is_streaming):
    await probe.cluster.add_worker([0])
    headers = {"Authorization": f"Bearer {probe.wallet.api_key}", "Idempotency-Key": "key", "Nobleflow-Attempt": "0"}
    path = "/v1/chat/completions"
    body = {
        "model": probe.cluster.model,
        **BODIES[path],
        "max_tokens": 4000,
        "ignore_eos": True,
        "stream": is_streaming,
    }

    async def read_response():
        timeout = aiohttp.ClientTimeout(total=60)
        while True:
            async with probe.session.post(
                probe.cluster.router_urls[0] + path, json=body, headers=headers, timeout=timeout
            ) as response:
                if response.status != 429:
                    return await response.text()
            await asyncio.sleep(0.1)

    async def has_assignment():
        receipts = (await probe.cluster.ledger_client.execute(ListReceipts(probe.wallet.wallet_id))).receipts
        return receipts and (
            await probe.send_request("GET", f"/admin/streams/{receipts[0].receipt}", token=probe.cluster.admin_token)
        ).document.get("assignments")

    task = asyncio.create_task(read_response())
    await wait_until(has_assignment)
    async with probe.session.post(probe.cluster.router_urls[1] + "/v1/streams/close", headers=headers) as report:
        assert report.status == 204

    assert "the call has been closed" in await task
