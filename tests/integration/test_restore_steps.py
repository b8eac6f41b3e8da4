"""Follows the steps of a restore in docs/ledger.md on a real cluster."""

import asyncio
import json

from nobleflow.protocol.ledger import Audit, ListReceipts
from tests.support.integration.commands import run_command, run_json_command
from tests.support.integration.probe import ENDLESS, ProbeFactory
from tests.support.waiting import wait_until


async def test_steps_record_a_sent_payout_and_release_only_ended_streams(start_probe: ProbeFactory, tmp_path) -> None:
    probe = await start_probe(worker_count=1)
    cluster = probe.cluster
    (ledger_node,) = cluster.ledger_nodes

    async def earn_credits(token_count):
        stream = probe.create_stream(token_count)
        await stream.wait_for_end()
        await probe.wait_for_settlement(stream.receipt)

    async def is_settled(stream):
        return (await probe.inspect_stream(stream.receipt))["is_settled"]

    await earn_credits(10)
    ended_streams = await asyncio.gather(*(probe.start_stream(ENDLESS) for _ in range(2)))
    await cluster.save_snapshot(ledger_node)
    for stream in ended_streams:
        await probe.cancel_stream(stream)
        await wait_until(lambda stream=stream: is_settled(stream))
    (payout,) = await run_json_command(cluster, "volunteer", "balances")
    (payouts_file := tmp_path / "payouts.json").write_text(json.dumps([payout]))
    payouts_command = "volunteer", "payouts", payouts_file, "--payout-id", "week-1"
    assert [result["status"] for result in await run_json_command(cluster, *payouts_command)] == ["paid"]

    await cluster.kill(cluster.routers)
    await cluster.restart(ledger_node, disk="snapshot")
    await cluster.wait_until_ready([ledger_node])
    assert await run_json_command(cluster, *payouts_command, "--already-sent") == []
    for router in cluster.routers:
        await cluster.restart(router)
    await cluster.wait_until_ready()
    await earn_credits(7)
    running_stream = await probe.start_stream(ENDLESS)
    result = await run_command("receipt", "list", "--open", "--limit=1", "--data-dir", cluster.config.directory)
    assert "There may be more: repeat this with --before nf_" in result.stderr
    counts = await run_json_command(cluster, "receipt", "release-ended", "--force")

    assert counts == {"released_count": 2, "running_count": 1, "unknown_count": 0}
    page = await cluster.ledger_client.execute(ListReceipts(only_open=True), 60)
    assert [info.receipt for info in page.receipts] == [running_stream.receipt]
    assert await run_json_command(cluster, *payouts_command, "--already-sent") == []
    account = await run_json_command(cluster, "volunteer", "earnings", payout["worker_id"])
    assert (account["paid_out"], account["balance"]) == (10, 7)
    assert (await cluster.ledger_client.execute(Audit(), 60)).violations == []
