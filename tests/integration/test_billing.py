"""Each receipt settles exactly once for its delivered tokens, whatever fails between OPEN and SETTLED."""

import asyncio
import itertools
from collections import Counter

import pytest

from nobleflow.client import AsyncClient, NobleflowError
from nobleflow.protocol.ledger import ListReceipts, RevokeWorker
from nobleflow.protocol.worker import Assign, Prepare
from tests.support.integration.billing_scenarios import MAX_TOKENS, start_proxied_probe
from tests.support.integration.ledger_proxy import LedgerProxy
from tests.support.integration.probe import ENDLESS, Probe, ProbeFactory, build_done, build_refusal
from tests.support.waiting import wait_until


async def list_receipts(probe: Probe) -> list[tuple[str, int]]:
    """Return the state and charge of every reservation that the probe's wallet ever had."""
    page = await probe.cluster.ledger_client.execute(ListReceipts(probe.wallet.wallet_id), timeout_seconds=30)
    return [(receipt.state, receipt.charged) for receipt in page.receipts]


async def test_overloaded_ledger_does_useful_work_and_the_cluster_recovers(
    start_probe: ProbeFactory, proxy: LedgerProxy
) -> None:
    probe = await start_proxied_probe(start_probe, proxy)
    urls = [router.url for router in probe.cluster.routers]
    for router in 2 * probe.cluster.routers:
        await probe.add_scripted_worker(router, slot_count=32)
    open_stream = await probe.start_stream(ENDLESS)
    outcomes = []

    async def send_request(index: int) -> None:
        async with AsyncClient(urls[index:] + urls[:index], probe.wallet.api_key, retry_timeout_seconds=2) as client:
            try:
                await client.create_stream(**probe.build_body(1)).read_text()
                outcomes.append("done")
            except NobleflowError:
                outcomes.append("refused")

    async def send_requests() -> None:
        for index in itertools.cycle(range(len(urls))):
            group.create_task(send_request(index))
            await asyncio.sleep(1 / 50)

    async with asyncio.TaskGroup() as group:
        proxy.operations_per_second = 40
        sender = group.create_task(send_requests())
        await wait_until(lambda: "refused" in outcomes and proxy.operation_count > 400, 90)
        outcomes.clear()
        proxy.operation_count = 0
        await wait_until(lambda: proxy.operation_count > 400, 90)
        # Each answer needs a reservation and a settlement.
        assert 2 * outcomes.count("done") > 0.6 * proxy.operation_count, Counter(outcomes)
        await open_stream.wait_for_new_tokens()

        proxy.operations_per_second = float("inf")
        await wait_until(lambda: outcomes[-100:] == ["done"] * 100, 60)
        sender.cancel()

    await probe.cancel_stream(open_stream)
    await probe.wait_for_settlement(open_stream.receipt)


async def test_leader_killed_before_open_commits(probe: Probe) -> None:
    leader, *followers = probe.cluster.routers
    await probe.add_scripted_worker(followers[0])
    await probe.add_scripted_worker(leader)
    for follower in followers:
        follower.pause()
    stream = probe.create_stream(MAX_TOKENS, router=leader)
    # The request has reached the leader by now or it never will; both must end in one charge.
    await asyncio.sleep(0.2)

    await probe.cluster.kill([leader])
    for follower in followers:
        follower.resume()

    assert await stream.wait_for_end() == build_done(MAX_TOKENS)
    await probe.verify_streams(stream)
    assert await list_receipts(probe) == [("settled", MAX_TOKENS)]


@pytest.mark.parametrize("tag", ["reserve", "reserve_result", "settle", "settle_result"])
async def test_leader_killed_while_a_ledger_message_is_in_flight(
    start_probe: ProbeFactory, proxy: LedgerProxy, tag: str
) -> None:
    probe = await start_proxied_probe(start_probe, proxy)
    leader, follower, _ = probe.cluster.routers
    worker = await probe.add_scripted_worker(follower)
    proxy.hold_frames(tag)
    stream = probe.create_stream(MAX_TOKENS, router=leader)
    await wait_until(lambda: proxy.has_held_frame)

    await probe.cluster.kill([leader])
    proxy.pass_new_frames()
    assert await stream.wait_for_end() == build_done(MAX_TOKENS)
    await probe.wait_for_settlement(stream.receipt)
    # The dead leader's message arrives after its successor's, and the leader itself returns.
    proxy.release_frames()
    await probe.cluster.restart(leader)
    await probe.cluster.wait_until_ready()

    await probe.verify_streams(stream)
    assert await list_receipts(probe) == [("settled", MAX_TOKENS)]
    assert await probe.get_earnings(worker.worker_id) == [MAX_TOKENS]


@pytest.mark.parametrize("tag", ["reserve", "reserve_result"])
async def test_reservation_whose_client_never_got_the_receipt_is_released(
    start_probe: ProbeFactory, proxy: LedgerProxy, tag: str
) -> None:
    probe = await start_proxied_probe(start_probe, proxy, resume_window_seconds=2)
    leader, follower, _ = probe.cluster.routers
    await probe.add_scripted_worker(follower)
    proxy.hold_frames(tag)
    stream = probe.create_stream(MAX_TOKENS, router=leader, idempotency_key=None)
    await wait_until(lambda: proxy.has_held_frame)

    await stream.disconnect()
    await probe.cluster.kill([leader])
    proxy.pass_new_frames()

    await wait_until(lambda: any("took over a segment" in router.read_log() for router in probe.cluster.routers))
    proxy.release_frames()
    await asyncio.sleep(0.3)  # A late reservation must be refused.

    await probe.verify_balance(charged_count=0)
    assert await list_receipts(probe) == []


async def test_revocation_after_the_end_leaves_the_pay_of_a_delayed_settlement(
    start_probe: ProbeFactory, proxy: LedgerProxy
) -> None:
    probe = await start_proxied_probe(start_probe, proxy)
    worker = await probe.add_scripted_worker()
    proxy.hold_frames("settle")
    stream = probe.create_stream(MAX_TOKENS)
    await wait_until(lambda: proxy.has_held_frame)

    await probe.cluster.ledger_client.execute(RevokeWorker(worker.worker_id))
    proxy.pass_new_frames()
    proxy.release_frames()

    assert (await probe.wait_for_settlement(stream.receipt))["paid_amount"] == MAX_TOKENS


async def test_router_replaces_a_stalled_ledger_link(start_probe: ProbeFactory, proxy: LedgerProxy) -> None:
    probe = await start_proxied_probe(start_probe, proxy)
    await probe.add_scripted_worker()
    proxy.hold_frames("settle")
    stream = probe.create_stream(MAX_TOKENS)
    await wait_until(lambda: proxy.has_held_frame)

    # The proxy's kernel still acknowledges every byte on the stalled link, so TCP reports no failure.
    proxy.pass_new_frames()

    await probe.verify_streams(stream)


@pytest.mark.parametrize("step", ["accepted", "assigned", "last_token"])
async def test_leader_killed_at_a_step_of_generation(probe: Probe, step: str) -> None:
    leader, follower, _ = probe.cluster.routers
    worker = await probe.add_scripted_worker(follower)
    worker.ignored_frame_type = Prepare if step == "accepted" else None
    worker.offset_limit = MAX_TOKENS - 1 if step == "last_token" else 0
    stream = probe.create_stream(MAX_TOKENS, router=leader)
    await stream.wait_for_receipt()
    await worker.wait_for_frame(Prepare if step == "accepted" else Assign)
    await wait_until(lambda: len(stream.token_ids) == worker.offset_limit)

    await probe.cluster.kill([leader])
    worker.ignored_frame_type = worker.offset_limit = None

    assert await stream.wait_for_end() == build_done(MAX_TOKENS)
    assert stream.token_ids == worker.build_token_ids(0, MAX_TOKENS)
    assert await probe.list_assignments(stream) == [(1, worker.worker_id, 0)]
    await probe.verify_streams(stream)
    assert await list_receipts(probe) == [("settled", MAX_TOKENS)]


async def test_streams_that_end_while_the_ledger_is_down_settle_when_it_returns(probe: Probe) -> None:
    cluster = probe.cluster
    worker = await probe.add_scripted_worker()
    streams = [await probe.start_stream(ENDLESS, router=router) for router in cluster.routers]

    await cluster.kill(cluster.ledger_nodes)
    for stream in streams:
        await stream.wait_for_new_tokens()
        await probe.cancel_stream(stream)
    refused_stream = probe.create_stream(MAX_TOKENS)
    await wait_until(lambda: any("503 unavailable" in failure for failure in refused_stream.failures))
    await cluster.restart(cluster.ledger_nodes[0])

    assert await refused_stream.wait_for_end() == build_done(MAX_TOKENS)
    assert [stream.failures for stream in streams] == [[], [], []]
    streams.append(refused_stream)
    await probe.verify_streams(*streams)
    assert await probe.get_earnings(worker.worker_id) == [sum(len(stream.token_ids) for stream in streams)]


async def test_concurrent_requests_never_overdraw_a_nearly_empty_wallet(start_probe: ProbeFactory) -> None:
    probe = await start_probe(balance=5 * MAX_TOKENS + MAX_TOKENS - 1)
    routers = probe.cluster.routers
    for router in routers:
        await probe.add_scripted_worker(router, slot_count=64)

    streams = [probe.create_stream(MAX_TOKENS, router=routers[index % 3]) for index in range(90)]
    ends = [await stream.wait_for_end() for stream in streams]

    assert ends.count(build_done(MAX_TOKENS)) == 5
    assert ends.count(build_refusal(402, "insufficient_balance")) == 85
    await probe.verify_streams(*(stream for stream in streams if stream.receipt))


async def test_request_without_max_tokens_is_capped_by_the_balance(start_probe: ProbeFactory) -> None:
    probe = await start_probe(balance=25)
    await probe.add_scripted_worker()

    stream = probe.create_stream(None)

    assert await stream.wait_for_end() == build_done(25)
    await probe.verify_streams(stream)
    assert await probe.create_stream(None).wait_for_end() == build_refusal(402, "insufficient_balance")


async def test_billing_pauses_without_a_reader_and_the_returning_client_gets_everything(probe: Probe) -> None:
    worker = await probe.add_scripted_worker()
    worker.offset_limit = 20
    stream = probe.create_stream(MAX_TOKENS)
    await stream.wait_for_new_tokens(20)

    await stream.disconnect()
    await asyncio.sleep(0.5)
    worker.offset_limit = None
    await wait_until(lambda: worker.jobs[stream.receipt].next_offset == MAX_TOKENS)
    await asyncio.sleep(0.5)

    assert (await probe.inspect_stream(stream.receipt))["token_count"] == 20
    assert await list_receipts(probe) == [("reserved", 0)]
    resumed_stream = probe.resume_stream(stream.receipt, router=probe.cluster.routers[1])
    assert await resumed_stream.wait_for_end() == build_done(MAX_TOKENS)
    assert resumed_stream.token_ids == worker.build_token_ids(0, MAX_TOKENS)
    await probe.verify_streams(resumed_stream)


async def test_abandoned_stream_is_charged_only_up_to_the_disconnect(start_probe: ProbeFactory) -> None:
    probe = await start_probe(router_options={"resume_window_seconds": 2})
    worker = await probe.add_scripted_worker()
    worker.offset_limit = 20
    stream = probe.create_stream(MAX_TOKENS)
    await stream.wait_for_new_tokens(20)

    await stream.disconnect()
    await asyncio.sleep(0.5)
    worker.offset_limit = None
    await probe.wait_for_settlement(stream.receipt)

    late_stream = probe.resume_stream(stream.receipt)
    assert await late_stream.wait_for_end() == build_done(20, "abandoned")
    await probe.verify_streams(late_stream)


async def test_background_stream_is_journaled_without_a_reader(probe: Probe) -> None:
    await probe.add_scripted_worker()
    stream = probe.create_stream(MAX_TOKENS, background=True)
    receipt = await stream.wait_for_receipt()

    await stream.disconnect()

    assert (await probe.wait_for_settlement(receipt))["charged"] == MAX_TOKENS
    await probe.verify_streams(probe.resume_stream(receipt))
