"""No wrong Unix clock of a router or the ledger affects money or blocks service, also after its correction."""

import time

import pytest

from audit.certificates import FAKETIME
from nobleflow.protocol.ledger import RevokeWorker
from nobleflow.protocol.worker import Rejected
from tests.support.integration.billing_scenarios import MAX_TOKENS, start_proxied_probe
from tests.support.integration.probe import ENDLESS, build_done
from tests.support.waiting import wait_until

HOUR_SECONDS = 3600
YEAR_SECONDS = 365 * 86400


async def restart_with_clock_offsets(cluster, offsets):
    """`offsets` has the seconds for each node to restart."""
    for node, offset_seconds in offsets.items():
        command = node.command
        node.command = [*FAKETIME, f"FAKETIME={offset_seconds:+}", *command]
        await cluster.restart(node)
        node.command = command
    await cluster.wait_until_ready()


@pytest.mark.parametrize(
    ("router_offset_seconds", "ledger_offset_seconds"),
    [(-2 * HOUR_SECONDS, 0), (-YEAR_SECONDS, -YEAR_SECONDS), (YEAR_SECONDS, YEAR_SECONDS)],
)
async def test_each_key_is_charged_once_before_during_and_after_a_clock_error(
    probe, router_offset_seconds, ledger_offset_seconds
):
    cluster, (wrong_router, correct_router, _) = probe.cluster, probe.cluster.routers
    [ledger] = cluster.ledger_nodes
    await probe.add_scripted_worker(correct_router)
    streams = {}

    async def send_new_and_earlier_keys(new_key):
        for key in [new_key, *streams]:
            for router in (wrong_router, correct_router):
                stream = probe.create_stream(10, router=router, idempotency_key=key)
                assert (await stream.wait_for_end(), stream.failures) == (build_done(10), [])
                assert streams.setdefault(key, stream).receipt == stream.receipt

    await send_new_and_earlier_keys("before")
    await restart_with_clock_offsets(cluster, {wrong_router: router_offset_seconds})
    await send_new_and_earlier_keys("router")
    [info] = await cluster.ledger_client.get_receipts([streams["router"].receipt])
    assert abs(info.created_at - time.time()) < HOUR_SECONDS
    for key in ("ledger", "restarted-ledger"):  # Each start makes a retention pass.
        await restart_with_clock_offsets(cluster, {ledger: ledger_offset_seconds})
        await send_new_and_earlier_keys(key)
    await restart_with_clock_offsets(cluster, {wrong_router: 0, ledger: 0})
    await send_new_and_earlier_keys("after")

    await probe.verify_streams(*streams.values())


async def test_revoked_worker_earns_nothing_after_the_ledgers_date_is_set_back(probe):
    cluster, [ledger] = probe.cluster, probe.cluster.ledger_nodes
    await restart_with_clock_offsets(cluster, {ledger: HOUR_SECONDS})
    worker = await probe.add_scripted_worker(cluster.routers[0])
    stream = await probe.start_stream(ENDLESS, router=cluster.routers[0], background=True)
    await cluster.ledger_client.execute(RevokeWorker(worker.worker_id))
    await worker.wait_for_frame(Rejected)
    await restart_with_clock_offsets(cluster, {ledger: 0})
    await probe.get_document("/v1/wallet")

    await probe.cancel_stream(stream)

    assert (await probe.wait_for_settlement(stream.receipt))["charged"] > 0
    assert await probe.get_earnings(worker.worker_id) == [0]


@pytest.mark.parametrize("restarts_routers", [False, True])
@pytest.mark.parametrize("ledger_restart_count", [1, 2], ids=["routers reach its service", "they never do"])
async def test_ended_stream_is_paid_after_a_revocation_with_an_earlier_date(
    start_probe,
    proxy,
    restarts_routers,
    ledger_restart_count,
):
    probe = await start_proxied_probe(start_probe, proxy)
    cluster, [ledger] = probe.cluster, probe.cluster.ledger_nodes
    worker = await probe.add_scripted_worker()
    proxy.hold_frames("settle")
    stream = probe.create_stream(MAX_TOKENS)
    await wait_until(lambda: proxy.has_held_frame)
    proxy.ledger_port = None
    ledger.command = [*FAKETIME, f"FAKETIME=-{HOUR_SECONDS}", *ledger.command]
    restarted_routers = cluster.routers if restarts_routers else []
    await cluster.kill(restarted_routers)
    await cluster.restart(ledger)

    await cluster.ledger_client.execute(RevokeWorker(worker.worker_id), timeout_seconds=60)
    if ledger_restart_count == 2:
        await cluster.restart(ledger)
    proxy.pass_new_frames()
    proxy.ledger_port = ledger.port
    for router in restarted_routers:
        await cluster.restart(router)
    await cluster.wait_until_ready()
    assert (await probe.wait_for_settlement(stream.receipt))["paid_amount"] == MAX_TOKENS
